# A rejoin on used disks made the node exit

An independent test of the nodes' disks at 4c34823a replaced a machine by one whose disks all held file systems, and gave `weir node rejoin` as status printed it.
The node exited, and the command said that it "does not call the controller". Only the node's log spoke of `--overwrite`.

## The cause

The search took a founding that failed for a failure to start. That is right for a new node with wrong flags, but here a command had failed. The node also had no way to tell the controller.

## The fix

The node goes on waiting, and gives its leave back with the reason, in the new call `CannotRejoin`. The command is refused with that reason. The call names the leave, so a late one does not refuse a second command that has `--overwrite`.
The test is `a_rejoin_on_unusable_disks_is_refused_with_the_reason_and_the_node_goes_on_waiting`.

## What it cost

A controller of 0.3.0 lacks the call. Under it the node stays alive and logs the reason, but the command runs out of time. A field in `WhichDisks` would have needed a new version.
