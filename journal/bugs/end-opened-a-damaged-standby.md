# `mirror end` opened a standby that was known to have lost blocks

**How it showed.** An independent test of moves and mirrors at 89c4ff3c destroyed two nodes under a standby, and ended the mirror while that was being fetched again. The command said nothing, and left a volume with 8 MiB of errors.

**The cause.** Only a promotion asked whether the newest state was whole.

**The fix.** The end is refused unless that state is known to be whole. The refusal says to wait, or to give `weir mirror promote --force` first.

**Other options.** The end could wait as a promotion does, but the mending copies the whole volume. The tester also proposed to refuse it while the two sites' names differ. That was not done, since ending the mirror is one of the two ways out which that refusal names.

**The cost.** An end is also refused while too many of the standby's nodes are away.

The test is `a_standby_that_has_lost_blocks_is_opened_by_an_end_only_once_it_has_fetched_them_again`.
