# Open: a site that has lost a volume's map cannot fail back

**How it showed.** An independent test of moves and mirrors at 89c4ff3c destroyed the two nodes of a primary's newest checkpoint, and promoted the other site by force. Each `weir mirror failback` then failed after 30 s with "no gateway took a snapshot". It left the volume closed, so a rollback was refused too. The other site has its data and goes on.

**The cause.** A failback first keeps the unsent writes in a snapshot, and no gateway can open the volume to take it.

**Why it is open.** It was found within the last hour of the work, and no fix was tried. Going on without that snapshot gives up the unsent writes, so it needs an operator's word, which no call carries yet.

The test `a_failback_ends_although_the_old_site_has_lost_its_map` is expected to fail.
