# Admission tests that passed by their seed

**The failover test.** It required 99% of steps within 2 s around one failure, and 17 of 64 seeds missed that
([0480](../0480-sudden-starts-and-the-capacity-estimate.md)). The test was wrong: after a stop of 1 s, the late fraction depends on the phase
of the round, and ranges from 98.5 to 99.9%. It now requires 99% over 24 seeds with 6 servers and 12 seeds with 24, which give 99.6% and
99.5%. For every seed it also requires no refusal, and no latency above the target plus the stop; the largest is 2.54 s.

**The pacing test.** Its limit had doubled from 25 to 50 rounds. 25 cannot hold together with the failover target, as the table of 0207
shows. The limit now follows from the documented wait of 0.21 s, which allows 48. All of 12 seeds take 47.

**The overload test.** With uploads of 3 s, its 95th percentile of 2 s failed after the changes to admission, and 2 of 5 seeds failed before
them. Here the system was wrong. A fast server oscillated with a period of 10 s: it stopped suspending devices whenever its queue emptied,
and it invited redirects while its queue was long. It now keeps suspending while over a fifth of its capacity is suspended, and subtracts
the queue from its spare steps. Eight seeds give 1.78 to 1.94 s, against 1.80 to 2.29 s for five. The test is unchanged.

**What failed.** Withholding grants on acks, hysteresis after the last reservation and a first-in, first-out queue left the mean at 2.07 to
2.19 s. A slower correction gave 1.97 s. Each of the two changes alone gave 1.91 and 1.96 s, and both give 1.84 s.
