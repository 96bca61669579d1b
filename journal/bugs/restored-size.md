# After a restore, snapshots hid writes beyond their size (P6)

**How it showed.** An independent tester found that writes beyond a volume's restored size come back when it is grown again. The simulator showed that a snapshot was taken with them.
A clone of that, which may be another tenant's, would have read them once it had grown.

**The cause.** The size comes from the backup, and the log's open extents from the nodes.

**The fix.** The owner of a volume that has been through a restore looks for blocks beyond its size (`volume/restored_size.rs`). While there are any, status says how far to grow the volume, and no snapshot of it is taken.

**Why they are not zeroed.** For the volume itself they are the latest acknowledged writes. A guest that had grown its file system finds the new superblock in the same log, and needs the rest too.
To trim them at the first recovery would destroy them before the operator could give the size back. Whoever wants zeros can trim the new space.

**The test.** `writes_beyond_the_size_in_the_backup_are_kept_for_their_volume_and_hide_in_no_snapshot`.

**What it cost.** Such a volume has no snapshots until it is grown, and nor has a restored one whose last page of the map cannot be read and reaches beyond its size. Each recovery of a restored volume may read two more pages.
