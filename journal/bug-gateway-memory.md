# Any tenant could exhaust a gateway's memory (S3)

**How it showed.** An independent review grew a gateway by 1 to 2 GiB with a few dozen connections, in three ways. Going through every command found the others.

**The cause.** The budgets counted the bytes that a request names, and not those that it holds.

| What was held | The fix |
|---|---|
| One byte of the next request kept all of a write of 32 MiB, and likewise of a large frame | What follows a large message is copied |
| A zeroing counted as nothing, and holds a mebibyte of slots | It counts as one part, and any request as at least 16 KiB (`gateway/budget.rs`) |
| An unread reply of one byte kept the buffer that came from the node, and one of a block kept all that was read ahead with it | Less than a block is copied at once, and the rest if it lingers for 250 ms |
| A write of one byte kept the buffer that it came in | Writes of up to 64 KiB are copied |
| A refused write kept its data while it waited for room to be answered | The data is dropped first |
| A half-read write gave its room back whenever its volume tried to change threads | The room goes with the connection |
| An outbox kept the largest buffers that it had ever had | It lets go of them |
| What was read from a closed socket [in search of a goodbye](bug-goodbye-drops-writes.md) was not counted | It has an allowance of its own. Without room the reader looks again later, and drops nothing |
| An owner held whatever all other gateways together forwarded | It turns requests away beyond a bound, with an answer that every release takes for "nothing was done" |

**Tests.** The first ten of `scenarios/memory.rs`.

**Cost.** One more copy of each write of up to 64 KiB, which was measured only with the other fixes. [Together](../docs/performance.md#what-the-fixes-of-020-cost) they take 6% more processor time in the main job. A tenant has about 8,000 requests in flight at a gateway, and no longer 131,000.
A request that an owner turns away is sent again whole, after a question to the controller.

**An independent review** added the tests of the refused write, the half-read write and the outbox's buffers, and saw each fail without its fix.
It had four gateways forward 512 MiB to a capped owner at once, and every write was answered and read back.

## What is left (P57)

The audit's `greedy-3` grew an owner by 1.28 GB while another gateway was flooded with large reads. With the same seed it did so again, by 1,355 and 1,546 MiB. The memory came back afterwards. There are three causes.

- **A forwarded read is held twice.** The owner copies its blocks into one buffer to add the checksum, and it counts once.
- **The allocator keeps what is freed for ten seconds.** With `MIMALLOC_PURGE_DELAY=0` the same two builds grew by 921 and 948 MiB, and passed.
- **A reply gives its room back when it is queued.** So each gateway that freezes leaves the owner with all that it had asked for. The expected failure shows this one.

No fix has been tried. The blocks could be sent as they are, with a checksum that is worked out in parts. A reply could keep its room until it has left, but a link that is not read must then be closed in time, or frozen
gateways would shut out the others.
