# One token could be given to two volumes

An independent test of roles and tenants left this as a lead at 4c34823a. The simulator showed that the controller accepts the second attachment. What follows from that was found by reading, and was not run.

**Cause.** The caller chooses an attachment's token, and an NVMe host names nothing else. A tenant's admin who knew another's NQN could attach a volume of its own under that token, with its own key.
The gateway looks the token up once for TLS and again for Connect, and remembered only whose key had been shown. If the second lookup found the other volume, the host got that.

**Fix.** The gateway keeps the key that was shown, and compares it with that of the attachment which it opens. A cell also refuses a token that another of its volumes has.

**What is left.** No cell knows another's tokens. With several cells, whoever knows an NQN can still make a namesake that its host may reach instead. A host with a key is then refused, and one without is not.

**Cost.** An attach looks at each volume of the cell, as the connection of an NVMe host does already.

**Tests.** `writers::fences::no_two_volumes_get_attachments_with_one_token`, and a unit test in `front/nvme/access.rs`.
