# Forwarded background reads fill the flash

**How it showed.** An independent test of sorted runs at 7384e329 read a snapshot's `?background` export through one gateway, while another owned it. One read of 44 MiB put 34 MiB on flash. Through the owner it put none.

**The cause.** Being in the background was a property of the caller. `Forward` had no field for it, so the owner took such a read for a guest's.

**The fix.** `Forward` says so, and the owner treats the read as it does its own background clients'. That costs a field of version 12, so the bug stays until an upgrade is finished.

**The test** is `background_reads_stay_off_flash_through_any_gateway` in `scenarios::requests::flash_classes`.
