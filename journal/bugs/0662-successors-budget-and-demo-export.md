# A successor's budget, and the demo's export

Both are from an independent, model-labelled reading of the code.

A successor job got its predecessor's first budget, because `extend` does not change `job.toml`. An export's `splittune.json` now has the optional `extended_token_budget`, which `prepare`
reads. The test is `test_successor_inherits_an_extended_budget`.

The demo wrote its model without `splittune.json`. It now writes it as `export` does, which `tests/cli/test_demo.py` checks.
