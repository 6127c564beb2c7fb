# Timeouts that suit any model size

**Problem.** The 4 s connect timeout stayed on the socket, so the first request of each connection expired after 4 s,
whatever the caller asked for. A timeout closes the connection, so the retry was a first request again, and the
adaptive timeout of journal 0037 never took effect. No test had a first request that took longer than 4 s.

Restoring the timeout is one line, and leaves two faults. A device starts at 5 s and triples the timeout at each expiry,
so with 56 s rounds it can upload its first step four times. And `pin` writes, hashes and copies 4.8 GB within a default
of 15 s, as an operator's command waits for a whole round within it. These figures are computed, not measured.

| Option | For | Against |
|---|---|---|
| Larger default timeouts | No code. | A small model's clients wait minutes for a silent server. |
| The grant names the upload's timeout (**chosen for devices**) | Right from the first step, at no cost per request. Seven rounds are 4.9 s for the reference model, below the 5 s minimum, so its failover is unchanged. | A device on a silent server waits seven rounds. |
| Interim responses while the server works (**chosen for operators**) | The timeout limits silence, at any model size. One wrapper covers every route, also the wait before a download's first byte. | A timer per request. A balancer may drop them. |
| Start an operation, then poll it | Passes any balancer. | Operation ids, their expiry and a second protocol for each slow route. |

Interim responses are `102 Processing`, sent only for `Prefer: processing`, because `http.client` takes that status for
a final response. They stop while the member is not serving, and after the request timeout plus one second per megabyte
of the back, so a stuck server still causes a failover.

The first plan used them between servers too. But aiohttp's client cancels its read timeout on any response without a
body (`ResponseHandler.data_received`, 3.14), so a peer that froze after one would block `pin` for ever. A peer that
copies a checkpoint therefore sends newlines in a chunked body, and only the body's end confirms the copy.

With default timeouts, `pin` put a checkpoint padded to 4.8 GB on three local servers in 59 s (one run on a busy
machine, without the files' fsync, and with the progress limit raised to suit the padded size).

**Proxies.** `http.client` tunnels only inside its own `connect`, which cannot set `TCP_MAXSEG`, so `protocol/proxy.py`
sends the `CONNECT`. Loopback addresses never use the proxy; otherwise `demo` and `up` would fail on every machine that
sets `HTTPS_PROXY`.
