# One controller on the wrong store answered for the cell (M11)

**How it showed.** An independent review gave one of three controllers the wrong etcd prefix. It led an empty store, a quarter of all listings showed no volume, and at the next failover the nodes and gateways stayed with it.

**Cause.** Commands take the first answer, and so did nodes and gateways, even if it was a refusal.

**Fix.** Nodes and gateways pass over a controller that has another store, since connections name theirs. A leader whose store knows no node, while nodes greet it as one of several controllers, answers no command or listing.
It answers status half a second late, so that the right leader is first, and an operator still learns it if every controller has the wrong store.

**Test.** `one_controller_on_an_empty_store_answers_no_command_and_stops_nothing`.

**Cost.** A new cell of several controllers answers only status while all of its nodes are being turned away.

**What is left.** Status does not name the mistaken controller.

**An independent review** read the fix against the calls that have been added since, and found none that a mistaken controller answers with a change or a listing of volumes.
