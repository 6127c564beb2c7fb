# Dashboard sign-in and the shape of the metrics

Both views are functions of the status document, so they cannot disagree with `splittune status`. The rejected
options below were reasoned about, not built.

## Sign-in

The operator token has all rights and does not expire, and the output of `up` often ends in a log.

| Option | Assessment |
|---|---|
| A printed link with the token in its fragment | One click, but the token enters logs and browser history. |
| A session cookie | A second authentication path that needs CSRF protection. Cookies are also sent to a host's other ports. |
| Choosing `operator.json` in a file input | Chosen. The page uses the operator API as it is; the server only adds static files. |

The page is plain JavaScript modules and SVG, so the wheel needs no build step or vendored library. Its policy requires
Trusted Types and allows no policy: in Chromium, a future `innerHTML` assignment throws instead of rendering a site name.

The first staleness chart had a linear axis up to the bound. A real run had a bound of 121 and a maximum of 2, which
gave one bar. The bins are now powers of two.

## Metrics

| Option | Assessment |
|---|---|
| Each server exports its own figures | Conventional, but PromQL would have to reimplement the warnings and pool percentiles, and the targets would change with the membership. |
| Each server exports the pool | Chosen. A scrape fetches one report per server, so scrape one server per zone. |

Request counters keep a `server` label, because `rate()` misreads a sum that one restart decreases. Percentiles are
gauges over the recent window, so PromQL cannot compute a percentile over another period.

| Status document | Series | Bytes | CPU time to encode |
|---|---|---|---|
| 3 servers, 6 sites, from a real pool with one active site | 183 | 17 kB | 2 ms; 182 ms for the process's first call |
| Replicated to 24 servers and 1,000 idle sites | 1,843 | 102 kB | 16 ms |

An active site adds 17 series, so the limit of 256 sites bounds 24 servers at about 6,500.

conda-forge's `prometheus` 2.34 has no `promtool`, which would have skipped the rule tests, so the installer extracts
Debian's package.
