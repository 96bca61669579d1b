# A trim got ENOSPC while nodes came and went

**How it showed.** Random seed 82240138 with `--checked` found it. The nodes of a nearly empty cell of four were away in turn, for a few seconds each, and a trim got ENOSPC.

**The cause.** A log's clients are [refused](bug-full-cell-hangs.md) once it has found no place for 10 s with too few failure domains. That wait was meant to begin again while a node is suspect,
but did so only if an extent was asked for at such a moment, and for the same purpose. So several short outages added up to one.

**The fix.** The controller ends all such waits at every tick at which a node is suspect, many have failed at once, or its store is in doubt.

**The test.** `the_wait_for_a_place_begins_again_if_nodes_come_and_go_while_nobody_asks`. The seed passes with the fix alone.

**The cost.** While nodes keep coming and going, a request that finds no place waits instead of failing, as it already did if its log asked without a pause. No format or protocol changed.
