# Two commands gave up last copies without `--lose-data`

An independent test of the nodes' disks at 4c34823a found both, each in 4 of 4 runs.

## Worn flash

Flash that could be read but not written kept a piece's last slots for good. The other copy's node died, status advised `weir disk remove`, and that lost the blocks.

A destage that goes on within a page first copies one slot to the journal, which took no writes. The controller saw no fault in the piece, since it could be read, and the node's guard looked only at spindles.

Such a destage now uses the spindle's spare page, as it does when the journal is overfull. `is_still_read` counts the journal's slots, so the flash is neither removed nor replaced while it has any, whatever other nodes have.
That covers two worn devices that are removed in turn. It costs five seeks for each such piece, once.

## Another node's disk

A stopped node's spindle was plugged into a running node, and `weir disk add --overwrite` formatted it. The controller checked only the labels that a node had found at its start.

The controller now first sends the addition without leave to overwrite. If that meets another node's label, the node reports the label in its heartbeats, and the controller waits for two of them and checks the owner.
A node formats no label that it had not met before the command, so a disk that is changed between the two steps is safe too. `weir node rejoin --overwrite` takes the same path.
If no label is reported, as by an earlier release or before version 10, every other node counts as a possible owner.

It costs under a second for each such disk. Under a controller of an earlier release, the node refuses the command once, and takes its repetition.

The test suggested that the node return the identity, and that the controller repeat the command with leave for it. That is plainer, and needs no words of a refusal to be recognized, but it changes two formats.

## Tests

`flash_that_takes_no_writes_is_emptied_and_then_removed_with_no_loss` and `flash_that_can_still_be_read_is_not_removed_or_replaced_with_slots_that_only_it_has` test the node.
The simulator has `a_stopped_nodes_disk_that_is_plugged_into_a_running_node_is_overwritten_only_once_it_is_given_up`.
