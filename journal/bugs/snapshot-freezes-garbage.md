# A snapshot made a nearly full cell refuse every overwrite (H9)

**How it showed.** An independent review took a snapshot just after new blocks had been admitted against its volume's garbage. No volume could overwrite anything afterwards.

**The cause.** A snapshot keeps its garbage unless that is a fifth of an extent. So the room never came, and the new blocks had taken that of the overwrites.

**The fix.** Halfway between the GC reserve and the growth reserve lies a floor against which only sure room counts. That leaves out the garbage of snapshots, and of volumes whose snapshots have been ordered.
A snapshot is refused if the cell would be below it without its volumes' garbage. New blocks that would need a snapshot's garbage to stay above it wait for the squeezing, for up to a minute.

The review's trial fix wanted the whole growth reserve to be really free. Busy volumes fill four fifths of the spare room with garbage, so that would have refused snapshots on cells that are far from full.

**The test.** `a_full_cell_takes_overwrites_if_the_volume_whose_thin_garbage_it_counted_on_is_asked_for_a_snapshot`.

**The cost.** A cell that is within about 6% of full may refuse a snapshot of a busy volume that has most of its garbage. It says to try again once that has been cleaned.

**An independent review** brought the bug back in 12 seeds of 12. It overwrote a volume for the 7 s in which its snapshot waited for another volume's gateway, so the garbage was made after the check.
The check is now made again when the cut is committed, with all the garbage that the owner last reported, and the snapshot is refused then if need be. The test is `a_full_cell_takes_overwrites_if_thin_garbage_is_made_between_the_order_for_a_snapshot_and_its_cut`.
