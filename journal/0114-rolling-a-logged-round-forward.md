# Rolling a logged round forward

**Problem.** With etcd restored to one commit earlier, the disks hold round v + 1 and the record says v. That
is also what a crash just before the compare-and-swap leaves, so servers aborted the round although its steps
had been acked. Only the history, written after the ack, told the two apart. A server that had it exited, but
the others formed a pool without it and dropped the round all the same. `tests/simulation/test_durability.py`
loses acked steps, or stops, in all 6 of its cases on release 0.1.0.

| Option | Cost in a round | Result |
|---|---|---|
| Ack after the history is synced | One fsync before every ack | Not built. The proof is on one disk, and the others do not wait for it. |
| Commit a round that the reachable members hold | None | Alone, unsafe: an absent member may never have logged it, so retries would be acked with too few copies. |
| Wait for every member without limit | None | Not built. A power loss that destroys one server would need an operator. |
| Commit it once every member has voted, with a bounded wait (chosen) | None | All 6 cases keep every acked step, with servers starting 10 s apart. |

A starting server that holds the round intact syncs it and stores a vote, before it registers. With all
votes, any of them makes the compare-and-swap that the coordinator would have made, under the same condition,
so the commit's safety argument is unchanged and a late vote is harmless. Votes go through etcd because a
server outside the pool has no peers yet. Nothing may be logged for v + 2 before v + 1 commits.

The wait ends when the record changes, when a member with its disk registers without voting, or 20 s after the
last new vote. A member with an empty disk says so in a vote, and counts as absent.

**Wrong guess: an absent member forces an abort.** The first version aborted the round unless all members voted,
since no rule can tell an acked round from one that the absent member never logged. It need not tell them apart.
If the voters hold every tile, they commit the round with `lacks_copies` in the record. Members then withhold its
acks and all reads until the next commit, whose snapshot restores three copies. The price is that an unacked round
briefly depends on fewer disks. If the voters lack a tile, they exit when a disk proves the commit.

**Wrong guess: roll forward repeatedly.** A first version also waited when the log was two commits ahead. That
delayed the refusal of a store that is provably behind, and `recover-metadata` already covers it. Such a
server now votes and exits at once.
