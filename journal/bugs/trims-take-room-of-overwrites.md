# Trims of shared blocks took the room of every overwrite (P20)

**How it showed.** An independent tester found it on real processes. Three hundred clones were deleted, the cell was filled, and they were undeleted. Their trims got ENOSPC from about the 130th on,
and by then so did every overwrite of every volume. A cell that had been filled before the upgrade ended in the same way. [The room for whole blocks](trims-of-shared-blocks.md#room-for-whole-blocks-p20) had brought this back.

**The causes.** A deleted volume gave up its room for trims, although it could come back. And the backstop had been moved down to just above the GC reserve, counted all open extents as free,
and acted only after 3 s, in which trims ran freely. The tester also pointed out that snapshots, unlike clones, were not checked for that room.

**The fix.**

- A deleted volume keeps its room until it is purged, so an undelete is never refused for it.
- A snapshot is refused at its cut if there is no room for the trims of what it shares anew.
- The backstop is halfway between the two reserves again, and acts at once. Each volume that shares blocks and has an open extent counts as having taken 24 slots for good, from the moment at which it opens that.
- Room seems scarce for a moment while extents are open or garbage is not yet reported. So the gateway holds such a trim instead of refusing it, idle extents are sealed at once, and the trim is refused only if the scarcity lasts for 5 s.

**The tests.** `a_full_cell_takes_trims_of_a_snapshot_s_blocks_in_clones_that_were_kept_as_deleted_while_it_filled`, `trims_of_shared_blocks_whose_room_has_been_lost_leave_a_full_cell_its_overwrites` and
`no_more_snapshots_are_taken_than_can_be_trimmed` fail without it. `a_full_cell_takes_trims_of_a_snapshot_s_blocks_in_all_clones_at_once` shows that the backstop refuses nothing where the room was kept.

**The cost.** The room of a deleted clone comes back only with its purge. A nearly full cell may refuse snapshots of very many small volumes. A trim of shared blocks may wait for some seconds.
Where no room was kept it is refused sooner than before, and just before that point the scarcity comes and goes, so it may wait for up to a minute.

## A drain took that room

**How it showed.** Another independent tester drained a node of a nearly full cell with 300 clones, on real processes. With no fault, their trims then waited for a minute and got ENOSPC.

**The cause.** A drain was checked only for the headroom.

**The fix.** The drain of a node or of a disk is refused if its dry run leaves less than the room for these trims.

**The test.** `no_drain_is_accepted_that_would_take_the_room_for_those_trims`.

**The cost.** A nearly full cell with snapshots refuses some drains that it used to accept. `weir plan` does not know of that room, and so does not foretell the refusal.
