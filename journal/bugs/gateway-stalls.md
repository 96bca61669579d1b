# Any tenant could stall the others on its gateway, whatever its cap (S4)

**How it showed.** Beside a volume that was capped at 10 op/s, another tenant's reads took 40 s, and the gateway lost its lease. An independent review did that
with requests for block status, and for 16 s with small writes to a shared volume.

**The cause.** Block status looked up a million blocks one by one, never yielded, and was exempt from the caps. Each write that queued for a shared volume was
compared with all earlier ones whenever any of them ended.

**The fix.**

- Block status goes through a leaf at a time, and stops short after 256 that have anything in them. It counts against the cap, and so do the outlines behind dirty bitmaps.
  A gateway's probe of an owner, which is the status of one byte, stays exempt, so a client's request for one byte is widened.
- Block status, outlines and long trims of one volume take turns, one for each turn of the loop. Its trims under way span 1 GiB at most, since they are applied together.
- A lock counts those that it waits for, and is woken only when they are gone. Only the first 512 of a queue are compared (`volume/range_locks.rs`).
  The [budgets](gateway-memory.md) now bound the number of requests too.
- Of the handshake's options, only the list of wanted bitmaps took quadratic time. It ends once it is too long.

**Tests.** The three about block status in `scenarios/long_requests.rs`, `only_a_few_long_trims_of_a_volume_are_under_way_at_once`,
`the_work_for_one_lock_does_not_grow_with_the_queue` and `no_more_bitmaps_are_compared_than_it_takes_to_refuse_them`. The turns have none, since no time passes for work in the simulator.

**Cost.** A client needs a request for block status for each 256 MiB of data, and a cap slows it. A volume has at most 512 writes under way.

**Left as it is.** Flushes, `NBD_CMD_CACHE` and refused requests are answered without the volume, in constant time. To count flushes would halve the cap of a guest that flushes after each write.

**An independent review** read the locks and block status, and found no wrong answer. No request waits for one lock of a queue while it holds another, so a full front always drains.
