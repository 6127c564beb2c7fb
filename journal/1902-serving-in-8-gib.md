# Serving in 8 GiB

**Problem.** `serve` required 7.9 GiB for a Pythia-1.4b adapter job whose peak was 6.95 GiB (1721). A machine that is sold with 8 GiB reports less, so it was refused.
The estimate includes 1.2 GiB for 4,096 connections that stall in their TLS handshakes.

| Option | Verdict |
|---|---|
| Leave that reserve out of the requirement | Anyone who reaches the port could then exhaust an accepted server's memory. |
| Allow 1,024 such connections on every server | A storm of reconnections would displace its own handshakes sooner (1703), on machines that have the memory. |
| Give the connections all memory beyond the estimate | The estimate without them was 0.2 GiB below the measured peak, so nothing would be left. |
| **Allow 1,024 only on a machine below the estimate** | Nothing changes for a machine that was accepted before. |

The reserve for 1,024 is 350 MiB. That gave a minimum of 7.2 GiB, with the whitening directions of 1903.

**That was too low.** One server of that job, with 8 threads on two cores, had 6.96 GiB after its warm-up, and 7.06 from 62 to 90 rounds of about 290 tokens and through a backup's download. With the reserve, that is 7.4 GiB.
The missing 0.2 GiB was not traced, and is now a term of an adapter job's estimate. No server ran under a memory limit, or with full rounds and a flood of connections.
