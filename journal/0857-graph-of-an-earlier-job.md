# A damaged graph of an earlier job was served

**Found.** Our own review of [0754](0754-a-server-served-its-own-damaged-bundle.md).

**Cause.** A job from before 0.3.1 has no checksum of its graphs.

**Fix.** For such a job, `serve` and `doctor` run `front.onnx` on 56 tokens, and compare both passes with NumPy's result from the verified weights.
The limit is a relative error of 0.01. Intact graphs of tiny models from all three releases, and of pythia-70m from 0.3.0, had at most 1e-6.
Of 300 single-bit flips in a tiny model's graph, 245 made it fail, 5 exceeded the limit, and 50 left the error below 1e-5.

**Rejected.** Storing the first server's checksums in etcd. If that copy is the damaged one, every intact server is refused.

**Still open.** The optional int8 graph, the export files and the graph's position embeddings after the 48th are not checked.

**Test.** `test_damaged_graph_of_an_earlier_job_is_refused` in `tests/cli/test_damaged_job.py`. Its int8 case is expected to fail.

**Cost.** 0.24 s at each start for pythia-70m, and two temporary copies of the front.
