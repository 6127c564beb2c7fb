import numpy as np

from splittune.replication.state.session_table import SESSION_DTYPE, SessionTable


def build_sessions(device_keys, rng):
    sessions = np.frombuffer(rng.bytes(len(device_keys) * SESSION_DTYPE.itemsize), SESSION_DTYPE).copy()
    sessions["record"]["device_key"] = device_keys
    return sessions


def test_table_matches_a_dict_and_its_digest_depends_only_on_its_contents():
    rng = np.random.default_rng(0)
    device_keys = np.concatenate(
        [np.array([0, 2**64 - 1], np.uint64), rng.integers(1, 2**64 - 1, 200, np.uint64)]
    )
    table, expected_rows, digests = SessionTable(), {}, set()
    for _ in range(40):
        sessions = build_sessions(rng.choice(device_keys, 30, replace=False), rng)
        table.store_sessions(sessions)
        expected_rows |= {int(row["record"]["device_key"]): row.tobytes() for row in sessions}
        rows = [expected_rows.get(key, bytes(SESSION_DTYPE.itemsize)) for key in device_keys.tolist()]
        assert table.get_sessions(device_keys).tobytes() == b"".join(rows)
        assert [table.get_session(key) for key in device_keys.tolist()] == rows
        assert bytes(table.get_bytes()) == b"".join(expected_rows.values())
        copy = SessionTable()
        copy.store_sessions(np.frombuffer(table.get_bytes(), SESSION_DTYPE))
        assert copy.compute_digest() == table.compute_digest() not in digests
        digests.add(table.compute_digest())
    assert {0, 2**64 - 1} <= expected_rows.keys()


def test_digest_reveals_a_flipped_bit_in_a_row_that_no_round_writes():
    table = SessionTable()
    table.store_sessions(build_sessions(np.arange(10_000), np.random.default_rng(0)))
    digest = table.compute_digest()
    assert {table.compute_digest() for _ in range(3)} == {digest}
    table.get_bytes()[-1] ^= 1
    assert [table.compute_digest() for _ in range(3)][-1] != digest
