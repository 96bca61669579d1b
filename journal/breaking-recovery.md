# Trying to break recovery on real processes
<!-- Finding out whether it is right: lost stores together with lost disks on real processes, and the four bugs that this found -->

An independent review tried to make the [recorders](recorders.md), [disks by command](disks-by-command.md), [narrowing](narrowing.md) and migrations lose data.
It ran release builds in small cells on one overloaded machine, so no time here is a measurement. Guests wrote 4 to 512 KiB at a time to volumes of 4 to 32 MiB,
and compared every byte that they read with what had been acknowledged. Each volume was read whole after each fault. **No run read a wrong byte, and none that reached its end found a panic.**

## What it found

| Found on | What happened | On 563dc564 |
|---|---|---|
| 836052b6 | `upgrade finish` returned before any recorder had a copy. With etcd erased just then, the cell could not be recovered, though every node was up | The command waits for the copies. Three runs pass: etcd erased, a store from version 9 put back in a blackout, and a store erased in a blackout with TLS |
| 895a9fe4 | Two blank nodes of eight reached an erased store first, and joined it. `metadata recover` reported success, with no volumes. The others then recovered the store, and the two were turned away for good | A store with under three domains no longer counts as recovered. That the nodes are turned away is the known issue M18. This run was not repeated |
| 836052b6 | With three blank nodes, a volume could be created in that store. The five intact nodes were then turned away, and status advised erasing them | Status advises beginning again on an empty store. With the three nodes' own disks mounted, that brought every byte back |
| 836052b6 | After that way out, a gateway that had joined the new store gave no answer until it was restarted, and status had no warning | It goes on unaided |

All four lie where a cell has no recorders yet, or seems to have none. Nothing was found in a cell whose recorders had been heard.

## What held

These ran on 836052b6.

| Trial | Extent |
|---|---|
| Random rounds under load. The store was erased, put back or restored, in about half of them with a blackout. One or two nodes were dead, late, blank or older, lacked a disk, or had swapped spindles. A snapshot, a clone and a forced attachment came just before each | 22 rounds: 3 nodes, 4 nodes, 5 on etcd, 8 on etcd with TLS, and 8 in four racks |
| Two cells, with volumes renamed, deleted and created just before the loss | 8 rounds on one etcd, and 3 on embedded stores with TLS |
| A second controller on an empty store, and on a copy, with each of the two frozen in turn | 4 turns each |
| The recovery of 12,000 volumes, killed up to 80 ms after it began to write the store | 17 kills |
| Four forgotten recorders meet an erased store before the present ones | The cell waits, and names the present ones |
| `recover --without` two of five nodes, `accept-loss`, another erased store, `finish-restore`, and a restore | With the two blank, and with them back intact |
| `disk remove` and `node rejoin` for three nodes at once, with their flash, their spindles or both hidden | With and without an erased store. No last copy was given up |
| All spindles of three nodes removed with `--lose-data`, the store erased, and the spindles added again | Errors meanwhile, and then every byte |
| Hundreds of flipped bits on one node, another node dead, and the store erased | 3 rounds |
| Seven nodes lose four, one after another, and the store is erased about when each repair begins | Writes went on down to four nodes, and reads with three |
| Migrations that are aborted, repeated, completed or left, with restarts and erased stores between the steps | 130 s |

Five nodes do wait after a blackout if the store and two copies are gone, as [the quorums](../docs/design/recorders.md) say. A few flipped bits are enough to lose a copy, and
`metadata recover` then says to start nodes that are running. After such a loss, `node forget` and `disk remove` answer that there is no such node until the store has been recovered.

None of these trials had standby controllers or more than one etcd member. Blackouts killed processes, and dropped no unsynced writes.

## The earlier review's scripts

Three of them no longer fit the product. Each was run as a copy that is as strict, and the copies pass.

| Script | Why it fails | The copy |
|---|---|---|
| A lost page of the map | It gives `node resume --former-disks-gone`, which is gone, so the emptied nodes stay out | Gives `node rejoin --lose-data` |
| A bad slot, with 4+1 | One rotten slot and one dead node leave three of the four slots that a row needs, so one live block is truly gone. With 4+2 the script can pass by rotting a copy that has been deleted | Wants errors from exactly the blocks that are gone, status to name them, and an overwrite to mend them |
| A migration hands over once | The target's first write now closes its connection | Runs the old steps with `--accept-late-writes`. For the default, it checks that the refused write leaves no trace, and that the source is fenced once the target has connected again and written |
