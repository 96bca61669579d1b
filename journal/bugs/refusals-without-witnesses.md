# A write that no witnesses could save was never refused (P21)

**How it showed.** An independent review of [the fix for H4](full-cell-hangs.md) found it in random seeds. Two of four nodes died and the controller restarted. A write to a volume with 3 copies then had no answer, where it is refused without the restart.

**Cause.** A new leader answered no call for an extent before a quorum had saved its term, not even to say that there is none. An owner refuses writes only when it is told so.

**Fix.** If the witnesses that are missing are lost or in maintenance, the call is answered as if there were no room (`is_denied_extents`). So it is when [too few can save the extent itself](late-witnesses.md#nodes-that-had-been-declared-lost).
No extent is given out by that. The refusal comes by the usual rules, so not while a node is suspect or a mass failure is waited out.

**Tests.** `a_write_is_answered_when_two_of_four_nodes_have_died_and_the_controller_has_restarted` also checks that the write does not appear when the nodes return, after its gateway's death or a blackout.
The other case is `once_those_nodes_are_lost_writes_are_refused_and_reads_go_on_until_they_return_or_are_forgotten`.

**Cost.** Such a cell gives ENOSPC although it has room, and status says why. An extent that was placed and could not be saved stays open and empty until the controller has it closed or its owner changes.

**What is left.** Beyond the tolerance, a new connection's first write waits for its claim to be saved if enough domains are left to hold its copies, since it might be acknowledged in an extent that is open already.
