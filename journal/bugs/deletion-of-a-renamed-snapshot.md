# The API confirmed the deletion of a snapshot that stayed (P45, P80)

An independent test of the clients and drivers at 1809a7e9 renamed a volume before it deleted a snapshot by the old name and its identifier. The answer was 204.

**Cause.** Any miss of the name was taken for "gone".

**Fix.** After a miss, the identifier's cell is asked whether it still lists the snapshot, as for a volume. If it does, the answer is `volume_changed`. A detach had that check already.

**Cost.** The repeat of a deletion lists the cell's snapshots.

**Test.** `real::api::late_requests::the_deletion_of_a_snapshot_whose_volume_has_been_renamed_is_not_confirmed`.
