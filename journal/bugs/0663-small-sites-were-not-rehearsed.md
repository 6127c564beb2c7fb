# Small sites were not rehearsed

**Found by** an independent, model-labelled test on three servers: nine sites with 20,480 tokens each stopped, and the pool generated nothing.

**Cause.** A site counted only if the common window held 400 of its tokens. In an old job, that excluded every site below 0.2%, however many were absent together.

**Fix.** Each site's window is long enough for 400 of its tokens, and the minimum of 10,000 tokens applies to the absent sites together. A site whose absence shows late joins the
teacher that was frozen after its departure, so one change of shift needs one teacher. The same run now generates 53,027 tokens, against 52,724 when the nine are one site.

With MaintNorm as six sites that train one after another before Banking77, and frozen fronts, `compare` gave them 49.1 to 51.8%, and 50.5% together. As one site it has 52.0%, and
full training 54.1%. Each is one run.

**Test.** `test_small_sites_that_stop_together_share_one_teacher`. **Cost.** That of [rehearsal](0650-absent-site-forgotten.md), in more pools.
