# A deletion was called done, and its backup stayed

**Found by** seed 2014 of `--buckets`, during the work on 0.5.0.

**How it showed.** A backup's entry gave errors while its deletion was asked for, and was readable again when a mover got to it. The deletion ended well, and the backup was still listed.

**The cause.** Such a deletion knows no place. A mover spares an entry with another place than it has been given, and took none for another.

**The fix.** A deletion without a place takes that of the entry, if it can be read by then. It costs nothing.

**The test.** `a_backup_is_deleted_although_its_entry_has_become_readable_again_meanwhile` in `scenarios::backups::damage`. It fails without the fix.
