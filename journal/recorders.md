# Keeping the metadata on nodes
<!-- Control and operation: nodes keep a copy of the metadata, so that losing the store loses nothing -->

## The problem

An erased etcd took its whole cell with it, though every disk was sound. A backup did not help a busy cell. At 21f389c9, six volumes of 128 MiB took 500 op/s each for two minutes after a backup,
and after the restore none of their blocks could be read. At 100 op/s, 15% of the blocks read as older bytes.

Witnesses already synced the metadata's version before a command or an extent was given out. They could only refuse a store. Seals, checkpoints and changes of layout waited for etcd alone, and those are what delete pieces.

## The options

None but the last was built.

| Option | Why not |
|---|---|
| Pieces describe themselves, and a scan rebuilds the store | Names, snapshots and deletions need a replicated log anyway. A scan of tags [serves older bytes](bugs/restore-hangs-the-volume.md) |
| Commit on the nodes, and drop etcd | It deletes the most. But a fault in new consensus code would then lose data by itself, and every cell would have to be moved |
| **Commit in etcd, and then ship to a few nodes** | A fault in the new code loses nothing unless etcd is lost too. Two histories can fork, so it needs ballots and a joint change of members all the same |

[The design page](../docs/design/recorders.md) has the rules.

## Smaller choices

- **Recovery needs no command.** The result is the exact state, so an operator has nothing to decide. The price is that a controller with the wrong store can take the cell while the right leader is away.
  That is safe only if the old leader stops giving leases, so a lease now needs recorders that have answered within 3 s. In a cell of five, reads used to go on with three nodes cut off from the leader, and no longer do.
- **A draft is read from the store,** as a snapshot with the log folded in. The leader's own state is decoded, and encoding 100 MiB of it would have to hold it still.
- **A new term adds to the copies that are there,** from the store's log. The digest is a chain whose last link is in the label, so nothing is read back.
- **The roster is an ordinary record,** and not part of the label. Twenty long names would not fit there. A recovery fetches the best copy first, and learns from it whom to wait for.
- **The store is replaced in one transaction.** A restore wipes the store first, and one that is interrupted needs an operator. A recovery writes its snapshot beside the old state while its term goes on.
- **Only saved versions are shown.** A node that had seen an unsaved one would refuse what is recovered. Taking all earlier versions on trust, as a restore does, would have hidden a recovery that did lose something. This also ended M9.
- **Reads go on without a quorum.** Four nodes with 3 copies must serve reads with two dead, and two of four cannot be a quorum. Only the seal of a takeover is answered unsaved. A checkpoint is not, since a trim may be acknowledged on it.

## What the model found

The model shares the quorums' arithmetic and the recorder's rules with the product. Its first version had one store that is replaced, and passed with three recorders. Adding a second live store, and a fourth recorder, showed that three more rules were needed.

| Without this rule | What happened |
|---|---|
| Every promise up to a quorum is examined, and not only those that validate the store | With four recorders, two validate. The third promise came from a recorder with the other leader's change, and was taken without a look. One old disk then let both histories be saved |
| A restart is forgiven only by a leader that a quorum obeys | An overtaken leader brought a disk that had gone back up to its own old state. That recorder then counted as certain, and a recovery from two of four lost a saved change |
| A blank recorder is filled only while enough others obey | It had forgotten its promise, and gave the overtaken leader a quorum of two in three. This one was foreseen, and the model confirmed it |

Two cases stay beyond it, because the quorums share too few members. One is two live stores with an old disk among three recorders. The other is a leader that outlives a rollback, with both an old and a blank disk among four.

## What the scenarios found

- After each absence from the store, the shipper slept for 200 ms as if its node had failed. A store that came back for 200 ms at a time then renewed no lease.
- A gateway joined the empty store, and lost that session and its clients with the recovery. A store that is not validated now begins and denies no session.
- A random seed reported a lost snapshot. An erased store names no node, so it was validated at once, and said that there was no such snapshot. Such a store now gives nodes a second to call, and denies no name.
  An independent check then showed that one blank node, which joins any store, ended that caution. It now lasts until the store has had a volume, or has nodes in three domains. Such a node is still turned away afterwards (M18). Only creating cells by command would end that.
