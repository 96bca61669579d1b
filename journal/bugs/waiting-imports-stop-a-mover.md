# Two imports that wait for room stop a whole mover

**How it showed.** An independent test of backups at 7384e329 imported two volumes into a cell that lacked room for them. A backup and a restore of 4 MiB in another, empty cell then stayed at 0%, with no setback. They ended once one import was deleted.

**The cause.** A hydration waits for room without limit, while each of its eight sections holds one of the mover's sixteen places in memory. Every other shipment needs such a place.

**It is open.** No fix has been tried. A hydration should give its place and its turn back before such a wait.

**The test.** `a_backup_goes_on_while_two_imports_wait_for_room_in_another_cell` in `scenarios::backups::turns` is expected to fail. With one import, the backup ends.
