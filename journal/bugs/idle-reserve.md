# A write that was sent again kept the last reserve from the cleaners

**How it showed.** Random seed 31 with `--snapshots` found it, with no fault but late disks. On a full cell with 1.4 MB of garbage, an overwrite waited for a minute, and got ENOSPC.

**The cause.** Two volumes waited for each other.

- One had sent a write again, around a late node. That is done even in the last reserve, which a volume then keeps until its next checkpoint, or until it has nothing open.
- It had no garbage, so it took no checkpoint. Its open extent could take no new write, but did not count as idle, since it had taken that one. Nor was the volume at rest, since its next write was waiting.
- That write waited for the other volume's cleaner, whose checkpoint waited for the reserve.

**The fix.** An extent that can take no new writes is sealed once it is idle and room is short, whatever it has taken.

**The test.** `an_extent_that_takes_no_new_writes_becomes_idle_though_it_has_taken_an_abandoned_one`. The seed passes with the fix alone.

**The cost.** None. No format or protocol changed.
