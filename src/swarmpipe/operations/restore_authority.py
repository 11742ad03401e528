"""Finds the old certificate authority that endorses a restored lab, and names the volunteers that it does not cover."""

import contextlib
from collections.abc import Iterator, Sequence
from dataclasses import dataclass
from pathlib import Path

from swarmpipe.operations.restore_search import SourceSearch
from swarmpipe.operations.restore_sources import find_files
from swarmpipe.runlog.lab_directories import AUTHORITY_DIRECTORY_NAME
from swarmpipe.runtime.errors import UserError
from swarmpipe.transport.certificates import AUTHORITY_KEY_FILE, CertificateAuthority, list_fingerprints, read_rank


@dataclass(frozen=True)
class Predecessor:
    authority: CertificateAuthority | None
    is_verified: bool  # Its chain of endorsements shares a certificate with that of a lab of the run.

    @property
    def generation(self) -> int:
        return read_rank(self.authority.certificate_pem)[0] if self.authority else 0

    def describe_doubt(self, latest_generation: int) -> str:
        """Return why some volunteers may be unable to join the new lab, or ""."""
        if self.authority and not self.is_verified:
            return (
                "The source has no certificate to compare --authority with. If that belongs to another run, all "
                "volunteers need new invites and empty directories."
            )
        if self.authority and self.generation >= latest_generation:
            return ""
        volunteers = "the volunteers that it has invited" if self.authority else "all volunteers"
        return (
            f"The latest lab's {AUTHORITY_KEY_FILE} was not found, so {volunteers} need new invites and empty "
            "directories; --authority names a copy."
        )


def find_predecessor(search: SourceSearch, named_directory: Path | None) -> Predecessor:
    """Return the latest authority of the run in named_directory, or else in the locations of search."""
    paths = map(Path, search.locations)
    directories = [named_directory] if named_directory else [p.parent if p.name == "admin" else p for p in paths]
    fingerprints = {fingerprint for pem in search.authority_pems for fingerprint in list_fingerprints(pem)}
    authorities = [
        authority
        for authority in _load_authorities(directories)
        if not fingerprints or fingerprints.intersection(list_fingerprints(authority.certificate_pem))
    ]
    if named_directory and not authorities:
        raise UserError(f"--authority {named_directory} holds no intact {AUTHORITY_KEY_FILE} of this run's lab")
    authority = max(authorities, key=lambda item: read_rank(item.certificate_pem), default=None)
    return Predecessor(authority, bool(authority and fingerprints))


def _load_authorities(directories: Sequence[Path]) -> Iterator[CertificateAuthority]:
    for directory in directories:
        for name in (AUTHORITY_KEY_FILE, f"{AUTHORITY_DIRECTORY_NAME}/{AUTHORITY_KEY_FILE}"):
            for path in find_files(directory, name):
                with contextlib.suppress(UserError, ValueError):  # A key or a certificate is damaged.
                    yield CertificateAuthority.load(path.parent)
