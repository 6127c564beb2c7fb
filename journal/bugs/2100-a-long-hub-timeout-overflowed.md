# `prepare` failed with a very long hub timeout

**Symptom.** With `HF_HUB_ETAG_TIMEOUT=1500000000`, `prepare` and `demo` sometimes ended with `OverflowError: timeout is too large`. Three runs of `prepare` in a row passed.

**Cause.** It is a bug of httpcore2 2.19, which huggingface-hub uses. That release passes the connection's timeout to `epoll`, whose limit is 2^31 ms, or 24.8 days. The hub's first request
had a timeout of 3 s, and later ones reuse its connection for 5 s. So the error needs a pause between two downloads: two calls of `hf_hub_download` with 6 s between them show it.

| Option | Verdict |
|---|---|
| Require `httpcore2<2.19` | Chosen. The same two calls pass with 2.18.5. |
| Lower the variable before the hub is imported, as the tests did | It is code for one value of one library's variable, and each entry point needs it. |
| Report `OverflowError` as an invalid model | The message would name neither the variable nor the remedy, and the command would still fail. |

Lift the limit once those two calls pass with a later release.
