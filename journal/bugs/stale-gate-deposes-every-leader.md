# A gateway's stale version deposed every leader

**Who found it.** An independent test of upgrades at 7384e329.

**How it showed.** A cell at version 10 lost its store. The new, empty store began at version 11, and a gateway heard that before the nodes brought the cell's own metadata back. From that gateway's first client on, each leader resigned
about 20 times a second, and the whole cell stood still. Going on from a backup from before the finish did the same.

**The cause** had two halves.

1. The gateway kept the first gate that it had opened for its reports of uses, although a cell's version can fall.
2. The leader took the gate in the report for proof of its own version, and stored a record of version 11. Its last check caught that, and the only way out of a step that has been decided is to resign. The gateway then repeated its report to the next leader.

**The fix** mends both.

- The dispatcher compares each call's format with the cell's version, before anything is decided. A message is written in the oldest format that can hold it, so this sees every gate and every added field, at any depth. A role is answered as by a standby, and keeps the connection over which it will learn the version. A command is told which version it needs.
  The calls that are meant to come early are listed in `controller/server/early_calls.rs`, so a new call is refused until somebody has thought about it.
- The gateway takes the gate from its present session. When the version falls it drops its reports, whose clients have ended with the session.

## The options

| Option | Verdict |
|---|---|
| Mend only the gateway | The gate is stale until the next renewal, and one report in that time is enough. The directory repeats recorded creations in the same way |
| A second type for gates that come early, so that the others can be refused as they are decoded | It says the same in the types, but changes about 80 places and the text of every sample |
| Let the leader undo a step that cannot be stored | The state machine has no undo |
| **Compare formats at the dispatcher** | Chosen |

**The cost** is one comparison for each call. No format has changed, so the fix was made at version 11, in b991edec, by way of which 0.3.x upgrades.
The finder's script passes there as it is, and at version 12 with 0.4.0 as its old release.

**The tests** are `a_gateway_that_has_seen_an_empty_store_serves_in_the_unfinished_upgrade_that_is_recovered` and `a_call_of_a_version_that_is_not_switched_on_is_not_taken_and_the_cell_goes_on`.
