# Restores and standbys dropped a part of the policy

Independent tests of backups and of the guides at 7384e329 found this. A restored volume lost `--flash` and `--compress`, and a standby lost `--flash`. The recipe that moves a running guest lost both, and the reservation.

**Cause.** Backups, mirrors and moves each had their own list of a volume's settings. The two newest settings had been added to only some.

**Fix.** All three create their volume from one `Settings`, and the recipe copies the rest. A backup's entry and a mirror's description have it only if a setting is unusual, so that a site of 0.4.0 can read all others.

The first version took the settings off the backup before it went to the cell, which has no use for them. Every such restore then failed with "has been deleted", since the mover compares the order with the entry.

**Cost.** A restore or a standby of a volume that is always on flash is refused where that does not fit. So `weir backup restore` and `weir mirror create` take `--flash`. The HTTP API has no such field, as it has none for the copies.
A backup with unusual settings can be restored only by a cluster at version 12.

**Test.** `moves::identity::a_restored_volume_and_a_standby_have_their_source_s_flash_and_compression`.
