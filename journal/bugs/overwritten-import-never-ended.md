# An import that had been overwritten never ended

**Found by** an independent test of backups at 7384e329.

**How it showed.** The image was gone, and its guest trimmed the whole disk. In a busy cell the volume stayed hydrating, at 100%.

**The cause.** While a source cannot be opened, each try had 10 s to ask the owner about every chunk, at the pace of writes, and kept nothing of its progress.

**The fix.** The mover asks without a pace, since that writes nothing, and moves the cursor up to the first chunk that is still needed. The shipment shows that place.

**What is left.** An export whose server is away counts as coming back, so its import waits even if nothing more is needed. `--again --force` with any disk of that size ends it.

**Test.** `an_import_whose_image_is_gone_ends_in_a_busy_cell_once_its_guest_has_trimmed_it_all`.
