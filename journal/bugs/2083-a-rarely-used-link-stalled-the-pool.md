# A failed link that few rounds used stalled the pool repeatedly

**Symptom.** Fault schedule 11006, with steering, had no commit for over 5 s, half a minute after one link had stopped carrying large messages. Both of its ends had long reported that its probe failed. The pool stalled three times, and kept the same members each time.

**Cause.** By [0602](0602-members-that-block-the-rounds.md), only a second stall without a commit between the two removes a member. At light load, most rounds did not use that link. So steps committed after each stall, and the next one counted as the first again.

**Fix.** The first stall repeats the probes. A later one removes the worst-connected member at once if both ends of a link report that their probe has failed, so a lasting failure of a link causes at most two stalls.

| Option | Verdict |
|---|---|
| Evict on a failed probe without a stall | Rejected in 0602: a slow handshake would evict a member of a working pool. |
| Evict at any stall with one unanswered probe | Built first, and narrowed: one lost probe is weak evidence. |
| Count the stalls of the last minute | Not built. Two unrelated stalls would then evict the end of a chain of waits, without evidence against it. |

**Cost.** A stall that coincides with two unanswered probes evicts a member for some seconds, one epoch earlier than before.

**Test.** `test_failed_link_that_few_rounds_use_stalls_at_most_two_of_them` failed before the fix. With the fix alone, schedule 11006 takes the same course until its second stall, which removes one end.
