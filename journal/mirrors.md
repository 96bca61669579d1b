# Mirrors
<!-- Volumes: copies between cells and clusters, which site may write, and the failback -->

A second site was a recipe with `qemu-img`. Its standby took stray writes, only a cron job knew its lag, a VM's disks were taken apart, and going back was a full copy.
[Shipping](shipping.md) has the identities and holds that this builds on, and [backups](backups.md) the mover.

## One copy

A copy is a shipment of the receiving cell, from a snapshot of any cell or cluster into a closed volume. It runs through the mover's one loop.

| Question | Chosen | Rejected |
|---|---|---|
| What stops a former mover? | Within a copy, nothing needs to: all write the same bytes. A copy begins from a head that is known to be one snapshot, or else from a new head | Only a new attachment. A comparison could read a block before the old mover's write had landed, and skip it |
| A new head for each round? | Only after a round that has not been committed | Always. It is simpler, but each head adds to the lineage and has a key of its own |
| Who commits? | The leader, after the mover's fence. The snapshot gets the original's identity in the step that lists it | The mover. It would need the right to take snapshots and to give identities |
| Without a common base? | All is read, and only what differs is written, so the standby does not double | Hashes from the other site's gateway. They would spare the link too, but need a new request in the gateway |
| A source that has shrunk? | The volume begins empty | Trimming the tail and shrinking the head. No gateway expects a volume to shrink |
| Who paces the reads? | The snapshot's own cell, which the mover asks every second | The receiver's share. A standby site has no guests, so nothing would be paced |

Each block is read back. That cannot show a change that was never listed, so each round also compares the sections whose turn has come, and all have had theirs in 30 days.
The pace charged every write a seek, which would have held scattered changes to about 130 writes a second beside guests. A log is written in large pieces, so a write is now charged by its bytes.

## Who may write

The second site asks, and the first answers. One call carries everything, and movers carry it, so no controller reaches beyond its cluster.
The rules are `Part`, which the product and `weir_model::mirrors` share. The model was written before the rest.

| Question | Chosen | Rejected |
|---|---|---|
| When is a switchover decided? | The demoted site records that it has yielded one named state, and the standby has recorded its claim before that | Promoting on seeing "demoted". The demotion could then never be called off, since both might promote |
| How are late calls told apart? | By the state's random ticket. Only the reply to a site's latest call counts | Generations. After two forced promotions or a restore, both sites have the same number |
| Restored metadata? | A primary is closed until its own call is answered by a standby that claims nothing | Trusting the other site's calls. One from before the switchover may still be on its way |
| Does a primary step down on hearing of a forced promotion? | No, it warns | Doing so. The second site's key could then stop the first site's guests |
| Which key? | A role of its own, which can have four snapshots of a volume kept | The backup role. It takes any number, and deletes other backups' |
| The lag's clock? | The longer of the cell's clock and the time of day | The cell's alone. It stands still without a leader, and would hide a missed RPO |

The model has crashes, late and repeated calls, two restores and two forced promotions. It finds each of nine planted flaws, and found none in the design.
One flaw, a reply that outlives a change of part, did no harm at first. Only one call is under way at a time, so an old reply harms only together with a restore.

A standby deletes its newest state only if the other site has had that too. This one rule keeps a failback's unsent writes, and what a restored primary has lost.

## What the simulator found

A stalled mirror kept its snapshot while the guest's writes were refused for good. The rule for giving up asked whether room was tight, and that leaves out promised room, so refusals began first.
Backups had the same rule. Both now ask whether new blocks are about to be refused.

Tests by somebody else found three more, none of which needed a fault:

- **A promotion at a site that had missed a forced one succeeded at once,** and said that it had every write. The model did not check what a promotion says. A primary now asks too, and the model has the stale primary that returns and is promoted.
- **A client that only read stayed connected after a demotion,** and read old bytes. Closing a volume now disconnects every recorded client, and the fence waits for that.
- **A new tenant's writes reached the old tenant's standby.** A mirrored volume now keeps its tenant.

## Keeping up

Two volumes of 512 MiB took 800 scattered writes and 200 reads a second, on eight throttled nodes of four spindles, with an RPO of 10 s. These are single runs.

| Pace | Longest lag | Guests' read p99 | Their write p99 |
|---|---|---|---|
| As for backups | 21 s, and rising | 22.3 ms | 8.4 ms |
| With both changes below | 5.4 s | 22.0 ms | 6.1 ms |

The guests read from spindles, so they were slow by themselves and the share stayed at its least. A read from flash was also charged its whole latency. Now a read that takes under half a seek costs only its bytes,
and a mirror that has used half of its RPO gets two seeks for each of its volumes' writes, up to half of the spindles. The two were not measured apart. The floor of the lag is the interval of 3.3 s.

## What remains

- A round without a common base crosses the link whole.
- A shared volume is demoted only without clients, since those of its plain name write without a claim.
- A mirror's volumes and its RPO cannot be changed. End it and make another, which is a full copy.
- The link is not compressed.

## Replaced tests

Three tests of the deleted recipes went with them. `two_disks_switch_over_fail_over_and_fail_back_between_clusters_of_two_cells` compares a second site's data as the first of them did.
`the_backup_role_takes_two_snapshots_and_lists_what_has_changed_between_them` keeps what they showed of that role.
