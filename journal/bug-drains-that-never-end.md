# Two drains that never ended

## Disks that had been given up

An independent test of repair and space at 4c34823a found this. After `node rejoin --lose-data`, status still hoped for lost blocks from that node's former disks, and another node's drain waited for them.
Only forgetting a node ended that hope.

Now `--lose-data` on a rejoin, or on adding or removing a disk, notes the node. Once it lacks no disk and has listed its pieces, those that it does not hold are dropped from every former layout.
Dropping them at the command would also give up pieces on another disk that is only late. Dropping them after any full inventory would give up data that no operator has.
The note is not saved. After a failover in those moments the hope stays, and repeating `node rejoin --lose-data` ends it.

The test is `a_drain_does_not_wait_for_disks_that_a_rejoin_has_given_up`.

**That fix lost data,** as an independent test of the operator's tools at 1809a7e9 showed. A spindle was removed with `--lose-data`, turned out to have a loose cable, and was added again. Its lost blocks stayed lost,
because the other pieces of their former stripes had been deleted at once. Such pieces are now only marked, and a former layout is dropped when a drain really waits for it.
The marks are not saved, which errs towards keeping: a drain after a failover waits until the command is repeated. The test is `a_spindle_that_was_given_up_and_is_taken_back_brings_its_lost_block_back`.

## The last spindle of a recorder

An independent test of the nodes' disks at 4c34823a found this. With dead flash, the copy of the metadata had moved to the only spindle. It had nowhere else to go, and counted as 4 MiB that the drain waited for.

It no longer counts once no other device of the node stays in service. Deleting the copy was the other option, but it is of use for as long as the disk is there.
`disk remove` is still refused for that very last disk, since the node has nowhere to save the change. The node is forgotten instead, or given another disk first.

The test is `the_last_spindle_of_a_recorder_without_flash_is_drained`.
