# A brief `low_copy_count` after a disk replacement (no bug)

**Found by.** A model-labelled review of the code. On five servers it showed in one of four replacements, for 0.2 s.

**Symptom.** Right after the first commit with the new disk, its server counted three copies, and the others two.

**Cause.** `copy_count` is the number of copies that a server can confirm. The others learn of the new disk's snapshot from its next heartbeat, and until
then know only that its log was lost.

**Decision.** No change. Counting that disk earlier would count it because its server is a member, and `check-removal` relies on the count being a
lower bound. The alert needs the warning on every target for 5 minutes.
