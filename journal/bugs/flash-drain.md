# A crash during a flash drain lost the last writes (L9)

**How it showed.** An independent review cut the power at 120 moments of a drain of the journal's flash. At six of them, acknowledged slots were gone from that node.

**The cause.** The node named the new journal in its membership, and then wrote all tables at once. As soon as one table had that membership, recovery ignored the old
journal, which still had the only records of the other spindles' last 3 s. Also, two callers could wait for the commit lock to move the same journal,
and the second then gave up the new one.

**The fix.** Under the commit lock, every table is written first, and the move is put off while a piece's record is in no table. Whether to move is decided
under that lock too, and a removal names the device whose journal it gives up.

**The tests.** Those in `crates/roles/node/tests/node/flash_drain.rs`: a power cut at each moment, a spindle that is out of service, and the two callers.

**The cost.** One more write to each table. While a spindle is out of service with records that it lacks, the drain waits until the spindle returns, is removed,
or has had those pieces rebuilt. No format or protocol changed.

**An independent review** read the order of the writes, and the two callers under the commit lock, and found nothing.
