# On a slow link no shipment ended

**How it showed.** Independent tests of mirrors and of assumptions about outside things, at 7384e329, used links of 6 and 12 Mbit/s. An import, two backups and four first copies each kept their link full, and got nowhere.

**The cause.** A request was given up at a certain age, even while its bytes were moving: after 20 s for an import, 60 s for a mirror and 120 s for a bucket. Many shared the link, so none ended in time, and the shipment began again.

**The fix.** A request is given up only [on silence](../taking-turns.md#silence), at an NBD server, a bucket, a web server and a folder.

**The cost.** Weir has about 100 lines of transport that the library had. A pack in a folder takes one more sync.

**The tests.** `an_import_of_an_export_ends_on_a_slow_link` in `scenarios::backups::setbacks`, `a_first_copy_arrives_over_a_slow_link` in `scenarios::mirrors::slow_links` and `an_upload_that_keeps_moving_does_not_time_out` in `real::backups::slow_links` failed before. No test has a slow folder.
