# Cutting the log for a snapshot
<!-- Volumes: taking a snapshot of a busy volume without making a write wait -->

A snapshot's checkpoint must lie wholly below an extent number and every later write wholly above it, yet no write may wait for that checkpoint.
So clients' writes move to an extent that was opened beforehand, and the checkpoint goes into the room that is left in the old ones.
If anything fails, the attempt is committed as an ordinary checkpoint, and the next attempt has less to store.

## The problem

A checkpoint's pages went into the log among later writes. Had such an extent passed to a snapshot, the snapshot would have counted those
writes as garbage, and squeezed them away. And a checkpoint is not quick: on a fragmented volume of 1 TiB it stores up to 20,000 pages, or 30 MB.

| Option | Verdict |
|---|---|
| Hold writes while the checkpoint is stored | No. That takes 0.2 to 0.5 s on such a volume |
| Take checkpoints until little is left, and hold writes for the last | No. It is three appends in a row and a summary of 150 KB, and a slow node would hold every write |
| Let the snapshot be the last checkpoint and a log to replay | No. See [the design](snapshots.md#taking-one) |
| Store the checkpoint above the cut, and list its extents as exceptions | No. A keeper would no longer be a range of numbers |
| Skip some numbers, and open them afterwards for the checkpoint | It would work. But extents would be opened out of order, and each snapshot would add a small one |
| **Store it in the room that is left below the cut** | Chosen. The controller needs no new rule, and usually the open extent has enough |

Only the last was built. The others fell on paper.

## The steps

1. The cut takes its turn from the cleaner, and from other checkpoints.
2. The log makes sure of room for the checkpoint, by an estimate, and of an unused extent after that. Its number is the cut (`log/cut`).
3. The cut is fixed: no record is sent below it any more. Records that are in flight there are acknowledged, or are sent again above it.
4. Exactly between the last record below and the first above, the map's image is taken. That copies the summary, and no page.
5. Pages and summary are appended below the cut, apart from the log, so no acknowledgement waits for them (`log/remainder`).
6. The extents below the cut are sealed, and one call commits the checkpoint and the snapshot.

A volume that has not changed since its last checkpoint commits the same summary again, and opens nothing.

## The traps

| Trap | What is done |
|---|---|
| A spare was opened early | If it is below the cut, it takes pages or is deleted |
| The cleaner's output is opened before the cut and adopted after | A cut ends the round, and the output is deleted. And the cut is above every output that the map may refer to |
| The room runs out, or a node below the cut fails | The rest goes into the log, and no snapshot is made of it. Each failure doubles the room and the time limits |
| Deferred blocks | They stay in the snapshot's summary. We were advised to resolve them first, but writes would then wait for spindles, and 16,000 leaves take seconds |
| Fragments of partial blocks | They are in the summary already |
| A tail that lacks copies | A volume is cut only after its recovery, which has written that tail again |
| A takeover, or a move to another thread | Until the commit there is only a log with pages in it, which a replay skips. The controller repeats its order to the next owner |
| A late repeat of an opening, below the cut | The controller names the extent, the owner deletes it, and commits again |

**Several volumes together.** An owner fixes its cut and then sends nothing until it hears that all have. We first meant to hold only the
acknowledgements. But a write that is in the map can be read, and a guest may act on that. The hold is called off after 40 ms, and each failure in a row doubles that.

## What it costs

`cargo bench -p weir --bench true_size -- snapshot` has a real gateway and controller, and stand-ins for nodes. The volume is 1 TiB, full and wholly fragmented, and 32
requests at a time read and write it at random all over, which is the worst case. The machine was shared, with a load of 40 to 70 on 32 cores.

| | Requests a second | Snapshot, median and worst | Requests meanwhile, p99 and worst | Other requests |
|---|---|---|---|---|
| Pages encoded on the volume's thread, and appended in one go | 9,300 | 0.50 and 0.93 s | 39 and 257 ms | 10 and 56 ms |
| Encoded by another thread, in batches of 512 | 11,100 | 0.30 and 0.69 s | 24 and 125 ms | 11 and 72 ms |
| The same, with timers built in | 14,600 | 0.41 and 1.56 s | 12 and 51 ms | 8 and 181 ms |
| The same, on twice the cores | 12,300 | 0.23 and 0.54 s | 21 and 111 ms | 8 and 42 ms |

So the goal that no request waits 50 ms was not shown in this worst case. The timers showed that taking the image holds the thread for 3 to 4 ms. The long waits were for
answers from nodes, while the thread went on sending other requests, and they happened between snapshots too. Half of a slow snapshot's time can be the wait for an ordinary checkpoint that had begun.

A schedule may ask for thousands of snapshots at once, so each of a gateway's threads takes four at a time.
