# A snapshot kept for ever the cap that it was taken under (P46)

**How it showed.** An independent tester of the clients found it on real processes. After `weir volume cap v --ops 50`, an older snapshot still served 12,000 reads a second. One that was taken under the cap kept it after `--none`.

**The cause.** A snapshot copied its volume's caps, and the command changed only the volume.

**The fix.** It changes the volume's snapshots too, as a change of policy does. Each has the cap for itself.

**The test.** `a_cap_and_its_end_hold_for_the_snapshots_that_were_taken_before`.

**What it cost.** The command saves a record for each snapshot. Snapshots that 0.1.0 took keep their caps until the command is next given.
