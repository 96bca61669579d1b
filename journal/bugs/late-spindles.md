# Late spindles made a volume wait for a dead node (R8)

**How it showed.** After a power cut one node stayed away, and the twelve spindles of each of the others appeared 3 s late. An independent review found that a volume with 3 copies then waited for ever.

**The cause.** A node took back one disk at a time, and each cost it an incarnation. It vouched only for its last eight, so it no longer said that its copies were intact.

**The fix.** All disks that one search finds are taken back in one reopening, and a node vouches for its last 128 incarnations.

**The tests.** `a_volume_with_three_copies_serves_without_one_node_although_the_spindles_of_the_others_came_late`, and `a_node_vouches_for_its_pieces_although_its_spindles_came_one_by_one`.

**The cost.** The membership grows by up to 1.2 KB. Its format is the same, and the old release merely shortens the list. A node that restarts 128 times while an extent stays open still cannot vouch for it, and the volume then waits.

**An independent review** read the reopening for disks that are found together or one by one, and found nothing.
