# A tenant grew a fast volume by rolling back

**How it showed.** An independent test of clients at f40d404d gave `flash: always` to a tenant's volume of 1 MiB, which had a snapshot of 400. The tenant's admin rolled back to that, and so took all of the cell's flash.

**The cause.** A growth was checked against the caller's rights, and a rollback only against its quota and the cell's flash.

**The fix.** A rollback and its trial go through the same check of rights. Those are the only calls by which that role can change a size. It costs nothing.

**The test** is `a_tenant_s_admin_does_not_grow_a_volume_that_is_always_on_flash_by_rolling_back` in `real::api::roles`.
