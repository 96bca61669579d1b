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
