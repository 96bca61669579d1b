# A large discard took down every gateway that served its volume (H2)

**How it showed.** An independent review trimmed 96 GiB of a full volume and killed its gateway. The volume was never served again, and the other gateways lost their sessions in turn.
With no fault at all, 128 trims of 2 GiB that were sent together held up another volume for 4 s.

**The cause.** A takeover replayed up to 512 trims of 256 MiB without yielding, so its gateway renewed no lease, and the next had the same tail to replay. Each such trim counted as one
record towards a checkpoint. Trims that were acknowledged together also entered the map in one step.

**The fix.** The replay yields after every 256 MiB of trims. Trimmed blocks count towards a checkpoint, so one is due after 4 GiB. A volume has at most 1 GiB of long trims under way (`gateway/volume/backpressure`).

**The tests.** Those of trims in `crates/testing/sim/tests/scenarios/requests/long_requests.rs`. They take reallocations for a measure of the work in one step.
`trimmed_blocks_count_towards_a_checkpoint` shows the checkpoint.

**What it cost.** A large discard takes a checkpoint for every 4 GiB that held data.
