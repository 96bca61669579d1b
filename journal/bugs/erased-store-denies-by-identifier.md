# An erased store said that a volume had been deleted

Seed 18 with `--commands` found this at 1809a7e9. The store was erased between two calls of a growth, and the command failed with "the volume has been deleted", as a conflict that no repeat would mend. A detach got the same answer.

**Cause.** A store that may be an erased one withheld only the refusals for unknown names. Calls that give an identifier are refused with another code. The announcement of a growth, and the lookups of a gateway, did not even wait for the store to be validated. So an old store could also say that no gateway had to be told of a growth, or that a gateway serves no NVMe.

**Fix.** The one check of denials now covers those codes. The announcement waits for the validation, and gateways are looked up as volumes are.

**Cost.** A cell of one or two failure domains that has never had a volume does not answer about gateways.

**What is left.** An erased store that one or two blank nodes have joined, under controllers that have lost their own disks too, still lists no volumes. A new cell of that size must be able to.

**Test.** The first in [`interrupted_commands.rs`](../../crates/testing/sim/tests/scenarios/metadata/interrupted_commands.rs).
