# A log, not updates in place
<!-- Volumes: why a volume is a log of sealed extents -->

Updating blocks in place would need five times the seeks that the fleet has.
A volume is therefore a log of sealed extents, made of slots of one size.
The price is a block map, a cleaner, and space for garbage.

**The problem.** Where does an overwrite go? Everything else follows from the answer.

This was decided by arithmetic; only the log was built.

| | In place | A log of sealed extents |
|---|---|---|
| Seeks for 90,000 writes a second at 3 copies | 270,000, less what a journal can merge; the fleet has 50,000 | A few hundred, plus cleaning |
| An overwrite of striped data | Read, modify and write 3 pieces, or decode back to copies | An append |
| A write while a node is down | Peering, then a degraded write or a wait | Another extent, at the full count |
| A node returns with old data | Versions on every block, and a resync | Its bytes are right or absent |
| Unequal nodes | Placement groups and a balancer | Each extent is placed and counted to the byte |
| What it costs | | A block map, a cleaner, and space for garbage |

## One shape of record

The design asks for self-describing records. Variable-length records would need an index to find a block, and
a second one to find its checksum once the extent is cut into a stripe. Instead everything is a **slot** of 4,112
bytes: block, tag, checksum. A trim, a bundle of map pages and a checkpoint's summary each take whole slots.

- A location is just (extent, slot), and nodes, stripes, repair and flash need to know of nothing else.
- The cleaner moves a slot without looking inside the block or computing a checksum.
- The sequence number is the slot's place in the log, so it is not stored.
- It costs 0.4% of the space, and 4 KiB for a trim. Slots do not line up with pages, so nodes cannot use
  direct I/O on them as they are.

## Where takeover departs from the design

The design says to take the longest valid log. We do, unless some copy is a *witness*: its node has been up
since the extent opened and has lost nothing. A witness has every acknowledged slot, so the **shortest witness**
is a safe end, and all witnesses have it already. In the common case, a dead gateway and healthy nodes, takeover
then copies nothing. The exhaustive model checks this rule, and shows that the shortest of *all* copies is wrong.

When a copy cannot be brought up to the end because its node is away, the tail that may never have been
acknowledged is written again to a new extent, and checkpointed, before the volume is served.
