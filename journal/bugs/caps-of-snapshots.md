# A snapshot kept for ever the cap that it was taken under (P46)

**How it showed.** An independent tester of the clients found it on real processes. After `weir volume cap v --ops 50`, an older snapshot still served 12,000 reads a second. One that was taken under the cap kept it after `--none`.

**The cause.** A snapshot copied its volume's caps, and the command changed only the volume.

**The fix.** It changes the volume's snapshots too, as a change of policy does. Each has the cap for itself.

**The test.** `a_cap_and_its_end_hold_for_the_snapshots_that_were_taken_before`.

The next tester found that a snapshot which was under way missed the change. It is now taken again, as at a change of policy (`a_snapshot_that_is_under_way_gets_a_new_cap_too`).
Another found that a script which kept setting the same cap then starved snapshots, so only a real change does that.

**What it cost.** The command saves a record for each snapshot. Snapshots that 0.1.0 took keep their caps until the command is next given.

## A gateway that forwarded never heard of a new cap (P14)

The same tester capped a volume that a backup was reading through another gateway. That gateway went on giving those connections the room of uncapped ones, so their waiting requests filled the tenant's share, and its other volume waited 19 s for each read.
Only the owner was told of a change. Now every gateway that has clients of the volume is told too (`a_gateway_that_only_forwards_a_volume_is_told_of_its_cap`).
If a failover loses that news, the owner still keeps the cap, and the other gateway learns of it from its next lookup or when the command is repeated.
