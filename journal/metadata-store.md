# The metadata store
<!-- Control and operation: a log of batches on etcd or a file, and failover -->

A cell's three million records must change atomically and survive a failover, on etcd or in one file.
Each batch of changes is one entry of a log, and is committed by swapping a small head record.
The head never holds the same value twice, which also fences a deposed leader.

**Problem.** A full cell has about 3 million records of 100 bytes, and changes thousands a second. Every extent
opening waits for a commit, a failover must take under 5 s, and a deposed controller must neither commit nor
renew a lease. The same code must run on etcd, on one file, and in the simulator.

## A log of batches, not a key for each record

etcd takes 128 operations and 1.5 MiB in a transaction, so a key for each record cannot make a large change
atomic. That ruled it out, and it was not measured. Instead a batch is one log entry, committed by swapping a small
**head** record. The leader merges the old snapshot and the log into a new one, from the store and a chunk at a time,
so the controller's state never has to stand still. Standbys poll the head; watches would be a fourth operation
for every store to get right.

The head never holds the same value twice. That one rule fences a deposed leader, makes a repeat or a straggler
harmless, settles an unknown outcome by one read, and stops a leader whose store was rolled back under it.
Making commits conditional on a leader record alone would have let that leader write beyond a gap.

`cargo run --release -p weir-stores --example measure -- etcd` (or `embedded`). One 32-core VM that was compiling
other things (load 5 to 9), with all three members on its one virtual disk, whose syncs are fast. Ranges are over
two runs on etcd and four embedded; the full store ran for 12 to 20 s, and once for 180 s on etcd.

| | etcd 3.4.23, 3 members | embedded |
|---|---|---|
| One writer, median commit | 1.2 to 1.5 ms | 0.3 to 1.0 ms |
| 256 writers, changes a second | 101,000 to 103,000 | 155,000 to 338,000 |
| 5,000 changes a second on 3 million records, with snapshots: median | 2.4 to 3.2 ms | 0.7 to 1.2 ms |
| p99 | 27 to 59 ms | 21 to 34 ms; once 923 ms |
| The store's file afterwards | 643 to 735 MiB | 688 to 1,378 MiB |
| Cold start: reading and checking alone | 0.5 to 0.8 s | 0.15 to 0.2 s |
| Cold start into a B-tree | 1.5 to 2.4 s | 1.1 to 1.9 s |
| Takeover by a warm standby | 30 to 160 ms | |
| Longest commit with one member frozen | 0.03 to 0.62 s; once 1.24 s | |

These leave out what the controller then builds from its records. The 923 ms came during heavy builds on the same
disk. Three further runs, with slow commits traced, did not show it again, so its cause is unproven.

## Confirming is a write

The first version confirmed leadership with a linearizable read. Then we found etcd's own report of stale reads
after a member is paused (etcd-io/etcd#20418, fixed in 2026 and marked for 3.4 too). We have not reproduced it, but
pausing members is in our fault model, and a stale confirmation renews a lease wrongly. So a confirmation now swaps
the head, and shares the round with whatever is being committed. The median was 1.2 ms as a read and is 1.2 to
1.4 ms as a write, and the code lost a task. No other read can do harm by being stale: it leads to a failed swap,
a reload, or a backup that is a moment older.

## Two witnesses for a takeover

Not an etcd lease: it would make a crash cost the whole lease, and the other two stores would have to imitate it.
Pings alone notice a crash at once, but two controllers that cannot hear each other would duel, and a leader that
has lost the store would still answer. So the leader also pulses the head four times a second, and says there whether
anyone has asked it for anything. A silent leader that others still reach is left alone. `election/failure_detector.rs` has the rules.

## A rollback must not catch up

A count of commits cannot tell: a rolled-back store keeps committing, and passes what its peers saw. Putting the
term in the count is worse, since the first takeover leaps past them. Each term therefore draws a random identifier,
a metadata version names it, and the store lists where the last 4,096 terms began. `Leadership::follows` is exact within those.
A restore leaps to the wall clock, because a fixed leap would put a second restore of one backup behind the first.

## Do the tests bite?

Each of these was planted, and caught in the simulated world: no read-back after an unknown outcome; a confirmation
that joins a round already under way; unconditional swaps; no check of an entry's predecessor; the parts of an
unfinished batch left in place; trimming one entry too many.

## The flags of etcd

| Flag | Why |
|---|---|
| `--heartbeat-interval=50 --election-timeout=1200` | Commits wait for an election when etcd's leader fails. But a member answers nothing while it syncs, so with a shorter timeout, disks that take a second leave etcd with no leader at all |
| `--pre-vote=true` | A member that comes back does not force an election |
| `--snapshot-count=10000` | etcd holds this many requests in memory, and some of Weir's are 255 KiB |
| `--quota-backend-bytes=4294967296` | Room for a full cell, with slack |
