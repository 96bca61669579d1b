# A store that was lost during an upgrade passed for version 12

**Who found it.** An independent test of the operator's tools at f40d404d.

**How it showed.** A cell lost its store under a new controller, before the finish, and its recovery waited for a silent node. Status said that version 12 was switched on. The commands of 0.4.0 were refused, and its controller could not start on that store.
With two cells status asked for `weir upgrade finish`, which saw no old node, switched the other cell for good, and then failed.

**The cause.** An empty store got the version of the controller that first led it. The report of an upgrade took a store's word before anybody had borne that out.

**The fix.** A store that has no node and has not been begun is saved with the last version, and gets this one in the step in which that changes. Once it is known to have replaced another store, it takes the commands of both releases.
The status of an upgrade says that nothing is known while a store is not trusted, and the finish is refused. An erased store has no such doubt until a node calls, so the finish first has every cell confirm a command that changes nothing.

**Other options.** A new cell could really begin at the last version, and be raised by its first node. But then every new cluster, and every cluster that is given a cell, would look half upgraded for a while.

**What it cost.** The command of 0.4.0 shows version 11 for such a store, even if the cell had 12. A blank node of this release that joins an erased store before any of the cell's own still gives it version 12.

**The test.** It is `a_store_that_is_lost_before_the_finish_has_no_version_and_bars_no_way_back` in `real::upgrades`.
