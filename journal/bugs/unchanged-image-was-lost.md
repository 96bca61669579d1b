# An image that was only touched counted as changed, and its volume was lost

**Found by** an independent test of assumptions about outside things at 7384e329.

**How it showed.** An image was touched, or put back with `cp -p`, and its guest had EIO for good. The volume could take no snapshot and no other source. Behind a URL that redirected to two mirrors, half of a guest's reads failed.

**The cause.** The image's tag had to stay as it was. A file's is made of its inode and its time, and each web server has its own kind.

**The fix.** [The contents decide](../knowing-a-source.md), and a new tag only makes the mover look again. Leaving the inode out, or keeping to the first mirror, would each have mended one case.
`weir volume import --again` gives a hydrating volume its source under another URL, and `weir backup restore --again` its backup at another target. The pin at the former target stays, unless that is the same bucket.

**The cost.** Until the survey has ended, each new tag holds up guests that are ahead of it for up to 10 s.

**Tests.** In `scenarios/backups/imports.rs`: `an_image_that_is_replaced_or_removed_gives_errors_until_a_copy_of_it_is_back`, `an_image_that_is_touched_all_the_time_gives_no_error` and `an_operator_gives_an_import_its_source_under_another_url_and_another_disk_only_by_force`. `an_instant_restore_goes_on_from_another_target_that_has_its_backup` is in `hydration.rs` beside it.
