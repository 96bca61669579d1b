# Status advised an abort that was refused

**How it showed.** In an independent test of the fixes at e888aaf1, a migration's target died with its gateway. Status advised `weir volume detach --abort-migration`, which was refused.

**The cause.** Since cabfba054, an abort is refused unless its target has said goodbye. The runbook was changed with that, but the warning and the hint in another refusal were not.

**The fix.** The warning gives the runbook's command, which ends the target's attachment. The hint says to leave the flag out if the target has been killed. This costs nothing.

**The test** is `a_guest_is_not_said_to_wait_when_the_target_of_its_migration_dies`.
