"""The offline key, and the static files of a signed release: a TUF repository and its installers.

One key signs all four roles, because an online key for timestamps would have to be on a machine of the lab.
"""

import shlex
import shutil
import time
from datetime import UTC, datetime, timedelta
from importlib.resources import files
from pathlib import Path

import msgspec
from cryptography.hazmat.primitives.serialization import load_pem_private_key
from securesystemslib.signer import CryptoSigner
from tuf.api.exceptions import RepositoryError
from tuf.api.metadata import (
    TOP_LEVEL_ROLE_NAMES,
    Metadata,
    MetaFile,
    Root,
    Signed,
    Snapshot,
    TargetFile,
    Targets,
    Timestamp,
)

from swarmpipe.config.lab import check_secure_url
from swarmpipe.protocol.releases import BUILD_NAME_PATTERN, COMMAND_SCRIPT, TERMS_FIELD, URL_FIELD, ReleaseTerms
from swarmpipe.runtime.errors import UserError
from swarmpipe.storage.files import create_directory, write_durably

KEY_FILE_NAME = "release-key.pem"
SERIAL_FILE_NAME = "last-serial"
SIGNED_DIRECTORY_NAME = "signed"
ROOT_LIFETIME = timedelta(days=20 * 365)
RELEASE_LIFETIME = timedelta(days=365)  # Workers install no older one, which bounds how long a server can replay it.


def create_release_key(directory: Path, url: str, previous_directory: Path | None) -> None:
    """Workers that trust the key in previous_directory accept the new one, and then no longer that one."""
    try:
        check_secure_url("url", url := url.rstrip("/"))
    except ValueError as error:
        raise UserError(str(error)) from error
    if directory.exists():
        raise UserError(f"{directory} exists; a new key needs a new directory")
    signers, earlier_paths, last_serial = [signer := CryptoSigner.generate_ed25519()], [], 0
    if previous_directory:
        signers.append(_load_signer(previous_directory))
        earlier_paths, last_serial = list_root_paths(previous_directory), _read_last_serial(previous_directory)
        if url != (previous_url := read_url(earlier_paths[-1])):
            raise UserError(f"{url=} must stay {previous_url!r}, which the installed workers poll")
    root = Root(len(earlier_paths) + 1, expires=datetime.now(UTC) + ROOT_LIFETIME, unrecognized_fields={URL_FIELD: url})
    for role in sorted(TOP_LEVEL_ROLE_NAMES):
        root.add_key(signer.public_key, role)
    create_directory(directory)
    write_durably(directory / KEY_FILE_NAME, [signer.private_bytes], private=True)
    _write_last_serial(directory, last_serial)
    for path in earlier_paths:
        write_durably(directory / path.name, [path.read_bytes()])
    write_durably(directory / f"{root.version}.root.json", [_sign_metadata(root, *signers)])


def list_root_paths(directory: Path) -> list[Path]:
    """Return the root metadata, oldest first."""
    if not (count := len(list(directory.glob("*.root.json")))):
        raise UserError(f"{directory} has no 1.root.json, so it is neither a key nor a signed release")
    return [directory / f"{version}.root.json" for version in range(1, count + 1)]


def read_url(root_path: Path) -> str:
    try:
        return str(Metadata[Root].from_file(str(root_path)).signed.unrecognized_fields[URL_FIELD])
    except (RepositoryError, KeyError) as error:
        raise UserError(f"{root_path} is damaged: {error!r}") from error


def sign_release(directory: Path, key_directory: Path, at_step: int, spread_s: int) -> ReleaseTerms:
    """Replace the subdirectory SIGNED_DIRECTORY_NAME with a release of the builds in directory."""
    root_paths, signer = list_root_paths(key_directory), _load_signer(key_directory)
    builds = [match for path in sorted(directory.iterdir()) if (match := BUILD_NAME_PATTERN.fullmatch(path.name))]
    if len(versions := sorted({match["version"] for match in builds})) != 1:
        raise UserError(
            f"{directory} has builds of {versions=}; expected files swarmpipe-VERSION-PLATFORM.tar.gz of one version, "
            "from scripts/create_build.py"
        )
    terms = ReleaseTerms(versions[0], read_url(root_paths[-1]), at_step, spread_s)
    # Workers refuse a serial below one that they have seen. The clock orders the releases of two copies of a key.
    serial = max(time_ms := time.time_ns() // 10**6, _read_last_serial(key_directory) + 1)
    _write_last_serial(key_directory, serial)
    expiry = datetime.fromtimestamp(time_ms // 1000, UTC) + RELEASE_LIFETIME
    targets = Targets(serial, expires=expiry, unrecognized_fields={TERMS_FIELD: msgspec.to_builtins(terms)})
    shutil.rmtree(output_directory := directory / SIGNED_DIRECTORY_NAME, ignore_errors=True)
    output_directory.mkdir()
    digests = {}
    for match in builds:
        targets.targets[match[0]] = target = TargetFile.from_file(match[0], str(directory / match[0]), ["sha256"])
        digests[match["platform"]] = target.hashes["sha256"]
        shutil.copyfile(directory / match[0], output_directory / target.get_prefixed_paths()[0])
    snapshot = Snapshot(serial, expires=expiry, meta={"targets.json": MetaFile(serial)})
    contents = {
        **{path.name: path.read_bytes() for path in root_paths},
        **_render_installers(terms, digests, root_paths[-1].read_text()),
        f"{serial}.targets.json": _sign_metadata(targets, signer),
        f"{serial}.snapshot.json": _sign_metadata(snapshot, signer),
        "timestamp.json": _sign_metadata(Timestamp(serial, expires=expiry, snapshot_meta=MetaFile(serial)), signer),
    }
    for name, data in contents.items():
        write_durably(output_directory / name, [data])
    return terms


def _read_last_serial(key_directory: Path) -> int:
    path = key_directory / SERIAL_FILE_NAME
    try:
        return int(path.read_bytes()) if path.exists() else 0
    except ValueError as error:
        raise UserError(f"{path} is damaged; write the version of the latest timestamp.json into it") from error


def _write_last_serial(key_directory: Path, serial: int) -> None:
    write_durably(key_directory / SERIAL_FILE_NAME, [b"%d\n" % serial])


def _load_signer(directory: Path) -> CryptoSigner:
    try:
        return CryptoSigner(load_pem_private_key((directory / KEY_FILE_NAME).read_bytes(), None))
    except (ValueError, TypeError) as error:
        raise UserError(f"{directory / KEY_FILE_NAME} is not an unencrypted private key: {error}") from error


def _sign_metadata(signed: Signed, *signers: CryptoSigner) -> bytes:
    metadata = Metadata(signed)  # type: ignore[type-var]
    for signer in signers:
        metadata.sign(signer, append=True)
    return metadata.to_bytes()


def _render_installers(terms: ReleaseTerms, digests: dict[str, str], root_json: str) -> dict[str, bytes]:
    digest_list = " ".join(f"{platform}={digest}" for platform, digest in digests.items())
    values = {"VERSION": terms.version, "URL": terms.url, "DIGESTS": digest_list, "ROOT": root_json}
    values["COMMAND"] = COMMAND_SCRIPT
    installers = {}
    for name, quote in [("install.sh", shlex.quote), ("install.ps1", lambda text: "'" + text.replace("'", "''") + "'")]:
        text = files(__package__).joinpath(name).read_text("utf-8")
        for key, value in values.items():
            text = text.replace(f"@{key}@", quote(value))
        installers[name] = text.encode()
    return installers
