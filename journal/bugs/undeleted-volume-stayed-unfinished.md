# A hydrating volume that was deleted and brought back gave errors for good

**Found by** an independent test of reports at 7384e329. The journal had admitted it, and a test demanded the errors.

**How it showed.** After `volume delete` and `volume undelete`, 255 of 256 MiB of an instant restore gave EIO, although its backup was there. Status said to delete the volume, with its guest's writes.

**The cause.** The deletion ended the shipment, which released the pin and marked the volume as given up.

**The fix.** The shipment ends at the purge. While the volume is in the trash no mover has it, it cannot be cancelled, and it says why it rests, so that `--wait` ends and status does not call it stalled. Starting a new shipment at the undeletion was the other option, but nothing would have pinned the backup meanwhile.
A deletion of the backup does not wait for such a shipment, since the pin keeps the packs.

**The cost.** Until the purge, the volume keeps its backup's room and its target, and counts among a cell's 256 hydrations. A volume that 0.4.0 has given up stays so.

**Test.** `a_deleted_volume_keeps_its_backup_until_its_purge_and_goes_on_if_it_is_brought_back`. It replaces the second half of `an_image_that_is_replaced_or_removed_gives_errors_and_so_does_a_volume_that_was_deleted_meanwhile`.
