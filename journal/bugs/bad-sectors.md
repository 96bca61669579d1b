# Two bad sectors on flash kept a node from starting (R9)

**How it showed.** An independent review made the two pages of one slot in the journal unreadable. The node then never started, or never finished its recovery.

**The causes.** Recovery reads the journal's copy of a destaged slot, and took a failure of that read for a failure of the device, so it tried again for ever.
And it waits until every slot of the last commit has been written again, which a slot that cannot be read never is.

**The fix.** A copy that cannot be read is rejected, like one with a bad checksum, if the device can still read its label. A slot of the last commit that cannot be read marks its piece
as damaged, and is no longer waited for. Slots that fail when they are read together are read one by one, since the bad sector may lie between them.

**The tests.** The two in `crates/roles/node/tests/node/bad_sectors.rs`.

**The cost.** None.

**What was rejected.** Moving the slot as zeros also ends the wait, but destroys a slot that might be read on a later try.

**An independent review** read how recovery rejects a copy that it cannot read, and found nothing.
