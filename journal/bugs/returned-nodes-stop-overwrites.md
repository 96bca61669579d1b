# Nodes that returned after a repair stopped all overwrites

A nearly full cell of eight unequal nodes lost two for ten seconds. Repair put every stripe on the other six, and the two came back empty.
A thousand overwrites later every write was refused for good, with all nodes up and nothing degraded. No data was lost. Release 0.3.1 does the same.

## The cause

Stripes that share the same nodes can be rebuilt only on the others. So the room of the returned nodes was headroom, and once a little of it had been taken, no further piece could go there.
The free bytes for three copies look only at sets of three nodes, and showed room, which the larger nodes indeed had.
But placement tried only the freest nodes and eight draws that favour them, and each of those had a returned node. So no log and no flush got an extent, and no garbage could be freed.

We read that from the slacks of one stuck cell, and did not watch the draws themselves.

## The mending

Where all those choices lack headroom although the level shows room, placement leaves out the freest domain, then the two freest, and so on up to eight. Each choice is checked as before.

On real processes the scene failed in every run before, and passes with both seeds that we tried, at about 900 overwrites a second. `space::returned_nodes` has it in the simulator.

| Option | Why not |
|---|---|
| Moving pieces to the returned nodes | It takes as much of their room as it takes off the demand, so it gains no headroom |
| Having the level look at wider sets too | The cell would then refuse writes honestly, but it would still refuse them |
