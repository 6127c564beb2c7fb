"""Ledgers of one version are equal byte for byte, in every process."""

import os
import subprocess
import sys

SCRIPT = """
import msgspec
from splittune.protocol.control import SetRevoked
from splittune.replication.state.ledger import Ledger, LedgerUpdate

ledger = Ledger("job", 1)
ledger.apply_update(msgspec.msgpack.encode(LedgerUpdate(b"", [SetRevoked(list("abcdef"), after_version=0)])))
print(ledger.export_state().hex())
"""


def test_exported_state_does_not_depend_on_the_hash_seed():
    first_state, second_state = (
        subprocess.check_output([sys.executable, "-c", SCRIPT], env=os.environ | {"PYTHONHASHSEED": seed})
        for seed in ("1", "2")
    )
    assert first_state == second_state
