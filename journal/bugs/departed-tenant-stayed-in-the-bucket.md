# A purged tenant's data stayed in the bucket (C6)

**How it showed.** An independent test of backups at 7384e329 backed up two tenants' clones of one template, purged the first, and deleted its backup. Its 16 MiB were still in the bucket 40 backups later.

**The cause.** Any sibling, and any namesake, could be a backup's base, and a backup keeps its base's packs also where it covers their blocks. The design had said that the choice of a base "can cost only room".

**The fix.** Relatives are found in the tree of versions (`shipping/bases.rs`). Only a volume's own base, of the same tenant, is taken whole. From any other the mover takes a section only if it has one layer, and the base does not differ in it from the template's snapshot.
Such a pack holds nothing but the template's data, whoever has written it. The other sections are stored afresh, and are left out of the pin too, so a deletion meanwhile can take them.
If the template's snapshot is gone, or the tenant has changed, the base is compared with the new backup's own snapshot. So is, once, a clone's base from before version 12, which may lie on a sibling's.

**Options,** which I weighed and did not build:

- Sharing only a backup of the template would have stored the template once for each clone wherever it has none. And that backup, too, can hold what the template wrote later, or wiped before.
- The leader could have backed the template up unasked. Nobody would have owned that backup.
- A clone's first backup could write the template as its lowest layer, and its own changes above. That shares the most, and is the next step if the cost below matters.

**Cost.** Where a template has no backup, each section of 16 MiB in which the chosen sibling has written is stored again for each clone. I have not measured that with real guests. Two hundred untouched clones still add under a hundredth.
Until the upgrade is finished, a clone's first backup shares nothing. A series of 0.4.0 that began on a namesake's backup, or has passed to another tenant, keeps its old packs until its snapshot is deleted.

**Tests.** `backups/erasure.rs`. Four of its five fail if the base is taken whole. The fifth is of a namesake, and I did not run it on the old code.
