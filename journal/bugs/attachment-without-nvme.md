# After a failover, an attachment was made without NVMe

Seed 16 with `--commands` found this at 1809a7e9. An attachment was confirmed just after a recovery, and its gateway refused the NVMe host for good.

**Cause.** Only the leader's memory has a gateway's portal. The command waited 2 s for a new leader to hear of it, and then took the silence for "serves no NVMe". With one gateway that is no error. A repeat under the same key found the same attachment.

**Fix.** The command is refused with `gateway_silent`, which may be repeated. Seed 124 with `--lifelike` then showed that the session could end during the wait, with the same result. A gateway whose address came from its session must now still have one.

**Cost.** Just after a failover, nothing can be attached at a dead gateway until its session has ended.

**What is left.** With `--address`, or in a local cluster, an attachment at a gateway that has no session is still for NBD alone, as its reply says.

**Test.** The second in [`interrupted_commands.rs`](../../crates/testing/sim/tests/scenarios/metadata/interrupted_commands.rs).
