# Forwarded background reads fill the flash

**How it showed.** An independent test of sorted runs at 7384e329 read a snapshot's `?background` export through one gateway, while another owned it. One read of 44 MiB put 34 MiB on flash. Through the owner it put none.

**The cause.** Being in the background is a property of the caller. `Forward` has no field for it, so the owner takes such a read for a guest's. By the code it also gives it a guest's class, and reads ahead for it.

**It is open.** No fix has been tried. It should be a part of the request, as the payment is, which needs a new field in `Forward`.

**The test.** `background_reads_stay_off_flash_through_any_gateway` in `scenarios::requests::flash_classes` is expected to fail.
