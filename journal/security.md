# Who gets in, and what they can hold
<!-- Control and operation: mutual TLS, and bounds on what a client can hold -->

Every connection was plaintext and trusted, and a client could pin any amount of a gateway's memory.
Roles now use mutual TLS, each call says who may make it, and clients' memory is bounded.
This entry also has what TLS costs.

Everything was plaintext and trusted. Reading the gateway showed a second problem: its budget counted a write only once all
of it had arrived, and a read only until its reply was queued. So each connection could pin 32 MiB with half a write and
about 72 MiB by not reading, and connections had no bound.

## Decisions

- **TLS is a stream around a stream, and the host says whether there are credentials.** Only the two ends of a call and the
  NBD handshake ask. A link learns which role to expect from the type of its first call, so no role changed how it connects.
  Wrapping `connect` and `listen` instead would not do: NBD starts in plaintext, and they do not know the role.
- **No flush.** rustls buffers, and streams have no flush. A task to flush each connection was the obvious way. Instead a
  write counts only once its records have left, so the writer that is told to wait is that task.
- **At first, rustls's buffered interface** ([since replaced](#records-in-place)), not the unbuffered one, which would save a copy but leaves key updates and partial messages
  to the caller. The two were not measured against each other. I began on `ring` for its quicker build, found that rustls
  has deprecated it, and moved to `aws-lc-rs`.
- **The table of callers is in the list of calls.** A separate `match` would have needed a default, or a test to keep it whole.
  It cannot tell whose a session or an epoch is, so the controller checks those. It answers as if they had ended, because
  an honest gateway can hold such numbers after a store is rolled back.
- **One authority.** etcd trusts every certificate of its authority, which would have given tenants the metadata. A second
  authority is one more thing to get wrong, so only controllers and operators get the name `metadata.weir`, and etcd is told to
  insist on it.
- **A full lobby drops an old handshake, not the new one.** Refusing newcomers lets 4,096 silent sockets lock everyone out.
- **A stalled client is dropped only while memory is short.** A plain timeout would turn a paused VM into I/O errors.
  Holding back without dropping would let two tenants fill the gateway for good.
- **`--insecure-http` is its own flag.** With one flag, a cluster that exports metrics would be one forgotten
  `--credentials` from serving its volumes to all.

## What TLS costs

One gateway, four unthrottled nodes (2 GiB, 256 MiB of flash) on tmpfs, four 64 MiB volumes of 3 copies, and a new cluster for each
round, plain and TLS in turn. `weir bench a b c d --threads 2 --warm-up 1s --duration 4s`, with `--depth 32` at 4 KiB and
`--depth 4 --skew 0` at 1 MiB. Processor time is from `/proc`, and leaves out the client. Twelve cores of a Xeon with VAES,
**shared with compilers and other clusters** (load average 28 to 62).

| Each of three runs | | A second | For each gateway core | For each core of gateway and nodes |
|---|---|---|---|---|
| 4 KiB, 70% reads, thousand op | plain | 53, 78, 55 | 128, 91, 110 | 38.5, 29.2, 35.0 |
| | TLS | 79, 28, 31 | 83, 65, 85 | 31.6, 22.0, 28.3 |
| 1 MiB reads, MiB | plain | 564, 882, 922 | 1686, 1277, 1235 | 604, 493, 513 |
| | TLS | 800, 283, 352 | 904, 575, 795 | 437, 272, 378 |
| 1 MiB writes, MiB | plain | 274, 148, 130 | 405, 339, 360 | 93, 73, 79 |
| | TLS | 279, 104, 108 | 283, 237, 235 | 83, 61, 68 |

The rates a second say only how busy the machine was. For each core, TLS was slower in all nine pairs. By the medians it
costs a gateway 24% at 4 KiB, and 34% to 38% at 1 MiB; with the nodes, 19%, and 14% to 26%. The gateway pays most because it
decrypts every byte once and encrypts it again for the client or for each copy.

Not measured: what the new accounting costs in plaintext. It adds a third counter to each request, and an alarm to each large
write or unread reply, and this machine was too noisy to show that.

### Records in place

On a quiet VM, TLS later cost 21 to 24% of the op/s for each core, of which the cipher was about 4. rustls reads 4 KiB at a time into a buffer
for each connection, which it grows and shrinks for every block, and then copies the plaintext into a new vector. Its unbuffered interface still makes
that vector, and copies twice more when it encrypts, so that was read and not built. The kernels here have no TLS.

