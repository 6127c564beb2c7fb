# A check of the readers, the status and the removed arithmetic

An independent, model-labelled test of [1390](bugs/1390-the-notes-reader-guessed.md), `upgrade-job`, the status fixes and the removal of inexact arithmetic (journal/1430).

**What held.**

| Subject | Test | Result |
|---|---|---|
| Notes and device lists | 165 variants of four samples, as people and spreadsheets save them | No silent difference, except that no-break spaces stay in a note |
| `upgrade-job` | A job of 0.3.0 from SmolLM2-135M-Instruct, killed at six points between its file operations, and run again | The same checksums each time. SmolLM2-135M is refused as its model. |
| Removed arithmetic | One-server pools of 0.3.1 (int8, midpoint and sampled; int8 passes) and 0.3.0 (bfloat16, midpoint), killed and upgraded | Training, `status`, `backup`, `export`, a successor's `prepare`, `recover-metadata` and `restore` work. |
| `verify --deep` | Those three runs | P1, P2 and P4 are `unverified` with the reason, and nothing is violated. |
| Many devices | `experiments/scaling_limits/many_devices_evict_server.py` at a load average of 90, with 153,000 requests from new ids | The epoch stays, and the longest event loop lag is 0.27 s. |
| A demo of 0.2.0 | Resumed with torn optimizer files | It continues. |

The audit's new limits and the engine's changed tests were read, not run. They lose no strictness for the arithmetic that remains, except that the momentum's
error may now always reach 0.25% of its norm.

**What broke.**

- [1456](bugs/1456-rows-with-omitted-fields-were-refused.md): rows with omitted fields, and three kinds of export.
- [1457](bugs/1457-a-damaged-optimizer-state-counted-as-never-stored.md): a damaged optimizer state.
- [1458](bugs/1458-refusals-were-lost-at-the-end-of-an-outage.md): refusals at the end of an outage. It was found by reading, and reproduced without processes.
- `prepare --set pool.precision=int8` said only `Invalid enum value`, and `uses_midpoint_gradient=false` was refused. The first now names the removal, and the second is accepted.
- The tests of `upgrade-job` had lost the cases of a damaged `rope_theta` and `layer_norm_eps`. They are back, and pass.

**A trap.** A release that the tests extract reports the installed version as its software, so deep mode would take its rounds for this release's.
This check put the release's own `dist-info` on its path.
