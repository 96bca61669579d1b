# A restore ended well although its volume had lost blocks

**Who found it.** An independent test of backups at f40d404d.

**How it showed.** Two nodes were lost while a volume with 2 copies was being restored. The command said "Restored", and about 20 MiB of the volume gave errors, although the backup was sound.

**The cause.** Moves and mirrors ask whether their volume has lost data on the way, and restores did not.

**The fix.** A restore asks the same question, and fails. Its volume stays closed, and the operator restores it again. To begin again by itself would be kinder, but a cell that has just lost data needs its operator first.

**The test** is `a_restore_whose_volume_loses_data_on_the_way_fails`.
