# A disk without spare space held three snapshots

**Found by.** `test_log_is_bounded_while_members_leave_and_join[1]`, once other changes had altered its seed's course.

**Cause.** A server rejoined, and three epochs began before its slow disk had logged a round. Each began a snapshot. A later round confirms a snapshot, and unconfirmed ones were deleted only
if a confirmed one preceded them. So the log exceeded its stated size by one snapshot. Nothing was lost.

**Fix.** Without a confirmed snapshot, the earliest one takes its place. No vote has named the later ones, since a vote needs a logged round, which would confirm them.
