# What became of the faults that 0.3.0 admitted

An independent review of 4c34823a listed every loss, wait and refusal that the journal and the manual admitted, as K1 to K136. Each counts as a bug until it is fixed, or shown to have no safe fix. K125 to K136 are about speed, and are [known issues](../docs/reference/known-issues.md#speed-and-memory).

| | What it was | What became of it |
|---|---|---|
| K3 | Beyond the policy, one lost slot of version 9 data costs a snapshot until the refit | No fix exists. Such data has one summary, which [cannot be rebuilt](lost-slots.md#summaries-and-bitmaps). A second must be written first, and 0.2.0 could not read that before the upgrade is finished |
| K4 | A summary of version 9 that ends a full extent is never refitted | Open. It [needs a new format](bug-summaries-in-one-row.md#what-it-cost-and-what-remains) |
| K5 | One lost row took every instance of a summary | [Fixed](bug-summaries-in-one-row.md) |
| K6 | Under 4+1, a rotten slot of garbage and a dead node cost a live block | No fix exists. The row has two unknown slots and one equation. Garbage takes part in that equation, and to [guess it](lost-slots.md#results-on-real-processes) could give wrong bytes |
| K7, K8 | A node took writes on disks that were hidden or deleted | [Fixed](bug-hidden-disks-take-writes.md) |
| K25 | A read gets an error while a node is lost and the only other copy has rotted | No fix exists, since no running node has the bytes. To wait without a bound would stop the guest for one block. The old pieces are kept, and [the block returns with the node](lost-slots.md#options) |
| K43 | Two failure domains behind one firewall stayed up | [Fixed](bug-uncallable-node.md) |
| K44 | A wrong MTU made a cell of three fail over again and again | [Fixed](bug-wrong-mtu.md) |
| K45 | A power cut just after a disk's removal made a volume wait | [Fixed in part](bug-guessed-log-end.md#a-power-cut-just-after-a-missing-spindle-was-given-up). The rest needs a new format |
| K24, K47 to K49 | A gateway kept to a lost change, and nodes kept needless pieces | [Fixed](bug-seal-lost-with-the-store.md), also [for a resting owner](bug-growth-after-lost-changes.md) |
| K68 | A store from between two releases may not open | No release wrote one |
| K79 | `blkid` and `wipefs` show a stopped node's disk as free | Only libblkid can mend that. Another format's signature would invite that format's tools to activate or repair the disk |
| K80 | The journal named expected failures that are gone | Those three entries now say so at their tops |
| K11 | An abort, or a 33rd migration, took a running guest's disk | [Mended as far as Weir can know](bug-abort-beside-a-lingering-source.md) |
| K12 | A late request without guards did harm | [Mended, unless its hang-up is lost too](bug-late-unguarded-requests.md) |
| K26 to K31, K34 to K36, K38 to K40 | What a stolen key can do, and what is not protected | [They break no promise](trusted-keys.md) |
| K32 | A former host read on | Mended for [a migration](bug-former-host-reads-on.md) and [a deletion](bug-deleted-volume-served-on.md). The manual promises it only after `weir upgrade finish` |
| K33 | A revoked key kept etcd, and etcd's own was not checked | [Mended](bug-revoked-operator-keeps-etcd.md) |
| K37 | The log of changes dropped lines | [Mended up to 4 MiB](bug-unread-log-drops-changes.md). Beyond that it says how many, since to refuse changes would prevent a fence |
| K76 | The API's schema lacked two rules, and took 2^63 | [Mended](http-api.md#schemathesis) |
| K77 | An unfinished clone's snapshot stayed | [Mended](bug-snapshot-of-an-unfinished-clone.md) |
| K78 | Tenants' counters lose requests | [Mended where no process dies](bug-last-requests-miss-their-tenant.md) |
| K95 | A change of tenant ended unconfirmed, and the new tenant was refused | [It was no bug](promise-check.md) |
| K119 | Cells that are down stop names, lists and quotas | [No fix is safe](bug-silent-cell.md#what-cannot-be-fixed) |
