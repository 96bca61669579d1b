# On a slow link no shipment ends

**How it showed.** Independent tests of mirrors and of assumptions about outside things, at 7384e329, used links of 6 and 12 Mbit/s. An import, two backups and four first copies each kept their link full, and got nowhere.

**The cause.** A request is given up at a certain age, even while its bytes are moving: after 20 s for an import, 60 s for a mirror and 120 s for a bucket. Many share the link, so none ends in time, and the shipment begins again.

**It is open.** No fix has been tried. A request should time out only on silence. An import now has 4 MiB in flight instead of 32, so it fails only below about 1.7 Mbit/s.

**The tests.** `an_import_of_an_export_ends_on_a_slow_link` in `scenarios::backups::setbacks`, `a_first_copy_arrives_over_a_slow_link` in `scenarios::mirrors::slow_links` and `an_upload_that_keeps_moving_does_not_time_out` in `real::backups::slow_links` are expected to fail. The first two end at twice their rate, and the last with a longer timeout.
