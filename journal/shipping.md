# Shipping
<!-- Volumes: identities, holds and schedules of snapshots, and lists of their changes -->

Backups, mirrors and moves between cells all copy the difference between two snapshots to somewhere else. That needs four things before any byte moves:
a way to know a base again, a way to keep it, a quick list of the changes, and a timetable. This entry has those four, and [another](backups.md) the mover.

## Identities

Names are used again, and every cluster counts `VolumeId`s from zero. An increment on the wrong base restores wrong bytes without any error.

| Option | Verdict |
|---|---|
| The store's identity and the `VolumeId` | No. A restored store gives the same numbers out again, and a copy in another cell could not keep it |
| A hash of the contents | No. It needs a read of everything, and a snapshot takes 20 ms |
| 128 random bits in the snapshot's record | Chosen. It costs 17 bytes in each record |

It is in `VolumeRecord` and `SnapshotReport`, and not in `VolumeInfo`, since no gateway needs it. A term's generator has a seed of only 64 bits, so the term's own random identity is mixed in.
Identities are unique, but are no secrets.

Older snapshots get theirs from a pass over the records, 64 in each tick, which every term makes once. Doing it in the switch's own step would write 100,000 records at once.
A list waits for the recorders, so an identity that has been shown survives a rollback of the store. A restore from a backup that is older than the pass gives new ones, which costs a full copy and no wrong byte.

## Holds

A hold is a name and an owner in the snapshot's record, so it goes wherever the record does. A record of its own would have needed rules for renames, restores and dangling keys.
A count of holds would not be safe to repeat, and could not say who is in the way.

`Volumes::check_unheld` is the one rule. It is asked before a forced deletion disconnects anybody, and again in the step that deletes. The two functions that take a snapshot's name for good assert it.
A hold is refused while a forced deletion is under way, so of the two exactly one succeeds. The passing snapshots of clones take no holds, since the leader deletes those by itself.

The owner is a kind, `Operator` or `Tenant`, and not a certificate's name, since credentials are replaced. One name has one owner. Otherwise an operator's hold could "succeed" on a tenant's, which the tenant then releases.
The leader holds the snapshot of a backup that is under way, under a name that no command takes.

## Listing the changes

A comparison covered 1 GiB, and waited for an index page and then for a leaf before the next could begin. It now covers 64 GiB, with 64 requests at once, and stops short when 1,024 pages of one level differ.
So a dense change is still taken a GiB at a time. A request for blocks covers 4 leaves instead of 16, which leaves the most sources in flight at 65,536 for each side.

The scenario `scattered_changes_of_a_sparse_tebibyte_...` changes one block in each GiB of 1 TiB, on seven nodes. These are simulated times of one seed.

| Pages | Before | After |
|---|---|---|
| On the nodes | 5.26 s | 1.64 s |
| In the gateway's memory | 0.94 s | 0.18 s |

**Real, throttled nodes gain far less.** With 5,120 random blocks in 1 TiB on seven nodes of one spindle each, `nbdinfo --map` took 37.4 s before and 29.3 s after, and 0.6 s both times once the pages were in memory.
Those are single runs on an overloaded machine, and the second used a debug build. About 8,000 pages must be read, so that is 270 a second, or about what three spindles give.
Our guess is that the pages lie in few extents, and that each is read by itself. It has not been checked. If it is right, the next step is to read neighbouring pages in one request.

Running several windows as tasks of their own was the other option. It needs a queue of results and a rule for a client that seeks, and reads no more pages at once.

## Schedules

| Question | Chosen | Rejected |
|---|---|---|
| Who keeps them? | The cell's leader | `cron` has no failover. The directory would stop all cells' snapshots when it is down |
| Where? | In the volume's record, which a rename keeps and a rollback copies | A key for each needs the lasting identifier's lookup, which visits every volume |
| By which clock? | The cell's, saved every 10 s while there is a schedule | The time of day can jump. It only names the snapshots. So there is no "at 03:00" yet, and an outage of all controllers puts the next snapshot off |
| Which snapshots are its own? | Those marked with its random identifier, in the step that lists them | A prefix would take a user's snapshot, or an earlier schedule's |
| What is kept? | The newest `keep`. An older one that is held or in use stays besides | Ages: a schedule that has been failing would then delete the last good ones |
| Without room? | It fails, tries again each minute, and is warned of after five | Deleting first could leave fewer than were promised, and still no room |

A schedule repeats `CreateSnapshots` in each tick, as a command does, and so is the caller that is still there. Quotas, room and limits need no second check.
The listing, the mark and the next time are one step. What a failover catches earlier is an unlisted snapshot, which the next leader deletes.

A tick visits at most 32 volumes, and fewer once it has looked at 4,096 snapshots. It deletes at most one snapshot for each schedule, and no volume is visited while 32 cuts are under way.
So a pass over 3,000 schedules takes at least 10 s. Volumes whose cuts hang each keep a place for 30 s, and 32 of them would slow all others.
