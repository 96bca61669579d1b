# Only a command changes a node's disks
<!-- Nodes: only a command changes a node's disks, and none gives up last copies unasked -->

**The problem.** A blank disk may be new, or lie beneath a mount that is late. [late-disks](bugs/late-disks.md) shows that nothing on the machine tells which, and then spends 24 sections on guessing well.
That left four grounds for doubting a node, six fields in its record, and six known issues. An independent review of 21f389c9 reproduced these on real processes:

- **L3.** Nodes got new disks by command, and their first ones were removed. After a restart the flags named only blank files, so the cell served nothing, and status advised erasing the nodes.
- **Last copies.** With one node dead and a spindle of another unplugged, status advised `weir disk remove`. That gave up last copies unasked, and `weir disk add` then advised erasing the intact disk.
- **P25.** A second node on new file systems took no data, so the promise that nodes rejoin by themselves did not hold anyway.

## The options

| Option | Why not, or why |
|---|---|
| Mend each case: refuse to remove the last disk that the flags name, and check removals | It keeps the guessing, and most of that had been added to mend the guess before it |
| Keep the list in a state directory on the node | That directory can be late, emptied or old too |
| **The controller records the list, and only commands change it** | Chosen. It costs one command for an emptied node |

## The design

- A start opens the disks whose labels have one identity. With no label or several identities it asks the controller, and formats nothing unless its name is new or an operator has given `weir node rejoin`.
- The controller turns away a heartbeat from other disks. Such a node is silent to the cell, so no rule about witnesses, placement or drains has to know of it. That is what let the doubts go.
- Former disks have the node's identity, and an old list that names them. So the node counts the changes to its list, and the controller accepts only the recorded members or a higher count.
  A command raises the list's revision by 65,536, since each start on former disks alone raises theirs by one.
- One function decides whether something has last copies, for `node forget`, `node rejoin`, `disk remove`, `disk add` and the warning. The controller does not know which of a node's absent disks had a piece, so it refuses for all of them.
- The record also says which disks drain (P29). A drain counts from when it is ordered, and the order is repeated until a heartbeat shows it. The wait of 15 s for an unreported drain is gone.
- `weir up` leaves a worker that repeats `node rejoin` for the nodes that it has started, since a controller may come much later.

## What was given up

- A disk whose path changed under a running node used to be drained unasked. That took its room away, so writes waited and then got ENOSPC (one of the P20 issues). Now it stays in service and status warns.
  After a restart it is a missing disk like any other, and nothing is lost while it can be mounted again. A file that was deleted under a running node is lost at the restart, as a dead disk would be.
- A log whose end may lie on a missing disk used to stop waiting once a blank disk had been at the path for `rebuild_after`. Now only the command ends that wait.
- Flash that is added again comes back without its journal, since the node has begun another by then.

## Before `weir upgrade finish`

The identity is on record in version 9 too, so blank nodes are turned away at once, and the new calls work before the switch. The list is not, so the node refuses to remove the last disk that its flags name.
A node that 0.2.0 had in doubt gets its former identity back in its record. Under a controller of 0.2.0, which cannot be asked, a blank node formats itself, and that controller's doubts apply.

**That lost acknowledged writes in one scene.** Three nodes had once had the files beneath their mounts added, and had then rejoined with their real disks. After a blackout with late mounts they were let in on those files, and the mounts then hid the writes of three extents.
The controller kept the identity of each path's file only where 0.2.0 had recorded one, and a rejoin cleared those. It now records them itself until there is a list. Devices are left out, since their names may swap at a reboot.

## A rejoin that did nothing

In random seed 81070075 with `--snapshots` at 9ec14322, `weir node rejoin` succeeded and the node went on waiting for its disks. The node had lost power behind a partition, which healed as the command was given.
Any heartbeat that arrived after the command counted as proof that the node was a member, even one that its dead process had sent. The command now also needs the node's answer to a call.

## Late disks beside an old store or a rejoin

- **A recovery waited for good** (seed 82100083 with `--snapshots`). A recorder started without its disks, and an old store told it the identity of those that it had had before. It then passed over its real disks when they came, and their copy was needed. It now offers those too, as it would at a start.
- **A node exited** (seed 81110342 at 16328f8d). It was let rejoin while its only spindle was late, and had nothing that it might format. It now waits for that disk.

## What a second reading found

