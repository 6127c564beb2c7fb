# The packets of a step

**Problem.** Five real servers on lossy links spent 0.53 cores each in the virtual network's tunnel, whose cost follows the number of packets.
An upload needs about 26 segments, and the server answered it with 20 more. Linux acknowledges every segment after a pause, and a device pauses before every step.

`experiments/front_end/count_packets.py`: plain sockets, 2% loss, a round trip of 40 ms, and 1,200 uploads for each row, in one run. The server reads every 20 ms unless stated.

| Variant | Packets from the server | Reads | Upload time in s: median; p99 |
|---|---|---|---|
| CUBIC | 19.8 | 3.6 | 0.11; 0.68 |
| CUBIC, and each response clears `TCP_QUICKACK` | 8.4 | 3.5 | 0.12; 0.70 |
| BBR on the device | 20.7 | 2.0 | 0.06; 0.35 |
| Both (**chosen**) | 9.6 | 2.2 | 0.06; 0.36 |
| Both, with a receive buffer of 512 KiB (rejected) | 8.1 | 2.0 | 0.06; 0.36 |
| Both, reading every 100 ms (**chosen** near the capacity; see 0381) | 9.8 | 1.2 | 0.09; 0.39 |

BBR was already the default of the machines in 0244, so selecting it gains nothing there. With TLS and heartbeats, a step now takes 38 to 42 packets in both
directions together (`measure_pool.py`). Fewer would need a smaller upload, which 0282 rejected.
