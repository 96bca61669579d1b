# A volume that was deleted as its move began came back closed for good

**How it showed.** An independent test of moves and mirrors at 89c4ff3c deleted a volume after its move or its cell's drain had begun, and before the move's snapshot. That needs no fault, and happened in 6 of 17 races. After `undelete` the volume was listed as moving, and no client, snapshot, move or cancellation reached its data. Release 0.4.0 has the bug too.

**The cause.** The move ended because its volume was gone, and the end of a move opens only a volume that is listed.

**The fix.** An undeletion opens a volume that is closed for a move which no longer exists. So it does not matter how the move has ended meanwhile. Each new leader does the same for the listed volumes, which frees those that 0.4.0 has brought back. Both open only a volume without snapshots: one that has been offered to another cell has the move's own.

**Other options.** Opening the deleted volume in each step that ends a move would need that rule in several places, and would free none that is stuck already. Refusing the deletion would make a platform's deletions fail during a drain.

**The cost.** A new leader looks at each volume once more.

The tests are `a_volume_that_is_deleted_before_its_move_s_snapshot_is_open_when_it_comes_back` and `a_volume_that_the_last_release_has_brought_back_closed_is_opened`.
