# A repeat of a restore failed, although its volume was whole (F20, J28)

**How it showed.** Two independent tests at 7384e329 repeated a restore's request. After its hour it was accepted, and failed two minutes later with "has not been created". Within the hour it got `no_such_backup` if the backup had been deleted.

**The cause.** A volume remembers its request for good, and a shipment for an hour. So the creation passed for done, and the new shipment got no volume. And the bucket was asked before the job was looked for.

**The fix.** A restore, an import, a verification and a deletion first look for their job. A restore or an import that has none is refused with `name_taken` if its volume exists. The cell checks that, and with several cells the command does too, since the volume may be in another.

**What failed.** At first the command looked the volume up in every cluster. A single cell that has not been begun answers no lookup, so an import into a new cluster waited for good.

**Cost.** A few more calls, and a second's wait while a cell is down.

**Test.** `a_repeat_finds_its_restore_without_the_backup_and_is_refused_after_the_hour`, which fails without the cell's check.
