# Handshakes and connection storms

**Problem.** Handshakes were paced at 40 to 500 a second to protect the round protocol's event loop (0052), so in a storm many
devices had no answer after 10 s. With the front end in its own process (0150) the pacing went, yet its first run acked 20 of
460 steps a second while 1,200 devices connected. 72% of its profile was generic big-number arithmetic in libcrypto.

**Cause.** The test machine's OpenSSL configuration lists P-384 first, and a TLS 1.3 client sends a key share for its first group.
OpenSSL 3.0 has no optimized P-384. Stock OpenSSL prefers X25519, so other systems never had this cost.

`experiments/front_end/time_handshakes.py`, OpenSSL 3.0.19, one run on a busy machine; ms of CPU:

| Certificate | Key exchange | Tickets | Server | Client |
|---|---|---|---|---|
| P-256 | P-384 (before) | 2 | 3.09 | 3.40 |
| P-256 | P-384, resumed | 2 | 3.02 | 3.00 |
| P-256 | P-256 | 2 | 0.42 | 0.68 |
| P-256 | P-256 (**chosen**) | 1 | 0.40 | 0.67 |
| P-256 | P-256 | 0 | 0.36 | 0.64 |
| P-256 | P-256, resumed | 1 | 0.41 | 0.37 |
| P-256 | X25519 | 1 | 0.33 | 0.60 |
| Ed25519 | P-256 | 1 | 0.42 | 0.67 |
| RSA-2048 | P-256 | 1 | 0.82 | 0.64 |

The client offers P-256 alone, which every TLS 1.3 server must support; `set_ecdh_curve` rejects X25519 on some Python builds. Selecting
it on the server would cost other clients a round trip. From OpenSSL 3.5 on the client keeps the system's groups, which include a
post-quantum one. Devices of release 0.1.0 keep their system's choice.

**Wrong guess.** Resumption and the key type were the planned remedies. Neither saves the server anything: a resumed
handshake still exchanges keys, and a signature takes 0.03 ms. The standard library cannot share ticket keys between servers, which
therefore costs nothing either.

**Stalled sockets.** Entry 0118 gave sockets that send nothing their own limit, but one byte escaped it. The boundary is now the
first valid token. It replaces the queue of waiting handshakes, the load estimate and their constants.

**Storms.** `experiments/front_end/storm.py`, 3 servers of 2 cores, reference model, one run each on a busy machine:

| Within 1 s | Slowest first reply | New epochs | Longest delay of a round loop |
|---|---|---|---|
| 4,300 devices connect and call `begin` | 2.0 s | 0 | 0.03 s |
| 3,000 also download 4 MB first | 17.4 s | 0 | 0.21 s |

Downloads pass through the server's own event loop. The front end starts at most 500 such requests a second for each class of
client, and relays one chunk at a time; the second row was not run without those limits.
