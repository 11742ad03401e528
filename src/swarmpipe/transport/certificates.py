"""The run's certificate authority, and the Ed25519 certificates that fix a node's id and role."""

import contextlib
import datetime
import ssl
from pathlib import Path
from typing import Self

import msgspec
from cryptography import x509
from cryptography.exceptions import InvalidSignature
from cryptography.hazmat.primitives import hashes, serialization
from cryptography.hazmat.primitives.asymmetric.ed25519 import Ed25519PrivateKey, Ed25519PublicKey
from cryptography.hazmat.primitives.asymmetric.types import CertificatePublicKeyTypes
from cryptography.x509.oid import NameOID

from swarmpipe.protocol.contact import ANONYMOUS_ID, Role
from swarmpipe.runtime.errors import ProtocolError, UserError
from swarmpipe.storage.files import write_durably

# Certificates are valid at every clock setting. Exclusion is the ledger's decision, not an expiry date.
VALID_FROM = datetime.datetime(1950, 1, 1, tzinfo=datetime.UTC)
VALID_UNTIL = datetime.datetime(9999, 12, 31, 23, 59, 59, tzinfo=datetime.UTC)
# The extension of a restored lab's authority: its predecessor's signature of its key, and that one's certificate.
PREDECESSOR_OID = x509.ObjectIdentifier("2.25.48191533241839398826778824626510265093")
SIGNATURE_SIZE = 64
ANNOUNCEMENT = b"swarmpipe: this lab has started, and replaces those that it succeeds"

AUTHORITY_FILE = "authority.pem"
AUTHORITY_KEY_FILE = "authority.key"
CERTIFICATE_FILE = "node.pem"
KEY_FILE = "node.key"


class Peer(msgspec.Struct, frozen=True):
    node_id: int
    role: Role
    public_key: bytes
    generation: int = 0  # of a lab node's key; each rotation raises it


ANONYMOUS_PEER = Peer(ANONYMOUS_ID, "anonymous", b"")


def read_peer(certificate: x509.Certificate) -> Peer:
    """Return the identity that certificate states. The caller verifies its issuer."""
    subject = {attribute.oid: attribute.value for attribute in certificate.subject}
    public_key = certificate.public_key()
    fields = {
        "node_id": subject.get(NameOID.SERIAL_NUMBER),
        "role": subject.get(NameOID.TITLE),
        "generation": subject.get(NameOID.GENERATION_QUALIFIER, 0),
        "public_key": public_key.public_bytes_raw() if isinstance(public_key, Ed25519PublicKey) else None,
    }
    try:
        return msgspec.convert(fields, Peer, strict=False)
    except msgspec.ValidationError as error:
        raise ProtocolError(f"the certificate does not identify a node: {error}") from error


def compute_fingerprint(certificate_pem: bytes) -> bytes:
    return x509.load_pem_x509_certificate(certificate_pem).fingerprint(hashes.SHA256())


def list_fingerprints(authority_pem: bytes) -> list[bytes]:
    """Return the fingerprints of an authority and of those that it succeeds, the oldest last."""
    certificate, fingerprints = x509.load_pem_x509_certificate(authority_pem), []
    with contextlib.suppress(x509.ExtensionNotFound, x509.DuplicateExtension, InvalidSignature, ValueError):
        while True:
            fingerprints.append(certificate.fingerprint(hashes.SHA256()))
            endorsement = certificate.extensions.get_extension_for_oid(PREDECESSOR_OID).value.public_bytes()
            statement = _encode_succession(certificate.public_key())
            certificate = x509.load_der_x509_certificate(endorsement[SIGNATURE_SIZE:])
            if not isinstance(public_key := certificate.public_key(), Ed25519PublicKey):
                break
            public_key.verify(endorsement[:SIGNATURE_SIZE], statement)
    return fingerprints


def read_rank(authority_pem: bytes) -> tuple[int, int]:
    """Return the generation of an authority's lab, and the length of its chain. A restore raises the result."""
    values = x509.load_pem_x509_certificate(authority_pem).subject.get_attributes_for_oid(NameOID.GENERATION_QUALIFIER)
    return int(values[0].value) if values else 0, len(list_fingerprints(authority_pem))


