# One token could be given to two volumes

An independent test of roles and tenants left this as a lead at 4c34823a. The simulator showed that the controller accepts the second attachment. What follows from that was found by reading, and was not run.

**Cause.** The caller chooses an attachment's token, and an NVMe host names nothing else. A tenant's admin who knew another's NQN could attach a volume of its own under that token, with its own key.
The gateway looks the token up once for TLS and again for Connect, and remembered only whose key had been shown. If the second lookup found the other volume, the host got that.

**Fix.** The gateway keeps the key that was shown, and compares it with that of the attachment which it opens. A cell also refuses a token that another of its volumes has.

**Cost.** An attach looks at each volume of the cell, as the connection of an NVMe host does already.

**Tests.** `writers::fences::no_two_volumes_get_attachments_with_one_token`, and a unit test in `front/nvme/access.rs`.

## In two cells

No cell knows another's tokens, so that fix left a host without a key open to a namesake in another cell.

**Fix.** A token is now a hash of a seed, the volume and the revision. In a cell that has a directory, a tenant's admin must send the seed with `AttachWithSeed`, and the controller checks the hash. Operators and platforms may still choose tokens, since they may attach any volume anyway.
To have the gateway hear every cell before it serves a host was rejected, since one dead cell would then stop all connections. To put the cell into the token would have protected no existing attachment, and shortened the secret.

**Cost.** With several cells, a tenant's admin cannot attach through an API server of 0.3.0 once the leader has this release.

**Test.** `real::api::roles::a_tenant_s_admin_cannot_give_its_volume_the_token_of_an_attachment_in_another_cell`.
