# An interrupted purge left a moved volume's old copy

**Who found it.** It was admitted with [an earlier fix](moved-taken-for-deleted.md), and a reading of the journal at 7384e329 listed it.

**How it showed.** A purge took the volume first, and then the copies that its moves had left. If the command died in between, its repeat found no volume and succeeded. The data stayed in the old cell until it expired.

**The cause.** Only the volume's record says where its old copies are, and it went first.

**The fix.** The old copies go first. `weir volume delete --purge` of a volume that has moved takes three steps: it deletes, purges the old copies, and then purges the volume.
So a refusal still changes nothing, and a command that dies leaves the volume among the deleted ones, where its repeat finds it. An old cell that does not answer no longer keeps the copies in further cells from being purged.

A record that the directory works off was the other option. It needs a new record and a new call, and would also cover a cell that is down.
For that case the command still purges the volume, and fails with the name of the cell, since a cell that is gone for good must not keep room from being freed.

**The cost.** For a volume that has moved, deleting and purging are no longer one step. If a request with a revision dies between them, its repeat is refused, and says how to purge the volume.
A cell that keeps no deleted volumes still forgets the old copies in the first step.

**The test** is `a_purge_that_dies_at_any_moment_leaves_no_old_copy_without_its_volume`.