def _encode_succession(public_key: CertificatePublicKeyTypes) -> bytes:
    key_format = serialization.PublicFormat.SubjectPublicKeyInfo
    return b"swarmpipe successor " + public_key.public_bytes(serialization.Encoding.DER, key_format)


def verify_announcement(authority_pem: bytes, signature: bytes) -> None:
    """Raise InvalidSignature unless signature is that authority's result of sign_announcement."""
    public_key = x509.load_pem_x509_certificate(authority_pem).public_key()
    if not isinstance(public_key, Ed25519PublicKey):
        raise InvalidSignature("the authority has no Ed25519 key")
    public_key.verify(signature, ANNOUNCEMENT)


def verify_certificate(certificate: x509.Certificate, authority_pem: bytes, authority_fingerprint: bytes) -> None:
    """Raise ProtocolError unless authority_pem issued certificate, and has or succeeds authority_fingerprint."""
    try:
        if authority_fingerprint not in list_fingerprints(authority_pem):
            raise ValueError("its certificate authority has another fingerprint")
        certificate.verify_directly_issued_by(x509.load_pem_x509_certificate(authority_pem))
    except (ValueError, TypeError, InvalidSignature) as error:
        raise ProtocolError(f"the certificate belongs to another run: {str(error) or 'invalid signature'}") from error


def _encode_key(key: Ed25519PrivateKey) -> bytes:
    return key.private_bytes(
        serialization.Encoding.PEM, serialization.PrivateFormat.PKCS8, serialization.NoEncryption()
    )


def _load_key_pair(key_path: Path, certificate_path: Path) -> tuple[Ed25519PrivateKey, bytes]:
    try:
        key = serialization.load_pem_private_key(key_path.read_bytes(), None)
        certificate_pem = certificate_path.read_bytes()
        public_key = x509.load_pem_x509_certificate(certificate_pem).public_key()
    except (OSError, ValueError, TypeError) as error:
        raise UserError(f"cannot read {key_path} and {certificate_path}: {error}") from error
    if not isinstance(key, Ed25519PrivateKey) or key.public_key() != public_key:
        raise UserError(f"{key_path} is not the Ed25519 key of {certificate_path}")
    return key, certificate_pem


def _sign_certificate(
    subject: x509.Name,
    public_key: Ed25519PublicKey,
    issuer: x509.Name,
    issuer_key: Ed25519PrivateKey,
    endorsement: bytes = b"",
) -> bytes:
    builder = x509.CertificateBuilder(issuer, subject, public_key, x509.random_serial_number())
    builder = builder.not_valid_before(VALID_FROM).not_valid_after(VALID_UNTIL)
    builder = builder.add_extension(x509.BasicConstraints(ca=subject == issuer, path_length=None), critical=True)
    if endorsement:
        builder = builder.add_extension(x509.UnrecognizedExtension(PREDECESSOR_OID, endorsement), critical=False)
    return builder.sign(issuer_key, None).public_bytes(serialization.Encoding.PEM)


class CertificateAuthority:
    def __init__(self, key: Ed25519PrivateKey, certificate_pem: bytes) -> None:
        self._key = key
        self._name = x509.load_pem_x509_certificate(certificate_pem).subject
        self.certificate_pem = certificate_pem
        self.fingerprint = compute_fingerprint(certificate_pem)

    def sign_announcement(self) -> bytes:
        return self._key.sign(ANNOUNCEMENT)

    @classmethod
    def create(cls, run_name: str, predecessor: "CertificateAuthority | None" = None, generation: int = 0) -> Self:
        """Invites that pin predecessor accept the new authority. No certificate of predecessor is valid under it."""
        key, endorsement = Ed25519PrivateKey.generate(), b""
        if predecessor:
            signature = predecessor._key.sign(_encode_succession(key.public_key()))
            endorsement = signature + ssl.PEM_cert_to_DER_cert(predecessor.certificate_pem.decode())
        fields = {NameOID.ORGANIZATION_NAME: f"swarmpipe run {run_name}", NameOID.GENERATION_QUALIFIER: str(generation)}
        name = x509.Name([x509.NameAttribute(oid, value) for oid, value in fields.items()])
        return cls(key, _sign_certificate(name, key.public_key(), name, key, endorsement))

    @classmethod
    def load(cls, directory: Path) -> Self:
        return cls(*_load_key_pair(directory / AUTHORITY_KEY_FILE, directory / AUTHORITY_FILE))

    def save(self, directory: Path) -> None:
        directory.mkdir(parents=True, exist_ok=True)
        write_durably(directory / AUTHORITY_KEY_FILE, [_encode_key(self._key)], private=True)
        write_durably(directory / AUTHORITY_FILE, [self.certificate_pem])

    def issue(self, public_key: bytes, node_id: int, role: Role, generation: int = 0) -> bytes:
        """Return a PEM certificate. public_key may come from a peer, so an invalid one is a ProtocolError."""
        if len(public_key) != 32:
            raise ProtocolError(f"public_key has {len(public_key)} bytes; expected 32")
        fields = {NameOID.SERIAL_NUMBER: str(node_id), NameOID.TITLE: role}
        fields[NameOID.GENERATION_QUALIFIER] = str(generation or "")
        subject = x509.Name([x509.NameAttribute(oid, value) for oid, value in fields.items() if value])
        return _sign_certificate(subject, Ed25519PublicKey.from_public_bytes(public_key), self._name, self._key)


