# A refused move put its volume in doubt

An independent test of clients at 7384e329 found this. A volume that moved back to its first cell was refused at the last step, and then gave its guests errors until `weir volume accept-loss`.

**Cause.** The first move had left a snapshot's name held in that cell. The name was checked only after the departure. And a failed arrival looked just like a cell that had served the volume and then been restored.

**Fix.** A held name refuses no arrival, since the volume has its names already. The name, the targets of its schedules and the copy are checked before the copy and before the departure.
What still fails after that becomes `Refused`, with its attempt. That proves to the old cell that nobody has been served, so it opens the volume as it was.

The attempt is needed. With a planted flaw that takes the volume back after any refusal, the model finds a cell that serves, is restored, gets a late order to begin again and refuses that copy.

A move that was called off also left the volume's flattening called off. A volume that is being flattened now waits with its move.

**Cost.** The new stage needs version 12.

**Tests.** `moves::handover::a_volume_with_an_absent_reader_moves_and_comes_back`, `a_move_that_is_refused_at_its_last_step_leaves_the_volume_as_it_was` and `a_move_does_not_call_a_flattening_off`.
