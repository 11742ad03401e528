"""Verifies a signed release as a worker would, and puts it in the store, from which the portal serves it."""

import functools
import tempfile
import time
from collections.abc import Iterator
from pathlib import Path

import msgspec
from tuf.api.exceptions import DownloadError, DownloadHTTPError, RepositoryError
from tuf.api.metadata import Metadata, Targets
from tuf.ngclient import FetcherInterface, Updater

from swarmpipe.operations.releases.signing import RELEASE_LIFETIME, list_root_paths
from swarmpipe.protocol.releases import TERMS_FIELD, ReleaseTerms, parse_version
from swarmpipe.runtime.errors import UserError
from swarmpipe.store.base import MAX_OBJECT_BYTES, Store
from swarmpipe.store.blobs import put_file
from swarmpipe.store.releases import ReleaseIndex, fetch_index, get_build_key, list_index_keys, put_index

MAX_CLOCK_ERROR_S = 600


class _DirectoryFetcher(FetcherInterface):
    def __init__(self, directory: Path) -> None:
        self._directory = directory

    def _fetch(self, url: str) -> Iterator[bytes]:
        if not (path := self._directory / url.rpartition("/")[2]).is_file():
            raise DownloadHTTPError(f"{path.name} is missing", 404)
        return iter([path.read_bytes()])


def read_release(directory: Path) -> tuple[ReleaseIndex, ReleaseTerms]:
    """Raise UserError unless the signatures and hashes of all files in directory follow from its first root."""
    root_paths = list_root_paths(directory)
    try:
        with tempfile.TemporaryDirectory() as cache:
            fetcher = _DirectoryFetcher(directory)
            Updater(cache, "file:///", fetcher=fetcher, bootstrap=root_paths[0].read_bytes()).refresh()
            targets = Metadata[Targets].from_file(f"{cache}/targets.json").signed
        builds = {target.get_prefixed_paths()[0]: target for target in targets.targets.values()}
        for name, target in builds.items():
            with (directory / name).open("rb") as file:
                target.verify_length_and_hashes(file)
    except (RepositoryError, DownloadError) as error:
        raise UserError(f"{directory} is not an intact signed release: {error}") from error
    terms, serial = msgspec.convert(targets.unrecognized_fields[TERMS_FIELD], ReleaseTerms), targets.version
    # A server could replay such a release for longer, and no other copy of the key could sign a successor until then.
    if (lead_s := (targets.expires - RELEASE_LIFETIME).timestamp() - time.time()) > MAX_CLOCK_ERROR_S:
        raise UserError(f"{directory} is dated {lead_s:,.0f} s ahead; correct the signer's clock, and sign again")
    names = ["install.sh", "install.ps1", "timestamp.json", f"{serial}.snapshot.json", f"{serial}.targets.json"]
    small_files = {path.name: path.read_bytes() for path in (*root_paths, *(directory / name for name in names))}
    return ReleaseIndex(serial, terms.version, small_files, list(builds)), terms


def check_build_names(published: ReleaseIndex, index: ReleaseIndex) -> None:
    """Raise UserError if workers could end up with different builds of one version."""
    hashed_names = {name.partition(".")[2]: name for name in published.build_names}
    if any(hashed_names.get(name.partition(".")[2], name) != name for name in index.build_names):
        raise UserError(f"another build of version {index.version} was published; give this one a higher version")


def check_succession(published: ReleaseIndex, index: ReleaseIndex, is_confirmed: bool) -> None:
    """Raise UserError if the installed workers would refuse index, or end up with different builds of one version."""
    if index.serial <= published.serial and index != published:
        raise UserError(
            f"this release was signed before the published one of {published.version}; sign it again, with the copy "
            "of the key's directory that signed that one"
        )
    check_build_names(published, index)
    if is_confirmed:
        return
    roots = {name: data for name, data in published.small_files.items() if name.endswith(".root.json")}
    if not roots.items() <= index.small_files.items():
        raise UserError(
            "the installed workers do not trust the key of this release, so each volunteer would have to install "
            "again; that needs --yes"
        )
    if parse_version(index.version) < parse_version(published.version):
        raise UserError(
            f"version {index.version} withdraws {published.version}, but workers that have switched keep that one; "
            "that needs --yes"
        )


async def publish_release(store: Store, directory: Path, index: ReleaseIndex, is_confirmed: bool) -> None:
    """It is safe to repeat."""
    if keys := await list_index_keys(store):
        check_succession(await fetch_index(store, keys[-1]), index, is_confirmed)
    for key in keys[:-1]:  # Workers may still run a withdrawn build.
        check_build_names(await fetch_index(store, key), index)
    for name in index.build_names:
        with (directory / name).open("rb") as file:
            await put_file(store, get_build_key(name), iter(functools.partial(file.read, MAX_OBJECT_BYTES), b""))
    await put_index(store, index)
