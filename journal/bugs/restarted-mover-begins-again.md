# A restarted mover began again

**How it showed.** An independent test of backups at 7384e329 killed a mover at 75% of a restore, and started it again at once, as systemd does. It copied all from the first byte, and showed 75% meanwhile.

**The cause.** A lease kept the position that it had when it was given, and the new process was handed the same lease.

**The fix.** A lease's position follows what its mover has saved. To end a lease that is no longer reported was the other option. But a held call is looked at again later, when it lacks the leases that have been given since.

**The cost.** None. A mirror's count of shipped bytes can come out too low after such a restart, as before.

**The tests.** `a_restore_goes_on_from_where_it_was_if_its_mover_is_restarted_at_once` in `scenarios::backups::setbacks`, which failed before.
