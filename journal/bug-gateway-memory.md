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

**Cost.** One more copy of each write of up to 64 KiB, which was not measured. A tenant has about 8,000 requests in flight at a gateway, and no longer 131,000.
A request that an owner turns away is sent again whole, after a question to the controller.

**An independent review** added the tests of the refused write, the half-read write and the outbox's buffers, and saw each fail without its fix.
It had four gateways forward 512 MiB to a capped owner at once, and every write was answered and read back.
