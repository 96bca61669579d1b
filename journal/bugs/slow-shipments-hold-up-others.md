# Slow shipments hold up the others

**How it showed.** An independent test of backups at 7384e329 had twelve backups wait for a silent server. A backup of 1 MiB to a sound folder then waited for up to 12 minutes. An independent test of mirrors began two long first copies, and an unchanged volume with an RPO of 10 s fell 82 s behind.

**The cause.** A mover has four places for all of a cell's backups, and a try of a silent server keeps one for minutes. It also has sixteen buffers, which two copies can hold all of, and even a section without a change waits for one.

**It is open.** No fix has been tried. Targets and kinds of shipments should take fair turns, and an unchanged section should need no buffer.

**The tests.** `a_backup_to_a_sound_target_goes_on_while_another_target_is_silent` in `scenarios::backups::turns` and `an_idle_mirror_keeps_its_rpo_beside_two_long_copies` in `scenarios::mirrors::slow_links` are expected to fail. They keep their limits if the target answers, and beside one long copy.
