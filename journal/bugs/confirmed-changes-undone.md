# A small rollback undid confirmed commands (M2)

**How it showed.** An independent review cut all power, and put back a store that lacked its last second. Every node was intact, the store was accepted, and a confirmed snapshot, a fence or a volume's growth was gone.

**Cause.** Nodes recorded a version in memory and saved it up to 3 s later. Only a few commands told them at all, and those gave up after 250 ms and confirmed anyway.

**Fix.** Every call that changes something goes through `controller/server/commands`, and is answered only once a quorum of witnesses has saved a later version. A node answers after its sync, and heartbeats
never count as saved. The quorum is a majority of three domains at most, so that it overlaps those which the next leader hears. The rollback quorum of a third could not do that without waiting for every node of a small cell.
A larger size is hidden from lookups until it is saved, and a claim that ends an attachment waits in the same way.

Without a quorum a command gets no answer, and says in the end that its outcome is unknown. A refusal would be untrue if an earlier try had taken effect. `node forget` cannot wait for nodes, so it acts, and says that it is unsaved.

**Tests.** `scenarios/confirmed_changes.rs`.

**Cost.** A command takes one more commit and a sync on three nodes, and a grant waits for a node's sync or heartbeat. With two of four nodes away, or two of three, no command is confirmed until one is back or forgotten.

**An independent review of the fix** undid two more changes unnoticed. The wait for a migration's first write never began, because it watched a revision which that write does not raise. It now watches the holder.
An eviction was answered as a query, although it ends the sessions of silent gateways, so an evicted client wrote again. It is now a command, and needs a quorum like any other. Both have tests in the same file.

The review also found that a lost node whose disks had failed stayed a witness while its process ran, so one more death stopped a cell of four. It is now excused as a dead one is (`failed_witnesses.rs`).
