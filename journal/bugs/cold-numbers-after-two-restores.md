# Two restores of one backup could give cold extents the same numbers

**How it showed.** It was found by reading, before sorted runs were released.

**The cause.** A restore skips a random count of cold extents' numbers, because a gateway caches an extent's index by its number, and may outlive the restore. A backup without cold extents has no such counter.
The restored cell then began at one fixed number, and so did a second restore of that backup. A gateway could have read the second's extent by the first's index.

**The fix.** A restored cell without the counter draws its first number when it opens its first output, and stores it in the same commit.
The restore itself cannot, since a backup of version 10 has no place for it.

**The test** is `two_restores_of_a_backup_without_cold_extents_give_out_different_numbers`.
