# An old device failed slow steps behind a bare proxy

**Found by.** An independent, model-labelled reading of the journal and the code.

**Symptom.** Behind nginx with HTTP/1.1 and no `X-Forwarded-For`, a device of 0.2.0 got `102`, which nginx takes for the final response. With acks that
take 1.3 s, it did not finish two steps in 5 minutes.

**Cause.** That release sends no `Sent-Connection`, so the request had the same headers as a direct one.

**Fix.** Their order differs: the device sends `Accept-Encoding: identity` before `Content-Length`, and nginx moves `Content-Length` ahead. Such a request
gets no heartbeats, and its grant says so. Requiring `Sent-Connection` instead would take the heartbeats from all direct devices of 0.2.0, and from
clients that follow the protocol's page. A proxy that keeps the order and adds nothing cannot be recognized; HAProxy is one, and forwards `102`. Nor can
a `GET /v1/job`, which has no `Content-Length`; it is no part of a step, and a slow one is retried.

**Test.** `test_device_of_release_0_2_0_trains_through_nginx_that_adds_no_header` in `tests/server/test_reverse_proxies.py` runs that release and nginx. It
replaces an expected failure whose request had only `Prefer`, which no device sends and which must get heartbeats.

**Still open.** A proxy that keeps the order, adds nothing and cannot forward `102`, such as nginx with `proxy_set_header Accept-Encoding`. Its requests equal
direct ones. Withholding heartbeats from both would make every direct device of 0.2.0 leave a dead server after 5 s instead of 1 s, for a configuration that
the manual rules out. That case of the test is expected to fail.

**Cost.** Another direct client with those two headers in nginx's order gets heartbeats only if it sends `Sent-Connection`.

**Deleted in 0.4.0,** with its tests: it served only devices of 0.2.0, which now need a proxy that sets `X-Forwarded-For`.
