import base64
import random

import pytest

from splittune.common import signing
from splittune.common.credentials import Role
from splittune.common.signing import Identity, InvalidTicketError, InvalidTokenError, Signer, Ticket

SIGNER = Signer(bytes(range(32)))
IDENTITY = Identity(role=Role.DEVICE, id="倉庫 7/a", site="Łódź")
TICKET = Ticket(
    job_id="job", device_key=2**64 - 1, sequence=3, chain_hash=bytes(16), version=9, issued_at_seconds=1.5
)


def mutate_bytes(content, rng):
    mutated = bytearray(content)
    while mutated == content:
        offset = rng.randrange(len(content) + 1)
        mutated[offset : offset + rng.choice([0, 1, 1, 200])] = rng.randbytes(rng.choice([0, 1, 1, 5]))
    return bytes(mutated)


def test_another_server_with_the_same_key_verifies():
    other = Signer(bytes(range(32)))

    assert other.verify_token(SIGNER.sign_token(IDENTITY)) == IDENTITY
    assert other.verify_ticket(SIGNER.sign_ticket(TICKET)) == TICKET


def test_every_mutation_is_rejected():
    rng = random.Random(1)
    token, ticket = base64.b64decode(SIGNER.sign_token(IDENTITY)), SIGNER.sign_ticket(TICKET)
    for _ in range(3000):
        with pytest.raises(InvalidTokenError):
            SIGNER.verify_token(base64.b64encode(mutate_bytes(token, rng)).decode())
        with pytest.raises(InvalidTicketError):
            SIGNER.verify_ticket(mutate_bytes(ticket, rng))


@pytest.mark.parametrize("token", ["", "a", "é", "\udcff", "====", Signer(bytes(32)).sign_token(IDENTITY)])
def test_malformed_or_foreign_token_is_rejected(token):
    with pytest.raises(InvalidTokenError):
        SIGNER.verify_token(token)


def test_ticket_is_not_a_token():
    with pytest.raises(InvalidTokenError, match="signature"):
        SIGNER.verify_token(base64.b64encode(SIGNER.sign_ticket(TICKET)).decode())


def test_unknown_format_version_is_rejected(monkeypatch):
    with monkeypatch.context() as patch:
        patch.setattr(signing, "_FORMAT_VERSION", 2)
        ticket = SIGNER.sign_ticket(TICKET)

    with pytest.raises(InvalidTicketError, match="format_version=2"):
        SIGNER.verify_ticket(ticket)
