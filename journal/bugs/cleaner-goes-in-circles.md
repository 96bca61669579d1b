# On a full cell the cleaner could open empty extents for ever

**How it showed.** A reader of [the fix for a lost page](lost-page.md) suspected that a round might be repeated without end. A simulated full cell with extents of 16 MiB then showed it in half of its seeds, with no page lost.
An idle volume opened and gave up a hundred extents a second, cleaned nothing, and took no checkpoint. Further writes ended it only by chance.

**The cause.** Where room is short, an output takes only the victims that fit whole, and the round is repeated for the others. A victim's pages count as live until the next checkpoint.
So a first victim whose blocks had all been moved took the next output too, and each after it. That needs 1,024 survivors in one round, and the other tests have smaller extents.

**The fix.** A round that has moved no block is not repeated, so the checkpoint follows.

**The test.** `cleaning_does_not_open_extents_for_ever_for_a_victim_in_which_only_pages_are_live`.

**The cost.** None. One empty extent is still opened each time.
