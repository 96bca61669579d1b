# A clone showed another tenant's names (P55)

An independent test of the clients and drivers at 1809a7e9 found this. A platform cloned one tenant's snapshot for another. The second tenant's admin then read the first one's names in `origin`, even after a rename.

**Cause.** A report was limited to the caller's scope only by its own volume's tenant.

**Fix.** A tenant is shown an origin only if the volume of that name is its own. If there is none any more, it must be the tenant of the hidden snapshot that the clone still shares.

**Cost.** A tenant's repeat of a clone is refused if the source has been given to another tenant since.

**The same mistake elsewhere.** That test also read that a caller's scope was checked only before a poll of clients. A rollback, the deletion of a snapshot or a detach with `if_unused` could then act on a volume that had been given away during the poll. A change of tenant now fails every poll of its volume and snapshots.

**Tests.** `real::api::roles::a_tenant_is_shown_a_clone_s_origin_only_if_that_is_its_own`, and the controller's `a_command_that_has_waited_for_a_poll_does_not_act_on_a_volume_that_has_a_new_tenant`.
