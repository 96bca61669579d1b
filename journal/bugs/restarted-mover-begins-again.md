# A restarted mover begins again

**How it showed.** An independent test of backups at 7384e329 killed a mover at 75% of a restore, and started it again at once, as systemd does. It copied all from the first byte, and showed 75% meanwhile.

**The cause.** A lease keeps the position that it had when it was given, and the new process is handed the same lease.

**It is open.** No fix has been tried. A lease should end when its mover no longer reports it.

**The test.** `a_restore_goes_on_from_where_it_was_if_its_mover_is_restarted_at_once` in `scenarios::backups::setbacks` is expected to fail. After an absence of 12 s, only the rest is fetched.
