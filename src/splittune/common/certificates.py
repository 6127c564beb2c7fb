"""A pool's private certificate authority and the certificate that all its servers share."""

import ipaddress
import os
from collections.abc import Sequence
from dataclasses import dataclass
from datetime import UTC, datetime, timedelta

from cryptography import x509
from cryptography.hazmat.primitives import hashes, serialization
from cryptography.hazmat.primitives.asymmetric import ec
from cryptography.x509.oid import ExtendedKeyUsageOID, NameOID

from splittune.common.credentials import SERVER_NAME
from splittune.common.errors import InvalidInputError

CA_VALIDITY_DAYS = 30 * 365
SERVER_VALIDITY_DAYS = 10 * 365
# A handheld whose clock was reset to the Unix epoch must still be able to connect.
_VALIDITY_START = datetime(1970, 1, 1, tzinfo=UTC)


@dataclass(frozen=True)
class CertifiedKey:
    certificate: x509.Certificate
    private_key: ec.EllipticCurvePrivateKey

    def encode_certificate(self) -> bytes:
        return self.certificate.public_bytes(serialization.Encoding.PEM)

    def encode_private_key(self) -> bytes:
        return self.private_key.private_bytes(
            serialization.Encoding.PEM, serialization.PrivateFormat.PKCS8, serialization.NoEncryption()
        )


def decode_certified_key(certificate_pem: bytes, private_key_pem: bytes) -> CertifiedKey:
    """Parse a certificate and its key. Raises ValueError if either is malformed or they do not match."""
    certificate = x509.load_pem_x509_certificate(certificate_pem)
    key = serialization.load_pem_private_key(private_key_pem, password=None)
    if not isinstance(key, ec.EllipticCurvePrivateKey) or key.public_key() != certificate.public_key():
        raise ValueError("the private key does not belong to the certificate")
    return CertifiedKey(certificate, key)


def create_authority() -> CertifiedKey:
    """Return a new self-signed certificate authority."""
    key = ec.generate_private_key(ec.SECP256R1())
    name = _build_name(f"splittune CA {os.urandom(4).hex()}")
    builder = _start_certificate(name, key, CA_VALIDITY_DAYS, is_authority=True).issuer_name(name)
    return CertifiedKey(builder.sign(key, hashes.SHA256()), key)


def issue_server_certificate(
    authority: CertifiedKey,
    *,
    hosts: Sequence[str] = (),
    validity_days: int = SERVER_VALIDITY_DAYS,
    is_peer: bool = True,
) -> CertifiedKey:
    """Return a new key, certified to accept TLS connections and, if is_peer, to connect to peer ports.

    hosts are further DNS names or IP addresses for clients that verify the URL's host, such as browsers.
    """
    if not 1 <= validity_days <= CA_VALIDITY_DAYS:
        raise InvalidInputError(f"validity_days={validity_days} must be between 1 and {CA_VALIDITY_DAYS}")
    key = ec.generate_private_key(ec.SECP256R1())
    names = [_parse_host(host) for host in dict.fromkeys([SERVER_NAME, "localhost", "127.0.0.1", *hosts])]
    usages = [ExtendedKeyUsageOID.SERVER_AUTH, *([ExtendedKeyUsageOID.CLIENT_AUTH] if is_peer else [])]
    authority_key = authority.private_key.public_key()
    builder = (
        _start_certificate(_build_name(SERVER_NAME), key, validity_days, is_authority=False)
        .issuer_name(authority.certificate.subject)
        .add_extension(x509.SubjectAlternativeName(names), critical=False)
        .add_extension(x509.ExtendedKeyUsage(usages), critical=False)
        .add_extension(x509.AuthorityKeyIdentifier.from_issuer_public_key(authority_key), critical=False)
    )
    return CertifiedKey(builder.sign(authority.private_key, hashes.SHA256()), key)


def _parse_host(host: str) -> x509.GeneralName:
    try:
        return x509.IPAddress(ipaddress.ip_address(host))
    except ValueError:
        if not host or not host.isascii() or any(character in host for character in " /:"):
            raise InvalidInputError(f"host={host!r} must be an IP address or an ASCII DNS name") from None
        return x509.DNSName(host)


def _build_name(common_name: str) -> x509.Name:
    return x509.Name([x509.NameAttribute(NameOID.COMMON_NAME, common_name)])


def _start_certificate(
    subject: x509.Name, key: ec.EllipticCurvePrivateKey, validity_days: int, *, is_authority: bool
) -> x509.CertificateBuilder:
    key_usage = x509.KeyUsage(
        digital_signature=True,
        key_cert_sign=is_authority,
        crl_sign=is_authority,
        content_commitment=False,
        key_encipherment=False,
        data_encipherment=False,
        key_agreement=False,
        encipher_only=False,
        decipher_only=False,
    )
    constraints = x509.BasicConstraints(ca=is_authority, path_length=0 if is_authority else None)
    return (
        x509.CertificateBuilder()
        .subject_name(subject)
        .public_key(key.public_key())
        .serial_number(x509.random_serial_number())
        .not_valid_before(_VALIDITY_START)
        .not_valid_after(datetime.now(UTC) + timedelta(days=validity_days))
        .add_extension(constraints, critical=True)
        .add_extension(key_usage, critical=True)
        .add_extension(x509.SubjectKeyIdentifier.from_public_key(key.public_key()), critical=False)
    )