So rustls now does the handshake and derives the keys, and hands them over through the interface that it has for kernels. Weir seals and opens
the records in one buffer for each thread, with the same cipher library. The price is about 250 lines of our own on which secrecy depends
(`tls/src/record` and `session`). They are tested against rustls's own records, with every cipher and through changes of key, and against QEMU and libnbd.

Two gateways and four nodes ran with and without TLS at the same time, on the same eight cores of a shared, busy VM, at 4 KiB and depth 32.
TLS cost 7, 11 and 12%. Before the change it had cost 24% on that cluster, in one pair of runs in turn.

## Revoking

At first the only answer to a leaked key was a new authority, with three rounds of restarts.

- **A signed list in a file, beside the credentials.** etcd, QEMU and libnbd all read that form, and it needs no running cluster.
  Keeping the list at the controller would save copying it to each machine. But the controller is what a stolen operator's key
  commands, each cell has its own, and etcd would need the file anyway. Short lifetimes would need the authority on line.
- **The authority keeps a copy of what it issues,** so a key is revoked by its holder's name. Whoever has lost a key has
  often lost the certificate with it.
- **Open connections are closed.** An NBD connection lasts as long as its VM, so checking only handshakes would leave a thief in.
  They are matched by serial number, since verifying thousands of signatures again would stall the role's one thread.

## Expiry and renewal

Nothing warned before a certificate ran out, and a new one took a restart. Now a process rereads its directory every second, as it already did for the revocation list.

- **Each process reports its own expiry,** and only while something is due. The controller could have read it from its callers' certificates with no new call. But a
  connection keeps the certificate that it was made with, so the warning would have outlived the renewal.
- **Those that cannot report are watched.** A gateway speaks for its connected tenants, for whom the open connection's certificate is the one that matters.
  A controller shakes hands with each member of etcd, since an operator who renewed only what was warned of would otherwise lose the store.
- **The list and the certificate are taken separately,** so that a damaged key never holds up a revocation.
- **`--renew` keeps the host names.** Before, a gateway that was renewed without `--host` passed every check of Weir's, and was refused by QEMU.

## Every bound

