# A node could not rejoin on a retired node's disks

An independent test of the operator's tools at 7384e329 moved the disks of a drained and forgotten node into a replaced machine. `weir node rejoin --overwrite` failed, and said to erase them.

The node took the identity in the spindles' labels for its own, and the leader refused that as another node's. Only the leader knows whether such disks are needed, so the node may not just overwrite them.

The leader now answers that nobody needs them, as it did for disks that had joined an erased store. It does so if their node is forgotten, no layout names it, and no restore is unfinished.
The node then waits for the command. Disks that hold no piece count as blank, and others need `--overwrite`. That costs nothing else.

The test is `a_node_rejoins_on_the_disks_of_a_retired_one_if_they_may_be_overwritten`.
