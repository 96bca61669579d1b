# One slow spindle or late node stopped the freeing of room

**Who found it.** An independent test of the core at f40d404d6.

**How it showed.** One spindle of fourteen took about 3 s for a request, so it was never declared dead. All overwrites stalled for a minute and then got ENOSPC, also in a cell that was 40% full. Release 0.4.0 stalls too.
And with one node of seven 500 ms late, a nearly full cell's overwrites fell from 27 to 3 MiB/s, where 0.4.0 keeps 31.

**The cause.** Most outputs of flushes and merges had a piece on that node, and waited for it. Probes go to flash, so they miss a slow spindle.
A late node used to fail an output, and was then avoided for the next. That ended when outputs began to wait out a node's pauses.

**The fix.** A gateway times the pieces of each part of an output. If one node takes 400 ms longer than all the others, and four times as long, its outputs avoid that node for thirty times the delay, or for two minutes.
Merges then decode a late read of it at once. The controller still uses the node if there is no other way.

With the late node, the tester's scene now carries 34 MiB/s in its worst 20 s, against 40 before the fault. While merges still waited for that node's reads, it was 14.

**An option not taken.** The controller knows of slow disks and late nodes. But it goes around nodes only where that costs no room, which in a full cell it always does.

**The cost.** The other nodes fill sooner meanwhile, as they do while one is away. A node that pauses for a second gets none of a gateway's outputs for half a minute. The main job has not been measured with this.

**The test.** `the_outputs_of_a_nearly_full_cell_go_around_a_node_that_holds_them_up` has the late node. The simulator cannot slow down a single spindle.

## What is open

With the slow spindle no overwrite is refused any more, but one still waited for 54 s and for 75 s in two runs. The cause has not been traced.
In the second run that node had been mostly emptied, and the others were full. By reading, an output that has begun on the spindle still waits for it without a limit, and the log's extents are still placed there.