class Credentials:
    """A node's key, its certificate and the authority's certificate, as stored in directory."""

    def __init__(self, directory: Path, seed: bytes, certificate_pem: bytes, authority_pem: bytes) -> None:
        self.directory = directory
        self.seed = seed
        self.certificate_pem = certificate_pem
        self.authority_pem = authority_pem
        self.peer = read_peer(x509.load_pem_x509_certificate(certificate_pem))

    @classmethod
    def save(cls, directory: Path, seed: bytes, certificate_pem: bytes, authority_pem: bytes) -> Self:
        directory.mkdir(parents=True, exist_ok=True)
        write_durably(directory / KEY_FILE, [_encode_key(Ed25519PrivateKey.from_private_bytes(seed))], private=True)
        write_durably(directory / AUTHORITY_FILE, [authority_pem])
        write_durably(directory / CERTIFICATE_FILE, [certificate_pem])  # last: its presence marks a complete set
        return cls(directory, seed, certificate_pem, authority_pem)

    @staticmethod
    def is_stored(directory: Path) -> bool:
        return (directory / CERTIFICATE_FILE).exists()

    @classmethod
    def load(cls, directory: Path) -> Self:
        key, certificate_pem = _load_key_pair(directory / KEY_FILE, directory / CERTIFICATE_FILE)
        try:
            authority_pem = (directory / AUTHORITY_FILE).read_bytes()
            certificate = x509.load_pem_x509_certificate(certificate_pem)
            verify_certificate(certificate, authority_pem, compute_fingerprint(authority_pem))
        except (OSError, ValueError, ProtocolError) as error:
            raise UserError(f"invalid credentials in {directory}: {error}") from error
        return cls(directory, key.private_bytes_raw(), certificate_pem, authority_pem)

    def create_context(self, *, is_server: bool) -> ssl.SSLContext:
        """A server also accepts clients without a certificate, which get the role "anonymous"."""
        context = create_anonymous_context(ssl.PROTOCOL_TLS_SERVER if is_server else ssl.PROTOCOL_TLS_CLIENT)
        context.load_cert_chain(self.directory / CERTIFICATE_FILE, self.directory / KEY_FILE)
        context.load_verify_locations(cadata=self.authority_pem.decode())
        context.verify_mode = ssl.CERT_OPTIONAL if is_server else ssl.CERT_REQUIRED
        if is_server:
            context.num_tickets = 0
        return context


def create_anonymous_context(protocol: int = ssl.PROTOCOL_TLS_CLIENT) -> ssl.SSLContext:
    """Return a TLS 1.3 context that verifies nothing; the caller must use verify_certificate."""
    context = ssl.SSLContext(protocol)
    context.minimum_version = ssl.TLSVersion.TLSv1_3
    # A third of the handshake time of P-384, which some systems list first. Unlike X25519, every ssl build can set it.
    context.set_ecdh_curve("prime256v1")
    context.check_hostname = False
    context.verify_mode = ssl.CERT_NONE
    return context
