# Status misses two kinds of damaged backup

**Who found them.** An independent test of backups at f55d3587. Both are open, and no fix has been tried.

| How it shows | The cause | The test, which is expected to fail |
|---|---|---|
| `verify` and a restore report a damaged entry, and status is silent | The command fails on the entry before any cell has a shipment for it | `status_warns_of_a_backup_whose_entry_is_damaged` |
| The failed backup of a volume in another cell is deleted. The warning ends, although an older backup has the same rot | The cell that has verified it takes a volume that it lacks for gone | `the_warning_outlasts_the_damaged_backup_of_another_cell_s_volume` |

Both would end if damage had a record of its own, with the target, the backup and the volume's identity, instead of living in a shipment's.
