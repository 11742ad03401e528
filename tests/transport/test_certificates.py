import datetime
import os
import re
import sys

import pytest
from cryptography import x509
from cryptography.hazmat.primitives.asymmetric.ed25519 import Ed25519PrivateKey
from nacl.signing import SigningKey

from swarmpipe.runtime.errors import ProtocolError, UserError
from swarmpipe.transport.certificates import (
    CertificateAuthority,
    Credentials,
    Peer,
    list_fingerprints,
    verify_certificate,
)
from tests.transport.network import issue_credentials


def test_saved_authority_issues_credentials_that_load_again(tmp_path):
    created = CertificateAuthority.create("run")
    created.save(tmp_path / "authority")
    authority = CertificateAuthority.load(tmp_path / "authority")
    assert authority.fingerprint == created.fingerprint
    issued = issue_credentials(authority, tmp_path, 123, "worker")
    loaded = Credentials.load(issued.directory)
    assert loaded.seed == issued.seed
    assert loaded.peer == Peer(123, "worker", bytes(SigningKey(issued.seed).verify_key))
    if sys.platform != "win32":  # There, files inherit the access control list of their directory.
        assert [path.stat().st_mode & 0o077 for path in tmp_path.rglob("*.key")] == [0, 0]


def test_validity_covers_any_clock_setting(tmp_path):
    credentials = issue_credentials(CertificateAuthority.create("run"), tmp_path, 100)
    for pem in (credentials.certificate_pem, credentials.authority_pem):
        certificate = x509.load_pem_x509_certificate(pem)
        assert certificate.not_valid_before_utc < datetime.datetime.fromtimestamp(0, datetime.UTC)
        assert certificate.not_valid_after_utc.year == 9999


@pytest.mark.parametrize("file_name", ["node.key", "node.pem", "authority.pem"])
@pytest.mark.parametrize("damage", ["missing", "truncated", "foreign"])
def test_damaged_credentials_are_a_user_error(tmp_path, file_name, damage):
    credentials, foreign = (issue_credentials(CertificateAuthority.create("run"), tmp_path, i) for i in (100, 101))
    path = credentials.directory / file_name
    if damage == "missing":
        path.unlink()
    else:
        path.write_bytes(
            path.read_bytes()[:40] if damage == "truncated" else (foreign.directory / file_name).read_bytes()
        )
    with pytest.raises(UserError, match=re.escape(str(credentials.directory))):
        Credentials.load(credentials.directory)


def test_invalid_public_key_is_a_protocol_error():
    with pytest.raises(ProtocolError, match="public_key has 31 bytes"):
        CertificateAuthority.create("run").issue(os.urandom(31), 100, "worker")


def test_invite_accepts_only_authorities_that_its_own_has_endorsed():
    first = CertificateAuthority.create("first")
    second = CertificateAuthority.create("second", first)
    third = CertificateAuthority.create("third", second)
    assert list_fingerprints(third.certificate_pem) == [third.fingerprint, second.fingerprint, first.fingerprint]
    wrong_key = CertificateAuthority(Ed25519PrivateKey.generate(), first.certificate_pem)
    unendorsed = CertificateAuthority.create("unendorsed", wrong_key)
    assert list_fingerprints(unendorsed.certificate_pem) == [unendorsed.fingerprint]
    old_certificate = x509.load_pem_x509_certificate(first.issue(bytes(32), 1, "coordinator"))
    with pytest.raises(ProtocolError, match="another run"):
        verify_certificate(old_certificate, second.certificate_pem, first.fingerprint)
