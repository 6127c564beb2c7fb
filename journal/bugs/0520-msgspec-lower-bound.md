# `serve` crashed with msgspec 0.20

**Found.** An independent, model-labelled test of the contracts with other programs.

**Cause.** The record had a `Literal[True]`, which msgspec decodes only from 0.22.

**Fix.** It is a `bool`, with the same encoding.

**Test.** `test_no_stored_type_has_a_boolean_literal` in `tests/replication/formats/test_pool_record.py`.

**Cost.** None.
