# Repeated requests went wrong after a move

Independent tests of clients at 7384e329 found three of these. The repeat of a clone was refused, the repeat of a backup made a second one, and the repeat of a guarded detach took a later guest's disk.

**Cause.** A clone's source was inferred from cells and serial numbers, and a backup's job was numbered by the volume's lasting identifier. A move changes all of those, and the revisions began again in the new cell.

**Fix.** Jobs are numbered by the volume's [identity](../copies-as-good.md#what-goes-along), and a clone keeps that of its source. The records of ended backups and both revisions go with the volume.
To look for the job in the volume's former cells would have needed no record to move. But then a former cell that is down would have stopped the volume's backups.

**Cost.** A clone's record is about 20 bytes longer. One from before version 12 lacks its source, so its repeat is still refused after a move.

**Tests.** `moves::identity::a_repeated_request_for_a_backup_finds_its_job_after_a_move`, `a_repeated_request_for_a_clone_knows_its_source_after_either_has_moved`, and `moves::handover::no_revision_of_a_volume_comes_round_again_after_a_move`.
