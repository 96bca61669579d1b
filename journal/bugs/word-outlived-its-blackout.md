# An operator's word held at the next blackout

An independent test of leads at 7384e329 gave the `weir go-on` that status advised for a node that was running. Once the node had just returned, and once it lacked a disk.
At a second blackout that node stayed away and another had gone back, and volumes served older bytes with no new word.

## The cause

The word excused every piece of the node below the next identifier, for good. That took in open logs which the node went on writing, and identifiers that credit had handed out in advance.
And a node counted as absent for as long as some gateway's last warning named it.

## The fix

The word says that the disks of those who answer have not gone back, and a disk goes back only with a restart. So the leader ends every word when any node restarts. A restarted node answers no fence before the leader has accepted it, and no store is validated before that either.
The word also ends for a node that is back with all its disks, and for one that lacked only a disk and falls silent. While a node answers its gateway, a log goes on only without a copy of which that node says that its disk has failed.
A gateway's warning makes a node absent only once the leader has heard that node for 5 s, so that the warning is not from before its return.
We first went by the leader's own sight alone. A node that no gateway could reach then held its logs up for 22 s longer, until the leader's checks had found it isolated.

| Option | Verdict |
|---|---|
| List the pieces that are awaited | Exact for pieces, but a log that nobody has opened would still be covered at the next blackout. It also needs a new record, and a second rule until the upgrade is finished |
| Seal the node's open extents | The same gap |
| Keep the word in the leader's memory | Every failover would ask for it again |
| **End it at any restart** | Chosen. It needs no new record |

## What it costs

If a node restarts before an idle volume's log has been ended, status asks for the word again.
If a node that lacked only a disk dies, the word lasts for the 1.5 s that the leader takes to notice. It then covers only logs from before the word, whose other nodes have not restarted since.

## Tests

`a_word_for_a_missing_disk_covers_no_log_that_its_node_goes_on_writing`, `a_word_ends_at_the_next_blackout_although_its_node_has_stayed_away` and `no_word_is_advised_for_a_node_that_has_returned`.
