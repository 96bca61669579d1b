# The move of a clone aborted the leader every 16 minutes

A review of the design at 7384e329 suspected this, and an independent test showed it.

**Cause.** A move holds all the snapshots that its clone comes from. One of those may be what an unfinished clone has left, which the leader deletes by itself. That deletion did not look at holds, and met an assertion.

**Fix.** Whatever the leader deletes unasked goes through `delete_if_free`, which asks `check_may_go`. A hold on a snapshot that is gone changes nothing, and moves and copies have no `expect` left.
To leave such a snapshot out of the move's holds would have mended only this case.

A move deletes and opens only a volume that is closed for it. A new leader [ends the jobs whose records are damaged](../copies-as-good.md#records-that-do-not-agree).

**Cost.** The leftover stays until the move has ended, and for up to eight minutes more. A new leader looks at every volume's holds once.

**Tests.** `moves::soundness::what_an_unfinished_clone_has_left_stays_while_a_move_holds_it`, `state::tests::broken_jobs`, and the seeds of `--nonsense`.
