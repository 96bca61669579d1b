# A busy clone's flattening stood still

**Found.** An independent test of the gateway's data path at 4c34823a found it. Under 3,000 overwrites a second, nothing of 16 MiB was copied in 151 s, and status had no warning.

**Cause.** The collector copied out only when it had no victim and no checkpoint due. The warning was raised in the same place.

**Fix.** While a volume is being flattened, copying out gets a turn after each round of other work. If it can do nothing, cleaning goes on in the same step. A round that fails raises the warning too.

**Cost.** The cleaner gets every other round meanwhile, so the guest may be paced more.

**Left.** Flattening still yields to overloaded nodes without a warning. In a nearly full simulated cell it did not always end within 3,000 writes, probably because garbage held the room that it may take.

**Test.** `a_clone_is_flattened_while_its_guest_keeps_the_cleaner_busy` covers the new turn, but passes without it too, so the bug has no test yet. In the scene that showed it, on real processes, the clone is now flat after 4 s.
