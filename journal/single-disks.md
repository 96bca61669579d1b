# What the cell does about one disk
<!-- Nodes: what the cell does about a disk that dies, hangs or is drained -->

The controller still places pieces on nodes. To it a dead disk is a node that has become smaller and lacks some pieces.
Those pieces are rebuilt all over the cell and not back onto their node, and a draining disk is a list of pieces to move.
A disk that hangs was the hard case: its node answers every probe, so nothing read around it.

## Nodes or disks

| Option | Verdict |
|---|---|
| Each disk is a member, as Ceph's OSDs are | The space map, the headroom search and every layout would grow sixfold, and the node would become a failure domain of its own disks. The journal is shared, so the disks are not independent anyway |
| **The node chooses the disk, and reports its size** | Chosen. Admission needs no change but to let a size change without doubting the node |

**Where the pieces go.** A bad piece on a member used to be rebuilt in place, which needs no admission. For a dead spindle that fails
in two ways. The node may no longer have the room. And 4 TB written by eleven neighbours, at repair's 40 MB/s each, takes two and a half hours,
where 400 spindles take minutes. So a missing piece of a node that has lost a disk is planned like a lost node's, and goes back to its own node only
if there is no other home.

**Draining** could be done inside the node, from spindle to spindle, with no network traffic. But a node that is 90% full has no room
for that, so the controller would be needed anyway. The node lists up to 4,096 pieces in each heartbeat, and they are moved as in a node's drain.

A job may have just built a piece on the disk that dies. No inventory judges a piece that is being built, so the layout would be switched to
a piece that is gone. Any change of a node's disks therefore abandons its jobs.

## Noticing

A failed write or sync fails a device at once. A failed read does not, because that is one bad sector: it starts eight probes spread over the
device, and only if all fail has the device failed. An idle device is read every ten seconds. A device that completes nothing for 30 s
has hung. That is counted in ticks and not in time, so a paused process blames no disk.

A block device that has shrunk, as a loop device does when its file is cut, answers reads with end-of-file and not with an error. The
first version took that for a short file, and returned zeros.

**A hung disk held up a client for 28 s** in its first scenario. A late read is hedged while the hedge budget lasts, and after that only once
its node fails a probe. But the node was well, and only a third of its reads went to the hung spindle. Now a read that has waited 400 ms is hedged
whatever the budget, unless many nodes are slow. That left waits of up to 3.7 s in 4 seeds of 34. We first blamed a second read landing on the hung disk, which can happen and is
now handled, but was not the cause. The cleaner had deleted the extent during the wait, so the hedge had nothing to read, and the read went back to waiting.

## Errors

A disk cannot be trusted to keep the count of its own failures, so the controller keeps it in the node's record, by the identity in the
disk's label. A node reports counts since it opened the disk, with a random number for that opening, so hearing a report twice, or through
a failover, counts nothing twice. They are saved at most every ten seconds.

## Draining a node's only flash

One seed in 20,000, number 3017935 at 4debd44, waited for ever for a read. The only flash of one node of five had been drained, and two other nodes were then destroyed. A takeover
had nowhere to put the third copy of a log's tail. Such a drain is now refused unless the other nodes could still take every copy after the losses that the policy survives. Letting a
drained journal take a tail would allow the drain in any cell, but a disk that was reported as empty would then hold data again. The check is made only when the drain begins, so volumes that are created later do not count.
