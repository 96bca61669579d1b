# `--overwrite` still erased last copies

An independent test of the nodes' disks at fc846ff0 found two cases that [the first fix](last-copies-unasked.md) had left, each in 2 of 2 runs. Both lost acknowledged writes without `--lose-data`.

## A node's own disk

A node's flash had a new name, and was added there with `--overwrite` and without `--flash`. The node formatted any disk of its own that did not fit, and the controller checks only the member that had the command's path.

A node now refuses to format a disk that it lists under another path. To use one in the other tier, give `weir disk remove` for the old path first, which is checked. That second command is the whole cost.

The test is `a_nodes_own_disk_at_a_new_path_is_overwritten_as_the_other_tier_only_once_it_is_given_up`.

## A disk of another cell

The controller looked for the label's owner only in its own cell, and took an unknown label for one that nobody needs.

In a cell that has a directory, a label that none of its nodes has had now needs `--lose-data`. So does any other node's label before version 10, when nodes report none.
The cost is that the flag is needed even if the other cell has given the disk up, or if the disk is from another cluster. Asking the other cells would avoid that, but it takes a new call, and has no answer while a cell is off.

The test is `a_disk_of_a_node_of_another_cell_is_not_overwritten_unasked`.
