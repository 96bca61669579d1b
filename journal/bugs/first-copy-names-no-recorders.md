# A recovery from a cell's first copy waited for nobody

An independent test at 4c34823a lost the store during `upgrade finish`. With all nodes up, the cell waited for ever.

**Cause.** The first copy is shipped before the roster is recorded, and the recovery waited for the members of that roster.

**Fix.** For such a copy any node may be a recorder, so the recovery waits for all that the copy lists, and names those that it lacks. The copy then takes the store's place, and its witnesses validate it as they would have before. If one has seen more, `recover` names it. Taking the copy as a backup at once was rejected, since that doubts volumes unasked, and a node that is away may have a later copy.

**Test.** The last in [`histories.rs`](../../crates/testing/sim/tests/scenarios/metadata/histories.rs).