- A node stopped reporting its list after the first command that changed it, so L3 was still there unless the node had restarted in between. The first scenario for it showed that.
- An open piece on a missing spindle was not counted as a possible last copy, since no inventory checks open pieces.
- Two nodes that had just started without their disks still counted as answering, so each passed for the other's copy and `node rejoin` gave up last copies.
- `weir up` rejoins with `--overwrite`, which would have erased the disks of two nodes that had exchanged them. Heartbeats now name the identity on such a disk, and the controller refuses while its owner lacks one.
- `node rejoin --overwrite` did not reach a node none of whose disks was blank, which then exited.

## On real processes

The review's three scripts pass, with and without their triggers. That for last copies does not always put any on the unplugged disk. A variant that does showed the warning, the refusal, and all data back after `--lose-data` and `disk add`.
A cell of 21f389c9 with two nodes in doubt beneath late mounts was upgraded, once with the nodes first and once with the controller first. Both nodes were turned away, one joined with its mount and one by `node rejoin`, and all data read right after a blackout with three more late mounts.

## Finer rules of disks

This is the detail behind [the manual's page](../docs/guide/operations.md), as it stood at release 0.4.0.

A disk fails alone, and its node stays up. It counts as dead when it fails writes or all reads, or completes no write or no read for 30 s. It is checked every
second, and is used again if it recovers, or comes back at its path as a new device. It must show its label first: one that comes back empty, or as another disk, stays failed and is not written.
If it comes back with an older state of its contents, what it lacks is rebuilt.

- **A dead spindle's** pieces are rebuilt at once, all over the cell, and free space falls by what the disk added.
- **A spindle with a part that takes no writes** counts as failed, and so does any disk whose file system is full. Its pieces are moved. It cannot be removed while it can be read and has pieces:
  to give those up, unplug it or use `--fail-disk` first.
- **With its flash dead,** a node serves what is on its spindles and takes no new data, and only what had not left the flash is rebuilt. The journal moves to a second flash device
  once nothing in it is needed. If flash can be read but not written, its last slots may stay until you remove it.

A drain is refused if the cell would lose its headroom, or any other room that a node's drain must leave. That of a node's last spindle is checked as the node's own would be. A drain counts from when it is accepted, and begins once the node answers.

A node finds an added disk again after a restart, since its other disks and the controller remember the path.
If its flags name none of its disks, it cannot start without a controller that has the cell's metadata.
A disk that you take out of the flags is no longer used, and counts as missing. If you change the flags' paths and leave none that names one of its disks, so do the added disks. `weir disk add` or `weir disk resume` takes such a disk back.

The controller records them, and a start finds them by their labels, at any of the node's paths. Only a node whose name is new or has been forgotten formats disks unasked.

| A node finds | What happens | If the change is meant |
|---|---|---|
| None of its disks, or an old copy from before one was added or removed | It stays out of the cell, as if it were off, and joins within a second of its disks | `weir node rejoin n3` |
| A blank disk, or none, in the place of one of its own | That one counts as missing, and is used again within seconds of appearing. A volume whose last writes may be on it can wait for it | `weir node rejoin n3` for all such disks, or `weir disk add` or `weir disk remove` for one |
| A disk in its flags that is not one of its own | It leaves the disk alone | `weir disk add n3 PATH` |
| Another node's disk | It leaves the disk alone | `weir disk add n3 PATH --overwrite`, once the other node has given it up. In a cluster with a directory, a disk from outside the cell needs `--lose-data` too |

Status names each case and its command. `weir node rejoin` gives up every disk that the node lacks, and adds the blank ones that it has. With `--overwrite` it adds those that hold something else too.
Check the mounts first, and **never put it in a routine script:** a mount that comes afterwards hides what the node has stored since.
If the command says that too few nodes have saved the change, look at status once the others are back. It asks for the rejoin again if the metadata store had gone back.

In a local cluster, `weir up` gives `node rejoin --overwrite` for each node that it starts again, as soon as a controller accepts that. It never adds `--lose-data`.
It leaves out a node in whose directory it has ever seen a mount or a link, since that node's disks may only be late or hidden.

**If a path changes under a running node,** because a mount or a link has come or gone, or the file has been deleted, the next start will miss that disk. Within seconds status warns, the disk gets no new data, and what it holds is moved.
If too few other nodes are left, writes wait, and in the end get ENOSPC.
Bring the path back, or drain and remove the disk. Until then no other disk can be added at that path.

- **One path for each disk.** A second path to a disk, as a SAS disk with two ports has, is listed as failed and not used.

- **Bad sectors.** Limit a drive's own retries at each boot, with `smartctl -l scterc,70,70`, since a disk that is silent for 30 s counts as failed. A node starts without
  a spindle that takes 10 s longer to read than all its other disks, and takes it back once it has been read.
- **io_uring** is used if the kernel allows it. If not, as in some containers, the log says so, and a pool of threads is used.
