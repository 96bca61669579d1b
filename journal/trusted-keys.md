# What the keys are trusted with, and the leads about them
<!-- Control and operation: which known holes in the keys break a promise, and what became of the leads -->

A review at 4c34823a listed fifteen known holes, K26 to K40. Those that broke a promise are mended. [The manual](../docs/guide/security.md#what-each-key-is-trusted-with) states the rest.
Each of the rest takes a stolen key or a process that has been taken over, or lies outside what is promised. That is not to say that none could be narrowed.

| | What it is | Why it stays |
|---|---|---|
| K26 | A node reads, and a gateway also writes, every volume | Any node may have to repair any extent, and any gateway may have to take over any volume. The roles' table grants exactly that |
| K27 | A node or a gateway can stop its cell | It may be the only one that has seen a change which the store has lost. To ignore one witness would serve older bytes |
| K28 | A lying node holds up a repair | It costs time, and no wrong byte is served. Every piece is kept meanwhile |
| K29 | A gateway passes for another, in any cell | It gains nothing beyond K26 |
| K30 | A QEMU opens its neighbours' attachments | They show the same key. The promise is made of a hypervisor, and a guest that needs more can use its tenant's key |
| K31 | The drivers use plain NVMe/TCP | The promise of TLS excepts a network that the operator has named. To carry keys through both platforms would be a feature |
| K34 | A list that was replaced while a role was down is not known | The role's files are then the same as if it had never been copied. Revocation has still not been run with etcd 3.6 |
| K35 | A tenant's admin learns which names are taken | With one set of names, a creation must be refused. Names for each tenant would be a feature |
| K36 | An API server acts under any caller's name | TLS ends there, so a controller has only its word. It never has more than a platform's rights |
| K38 | `--http`, data at rest, requests that no cap counts, and timing | None is promised |
| K39 | Two clusters without names or credentials meet on loopback | A process that starts has only an address, which is the same for both |
| K40 | The roles listen on IPv6 | They ask for the same credentials there. To go back would cut off the clusters that have used it since 0.3.0 |

## The leads of the test of roles and tenants

| Lead | Result |
|---|---|
| One token on two volumes | It was real, and [is mended](bugs/one-token-on-two-volumes.md), in one cell and in two |
| A frame of empty names | Lists [are bounded](bugs/unchecked-lists-and-names.md) as they are decoded |
| Rollbacks pass a quota | It was real, and [is mended](bugs/rollback-passes-quota.md) |
| A clone sheds its source's caps | That is so, by reading. A new volume has none either, so only the tenant's default caps can bind its admin. The manual now says that |
| The scope is checked only before a poll, and a clone shows another tenant's name | Both [are mended](bugs/origin-of-another-tenant.md) |
| A retired secret counts again once the store and all `kept-secrets` are lost | That is so, by reading, and was not run. New credentials cannot know whether the copies had been written again before the loss, and to refuse the old secret would then lose the cell. It takes a node that has been taken over too. The manual now says that |

## The leads of the test of the platforms

| Lead | Result |
|---|---|
| Nothing bounds hidden snapshots | By reading, one is hidden only while it has several children. So there are fewer of them than of volumes and snapshots |
| A forced attach or a rollback cannot be called off | A detach now always raises the revision, and [any later command](bugs/late-unguarded-requests.md) calls off one that has been given up |
| A failover alone hides a client from a driver | The drivers [no longer decide](bugs/cinder-ends-a-waiting-guest.md) by that list, and the controller [allows for a failover](bugs/returning-guest-is-detached.md) |
| A portal that was down is never tried again | It [is mended](bugs/proxmox-missing-path.md) |
| A link is made between another task's two steps | Tasks [take turns](bugs/proxmox-parallel-clones.md), and the link [goes by UUID](bugs/proxmox-path.md) |
| A clone that is refused its growth stays | It was real, and [is mended](bugs/small-untruths-of-the-api.md). One whose policy is refused afterwards still stays until Cinder deletes it |
