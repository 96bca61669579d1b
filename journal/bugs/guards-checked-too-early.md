# The directory checked a guard long before the cell acted

An independent test of the API at ab93cc0d found this.
A guarded change of tenant waited in the directory for another cell's share of a quota. It landed after a detach had called it off. A rename that waited for a cosigner did the same.

**Cause.** The directory compared the revisions with a description, and sent the cell none.

**Fix.** `ChangeAdmitted` carries them to the cell, which checks as it acts. A cell of an older release has the change refused with `needs_upgrade`.

A rename is recorded so that any later leader finishes it, and that record has no room for revisions. So a guarded one is recorded with an empty old name, which holds the new name and asks for nothing.
The leader then asks the cell under one permit. The next volume list, in any term and any release, voids the permit, and either shows the name or frees it.
Having the cell check and raise the revision first was rejected, since the name would still change after a later detach. The cost is that a guarded rename must be repeated if its cell or the directory fails meanwhile.

The directory has no model. This rests on the argument that `ChangeTenant` uses for its permit.

**Tests.** They are the two named `a_detach_calls_off_...` in `real::api::late_requests`, and the directory's `a_name_that_is_only_held_is_given_or_freed_by_the_next_list`.

## Growths and snapshots

An independent test of the API at 4f884d3a paused a server between its look and its call. A guarded growth or snapshot then landed after the detach that had called it off, in 25 to 75% of the requests.
It also found that a repeat with `?settings_revision=` was refused because of its own first try.

**Cause.** Only the command compared these two requests' revisions, and it did so before it looked whether the work was done.

**Fix.** `GrowIfUnchanged`, `GrowAdmittedIfUnchanged` and `SnapshotIfUnchanged` carry the revisions to the cell. A snapshot may wait for its gateway, so the attachments are compared again at the cut, and a snapshot that fails there is never listed.
A growth that finds its size passes any revision of the settings, and so does a snapshot that finds its name.

**Rejected.** The settings are not compared at the cut. Dropping the unlisted snapshot raises that revision a little later, so each try could fail for the last one's sake.

**Cost.** An older leader has these guarded requests refused with `needs_upgrade`. The drivers send them, and are upgraded after the controllers.

**Tests.** They are in the simulator's `commands::guards`.
