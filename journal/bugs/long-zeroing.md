# After one large zeroing, a volume answered nothing for a minute (H11)

**How it showed.** An independent review zeroed 1 GiB of a volume that was held to the [flood limit](../floods.md). The next read waited for 66 s, on an idle gateway.

**The cause.** The zeroing was charged at its whole length, and then ran at full speed. The next request slept until that debt was paid. A cap on bandwidth had the same fault.

**The fix.** Each mebibyte of a zeroing waits for the cap, the flood limit and the checkpoints, and is measured, as a write would be (`gateway/volume/request.rs`).
A request that waits for the flood limit goes on once that is lifted.

**Tests.** `a_volume_answers_reads_once_its_zeroing_is_done_and_the_gateway_is_idle` and `a_zeroing_keeps_to_a_cap_while_it_runs_and_leaves_no_debt`.

**Cost.** Under a cap, a large zeroing now takes as long as the cap says, so a client with a time limit should send smaller ones.
