# A node that had not found its disks counted as heard

An independent test of the record at 7384e329 put back older images of the store and of four nodes in a blackout. The fifth had the last write, and started before its mounts. Older bytes were served with nobody's word.
The manual's cure was to name the node's disks, and that failed for disks that were given as `PATH=SIZE`.

## The cause

A node that found only blank disks told the leader so, and a blank recorder has been heard. But the node had itself made those blank files, beneath the mount.
There was a second way. With the store erased, such a node joined as a new one, and then answered that it had no copy.

## The fix

A recorder without a copy has been heard only if it runs on the disks that are on record for it, and lacks none of them. The record is the store's, or that of the copy which is being weighed. Nodes no longer send the report, and the leader ignores those of 0.4.0.
A node that an operator has let rejoin is on record with its new disks, and so has been heard as before.
Two scenarios showed what the report had been covering. An older store that has let a node rejoin knows its disks better than the copy does. And a drained node still counts as drained, if it rejoins before the store is validated.

We rejected believing the report only for block devices. A device's name can lead to another disk after a start too.

## What it costs

A cell that has a blackout or loses its store while a recorder has been emptied now waits for `weir go-on`, which status advises. `weir node rejoin` also ends the wait if the store is whole.

## Tests

The model's flaw `HearsRecordersWithoutDisks` is the old rule. `no_older_bytes_are_served_if_the_only_node_that_has_not_gone_back_starts_before_its_mounts` has both ways.
`a_blank_node_has_been_heard_before_anybody_lets_it_rejoin_and_one_without_disks_has_not` demanded the bug. Its successor demands the wait in all four of its cases, and the data after one word.
`a_store_that_goes_back_just_after_the_recorders_began_to_shrink_to_three_is_recovered` now demands that status advises the word for its destroyed node, and gives it.
The seeds lost the store together with nodes and gave no word. They now give the one that status advises, if it names only nodes that were harmed.
