# Two imports that waited for room stopped a whole mover

**How it showed.** An independent test of backups at 7384e329 imported two volumes into a cell that lacked room for them. A backup and a restore of 4 MiB in another, empty cell then stayed at 0%, with no setback. They ended once one import was deleted.

**The cause.** A hydration waited for room without limit, while each of its eight sections held one of the mover's sixteen places in memory. Every other shipment needed such a place.

**The fix.** A hydration that is refused gives back its memory and its turn, and offers one chunk every few seconds. No lane can take all of the memory either. [The design](../taking-turns.md) has the other options.

**The cost.** It goes on up to 8 s after room has come, and fetches up to eight sections again.

**The tests.** `a_backup_goes_on_while_two_imports_wait_for_room_in_another_cell` in `scenarios::backups::turns`, which failed before.
