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
