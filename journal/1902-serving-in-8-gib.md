# Serving in 8 GiB

**Problem.** `serve` required 7.9 GiB for a Pythia-1.4b adapter job whose peak was 6.95 GiB (1721). A machine that is sold with 8 GiB reports less, so it was refused.
The estimate includes 1.2 GiB for 4,096 connections that stall in their TLS handshakes.

| Option | Verdict |
|---|---|
| Leave that reserve out of the requirement | Anyone who reaches the port could then exhaust an accepted server's memory. |
| Allow 1,024 such connections on every server | A storm of reconnections would displace its own handshakes sooner (1703), on machines that have the memory. |
| Give the connections all memory beyond the estimate | The estimate without them was 0.2 GiB below the measured peak, so nothing would be left. |
| **Allow 1,024 only on a machine below the estimate** | Nothing changes for a machine that was accepted before. |

The reserve for 1,024 is 350 MiB, so the job's minimum is 7.2 GiB, with the whitening directions of 1903.
