# An import mixed two disks, and reported success

**Found by** two independent tests at 7384e329, of reports and of assumptions about outside things. The journal had admitted the first case.

**How it showed.** Two tenants' disks of one size were served in turn on `qemu-nbd`'s default port, and half of the first volume was the second disk. A web server with neither a tag nor a date gave a mixture of two images in the same way.

**The cause.** An export was known by its size alone. For such a server the library says 1970, which passed for a date that had not changed.

**The fix.** [An import knows its source by its contents](../knowing-a-source.md), which has the options, the cost, and what can still go unnoticed. Refusing a second import from a URL that is in use was no fix: the same template may be imported twice, and a server can be replaced without any import.

**Tests.** In `scenarios/backups/imports.rs`: `an_export_that_is_replaced_by_a_sibling_gives_none_of_its_blocks`, `a_large_image_is_not_mixed_with_a_sibling_that_comes_before_it_has_been_read_through` and `a_server_without_tags_cannot_slip_another_image_in_at_any_moment`.
