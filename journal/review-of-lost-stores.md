# Lost stores, detaches and paged grants on real processes
<!-- Finding out whether it is right: lost stores, detaches and paged grants on real processes, and three bugs in terms and epochs -->

Only the simulator had lost a store that was [ahead of its recorders](bugs/seal-lost-with-the-store.md). An independent review tried that on real processes, along with the other work up to c099771d.
Its clusters had four to eight nodes, on one busy machine. Its guests kept a copy of every byte.

## What it found

| Bug | Before the fix | After it |
|---|---|---|
| **An older connection overwrote a newer one.** A term saved nothing, and the store went back to before it. The next term had the same number, and so gave lower fencing tokens | 2 of 2 runs. None in one run with the store kept, and one with it erased | 0 of 2, with 6eeb5e6e |
| **A late write replaced an acknowledged one.** A gateway had only forwarded under a lost epoch. The next random skip was smaller, so it told the owner of no new connection | 5 of 9 tries, and 0 of 4 before epochs skipped | 0 of 12, with f13b5805 |
| **The first write to a shared volume closed its connection,** after an ordinary failover. The lookup promised the next epoch, and the grant skipped it | 2 of 2 volumes, and 0 of 2 before epochs skipped | 0 of 4, with ce43317f |

The first and last had just been found and mended independently. All three showed in arranged runs, which came from reading where terms and epochs are compared.
The random runs could not have shown them, since their guests make no late writes, and connect again without complaint.

## What held

| Trial | Amount | Result |
|---|---|---|
| A quorum of recorders is cut off or frozen, and the store is then erased or set back. Meanwhile come writes, snapshots, rollbacks, growth, takeovers and new leaders | 55 rounds in five runs of c099771d, one of them with etcd | Every byte was right, and every volume answered again |
| Controllers are killed or frozen, with 200 idle and six busy volumes | 70 rounds in three runs, two of them through an upgrade from 21f389c9 | Every byte was right. The longest wait was 10.8 s, with outages of up to 5 s and gateways killed too |
| Attachments of NVMe hosts and hypervisors end by force, detach, migration and abort | 1,772 ends and 59 faults in three runs | No former host wrote, or read after a command had ended its attachment. The longest command took 10 s, with faults of up to 9 s. In the run in which only controllers failed, no host that should stay was cut off |
| A volume with 9,000 snapshots moves between gateways, while snapshots are deleted, its policy changes and the controller restarts | 14 rounds in one run. It and its snapshots had 9,575 extents | Every byte was right. The longest wait was 1.6 s |
| Hot blocks are read at two gateways through trims, rollbacks and moves | Two runs, beside a load on 500 volumes | No read was stale. The gateway's anonymous memory was 316 and 279 MiB after the load, and 60 and 52 MiB a minute later |
| A crowded cell is overwritten through blackouts and the loss of two nodes | One run with a new policy, and one with the audit's power cuts, in which 76 to 82% of the raw space was used | Every byte was right. Both runs had writes refused for lack of room. In the first, that lasted while two of eight nodes were away |

## False alarms, and what was not shown

Five other runs with lost stores ended in a wait.

- One was on a build without the fix for lost releases. A snapshot or clone stayed unreadable, which fits that bug. We did not trace it.
- In two, the frozen nodes died without a word, and we feared a crash. Both times that happened in the second in which the shell that had started the run ended. It did not happen in the last 55 rounds, which watched for it.
- In one, the script did not recognise the answer to a repeated clone.
- In one, a snapshot stayed in use. The script probably held a connection open in a stored exception. The same seed passed once that was changed.

A growth that an NVMe host had written to was never really lost, since the recorders that had it came back. With 6eeb5e6e, the host did not see the unsaved size.
The crowded cell began to narrow its stripes, but we did not check that it finished any. Volumes seldom moved between threads.

## What cannot be told apart, in full

This is the detail behind [the manual's page](../docs/design/fault-model.md), as it stood at release 0.4.0.

Recorders that an operator has given up while they were only frozen or cut off do not know that. Suppose that they return, all the others are silent, and the store and the controllers' state have gone back to before that word.
Weir waits if the silent ones could have all copies of a write. If they are fewer, this looks like dead nodes within the policy, and the commands since the word are forgotten. So stop a node before you give it up.

If the store and every controller's state are erased and only blank nodes run, the cell looks just like a new one, and an operator's first `weir volume create` begins it. Its lists and bare names then lack the former volumes.
A URI that Weir has printed for one is refused as another store's. The former nodes lose nothing, and when they return, status says how to get their cell back.

A node whose directory is not mounted yet looks like one that has been emptied, so after a blackout it counts as heard. If the store and every other copy of a write have gone back, older bytes are then served.
A node whose named disk is absent does not count. So name the disks, or have the node start only after its mounts.
