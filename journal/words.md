# The code's own words
<!-- Control and operation: the words that the code and the journal use beyond the manual's glossary, and those with two meanings -->

The glossary had grown to 130 words, and an operator meets half of them. [It](../docs/reference/glossary.md) keeps those, and the rest are here.

| Word | Means |
|---|---|
| Cosigner | A second cell that records a change of the directory's |
| API server | A process that takes commands over HTTP, and passes them on under its caller's name. It keeps nothing |
| Route | What a shard knows of one volume: its clients at this gateway, and its owner |
| Record | What a slot of the log holds: a block, a **fragment** of one, a trim, or a part of a checkpoint |
| Escape | The next extent of a busy log. It is already open, and on other nodes, so the log can leave a copy at once |
| Narrowing | Rewriting an extent with fewer pieces, because too few failure domains are left for it |
| Policy | How many copies a volume's new data gets, and which stripe it becomes. An extent's present form is its **scheme** |
| Block map | For each block of a volume, the slot that holds it |
| Leaf | A page of the block map that holds locations. It is read on demand, and a **pin** keeps it in memory |
| Excerpt | The locations of an evicted leaf's hot blocks, which stay in memory |
| Checkpoint | A stored block map, and the point from which the log must be replayed |
| Summary | The top of a checkpoint, which is written to the log last. The controller keeps only the **root**, which says where it is |
| Version | A snapshot, or a writable volume, which is a **head** |
| Creator | The volume that wrote an extent. A version finds it in its **lineage** |
| Heir | The only child of a deleted snapshot, which becomes the keeper of its extents |
| Hidden | A deleted snapshot that stays in the tree, because it has several children |
| Review | An owner's report of what a version's map still refers to, which is its **holding** |
| Squeeze | Rewriting a snapshot's extent without its dead slots, as releases before 0.4.0 did |
| Flatten | Giving a clone its own copy of all that it shares |
| Stand-in | A file that is made as slow as a spindle or as flash, in a local cluster |
| Space map | The controller's account of each node's space, which decides what can still be placed |
| Write admission | Which writes a cell has room for: all, only overwrites, or none |
| GC reserve | Space that only cleaning and checkpoints may use, so that a full cell can always free some |
| Rejoin | What a node does on `weir node rejoin`: it gives up the disks that it lacks, and uses those that it has |
| Inventory | A node's list of its pieces. One that no layout or job names, on any node, is an **orphan**, and is deleted |
| Job | Building new pieces for one extent, on a node that is called its **worker** |
| Rewrite | A job that replaces all of an extent's pieces: an encoding, a squeeze, a conversion to a new policy, or a **refit**, which adds the protections that older data lacks |
| Cross-check | A further piece that a job reads, to check the others |
| Salvage | A repair that replaces all of an extent's pieces, with a mark for each slot that is lost |
| Survey | An owner's reading of its map, to find which blocks are lost |
| Drain | Moving everything off a node or a disk. A **cordoned** node only takes no new data |
| Session | One run of a gateway in a cell. It has one **lease**, for all of its volumes. The leader **renews** that, and recorders **extend** it while the leader does not |
| Claim | A gateway's request for a volume. The answer that makes it the owner is a **grant** |
| Adoption | A claim that the controller asks for, because a volume without an owner needs sealing, cleaning or a review |
| Spare | A further copy of an open extent, made while its end cannot be told. It keeps the data, but proves nothing about the end |
| Authoritative copy | A copy of an open extent whose node has not restarted or lost anything since the extent was opened |
| Intact copy | A copy of an open extent whose node has the disks that took the appends, and knows of no loss |
| Attachment | An address that alone may write to a volume. A shared volume has one for each client, beside its plain address |
| Write permit | The right of one connection to write to a volume that is not shared |
| Fencing token | A number that orders clients' connections by age, so that one cannot write after another has written since it was opened |
| Incarnation | One run of a node. An extent takes appends only from the incarnations under which it was opened |
| Term | One period of a controller as the leader. Its **nonce** is a random number that no rollback repeats |
| Recorder | A node that keeps a copy of the metadata. The **roster** says which nodes those are |
| Ballot | Orders the leaders that recorders have obeyed, even if they had different stores |
| Note | The record of an extent that was opened on credit. The credit's **holders** each keep the notes in a piece called the **notebook** |
| Recall | How a leader ends a lease that recorders may be extending. They strike the session off their **roll**, and it waits out what they have given |
| Grace period | The start of a term, in which the leader grants no volume, since a gateway may have a lease that its store lacks |

## Words with a second meaning

| Word | Also means |
|---|---|
| Version | A count of the changes to an extent's layout, or the number of a [format](../docs/design/changing-formats.md) |
| Rollback | It has three meanings: an operator returns a volume to a snapshot, the metadata store goes back in time, or a node's disk does |
| Controller | In NVMe's own terms, a host's connections over one path |
| Host | A machine that uses a volume over NVMe/TCP, or the crate with the interfaces to the machine |
| Reservation | In a gateway's code, memory that is set aside for a request. NVMe's reservations, which are locks, are not served |
| Standby | One of an attachment's gateways other than the first. A host uses it when the first fails |
| Fence | To stop an attachment's or a client's writes |
| Session | A `ClientSession` is one client's use of one volume |
| Shard | The part of a node's cache that is on one flash device |
| Record | An entry in the metadata store, or in a node's own tables |
| Holding | One piece in a node's inventory |
