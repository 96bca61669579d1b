# A disk that came back empty counted as whole

An independent test of the nodes' disks at 4c34823a let a spindle fail under a running node, and return empty as the same device. It was `active` again within seconds.
Its pieces counted as copies, their repair stopped, and the death of one more node cost 6 to 69 MiB of 256. The disk also took new pieces without a label, so the next start did not know it. Somebody else's disk was overwritten in the same way.

## The cause

The check of a failed disk took the open device for the disk's identity. It wrote first, and never compared a label. While it ran, clients' reads and the cache's writes reached the device too.

## The fix

- **Nothing else reaches a failed device until it has been examined.** `Device::retry_if` holds all other requests back meanwhile. Otherwise the cache could write to a stranger, and a read could mark a good piece as damaged.
- **The label says which disk it is.** Any other stays failed and untouched. The right one may still come back, and `weir disk add` takes a blank one.
- **A landmark says that it is no older.** That is the place and the prefix of the last frame that became durable in its table or journal.
- **On a spindle, the last slot of each doubtful piece is read** before the table is written again. With the landmark there, those are the pieces that changed since the last checkpoint. Without it, they are all whose records differ from the table's. What fails its checksum is damaged, and is repaired.
- **An old journal stops the store.** The next one reads the disks as a start does, and vouches for no earlier incarnation. It is told so, since all disks may have gone back together.
- **A disk's failure is recorded on the others,** with how far it had come. So an old disk that returns as a new device, or after a restart, is noticed too.
- **Each label is read every 5 s,** since a disk can be erased with no error. A disk that has its landmark and no label is only read, until its pieces have moved.
- **A bad page of the label is written again.** The check of a failed disk no longer depends on page 0, so one bad sector there keeps no disk out.

The tests are in `returning_disks.rs` of the node.

## What it cost

Each disk gets one read of 8 KiB every 5 s. After a failure, reads wait for three more reads. A journal whose last frame has rotted looks old if its device then fails, so the node's open copies count as harmed.

## What was rejected

- **Opening the store again after every failure** is one rule for all cases. But each passing error would cost an incarnation, and a disk that takes no writes would do that every second.
- **Opening it again for an old spindle.** A rotten table looks the same, and the catalog in memory is then the only record of pieces that are intact.
- **Comparing the table's digest** reads up to all of an area, and does not show the pieces that were written after the last checkpoint.

## What remains

A disk that goes back without any error is found only by checksums, as lost writes are. Flash with the right label passes if its landmark lies on a bad sector.

## A hurried addition was refused although it worked

A scenario took three spindles back within 0.2 s. Each such addition opens the store again, with a new incarnation. If the next one was saving its list during that incarnation's first heartbeat, the list had no count of its changes, and looked like that of old disks.
The controller turned the node away, which stopped the store beneath the command.

A node now ignores that refusal of a heartbeat which it made while a command was saving the list. The next heartbeat has the count, and decides. The controller accepts nothing that it did not before, so this costs at most one more heartbeat.
The test is `spindles_are_taken_back_however_quickly_one_follows_another`.

## A disk that is exchanged with no error

It could be written to until the label's next turn, for up to 5 s. A write now waits for a look at the label if the last was over a second ago (`device/label_guard`).
The test is `a_disk_that_is_exchanged_without_an_error_is_not_written_to`. It costs at most one read of a page a second, which one write waits for.

On a spindle each look is a seek, and with one a second `hundreds_of_trickling_pieces_leave_the_spindles_mostly_to_readers` had them 33.2% busy, where 33% are allowed. So a spindle is looked at only if it has also paused for 250 ms, as it must while a drive or a mapping is exchanged.

No check can close the gap, since a block device has no write that depends on what another sector holds. Contents that change in an instant are still written to for a second, or for 5 s on a spindle that never pauses.

An independent review holds that the 5 s can be shortened, and that is open. We tried a look every 2 s, by putting a busy spindle's off for only 1 s in `is_label_due`. The spindles were then 32.85% busy.
It shifts every simulated timing. The scene of `long_stripes` had to be set again, and `clones_take_all_the_space_that_was_offered…` missed its lower bound, as it does for one other seed in ten anyway. That has to be traced first.

### A look after the write

A look before a write cannot close the gap, but one after it can keep the write from counting. We built that for spindles: the label was read after the sync of each destage round and each put, and after each write of a table.
The journal then kept what had gone to another disk, and no such put was acknowledged. `no_piece_is_acknowledged_that_went_to_another_spindle` and `the_journal_keeps_what_was_destaged_to_another_spindle` passed.

It is not in the release, since six other tests failed with it:

| Test | What happened |
|---|---|
| `hundreds_of_trickling_pieces…` | The spindles were 38.4% busy instead of 32.4%, where 33% are allowed |
| `logs_stay_where_they_are_when_every_disk_stalls` | Twelve logs opened 20 extents |
| `two_failure_domains_behind_one_firewall…` | In seed 1 the last read got no answer. That has not been traced, and may be a bug of its own |
| `a_mark_that_one_node_has_forged…`, `writes_trims_snapshots_and_crashes_at_any_step_of_sorting…` and `a_client_that_keeps_changing_gateways…` | Each no longer reached the state that it is meant to test |

To share one look among several rounds would cost fewer seeks, but their slots would stay in the journal for seconds. On flash, the look would add a read to every acknowledgement. Neither was built, and nor was a check of the kernel's `diskseq`.

So such a write still counts as a copy, and costs that one copy. The two tests above are expected to fail, and so are the two after them, for flash and for the other disk's contents.
