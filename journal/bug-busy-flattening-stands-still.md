# A busy clone's flattening stood still

**Found.** An independent test of the gateway's data path at 4c34823a found it. Under 3,000 overwrites a second, nothing of 16 MiB was copied in 151 s, and status had no warning.

**Cause.** The collector copied out only when it had no victim and no checkpoint due. The warning was raised in the same place.

**Fix.** While a volume is being flattened, copying out gets a turn after each round of other work. If it can do nothing, cleaning goes on in the same step. A round that fails raises the warning too.

**Cost.** The cleaner gets every other round meanwhile, so the guest may be paced more.

**A second cause.** Flattening also gave way to an overload, without a warning, for as long as guests kept that up. It no longer does, and is paced like the cleaner.

**Left.** In a nearly full cell, busy guests' garbage can hold the room that a flattening needs. It is then refused, or waits with a warning.

**Tests.** `a_clone_is_flattened_although_its_cleaner_never_runs_out_of_victims` and `a_clone_is_flattened_during_an_overload_that_does_not_end`.
An earlier test passed without the fix, since its guest paused between batches.
