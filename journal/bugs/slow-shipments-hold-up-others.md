# Slow shipments held up the others

**How it showed.** An independent test of backups at 7384e329 had twelve backups wait for a silent server. A backup of 1 MiB to a sound folder then waited for up to 12 minutes. An independent test of mirrors began two long first copies, and an unchanged volume with an RPO of 10 s fell 82 s behind.

**The cause.** A mover had four places for all of a cell's backups, and a try of a silent server kept one for minutes. It also had sixteen buffers, which two copies could hold all of, and even a section without a change waited for one. All classes shared one queue, and schedules could fill it.

**The fix.** Each class and target has its own queue, its own places and a fair part of the memory. [The design](../taking-turns.md) has the other options.

**The cost.** The shipments of one class and target have eight sections in flight between them, and not sixteen.

**The tests.** `a_backup_to_a_sound_target_goes_on_while_another_target_is_silent` in `scenarios::backups::turns` and `an_idle_mirror_keeps_its_rpo_beside_two_long_copies` in `scenarios::mirrors::slow_links` failed before. The first file also has a test with 4,096 backups due, and `schedules_that_get_nowhere_leave_room_for_other_shipments` is among the controller's tests.
