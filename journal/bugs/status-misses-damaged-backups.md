# Status missed two kinds of damaged backup

**Who found them.** An independent test of backups at f55d3587.

| How it showed | The cause |
|---|---|
| `verify` and a restore reported a damaged entry, and status was silent | The command failed on the entry before any cell had a shipment, and damage lived in a shipment's record |
| The failed backup of a volume in another cell was deleted. The warning ended, although an older backup had the same rot | The cell that had verified it took a volume that it lacked for gone |

**The fix.** Damage has a record of its own. Every look into a bucket that meets a damaged entry makes one, also a list or a schedule's own check. It stays until the entry has been deleted or reads again, since no other backup shares that kind.
Among several cells, a volume counts as gone only once none of its backups is left.

**Other options.** The cell could ask the directory for the volume, but a cell calls no directory, and a renamed volume would pass for gone. The command could hand the damage to the volume's cell, but it may have died by then.

**What it costs.** With several cells, the warning about a deleted volume's backup lasts until all its backups are deleted. A cell records at most 1,024 damaged entries.

**The tests** are `status_warns_of_a_backup_whose_entry_is_damaged` and `the_warning_outlasts_the_damaged_backup_of_another_cell_s_volume`. Both failed before.
