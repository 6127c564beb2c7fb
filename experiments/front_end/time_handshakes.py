"""CPU time of one TLS 1.3 handshake on each side, by key type and key exchange, and with a resumed session.

python experiments/front_end/time_handshakes.py
"""

import contextlib
import datetime
import ssl
import tempfile
import time

from cryptography import x509
from cryptography.hazmat.primitives import hashes, serialization
from cryptography.hazmat.primitives.asymmetric import ec, ed25519, rsa

HANDSHAKE_COUNT = 300


def create_contexts(key, ticket_count, curve):
    name = x509.Name.from_rfc4514_string("CN=pool")
    dates = datetime.datetime(2000, 1, 1), datetime.datetime(2100, 1, 1)
    builder = x509.CertificateBuilder(name, name, key.public_key(), 1, *dates)
    algorithm = None if isinstance(key, ed25519.Ed25519PrivateKey) else hashes.SHA256()
    certificate = builder.sign(key, algorithm).public_bytes(serialization.Encoding.PEM)
    encoding = serialization.Encoding.PEM, serialization.PrivateFormat.PKCS8, serialization.NoEncryption()
    server, client = ssl.SSLContext(ssl.PROTOCOL_TLS_SERVER), ssl.SSLContext(ssl.PROTOCOL_TLS_CLIENT)
    with tempfile.NamedTemporaryFile() as file:
        file.write(certificate + key.private_bytes(*encoding))
        file.flush()
        server.load_cert_chain(file.name)
    server.num_tickets, client.check_hostname = ticket_count, False
    client.load_verify_locations(cadata=certificate.decode())
    client.set_ecdh_curve(curve)
    return client, server


def time_handshakes(client_context, server_context, is_resumed):
    seconds, session = [0.0, 0.0], None
    for _ in range(HANDSHAKE_COUNT):
        upstream, downstream = ssl.MemoryBIO(), ssl.MemoryBIO()
        client = client_context.wrap_bio(downstream, upstream, session=session)
        server = server_context.wrap_bio(upstream, downstream, server_side=True)
        for index, side in [(0, client), (1, server)] * 3:
            start_seconds = time.thread_time()
            with contextlib.suppress(ssl.SSLWantReadError):
                side.read()
            seconds[index] += time.thread_time() - start_seconds
        assert server.session_reused == (session is not None)
        session = client.session if is_resumed else None
    return [round(1e3 * total / HANDSHAKE_COUNT, 3) for total in seconds]


keys = {
    "P-256": ec.generate_private_key(ec.SECP256R1()),
    "Ed25519": ed25519.Ed25519PrivateKey.generate(),
    "RSA-2048": rsa.generate_private_key(65537, 2048),
}
for key_name, curve, ticket_count, is_resumed in [
    ("P-256", "secp384r1", 2, False),
    ("P-256", "secp384r1", 2, True),
    ("P-256", "prime256v1", 2, False),
    ("P-256", "prime256v1", 1, False),
    ("P-256", "prime256v1", 0, False),
    ("P-256", "prime256v1", 1, True),
    ("P-256", "X25519", 1, False),
    ("Ed25519", "prime256v1", 1, False),
    ("RSA-2048", "prime256v1", 1, False),
]:
    client_ms, server_ms = time_handshakes(*create_contexts(keys[key_name], ticket_count, curve), is_resumed)
    print(f"{key_name:9} {curve:10} {ticket_count=} {is_resumed=} {server_ms=} {client_ms=}")
