# Restores depended on a sibling's backup

**How it showed.** An independent test of the fixes at e888aaf1 found two cases.

- One clone was restored, and its backup was deleted. Eight siblings that were restored next shared nothing, and four did not fit.
- The bucket answered 503 for a pack of one clone's backup, and that restore was cancelled. The sound backups of its siblings then waited for good.

**The cause.** [A template](restored-clones-do-not-fit.md) is made from two backups, and the second was that of any earlier restore, even a failed one. All later restores waited for that one template without a limit, and its failure counted for them all.

**The fix.** A shipment that has failed, has been cancelled or has got nowhere for five minutes is passed over, as a sibling and as a template. The restore that had asked for such a template is a plain one, and the next tries another pair of backups.

**What it costs.** Each template that fails leaves one more clone with a copy of its own. If a sibling's backup becomes unreadable after its restore, others wait for five minutes. The template's shipment then stays, and status warns of it, until the backup can be read or the shipment is cancelled.

**The tests** are `restored_clones_share_a_template_although_the_backup_of_the_first_has_been_deleted` and `no_restore_depends_on_a_backup_whose_own_restore_has_been_cancelled`. None covers the five minutes.