This is the detail behind [the manual's page](../docs/guide/security.md), as it stood at release 0.4.0.

| What | Bound | On reaching it |
|---|---|---|
| Unfinished handshakes | 4,096 for NBD and NVMe together, and 4,096 for calls; 60 s and 10 s each; 16 KiB of TLS | The address with the most loses its oldest |
| TLS handshakes answered | 2,000 a second | They wait their turn |
| NBD connections | 16,384; 1,024 for each tenant. Each dirty bitmap that one selects, up to four, counts as another | Refused, with the reason |
| NVMe controllers | Each counts as an NBD connection, and its 4 queues share that one's room, which is doubled for reads while writes have waited for over 25 s. Each queue may also hold 255 commands while it waits for data that it has asked for. Their data [shares the bound](bugs/nvme-backlogs-swell-the-gateway.md) on what is read from closed sockets | The host is told to try again |
| NBD requests, from before their data is read until their reply has left | 64 MiB for each connection; 128 MiB for each tenant; 256 MiB in all | The connection is not read. It may always have 64 KiB, and a tenant with under 4 MiB in a cell goes on there until the total is 512 MiB and that cell has 32 MiB |
| What a request counts as | A read or a write its length, a zeroing up to 1 MiB, block status 32 KiB for each context, and any request at least 16 KiB | |
| Requests that other gateways have forwarded | 256 MiB for each volume; 512 MiB in all | They are turned away, and sent again. A volume may always have 64 KiB, and one with under 4 MiB goes on until the total is 768 MiB. A cell may always have 32 MiB |
| What is read from closed sockets, in search of a goodbye | 32 MiB for each tenant; 256 MiB in all | The client is taken to be there until its requests have had their turn |
| A half-sent write, or an unread reply | 15 s, while the gateway or the tenant's share is full | The connection is closed. With room to spare, a paused VM is left alone |
| The work of one request | Block status looks into 256 MiB of map that is not empty, and a volume's trims span 1 GiB at once. Each volume gets one such step in a turn of its thread | The reply stops short, as NBD allows. Trims wait |
| Writes that are compared for overlap | 512 for each volume | Later ones wait, whatever their ranges |
| Lookups and listings | 8 at once for each tenant, of each kind and in each cell | They wait |
| Connections for calls | 16,384; 96 for each certificate, and at a gateway 96 more for each of its cells; none for a role with no call there | Refused, with the reason |
| Frames | 64 MiB of message and 40 MiB of payload. Over 5 MiB, four at once for each certificate, or without TLS for each machine, and at a gateway for each cell, each within 60 s | Further ones wait. A slow one loses its connection, and except at a node so does one that is silent for a second while another waits |
| Lists of volumes and snapshots | They are made in parts of 4,096 items. A controller holds up to 16,384 items for each caller, and finishes the lists that it has begun | The caller asks again |
| Unread replies to calls | 32 MiB for each connection | The connection is not read |

A client that is not a tenant is counted by its volume instead. Each bound can be passed by one request, or by one socket's contents. A write takes twice its length while
it is being logged or forwarded. A reply may keep the larger buffer that it was cut from, until it has been unread for half a second. Beyond these, each NBD connection
can hold about half a MiB in buffers, and what the kernel gives its socket, and each handshake one answer, such as the list of its tenant's volumes. Allow a gateway 65,536 open files.

## Finer rules of certificates and roles

This is the detail behind [the manual's page](../docs/guide/security.md), as it stood at release 0.4.0.

Run each etcd member through `weir etcd`, as the package does. It adds the flags for TLS, and those that keep out every certificate but a controller's, an operator's and a member's.
It also gives etcd its own copy of the revocation list, as DER, which etcd needs from 3.6 on. A small process beside etcd keeps that copy.
If it dies the member stops, and the package's unit starts both again.

Credentials last two years and an authority twenty, unless `--valid-for` says otherwise. A certificate is **due** in its last 30 days, or in the
last third of its life if that is shorter. Then `weir status` warns, the process logs it every hour, and [two alerts](../docs/guide/monitoring.md#metrics) follow.

| Holder | Is warned of by | Takes a new certificate |
|---|---|---|
| Node, gateway, controller, directory | Itself, and so is the authority | Within a second |
| etcd | Each controller, which looks every 10 minutes | For each new connection |
| Operator | `weir status`, to that operator | With the next command |
| Tenant | Each gateway, while a connection has the old one. An idle tenant shows only in `weir ca list` | When QEMU starts or migrates |

older or removed, a running role keeps the list that it has, and logs why.
A role also saves what it has taken in `kept-crl.pem`, and `weir etcd` in `kept-crl.der`, which counts at each start too. That file is among its credentials, or in `--keep-revocations-in`, which the package sets to `/var/lib/weir-ROLE`.
`weir join` and `weir ca issue` never replace a list with an older one. If you do that by hand while a role is down, it never learns of the newer one.

- etcd checks only new connections, so `weir etcd` ends all of its member's when the list names a further key. A member that was started before release 0.3.1 does not, so restart it. Where the kernel forbids that, it stops the member, and the package's unit starts it again. Members do not check the peers that they call, so also remove a revoked member from etcd.

| Holder | May | May not |
|---|---|---|
| Tenant | List and open its own volumes over NBD, and read and compare their snapshots | Make any other call. Another's volume looks like none at all |
| Hypervisor | Open the attachments that have been made for it, whatever their tenant | Open or list anything else, or make any call |
| Reader | List volumes, snapshots, backups and tenants, and see status and capacity | Read data, see an attachment's token, or change anything |
| Backup | Do what a reader does, read and compare every snapshot, and take and delete those named `backup-...` | Open a volume, or delete another snapshot |
| Tenant's admin (`tenant-admin`) | Open, create, clone, grow, attach, roll back and delete the volumes of the tenant whose name it has, and take and delete their snapshots | See another's, purge, or change a quota, a cap or a policy |
| Platform | Do everything to volumes, snapshots, backups, mirrors and tenants, and open all of them | Act on nodes, disks, backup targets, remotes, upgrades or etcd |
| Operator | Give every command, open every volume and snapshot, back up and restore through etcd | Call a node, or a gateway other than over NBD |
| Gateway | Read, append and fence at nodes; hold a session and own volumes; forward to gateways | Use another gateway's name, session or epoch; delete pieces at a node; create or delete volumes or snapshots |
| Node | Send heartbeats under its own name; read pieces on other nodes, and write those that the controller has announced for its jobs | Look up or claim volumes; append, fence or delete at other nodes |
| Controller | Take inventories; fence, seal and delete pieces; start jobs; use etcd; as the directory, create, rename, grow and delete volumes and change their tenants | Read slots, or open volumes |
| [API server](../docs/guide/api.md) (`api`) | Ask for status, and pass on its callers' commands under their names | Do what a platform may not, open a volume, or use etcd |
| [Mover](../docs/guide/backups.md) | Learn the keys of backup targets and remotes, read every snapshot, and write the volumes that it is filling | Open any other volume, or give a command |
| [Mirror](../docs/guide/mirrors.md) | Read every snapshot, have up to four of each volume kept, and take over volumes that an operator has demoted | Open or demote a volume, delete another snapshot, or give a command |
| etcd | Talk to its peers | Make any call |

The exact table is the list of calls itself, in the crates `wire` and `commands`, so no call can be added without its callers:

```rust
ControlCall at Controller {
    300: Heartbeat by Node as profile.name => Answer<Result<Welcome, Refusal>>,
```

`rpc/access.rs` enforces it before a role sees the call, and a caller insists on the role after `at`. Whose a session
or an epoch is, only the controller knows: `server/authorization.rs` checks that.

A controller or node [relays](../docs/design/control-plane.md#dead-links) for any caller that it serves, but only to a server that has proved its role. The two ends
then shake hands through it, so it can neither read nor forge their calls, and the caller has only its own rights.

The worker of a job is not believed. Before a piece that it has written to another node replaces anything, that node reads it back, and a second node works out
from the old pieces what it should hold. If they differ, the old pieces are kept, `weir status` names the nodes, and others try again. So with credentials, encoding takes over twice the disks' time.

Nor is a node believed about what it holds. Gateways [sign each slot](../docs/reference/formats/volume.md#signatures) with a key that nodes never get. A false slot is read from the other pieces, or gives an error,
and the gateway logs `a node has served a false slot` with the suspects. At a takeover, every signed slot that any copy supplies is kept. A repair or a move reads one piece more than it needs, if one is at hand,
and fails if they disagree. Then, or if a scrub finds a disagreement, a gateway reads all the pieces and names the false one in its log. That piece is rebuilt from the others, and until then all are kept.
A node that lies only to jobs is not found that way. Stop it, and they go on once it is lost.

A gateway with credentials requires STARTTLS of every client, on Unix sockets too, and answers no other option before it.
All connections use TLS 1.3, except that an NBD client may use TLS 1.2, as Linux's `nbd-client` does. It must then offer ECDHE-ECDSA-CHACHA20-POLY1305 and the extended master secret, and its certificate is sent unencrypted.
No tenant can open a volume that has no `--tenant`.

Any controller may have been the active one, so collect the lines with `weir::changes` from all of them, from the directory, and from the API's servers, which log what they have forbidden.
A command that is repeated, or that waits, has several lines. A log that is not read, or gives errors, drops the lines beyond 4 MiB, and then says how many.
If a controller or a directory dies while lines of changes are waiting, its next run logs them, so some may appear twice. They wait in its `STATE_DIRECTORY`, which the package sets, and a power cut loses only those of its last moment.

What a cluster wrote before it had credentials, or under release 0.1.0, has no signatures. Gateways rewrite it in the background, snapshots included, and `weir status` says how much is left.
Each gateway does one extent at a time, and while there are clients the work gets a tenth of the spindles' time. It waits for repairs, for a restore to be finished, and while free space is short.
An extent with [lost blocks](../docs/design/repair.md#when-blocks-are-lost) stays unsigned for as long as an absent node could bring them back.

Only what the pieces agree on is signed, and until then each scrub has a gateway compare them. One false piece among 3 copies or in a 4+2 stripe is outvoted and replaced, and the gateway logs its node.
If the pieces have no majority, all are kept, the extent stays unsigned, and status names the volume. Check its data against a backup.

| Key | Is trusted with |
|---|---|
| Gateway | Reading and overwriting every volume. Root on its machine has the key. If it can divert traffic, it can pass for another gateway, since callers check the name of a node but only the role of others |
| Node | Reading every tenant's data, as it does for a repair. It counts as one of the failures that a policy survives: if no other piece is at hand to compare with, a repair copies its false slots, which then give errors, and a takeover believes it about the end of a log. It can hold up a repair until it is stopped, and make a volume whose owner has died wait for an operator |

- **[Data without signatures](../docs/guide/security.md#data-without-signatures)** is believed if no other piece is at hand to compare with.
- **The name of another tenant's volume** looks like an unknown one, except to its former tenant if the cell fails during the change.
