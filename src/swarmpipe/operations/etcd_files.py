"""The etcd member beside each coordinator: its configuration and its certificates, in COORDINATOR/etcd."""

import ipaddress
import json
import re
from collections.abc import Sequence
from dataclasses import dataclass
from datetime import UTC, datetime
from pathlib import Path
from typing import Literal, Self

from cryptography import x509
from cryptography.hazmat.primitives import hashes, serialization
from cryptography.hazmat.primitives.asymmetric import ec
from cryptography.x509.oid import ExtendedKeyUsageOID, NameOID

from swarmpipe.operations.run_file import ETCD_CLIENT_PORT_OFFSET, ETCD_PEER_PORT_OFFSET
from swarmpipe.protocol.contact import Contact
from swarmpipe.runlog.lab_directories import format_address
from swarmpipe.storage.etcd_client import EtcdTls
from swarmpipe.storage.files import write_durably

ETCD_DIRECTORY_NAME = "etcd"
# etcd parses initial-cluster only if it has no write-ahead log. This value is no URL, so etcd then exits and prints it.
# initial-cluster-state alone is not enough: with "existing", the member would rejoin under its old id.
_STARTED_CLUSTER = "lost=THIS-MEMBER-HAS-LOST-etcd/data--RUN-swarmpipe-admin-replace-coordinator"
_AUTHORITY_NAME = x509.Name([x509.NameAttribute(NameOID.COMMON_NAME, "swarmpipe etcd CA")])


@dataclass(frozen=True)
class EtcdAuthority:
    """A CA apart from the run's: etcd admits every certificate of its CA, and volunteers hold the run's."""

    key: ec.EllipticCurvePrivateKey
    certificate: x509.Certificate

    @classmethod
    def create(cls) -> Self:
        key = ec.generate_private_key(ec.SECP256R1())
        builder = _start_certificate(_AUTHORITY_NAME, key, key)
        builder = builder.add_extension(x509.BasicConstraints(ca=True, path_length=0), critical=True)
        usage = x509.KeyUsage(False, False, False, False, False, True, True, False, False)  # certificates and CRLs
        return cls(key, builder.add_extension(usage, critical=True).sign(key, hashes.SHA256()))

    @classmethod
    def load(cls, coordinator_directory: Path) -> Self:
        directory = coordinator_directory / ETCD_DIRECTORY_NAME
        key = serialization.load_pem_private_key((directory / "ca.key").read_bytes(), None)
        assert isinstance(key, ec.EllipticCurvePrivateKey)
        return cls(key, x509.load_pem_x509_certificate((directory / "ca.pem").read_bytes()))

    def issue_certificate(self, name: str, host: str, key: ec.EllipticCurvePrivateKey) -> x509.Certificate:
        # etcd's HTTP gateway dials its own listener, at the loopback address if it listens on all interfaces.
        names = [_create_general_name(text) for text in dict.fromkeys([host, "127.0.0.1", "localhost"])]
        usages = [ExtendedKeyUsageOID.SERVER_AUTH, ExtendedKeyUsageOID.CLIENT_AUTH]
        builder = _start_certificate(x509.Name([x509.NameAttribute(NameOID.COMMON_NAME, name)]), key, self.key)
        builder = builder.add_extension(x509.SubjectAlternativeName(names), critical=False)
        return builder.add_extension(x509.ExtendedKeyUsage(usages), critical=False).sign(self.key, hashes.SHA256())


def get_client_url(contact: Contact) -> str:
    return f"https://{format_address(contact.host, contact.port + ETCD_CLIENT_PORT_OFFSET)}"


def get_peer_url(contact: Contact) -> str:
    return f"https://{format_address(contact.host, contact.port + ETCD_PEER_PORT_OFFSET)}"


def get_client_tls(coordinator_directory: Path) -> EtcdTls:
    directory = coordinator_directory / ETCD_DIRECTORY_NAME
    return EtcdTls(directory / "ca.pem", directory / "member.pem", directory / "member.key")


