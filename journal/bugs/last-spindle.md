# A node whose last spindle was draining still counted as room (P4, P29)

None of the tests below is expected to fail any more. Each now passes, or [has gone](../replaced-tests.md) with version 8 or with the mechanism that it tested.

**How it showed.** An independent tester found it on real processes, with five nodes of one spindle each and 3 copies. The drains of three spindles were all accepted, and the third never ended.
After one drain, status offered 275 MiB where 193 were right. They were taken, and a dead node was then not rebuilt. A spindle whose path was away did the same with no command. No data was lost.

**The cause.** A node with no spindle in service reports the size that it had, since it is taken to be in trouble and soon lost. One whose spindles are draining is neither, so it stayed a member with all its room free.

**The fix.** To the space map such a node is gone, as one that is being drained is. The drain of a last spindle gets the check of a node's drain.
The tester also saw in the code that the drain of a disk that is astray was not checked at all, although it keeps the disk out after its path is back. From version 9 it is checked.

**The tests.** `a_node_whose_last_spindle_is_draining_or_astray_counts_as_no_room` and `the_drain_of_a_disk_that_is_astray_is_checked_like_any_other`.

**The cost.** A cell with no failure domain to spare stops taking writes when a node's only spindle goes astray, as it does when that node is lost. It used to go on without headroom.
A new leader counts such a node's room until it hears that node, or gives it up. An independent tester had a drain accepted in that way, which then stopped all writes.
No fix was tried: the node's record would have to say so. `a_node_whose_last_spindle_is_draining_counts_as_no_room_if_it_is_off_during_a_failover` is expected to fail.

**What was rejected.** If the node reported no size, it would still count as a failure domain.

## Writes were refused while paths were away for seconds

**How it showed.** The same tester renamed the folders of three spindles out of ten, in a cell that was half full. Within 8 s even overwrites got ENOSPC, although the journal said that writes would wait.

**The cause.** Since [the fix for hidden disks](late-disks.md#a-running-node-wrote-to-a-disk-that-its-next-start-would-not-find), a spindle that is astray is no room. The cell lacked its headroom, and nothing under way could bring that back, so writes waited only 3 s.

**The fix.** While a spindle is astray they wait 60 s, as for any shortage that may end by itself. The test is `writes_wait_for_the_headroom_of_spindles_whose_paths_are_away_for_seconds`.

**After a minute** they still got ENOSPC in a nearly empty cell, as an independent test of the known issues showed at 7384e329. The controller gave up on any log that had got no extent for so long, since it had thrown away placement's reason.
That reason is now kept with the wait, and status shows it. A wait that the nodes with missing paths would end does not run out, like one for a suspect node. The test is `an_overwrite_waits_for_as_long_as_the_paths_of_most_spindles_are_away`.

**The cost.** Guests wait for a path that may never return, which we had first rejected. But a guest that gets ENOSPC gives up its file system although no room is lacking, and status names the disk and the cure.
A cell that keeps its headroom but is full without those spindles refuses new blocks as any full cell does.

**What was rejected.** To go on counting the spindle lets writes take the headroom, which is the bug above. To write to it would acknowledge data that the next start does not find.
