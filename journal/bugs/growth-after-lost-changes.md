# After a lost store, writes to a grown volume wiped each other's sectors

An independent test with a checked record at c910624c found this. Two snapshots of a resting volume were deleted while nothing could be saved, and the store was then lost.
Later the volume was grown. Its guest wrote the eight sectors of a new block one by one, and only the last was kept. An NVMe host never heard of the growth, and its writes past the old end never ended.

**Cause.** The owner had the revision of the lost changes, so it ignored the growth's record, whose revision was lower. The leader passes a lost revision only when an owner reports it, and a resting one reported nothing.
Release 0.3.0 has that too. The loss came with [a later fix](lost-blocks-resist-overwriting.md), which took all bytes past the owner's size for zeros.

**Fix.**

- A gateway takes a larger size from any record, whatever its revision. Every size that a client is told passes through that one place.
- An owner that has been shown a lower revision reports its own even while it rests, until it gets a newer record. So it follows every other confirmed change too.
- Only the rest of the block within which the volume ends counts as zeros.

**Cost.** A resting volume whose records have merely overtaken each other is named in each renewal until its next record comes.

**Rejected.** To report every resting volume to each new term would not do, since a term passes no revision until its store is validated.

**Tests.** They are `sectors_beyond_the_old_end_are_kept_after_a_growth_that_has_followed_lost_changes` and `a_resting_host_learns_of_a_growth_that_has_followed_lost_changes`.
