# After an earlier restore, a later backup was passed over

An independent test of the operator's tools at 4c34823a found this. Status advised restoring a later backup, and the controller put the nodes' copy back over it in silence. In a second history, a running gateway objected again after every `recover --without`.

**Cause.** The command leaps the revision to the clock, and the controller added a fixed twelve days' worth. Which restore came later was then read from those revisions.

**Fix.** The controller leaps to its clock too, and past every revision that it has been shown. The verdict no longer needs the clocks to agree: a fresh restore whose revision is behind the copy's is tried all the same, and leapt again.

**Rejected.** The clock alone fails if the command's machine is behind. The shown revisions alone miss nodes that are away.

**Tests.** `a_later_backup_is_tried_although_its_restore_has_a_lower_revision_than_the_copies` and the next in [`histories.rs`](../../crates/testing/sim/tests/scenarios/metadata/histories.rs). The simulator has no time of day, so they show the part that needs none.
