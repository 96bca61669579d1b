# Moves took more room than their volumes had

An independent test of moves at 7384e329 found all of these. The tests are in `moves::room`.

## A reservation counted twice

While a reserved volume left, its neighbours were refused room that they had been offered. And in a cell with room for its data or its reservation, but not for both, it never arrived.

**Cause.** A snapshot renews its volume's reservation, and so did the move's last snapshot in both cells.

**Fix.** What that snapshot keeps counts as the volume's own while it moves. To count the reservation as nothing would have given its room away, and a move that is called off could not have got it back.
A move whose snapshot finds no room for a minute now fails.

## Rollbacks multiplied a volume

A volume of 200 MiB needed 1,000 in its new cell.

**Cause.** Each snapshot was copied onto the one before it in time, which may be on another branch.

**Fix.** The manifest names each snapshot's parent, from version 12 on. Branches whose common snapshot has been deleted still share only what they happen to.

## A drill's move left a mirror's snapshot behind

**Cause.** A mirror leaves a snapshot to whoever else holds it. A move is such a holder, but deletes nothing.

**Fix.** The mirror keeps its own hold until the move has let go.

## Status proposed no move for a volume that had just been written

`status_proposes_a_move_out_of_a_full_cell_and_a_full_one_takes_none` began to fail when other changes had shifted its timing. The volume's size came from its last checkpoint. Its sealed extents now count too.

## A template for each clone

A template and ten clones took 114 MiB before a drain, and 963 after it. It takes a template whose snapshot has been deleted, or has moved to a third cell first.

**Cause.** A deleted snapshot has no name, so no mover could open it, and each clone was copied whole.

**Fix.** Such a snapshot still has its map and all its blocks. When a clone leaves and others stay, the cell lists it again under a closed volume `template-...`, from where it is lent like any other. It is deleted again once no move is under way. Nobody can open or clone it meanwhile.

**Other options.** An export without a name would have needed a second path through lookups, holds and claims. To let a drain move the template last would have mended one of the two cases. To build each clone on the sibling that has arrived before it would keep that one's data after its purge.

**Cost.** The other cell gets the whole template, with the blocks that every clone has overwritten, as the first cell had it.
The test is `clones_of_a_deleted_snapshot_still_share_it_after_their_moves`, which failed before.
