# `compare` reported a gap between unequal token counts

**Found by** an independent, model-labelled test of the workflow. With `--site-turns 1 --devices 2` and three sites, the service trained on 16,331 of 25,584 tokens.

**Cause.** A merged device took its first note's site, so a site without a device lost its turn. The curve recorded the planned count.

**Fix.** With site turns, devices are divided among the sites, with at least one each. The curve never records more tokens than were trained.

**Test.** `tests/evaluation/test_runs.py`. **Cost.** None.
