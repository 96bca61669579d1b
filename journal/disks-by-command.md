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
