# A large model's snapshots stop commits (partly open)

**Found by.** A model-labelled review of the code and the journal.

**Symptom.** With a 1B model, a snapshot, a failure or a join stopped commits for 37 to 73 s (0450, 0490).

**Cause.** After any change of holders, every member wrote a snapshot, and the epoch's first commit waited for them. A full log also waits
for the periodic snapshot.

**Fix.** With at most four members, each holds every tile, so a change moves no tile. If those that stay form a quorum, the log now continues, as it does
when the same members regroup. Only a member that is new, or whose log has a gap, writes a snapshot before its vote counts.

**Test.** `test_commits_continue_while_new_holders_write_a_large_snapshot`. A 1B model was not run again.

**Cost.** A former member keeps its entries until the next periodic snapshot, instead of the next commit.

## Open

**More than four members.** A tile's holders are a function of the list of members, so any change moves most tiles. An ack needs three disks
that have the tile's snapshot and all later updates, and the new holders have neither. Three of the old four usually survive, so a fix exists:
keep writing to them until the new holders are ready. The manifest, the votes, the count of copies, `recover-metadata` and the disk sizes would
all need two placements. That was not built. The test is expected to fail with six members.

**The periodic snapshot.** A log of bounded size holds a fixed number of rounds beside a snapshot that is being written. If the snapshot takes longer than
those, the next round must either wait or exceed the size for which the disks were bought. That was measured with one server; each of 24 writes a sixth as much.
