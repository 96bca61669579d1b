# One slow spindle or late node stopped the freeing of room

**Who found it.** An independent test of the core at f40d404d6.

**How it showed.** One spindle of fourteen took about 3 s for a request, so it was never declared dead. All overwrites stalled for a minute and then got ENOSPC, also in a cell that was 40% full. Release 0.4.0 stalls too.
And with one node of seven 500 ms late, a nearly full cell's overwrites fell from 27 to 3 MiB/s, where 0.4.0 keeps 31.

**The cause.** Most outputs of flushes and merges had a piece on that node, and waited for it. Probes go to flash, so they miss a slow spindle.
A late node used to fail an output, and was then avoided for the next. That ended when outputs began to wait out a node's pauses.

**The fix.** A gateway times the pieces of each part of an output. If one node takes 400 ms longer than all the others, and four times as long, its outputs avoid that node for thirty times the delay, or for two minutes.
The reads of merges then go around it sooner too. The controller still uses the node if there is no other way.

**An option not taken.** The controller knows of slow disks and late nodes. But it goes around nodes only where that costs no room, which in a full cell it always does.

**The cost.** The other nodes fill sooner meanwhile, as they do while one is away. A node that pauses for a second gets none of a gateway's outputs for half a minute. The main job has not been measured with this.

**The test.** `the_outputs_of_a_nearly_full_cell_go_around_a_node_that_holds_them_up` has the late node. The simulator cannot slow down a single spindle.
