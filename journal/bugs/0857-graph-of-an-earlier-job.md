# A damaged graph or export file of an earlier job was used

**Found.** Our own review of [0754](0754-a-server-served-its-own-damaged-bundle.md).

**Cause.** A job from before 0.3.1 has no checksum of its graphs or its export files.

**Fix.** Such a job's files are compared with what it does verify.

- `serve` and `doctor` run both graphs on 56 tokens, and compare each pass and their difference with NumPy's. The int8 graph gets random weights, so
  that its rounding error does not depend on the model. The position embedding and the int8 rotations must be in a graph byte for byte.
- `export` compares `config.json` with the job's architecture, and `tokenizer.json` with the bundle's tokenizer.
- `export` and `backup` compare every export file with a server's copy. A deliberate edit must therefore reach the servers too.

| Graph | Limit of the relative error | Largest of an intact graph |
|---|---|---|
| `front.onnx` | 0.01 | 3e-5 |
| `front-int8.onnx` | 0.1 | 0.017 |

The intact graphs were those of 22 jobs from the three releases, with tiny models, pythia-14m and pythia-70m, and of fronts with 24 blocks or a width
of 2,048. All 22 jobs pass the export's check. Of 300 single-bit flips in a tiny int8 graph, 291 were refused and 9 left the error below 0.02.

**Rejected.** Storing the first server's checksums in etcd: if that copy is the damaged one, every intact server is refused. Rebuilding the graphs:
a server has neither PyTorch nor `onnx`.

**Still open.** Nothing else in the job has its generation options, special tokens' roles or chat template. A change that leaves them valid is not
noticed if the server has it too, as after damage before the job was copied. Every copy then equals that of an intact job whose model
had those values, which `export` must accept.

**Test.** The three tests of an earlier job in `tests/cli/test_damaged_job.py`. The case of `tokenizer_config.json` is expected to fail.
`test_earlier_job_is_compared_with_a_servers_copy` in `tests/cli/test_export.py`.

**Cost.** Each start takes 0.5 s more for pythia-70m and 6 s for a front of 100M weights, with up to three temporary copies of the front.
