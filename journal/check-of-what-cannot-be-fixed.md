# A check of what cannot be fixed
<!-- Finding out whether it is right: an independent reading of those arguments, with designs for the cases that are only choices -->

Somebody who wrote neither the arguments nor the code read [What cannot be fixed](what-cannot-be-fixed.md) at f5fbb6a8, and looked for a fact that a process could observe, or a design that Weir could afford.
**This was done by reading. None of the designs below has been built or modelled.**

| Case | Verdict |
|---|---|
| Everything goes back | It is proved. |
| Only the copies of one write go back | It has a fix for all but the last seconds. |
| An operator's word | It is proved. |
| Recorders that were cut off and given up | It is a choice, and a delay would fix it. |
| A guest of which nothing durable knows | It is a choice, and there are two cheaper ways than those that were weighed. |
| A backup of the metadata | That changes are lost is proved. The three rows that follow are choices. |
| Rot beside a dead node | It is proved for a bad sector. One flipped bit has a fix. |
| A read that fails while a node is lost | It is a choice, as the entry says. |
| A sector that recovers too late | It has a fix for as long as the disk is there. |
| A disk that is exchanged | It is proved for one request, and the rest of the second is a choice. |
| A disk that goes back | It has a fix, also for flash and for short losses. |
| An answer that is held up | It is proved, unless a growth may wait. |
| A volume's key that has leaked | It is proved for what has been written. Later writes have a fix. |

## Everything goes back

The two runs are sound where every machine goes back. A hardware counter or a file's time of change might tell on some platforms, but the fault model offers neither.

**The last sentence has a hole.** It says that no other process was told of the write, and that to tell one would be one more copy. But the gateway that has acknowledged the write knows the log's length, and a length is a few bytes and no copy.
A gateway renews its lease all the time, and could send along the acknowledged length of each log that has grown. A takeover that finds a shorter log would then give errors, or wait for a word, and not serve older bytes.

In the leader's memory that costs no write, and covers the case in which the copies' nodes and the gateway fail but the leader does not. Saved once a log has come to rest, or every few seconds, it covers a blackout too.
Only the writes since the last such report stay beyond help, where today all of an open extent's are.

## An operator's word

This is proved. The word is by definition given where nothing that answers knows better, and a cell without it could not outlive one destroyed node in a blackout.

## Recorders that were cut off and given up

The two runs do look alike, **but only because the harmful one may be as short as the harmless one, and Weir decides how short it may be.** The table of ways out lacks this one:

1. A recorder that has heard no leader for a time *L* says so, as a frozen one does. If all that a new leader hears say so, it waits for the rest or for `weir go-on`.
2. Giving up recorders takes effect only a little over *L* after the leader last reached them, if those that answer are no quorum of the former roster.

In the harmful run, A, B and C have then been without a leader for over *L*, and the cell waits. In the harmless run it goes on unaided, unless the outage has lasted for *L*.
That needs only elapsed time, on which leases rely already. Weir makes the same bargain for a forgotten quorum, with an hour and 65 minutes, and its limits already say that clients need every recorder after an hour without controllers.

The cost is that a cell which has really lost three of five saves nothing for *L*, unless the operator says that they have stopped. And an outage of over *L* beside a dead recorder needs a word. So the case is a choice.

The second row of the table should also speak of the rest *that answer*. C, D and E are a quorum of five, so the rule as it is written would not refuse this scene.

## A guest of which nothing durable knows

The entry calls this a choice, and it is one. But it weighs only the two dearest ways.

- **"Only the store, the leader's state and memory could record the guest" is not so.** The standby controllers have state directories too, and nodes that are no recorders have disks. To write the same small file at each standby would cost one more sync, in parallel, and only while no recorder can write. The loss of the leader's one machine would then no longer be enough.
- **The doubt need not follow every blackout that loses the store.** The harmless run has lost the leader's state as well, and a new leader can see that: no controller that answers remembers having led the last term. To doubt the volumes only then would leave a blackout with a lost store as it is today, and cost evictions only after three faults at once. What would be left is a state directory that has gone back, which belongs to the first case.

