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