def write_etcd_files(
    coordinator_directory: Path,
    authority: EtcdAuthority,
    coordinators: Sequence[Contact],
    index: int,
    cluster_state: Literal["new", "existing"],
    member_indices: Sequence[int] = (),
) -> None:
    """Write the files for `etcd --config-file etcd/etcd.yaml`, started in coordinator_directory.

    member_indices are those of the coordinators that have a member now, by default all.
    """
    directory = coordinator_directory / ETCD_DIRECTORY_NAME
    directory.mkdir(mode=0o700)
    contact, name = coordinators[index], f"coordinator-{index}"
    key = ec.generate_private_key(ec.SECP256R1())
    _write_key_pair(directory / "ca", authority.key, authority.certificate)
    _write_key_pair(directory / "member", key, authority.issue_certificate(name, contact.host, key))
    security = {
        "trusted-ca-file": "etcd/ca.pem",
        "cert-file": "etcd/member.pem",
        "key-file": "etcd/member.key",
        "client-cert-auth": True,
    }
    listener = Contact(contact.node_id, get_listen_host(contact.host) or "0.0.0.0", contact.port)  # dual-stack in Go
    settings = {
        "name": name,
        "data-dir": "etcd/data",
        "listen-client-urls": get_client_url(listener),
        "advertise-client-urls": get_client_url(contact),
        "listen-peer-urls": get_peer_url(listener),
        "initial-advertise-peer-urls": get_peer_url(contact),
        "initial-cluster": ",".join(
            f"coordinator-{i}={get_peer_url(coordinators[i])}" for i in member_indices or range(len(coordinators))
        ),
        "initial-cluster-state": cluster_state,
        "enable-grpc-gateway": True,  # off by default when etcd reads a configuration file
        "pre-vote": True,
        "logger": "zap",
        "log-level": "error",  # etcd warns about every gateway request that has a client certificate
        "client-transport-security": security,
        # Behind NAT or a floating address, a peer's source address is not in its certificate. The dedicated CA
        # authenticates it. The first key is that of etcd 3.6, and the second that of 3.4 and 3.5.
        "peer-transport-security": security | {"skip-client-san-verification": True},
        "PeerTLSInfo": {"SkipClientSANVerify": True},
    }
    lines = [f"{setting}: {json.dumps(value)}\n" for setting, value in settings.items()]
    write_durably(directory / "etcd.yaml", ["".join(lines).encode()])


def forbid_bootstrap(coordinator_directory: Path) -> bool:
    """Once the member has data, make it refuse to start without. Return whether it has data.

    A member that has forgotten its votes and entries could form a quorum with one that lags.
    """
    directory = coordinator_directory / ETCD_DIRECTORY_NAME
    if not any(directory.glob("data/member/wal/*.wal")):
        return False
    text = (directory / "etcd.yaml").read_text()
    if _STARTED_CLUSTER not in text:
        text = re.sub(r"(?m)^initial-cluster:.*$", f"initial-cluster: {json.dumps(_STARTED_CLUSTER)}", text)
        write_durably(directory / "etcd.yaml", [text.encode()])
    return True


def get_listen_host(host: str) -> str:
    """Return the interface for a process that peers reach at host: loopback stays on loopback.

    A name may have addresses of both families, so its result is "", which means all IPv4 and IPv6 interfaces.
    """
    try:
        address = ipaddress.ip_address("127.0.0.1" if host == "localhost" else host)
    except ValueError:
        return ""
    return str(address) if address.is_loopback else "::" if address.version == 6 else "0.0.0.0"


def _start_certificate(
    subject: x509.Name, key: ec.EllipticCurvePrivateKey, issuer_key: ec.EllipticCurvePrivateKey
) -> x509.CertificateBuilder:
    """The validity covers any clock, so that no member depends on clocks agreeing."""
    builder = x509.CertificateBuilder(
        issuer_name=_AUTHORITY_NAME,
        subject_name=subject,
        public_key=key.public_key(),
        serial_number=x509.random_serial_number(),
        not_valid_before=datetime(1970, 1, 2, tzinfo=UTC),
        not_valid_after=datetime(9999, 12, 31, tzinfo=UTC),
    )
    builder = builder.add_extension(x509.SubjectKeyIdentifier.from_public_key(key.public_key()), critical=False)
    issuer_id = x509.AuthorityKeyIdentifier.from_issuer_public_key(issuer_key.public_key())
    return builder.add_extension(issuer_id, critical=False)


def _create_general_name(host: str) -> x509.GeneralName:
    try:
        return x509.IPAddress(ipaddress.ip_address(host))
    except ValueError:
        return x509.DNSName(host.encode("idna").decode())


def _write_key_pair(stem: Path, key: ec.EllipticCurvePrivateKey, certificate: x509.Certificate) -> None:
    pem = serialization.Encoding.PEM
    key_pem = key.private_bytes(pem, serialization.PrivateFormat.PKCS8, serialization.NoEncryption())
    write_durably(stem.with_suffix(".key"), [key_pem], private=True)
    write_durably(stem.with_suffix(".pem"), [certificate.public_bytes(pem)])
