# A busy clone's flattening stood still

**Found.** An independent test of the gateway's data path at 4c34823a found it. Under 3,000 overwrites a second, nothing of 16 MiB was copied in 151 s, and status had no warning.

**Cause.** The collector copied out only when it had no victim and no checkpoint due. The warning was raised in the same place.

**Fix.** While a volume is being flattened, copying out gets a turn after each round of other work. If it can do nothing, cleaning goes on in the same step. A round that fails raises the warning too.

**Cost.** The cleaner gets every other round meanwhile, so the guest may be paced more.

**A second cause.** Flattening also gave way to an overload, without a warning, for as long as guests kept that up. It no longer does, and is paced like the cleaner.

**Left.** In a nearly full cell, busy guests' garbage can hold the room that a flattening needs. It is then refused, or waits with a warning.

**Tests.** `a_clone_is_flattened_although_its_cleaner_never_runs_out_of_victims` and `a_clone_is_flattened_during_an_overload_that_does_not_end`.
An earlier test passed without the fix, since its guest paused between batches.

## Status blamed free space for any failed round

**How it showed.** An independent test of the data path restarted a node during a flattening in a nearly empty cell. Status said that the clone could not be flattened until there was more free space.

**The cause.** The warning was given whenever a round failed, and during the pause after that. A round also fails for want of a node or a readable victim.

**The fix.** It is given only if the cell is under pressure, or the controller has refused the round an extent. A refusal names no reason, so one for lack of nodes still gives the warning. There is no cost.

**The test** is `a_flattening_that_failed_nodes_hold_up_does_not_ask_for_free_space`.