- An independent check erased the store just after `weir upgrade finish`, before any node had a copy, and lost the cell. That command now waits for the first recorders.
- A gateway whose session was with the erased store had its lookup answered by the recovered one, and then kept to the erased one for good. A lookup is now answered only under a session that the store knows.
- A gateway stayed with a leader whose cell had moved to another store. Such a leader now answers gateways as a standby does.
- A node was stopped as soon as its maintenance was confirmed, while it was still a recorder. The command now waits up to a second for the change.
- The cache lent the copy a quarter more than it needed, and worked that out again at each start. So a restart could shrink the cache, and 2 of 20 hot blocks were cold. The amount is now rounded in a way that repeats.
- If five of seven recorders are forgotten, the other two save changes. Started again on an old store, the five agree with it. No quorum system can tell, but witnesses waited in that case, because the silent nodes were as many as a volume has copies.
  That wait is kept after a blackout, and dropped after a failover, where the recorders have only just heard from a leader.

## At true size

`cargo bench -p weir --bench true_size -- recovery` erases the etcd of a cell with 1.5 million stripes. Its nodes are fakes that keep their copies, of 103 MiB each, in memory. So no real disk was measured.
It ran twice, with the test profile on eight cores of an overloaded machine.

| | First run | Second run |
|---|---|---|
| Every extent is listed, from the start of etcd | 24.6 s | 18.5 s |
| An extent is opened | Not reached: planting had left the volumes in doubt | 46.8 s |
| Terms | Not counted | Two: one recovers, and one serves |
| A controller's peak memory | Not reached | 1.4 GiB |

The first extent was opened just as the last inventory had been compared. Why it took the further 28 s has not been traced.

Two runs of release builds on eight quiet cores, the second of 4fa8aa29, listed every extent after 12.3 and 14.2 s. They opened an extent after 17.9 and 22.9 s, and had compared every inventory after 27.0 and 29.5 s. Neither had a failover.

4fa8aa29 also passed the outside check `lose-the-store` with an empty store, a backup and an old copy, each with and without a blackout, and the reproduction of M12. Each ran once, and every block was right.

## Waiting after a blackout (M3)

Twelve nodes in four racks served nothing while two empty nodes stayed away, because witnesses were counted by domain. With two recorders in each rack, two silent nodes and one rack that has gone back are four of eight, and a quorum is five. So the cell serves.

A cell of three nodes cannot be helped. After a blackout, two answers look the same whether nothing happened, or the third node saved a change with one of them whose disk has since gone back. The same holds for two of five.
A blank node used to be excused from that, which served older bytes. It now counts as silent, so such a cell needs one command where it used to need none.
At first `weir node rejoin` counted as that command. But every emptied node gets that one, whatever has happened to the store, and the older bytes came back. So it takes `weir metadata dismiss`.

## A false start (M18)

An erased store and blank nodes look just like a new cell. Blank nodes that called first joined the empty store, and were turned away after the recovery. With three of them and a `volume create`, the store was never recovered.

| Option | Verdict |
|---|---|
| A new command creates the cell | It is the only cure that needs nothing to survive. But every script that starts the roles by hand and then creates a volume would stop, and about ten of the reviews' scripts do. It was designed, and not built |
| A flag on the controller's first start | It stays in the unit's file, and is then there on the day that it does harm |
| Nodes keep nothing until the first volume | Commands before that, such as quotas, would have no witness, and the directory's calls count as commands |
| A node erases itself when a cell with volumes refuses it | An empty recorder of another cluster, started with the wrong flag, would lose its copy unasked |
| **Controllers remember the store that has had volumes** | The first `volume create` is already a command that creates the cell. What was missing was a record of it that outlives the store. systemd gives the directory, so the package did not change |
| **Unused disks of another store count as blank** | For when the controllers have forgotten too. The node is on record with other disks, so it needs `node rejoin` in any case, and that word covers formatting disks without a piece |

