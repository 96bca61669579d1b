# An unfinished clone left its snapshot for ever

This was a known limit at 4c34823a. If an API server died while it cloned a volume, and nobody repeated the request, the snapshot `cloning-...` kept its room and held up the volume's deletion.

**Cause.** Only the command deleted it.

**Fix.** The leader looks every 8 minutes, and deletes those that it finds twice without a client. No field says what a snapshot is for, so it goes by the exact form of the name, with its two numbers of 16 digits.

**Cost.** One pass over the cell's volumes in that time. A failover begins the wait again.

**Test.** `commands::interruptions::the_snapshot_of_a_clone_that_nobody_finishes_goes_by_itself`, in the simulator.
