# A rollback, or a setting that was put back, let a late request through

An independent test of the API at ab93cc0d found this.
A guarded request waited in a paused API server. After a rollback it purged the volume, or gave it to another tenant. It also landed after the caller had put the old tenant or policy back.

**Cause.** A rollback makes a new head, whose revision began at 0 as a clone's does, while the lasting identifier stayed. And a change of tenant or policy that found its value there returned before it raised the revision.

**Fix.** A rollback's head goes on from the old revision. Every confirmed setting raises it, and so does the API's rename to the same name. That costs one record for a command that changes nothing.

The test of the rollback showed another bug. A deletion with an old `settings_revision` was answered `busy` for ever, and now gets 409. Another test showed that the second of two racing deletions could get 404, which is now 204.

**Tests.** In `real::api::late_requests` they are `a_rollback_revives_no_late_request` and `a_setting_that_is_put_back_calls_off_its_change`.