Both of the last two were built. The first also keeps a node from formatting the empty directory beneath a late mount, which an erased store used to allow.
What is left takes an erased store, an erased controller, blank nodes in three domains, every other node and gateway away, and then a command. Nothing that runs could tell it from a new cell.

## The rest of M3

- **One recorder of three no longer carries reads.** That was meant for 3 copies in a cell that has shrunk to three. But the other two are a quorum, and could be serving a second store. It now waits, and the overlap is asserted for every roster.
- **Two old disks with an old store** cannot be cured by waiting. The leader hears four of five recorders, which all agree with its store. So it does after a blackout that has destroyed one node, and must serve. The same holds for forgotten recorders.
  Asking the operator after every blackout with a node missing would end it, at the price of every such blackout. It is a limit, and the tests assert that the late node exposes it.
- **The two waits** are the other side of the same arithmetic, and are limits too.

`recover --without` went on waiting if the store had no roster, since witnesses are not copies. It now says to forget the nodes. Commands about a node no longer deny it while the store is not trusted.

## The rules in full

This is the detail behind [the manual's page](../docs/design/recorders.md), as it stood at release 0.4.0.

In a cell of fewer than three domains, each node counts as one. With one or two nodes, all must save.

A recorder keeps its copy [in a room of its own](../docs/reference/formats/node.md), on flash if it has any. Nodes with under 2 GiB of flash are chosen only if no larger one is at hand. Once a copy has doubled, the leader writes a short one beside it, for one recorder at a time.

The leader counts that room, which is a node's flash or a 64th of a spindle, whichever is more. From a quarter of it on, the copy is shortened more often. From a third on, new volumes, snapshots and clones
are refused with `no_space`, after the warning `metadata_filling`. If the data's own records go on to fill the largest room, new blocks are refused too. The rest is left to overwrites and deletions.

A recorder whose copy is blank or damaged vouches for nothing. One that has restarted may have a disk that went back, so the leader then needs the promises of one more domain,
or of two more if there are seven. After a blackout it also waits while the recorders that vouch for nothing lie in as many domains as any volume has copies.

A leader does all this again after 3 s without a commit, or when a recorder has promised a higher ballot.

If the best copy has something that the store lacks, the leader fetches it. The copy says who the recorders were, and the leader waits for all of those, or for an operator's word on the silent ones. Those that answer may have been given up by a leader that went on without them.
It writes the copy beside the store's state, and replaces that in one transaction. A new term then begins, with the same volumes, sessions and attachments as before.
Status shows the progress meanwhile, and names the nodes that are waited for.

One function decides between the store, a backup and the copy (`decisions/verdict`). A node whose copy cannot be fetched or verified has not said that it has none.

- Another leader has called the recorders within the last 5 s. So a controller that has been given the wrong store does no harm while the right one leads. If the right one is away for longer, or has been without its store for 8 s, the
  cell moves to the other store with all that it has, and the former leader waits.

### The first recorders

A new cell has no recorders, so it saves nothing, confirms no command and finds no volume. Only its directory gets answers from a cell that has no nodes at all. As its nodes join, the leader gives the first recorders their copies, and then names them in the store. That takes under a second.

A store that names no recorders cannot say who has copies. It is validated only once every node that it names has called, has shown what it has, and has promised the ballot. `weir node forget` gives up a node that never will.

A recorder is replaced when it has been silent or behind for 10 s, and before its node is drained or put in maintenance. If no other node can take its place, a silent one stays until it is lost.
The recorders never shrink to fewer than three domains unless nodes are forgotten.

A new recorder first gets a whole copy, and status names a node that keeps failing to take one. The leader then records both sets, and has each change saved by a quorum of both. Once that record is saved, it drops the old set.
So a quorum of the old set can always tell that there is a newer one. A change down to fewer than five domains is called off if nodes return before it has ended.

If only one of the sets can save any more, the leader that has saved the record of both goes on with that set.

Until then, and after a failover, the cell survives only the failures that both sets do. So status goes on showing a node as `suspect` while it is lost and still a recorder, and while it is back
and needed to bring the recorders up to five domains. That usually takes a second at most, and up to 7 s if most recorders have only just started.
Meanwhile the data of a node that is back counts as degraded, unless the node came empty, as a new or replaced one does.

| What | Why it may |
|---|---|
| Status, the list of extents, and the progress of a recovery | They show an operator why nothing is saved. A drain is confirmed by a status that does wait |
| `node forget`, `node rejoin` and `metadata dismiss` | They end the wait for nodes. The first two fail with `unconfirmed` until they are saved, and a lost dismissal only stops the cell again |
| Disks' commands, throttling and the start of a scrub | The nodes carry them out, or the leader's memory holds them |
| The cell's version, number and room, and the directory's watch | They only tell where to send a command, which the cell then checks |
| Leases, grants, seals, layouts and repairs | Reads need them. The rest of this section says what guards each |
| Lookups and news of a volume whose identifier and size are saved | Reads need them too. They can show a command that has not been confirmed |

The controller takes this list from [`running_ahead.rs`](../crates/roles/decisions/src/running_ahead.rs). So does [a model](../crates/testing/model/src/running_ahead.rs), which shows that a confirmation, a new identifier, a growth, a new extent or the deletion of a piece would each break a promise if it ran ahead.

A new identifier of a volume or snapshot is hidden from gateways until it is saved, and a recovery skips those that the lost store may have used.

A write is acknowledged only in an extent that was saved before, so it is found again if the store is lost.
An owner is told if its seal has not been saved. It repeats that seal until it has, and commits no checkpoint meanwhile. If a read fails on a layout that was lost with the store, the owner takes the recovered one.
A release or a grant may be lost too. So each term asks owners to take again any volume that they do not name, and its first grant of a volume skips a random number of epochs.
A gateway takes a volume's record with a lower revision, if a leader has read that after the gateway learnt its own.
No gateway learns of a volume's growth until that is saved. The volume's record is marked meanwhile, so this holds after a failover too.

The pieces that a lost repair has built are deleted after a recovery, or else once every node has accepted a term that is saved. The leader first confirms that it has no successor, whose pieces would look the same.

A recovered store may then lack a gateway's lease. So a term begins with a **grace period** of 6.4 s, in which it grants no volume and revives no lease that has run out.
A gateway names such grants in its renewals, and loses its session at a store that lacks one.
The grace period ends at once if enough recorders say that no leader has run ahead for as long, which is so after an ordinary failover.

| Recorders, one in each domain | 3 | 4 | 5 | 6 | 7 |
|---|---|---|---|---|---|
| Needed for reads to go on | 2 | 2 | 3 | 3 | 3 |

A leader that has not heard from so many for 3 s renews no lease, since the others could be serving another store.

More disks may go back with the store than step 3 allows for. So each controller keeps the last saved version in its `--state-dir`. The leader syncs it there before it confirms the change, unless that takes over 250 ms.
A standby learns it within 200 ms, and tells each leader what it has. After a blackout, a leader that lacks a recorder gives the standbys a second for that.

If the recorders would validate a store that lacks such a version, the controller objects as a node would, under a name such as `c0-at-512`. The store is recovered when a node with the newer copy returns.
If none will, `weir metadata recover --without c0-at-512` goes on from the store as from a backup.

Once a cell has had a volume, each controller remembers the store in its `--state-dir`, which the package and `weir up` give it. One that is started by hand with credentials uses the directory in which it keeps revocations. Such a controller objects to an empty store as a node would, whether it leads or stands by. So does a directory that has names in that cell.
So that store takes no command, and lets no node format a blank disk, until it has been recovered. To begin anew on purpose, run the `weir metadata dismiss` that status gives.

If all of them have forgotten too, blank nodes that call first join the empty store. So a store gives no list of volumes, and denies no volume or attachment, until an operator has said that the cell is new.
`weir metadata begin` says so, and so do the first `weir up` and the first `weir volume create` of a cluster. An empty store is recovered all the same when other nodes call, unless a volume has been created in it.
The nodes that had joined it then count as blank again, and `weir node rejoin` takes them in.
