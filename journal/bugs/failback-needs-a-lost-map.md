# A site that had lost a volume's map could not fail back

**How it showed.** An independent test of moves and mirrors at 89c4ff3c destroyed the two nodes of a primary's newest checkpoint, and promoted the other site by force. Each `weir mirror failback` then failed after 30 s with "no gateway took a snapshot". It left the volume closed, so a rollback was refused too. The other site has its data and goes on.

**The cause.** A failback first keeps the unsent writes in a snapshot, and no gateway can open the volume to take it.

**The fix.** Going on without that snapshot gives up the unsent writes, which needs an operator's word. But there has been one: the nodes have been forgotten with `--lose-data`. So a failback leaves out a volume if some part of its checkpoint lies only on forgotten nodes. The other volumes still get their snapshots, but those are no state that could be promoted.

**Other options.** To go on whenever the snapshot fails would drop unsent writes because a gateway was down. A flag would ask the operator again what has been decided already.

**What is left.** While those nodes only count as lost, the failback still fails, since they may return.

**The tests** are `a_failback_ends_although_the_old_site_has_lost_its_map`, which failed before, and `a_failback_keeps_the_unsent_writes_of_the_volumes_that_have_not_lost_their_maps`.
