# A creation that its cell refused held up all else

**How it showed.** An independent tester of operations suspected it from the code, and a test proved it. A cell that had lost a failure domain since the directory had recorded a creation refused that, and with it every
later creation, rename, undeletion and clone in the same call, each time that it was repeated.

**Cause.** `change_volumes` ended at the first refusal.

**Fix.** It carries out the rest, and then reports the refusal. The creation stays recorded until the cell has the domains, or `weir volume delete --force` calls it off.

**Test.** `a_creation_that_its_cell_refuses_holds_up_no_other_change` in [`directory_stores.rs`](../../crates/testing/sim/tests/scenarios/cells/directory_stores.rs).

**Cost.** None.

## It also stopped the time of deleted volumes

The directory took such a cell for one that fails, and so told every cell that it could not undelete. The author of that rule suspected it, and `a_creation_that_its_cell_refuses_does_not_stop_the_time_of_deleted_volumes` proved it.
A cell that refuses nothing but creations now counts as working, and the test undeletes a volume there.
