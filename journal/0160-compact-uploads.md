# Compact uploads, and the grant on the ack

**Problem.** A step of 32 tokens uploaded 66 kB, and took two requests. At 11,000 steps/s that is 5.8 Gbit/s, and on a
40 ms link the first request alone takes 2% of the latency target before any loss.

## Encoding

The plus pass and the difference of the passes are int8 in groups of 64: 1,088 bytes a token instead of 2,048.
journal/0100 has the options and their fidelity. In the engine, scalars correlate 0.9885 with the float64 loss
difference from int8 uploads, and 0.9877 from float16 ones. Encoding takes 0.2 ms with cold caches.

| How a device learns that it may | For | Against |
|---|---|---|
| Protocol version 2 | Simple | Released devices stop on any version but 1. |
| A job setting | No negotiation | Existing jobs would never gain, and released devices refuse unknown settings. |
| A list in each grant (chosen) | Works on existing jobs, and in either order of upgrades | 25 bytes a grant |

Scales have a lower bound of 2^-40, so that an all-zero group needs no special case and no upload can put subnormal
numbers into the pool's kernels. Validation reads only the scales unless their bound exceeds `max_activation`.

## Requests

A `begin` costs a device 0.84 ms of CPU and a round trip. The ack now carries the next grant if the upload asked for
it. An unused grant holds capacity, so a device asks only if its last pause between steps was shorter than the grant's
lifetime. Every failure path is the old one: an absent, expired or refused grant leads to `begin`.

`http.client` wrote headers and body separately, as two TLS records and at least two packets. They are one write now.
Sessions are resumed per server, because Python's `ssl` cannot share ticket keys. In TLS 1.3 that saves the
certificate's bytes and signature, and no round trip. Neither change was timed alone.

**Not done.** A socket cannot turn off slow start after idle, except by choosing a congestion control such as BBR. The
test kernel already defaults to BBR and has no netem, so a gain could not have been measured.