## A backup of the metadata

It is proved that changes which are in no record are lost, and Weir rightly asks for a word. The three rows do not follow from that as strictly as the entry says.

| What is forgotten | Verdict |
|---|---|
| A rename, a use or a held name | It is a choice. The cell knows that it has gone on from a backup, so it knows that any bare name may have changed hands. It could serve only URIs with anchors until an operator releases each name, as it does for a held one. Today the word that accepts older bytes also opens the name, although that is another risk. |
| The end of a hydration | It is proved only for a backup of the metadata of any age. Keeping the pin for a set time after the end, such as a week, would cover every backup that is younger, and would only delay the freeing of a deleted backup's room. |
| The arrival of a moved volume | The later writes are lost like any others, and that is proved. It is no silent case, since the old cell remembers that the volume has left. |

## Rot beside a dead node

The count of equations is right for a slot that is unreadable or widely damaged. **It is not right for a flipped bit, which the fault model lists too.** The damaged slot is then known but for one of about 33,000 positions.
CRC-32C over a slot's 4,112 bytes gives each such position a different remainder, so the checksum names the bit. The mended slot of garbage completes the row, and the live block's signature confirms the result.

The same mends the last of 2 copies. It would run only where a read is about to fail, so it costs nothing otherwise. Without signatures, about one widely damaged slot in 130,000 would pass for one with a flipped bit, so only signed extents should be mended.
It is of little use on disks that report damage as a bad sector, as most do, so it may not be worth building. But it is a choice.

To fail a read once the node counts as lost is a choice, as the entry says, and a reasonable one.

## A sector that recovers too late

The entry says that the only other end of such a drain is an operator's word. **There is a third: the drain ends, and the piece stays.** Weir already keeps the former pieces of an extent that has lost slots, in case they come back.
A drained disk could keep that one piece in the same way, without counting it, until the disk is removed or its node is forgotten. In the test the drained node is still running when the sector recovers, so this would pass it. Once the disk has gone, nothing can help.

## A disk that changes with no error

For an exchanged disk, it is proved that one request can reach the stranger. That it may be a second's requests is a choice, and the entry gives its price.

**For a disk that goes back, "to find every shorter loss is to read everything back" is wrong.** A disk that returns to an earlier state loses all writes since that moment, so reading any one of them tells.
A node could write a rising number with each sync, to a few pages in turn, and read the former number back before it overwrites that. It already reads the label after each sync.

Flash nearly has this. Its two receipts hold the sequence of a durable frame, and are used in turn. Cheaper still is one page on each device whose number is read and then raised every second. That needs no landmark in the journal, so it would give flash the watch that spindles have.
Only a disk that loses some writes and keeps later ones needs the scrub.

## An answer that is held up

This is proved if a growth must be told at once, since a host may also take two answers that it has received in either order.
To close the first path is not the only other way, though. A gateway can see when the host's TCP has acknowledged the old answer, so a growth could wait for that, and close the path only after a time-out.
That would end the case in which the network holds the answer. It is not worth building for a size that is wrong until the next scan.

The simulator can hold traffic up, so the claim that the host asks again at once could have a test.

## A volume's key that has leaked

It is proved that bytes which were written under the key stay readable to whoever has both. Two things in the argument are wrong.

- **The known issue is that the key stays in use, and the argument does not address that.** Each extent names its key, so a volume could get a new one for its new extents without rewriting anything. Doing so whenever a controller or a gateway is revoked would protect all later writes, and would keep the leaked key from signing their slots. A revocation is a fact that Weir sees, and it already replaces the root key on a controller's.
- **Cloning and flattening does not erase the old bytes.** Freed space is not wiped, as the guide says, so they stay on the disks until something overwrites them.
