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
| What was read from a closed socket [in search of a goodbye](goodbye-drops-writes.md) was not counted | It has an allowance of its own. Without room the reader looks again later, and drops nothing |
| An owner held whatever all other gateways together forwarded | It turns requests away beyond a bound, with an answer that every release takes for "nothing was done" |

**Tests.** The first ten of `scenarios/memory.rs`.

**Cost.** One more copy of each write of up to 64 KiB, which was measured only with the other fixes. [Together](../earlier-figures.md#what-the-fixes-of-020-cost) they take 6% more processor time in the main job. A tenant has about 8,000 requests in flight at a gateway, and no longer 131,000.
A request that an owner turns away is sent again whole, after a question to the controller.

**An independent review** added the tests of the refused write, the half-read write and the outbox's buffers, and saw each fail without its fix.
It had four gateways forward 512 MiB to a capped owner at once, and every write was answered and read back.

## Replies that other gateways leave unread (P57)

**The cause.** A forwarded reply gave its room back when it was queued. So each gateway that froze left the owner with all that it had asked for.

**The fix.** The reply keeps its room until it has left. A link that is not read is closed after 2 s if others lack that room.

**The tests.** `an_owner_holds_no_more_for_a_volume_however_many_gateways_leave_its_replies_unread`, and the one after it.

## Clients that hang up together (P57)

**How it showed.** The audit's `greedy-3` grew an owner by 1.0 to 1.56 GB just as another gateway was flooded. Counting what was allocated showed that up to 1.3 GB was in use, and that it rose as the owner's own flood ended.

**The cause.** A hang-up ends a request's wait for room, and the request was then carried out all the same, outside every budget. So each client that had gone had one read of up to 32 MiB made for it, and all at once.

**The fix.** The request is dropped.

**The test.** `reads_that_wait_for_room_are_not_all_carried_out_when_their_clients_hang_up`. With seeds 2801 and 2802, no gateway in that trial now grows by more than 0.42 GB.

**What it cost.** Nothing.

**Attempts that failed.** We first blamed forwarded reads that are held twice, and the allocator, which keeps what is freed for ten seconds. A gateway that returned its free memory as it grew still grew by 1.54 GB.
