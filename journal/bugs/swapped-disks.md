# Disks that started under another name were erased (L1)

**How it showed.** An independent review found it at 6ad5a2e. Two nodes were started on each other's disks, or a node under a new name. Within seconds every piece on those disks
was deleted, and putting the names back did not help.

**Cause.** The controller knew a node by its name alone, and took other disks for "the node has returned empty". The inventory then listed pieces
that no layout had on that node, and those counted as orphans.

**Fix.**

- A heartbeat is refused if its disks are on record for another name, now or among that node's last 8. Status says whose they are.
- A node takes no call that is meant for its name until a controller has accepted it with its present disks. Otherwise it would still have
  told a gateway that the other node's copy was empty.
- A piece is no orphan while a layout or a job has it on any node. It is counted as used, status mentions it, and the node's inventory is
  taken every 10 s until the piece can go.

Two records that version 8 left with the same disks are both still accepted, so that an upgrade locks no node out.

**Tests.** `nodes_that_start_under_each_others_names_are_turned_away_and_lose_nothing` and its neighbours in `scenarios/identities.rs`,
and `controller/state/tests/identity.rs`.

**Cost.** A node that restarts while no controller answers serves no reads until one does, and one that is refused serves none at all. A node's
record has a new field from version 9. Before that, old disks that turn up under a new name are accepted, and only the rule for orphans protects
them. An inventory with orphans costs one lookup for each orphan and node.

**What failed.** Nothing was tried and given up.

**An independent review** read the fix for disks that return after blank ones, for two records with the same disks, and for one node's claim to another's disks, and found nothing. [Blank disks](late-disks.md) under a node's own name did lose writes.
