# Open: a gateway keeps to a cell that has been replaced

**Who found it.** It was a lead from reading, which the simulator has confirmed. It has not been run on real processes.

**How it shows.** A cell is gone for good, and a new one takes its number. A gateway that had served the old one opens none of the new one's volumes until it is restarted.

**The cause.** A gateway keeps to the store that it has seen, which is what protects its guests from an erased or a foreign one. Nothing ends that.

**Why it is open.** We looked at two fixes, and built neither.

- The gateway could forget the cell once the directory names another store. But the new cell gives out the old one's identifiers again, and the dispatcher, the shards and the front know routes, records and waiting guests by those alone. One that was overlooked would let an old guest write to a new volume.
- It could end its process. That would disconnect the guests of every other cell on every gateway at once, where an operator restarts them one by one.

A sound fix would have the new cell begin above all identifiers of the old one, and then replace the gateway's membership.

**The test** is `a_running_gateway_serves_the_volumes_of_a_cell_that_has_been_replaced`, which is expected to fail.
