# New data took reserved room while a node was draining

Seeds 147, 219, 372 and 495 with `--promised-room` found this at 7c309790. A drain was rightly accepted, and another volume filled the cell just after it. A volume whose whole size was reserved then got ENOSPC, with no fault at all.

**Cause.** New blocks are admitted against room that is sure to come back. That included the old pieces which the draining node had yet to delete, although its room is nobody's.

**Fix.** They are written off, as those of an absent node are. The checks of reservations, snapshots and further drains use the same sum. It costs nothing.

**A wrong guess** was that the drain's dry run promised more than the real moves left. The levels showed 3 MB that were sure to return, and no garbage.

**Test.** The last in [`promised_room.rs`](../../crates/testing/sim/tests/scenarios/space/promised_room.rs).
