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

A disk that goes back without any error was found only by checksums, as lost writes are. Spindles [are now watched](spindle-went-back-unnoticed.md). Flash with the right label passes if its landmark lies on a bad sector.

## A hurried addition was refused although it worked

A scenario took three spindles back within 0.2 s. Each such addition opens the store again, with a new incarnation. If the next one was saving its list during that incarnation's first heartbeat, the list had no count of its changes, and looked like that of old disks.
The controller turned the node away, which stopped the store beneath the command.

A node now ignores that refusal of a heartbeat which it made while a command was saving the list. The next heartbeat has the count, and decides. The controller accepts nothing that it did not before, so this costs at most one more heartbeat.
The test is `spindles_are_taken_back_however_quickly_one_follows_another`.

## A disk that is exchanged with no error

It could be written to until the label's next turn, and those writes counted as a copy. Release 0.3.1 had a write wait for a look at the label if the last was over a second ago, and on a spindle only after a pause of 250 ms.
That left 1 s on flash, and 5 s on a busy spindle. No look before a write can close the gap, since a block device has no write that depends on what another sector holds.

### A look after the write

Nothing now counts as stored until a read of the label has succeeded that began after its sync (`Device::confirm_label`). It reads one sector, and tries the other fifteen copies if that fails. An unreadable label proves nothing, and fails the device.

| What waits for a look | What shares it |
|---|---|
| An append | All commits so far. It goes on beside their receipt, and the next commit does not wait for it |
| A seal, a deletion, a put's record or a metadata version | The same. If the look fails, the commit is repeated on the tables |
| The journal's room for a destaged slot | A round of destages, and any other that shared its sync |
| A put, a table, or a recorder's write | Nothing, unless no sync has ended since the last good look |

Each good look also counts as the look before the next second's writes. So the rule about pauses is gone, and a busy spindle's stranger is written to for 1 s at most, and no longer for 5.

### What it costs

These are simulated times and device requests, with the stand-in disks.

| | Before | Now |
|---|---|---|
| A small append, with a twin | One step of two writes, 0.1 ms | A step more, of one read: 0.2 ms |
| A larger append, with a receipt | Two steps, 0.2 ms | The same, and one read beside the receipt |
| Twelve spindles behind a journal of 24 MB, with 8,000 appends a second to 270 pieces | 32.4% busy | 38.1% busy before the changes below. Each spindle makes 8 looks a second, and they take 6.4% |

The stand-in charges a look a whole seek. A real drive may have that sector in its cache, which we have not measured.
On the stand-in flash a read takes as long as a durable write, so a twin no longer saves time there. It still does wherever a sync is slower than a read.

We tried to win the seeks back by tuning that load's destages, with one run each:

| Pieces in a round | Least share of the best score | Fill at which rounds begin | Spindles busy | Flash writes for each slot |
|---|---|---|---|---|
| 5 | 0.4 | 0.68 | 38.1% | 1.89 |
| 8 | 0.4 | 0.68 | 35.5% | 2.05 |
| 8 | 0.25 | 0.68 | 35.3% | 2.09 |
| 12 | 0.4 | 0.68 | 38.0% | 2.03 |
| 12 | 0.25 | 0.68 | 39.9% | 1.94 |
| 5 | 0.4 | 0.76 | 35.1% | 2.40 |

Longer rounds alone gain little, since a round fixed its slots at its start and kept them in the journal until its end. Now the steps of a short round take turns, and each takes along what has arrived meanwhile.

| Steps at once | Rounds of 5, share 0.25 | Rounds of 8, share 0.25 | Rounds of 11, share 0.25 |
|---|---|---|---|
| All | 38.2% | 35.2% | 39.3% |
| 2 | 37.5% | 32.9% | 35.8% |
| **1** | 36.8% | **32.1%** | 34.2% |

The choice gives 31.9 to 32.4% in four seeds, so the looks are paid for. **It costs flash writes: 2.12 for each slot, where there were 1.89,** since the journal is fuller. Beginning at a fill of 0.66 gave 33.1% and 1.99.
Spindles that are over 60% busy keep their rounds of 5, all at once, and the rest after a round is again what it was before the looks. A real drive can no longer reorder a short round's writes, which we have not measured.

Two other ways were not built.
To share a look among rounds would keep their slots for longer in a journal that turns over twice a second, and so make the destages smaller.
A client's read that begins after the sync, and passes the checksum of an older slot, proves as much as the label does. It would make looks free on just the spindles where they delay readers.

### A record in one place

The new timing made seed 1047 of `a_power_cut_and_damage_in_one_place…` fail, through an older hole. In a journal too small for summaries, a closed segment could have the only record of an open piece that had been destaged, until the next checkpoint.
Rot in that frame left a copy that looked empty and intact. Such records are now logged again whenever their segment closes, as lengths were already.

### The read that got no answer

An earlier attempt at this look was given up, partly because the last read of `two_failure_domains_behind_one_firewall…` got no answer in seed 1. It did so again, and in seeds 9, 11 and 14 of the first 30.
In all four, an extent of 2 copies had both behind the firewall, and status said so with `too_few_pieces`. The test meant to avoid that, but looked only at the first of its five extents. The look had merely changed where the others were placed.

### Replaced tests

| Test | Its successor |
|---|---|
| `a_disk_that_is_exchanged_in_an_instant_is_not_written_to`, which was expected to fail | It asked for the impossible. `…_is_written_to_only_until_the_next_sync` asks for all that is possible, on both tiers |
| `a_small_append_waits_for_flash_once_and_a_large_one_twice` | It counted durable steps by delaying every request. It now delays all but reads, and expects the same numbers |
| `injected_latency_slows_an_unthrottled_node…` | It expects exactly two delays for a probe, where it expected exactly one |
| `hundreds_of_trickling_pieces…` | It was weakened for a while, and is again exactly what it was in 0.3.1 |
| `a_thread_is_not_stopped_while_a_scrub_waits_for_it` | Its scrub no longer ended within 120 s, since moves and cleaners shared its slowed disks, and two of three threads stopped before any errand. Now the gateway has no volumes by then, so an errand is on the very thread that is to stop. The delay, the seed and the limit are the same. It fails if errands neither hold their thread nor put its stop off |
| `two_failure_domains_behind_one_firewall…` | It hides the same pair as before, unless that has both copies of some extent, and then the next pair. Its seeds, times and assertion are the same |
| The scenarios of `hand_over.rs` | Their recovery had to last over 11 s, and now ended just short of that. It replays 12,000 blocks instead of 8,000, and takes 14 s. The assertions are the same |
| `a_guest_goes_on_if_the_controllers_are_lost_again_while…`, which is expected to fail | Its steps of 200 ms now missed the open bug. It takes steps of 100 ms, which include the old ones |

Two scenarios failed on the first build with the look, and passed unchanged on the next two, so they depend on the schedule. Neither has been traced.
`requests_wait_under_two_seconds_while_a_slow_store_loses…` saw a wait of 2.04 s, and `a_volume_that_outruns_its_cleaner_in_a_full_cell…` four writes of over 100 ms.
