# A sector that gave a read error stopped its extent's repair for good

Independent tests of repair and of the nodes' disks found this at 4c34823a. All handling of damage worked only for sectors that return wrong bytes, and real ones return EIO.

## How it showed

- With one dead node and one unreadable sector, even of garbage, the extent was never repaired. When the worn node died later, 488 intact blocks went with it.
- With one such sector in each of two copies, in different blocks, neither was rebuilt, and a read over both got no answer.
- An error that a client or a job met marked nothing, so status said "Healthy" until the next scrub.
- With a bad sector at the start of flash, a node failed every probe, and got no new data after any short pause.

## The cause

The node answered a failed read with `DiskFailed`, which names no slot. Jobs gave up the whole piece, and gateways repeated the same range. Scrub, destaging, compaction and the start each had
their own way to tell a bad sector from a dead disk, and most of them judged a disk by its first page.

## The fix

`Device::read_around_bad_sectors` is now the one place that decides. It cuts a range that fails into sixteenths until it has single sectors. A sector is bad if it fails eight times while the device answers a probe
after each, and it then reads as zeros. No checksum passes those, so every reader takes the path that it already had for wrong bytes, and no message changed. A probe tries eight pages across the device.
A read that a failure of the device has cut off proves nothing, so a disk that keeps failing and returning gets no false damage.

The tests are `bad_sectors.rs` among the node's tests and among the scenarios.

## What it cost

The first read of a bad sector takes about a dozen failed requests. A real drive may spend seconds on each, so two attempts are enough once they have taken 5 s. That was not tried on such a drive.
Each device remembers 4,096 bad sectors, and tries each of those once in a later read.

## What was rejected

- Halving takes about three times as many reads that fail.
- Teaching each reader about `DiskFailed` would have left the same rule in five places, and readers of older releases without it.
- At first a gateway's probe became the watchdog's, which is queued and never merged. It now takes a client's path again, as it did before. With the queued one,
  `a_hot_block_keeps_its_heat_when_a_gateway_that_never_saw_it_read_rewrites_it` had eight misses at seed 28. That was not traced, and may be an older weakness that depends on timing.

## A sector that fails slowly

An independent test saw one that took 7 s to fail delay a repair by two minutes. In the simulator, one that took 31 s stopped it for as long as was tried. A job waits 30 s for a read and then asks again,
and each of those reads searched for the sector anew, in turn with all the earlier ones. Even a known sector was tried once in every read.

Now only one search runs for a range, and background reads wait for it. A known sector that has taken over a second to fail is not tried for ten minutes, unless it is written or its device fails.
The test is `an_extent_is_salvaged_although_its_bad_sector_takes_longer_to_fail_than_a_job_waits`. The first search still takes about seven failures.
The first attempt let the search outlive its caller. It changed nothing, since a node had never given those reads up.

## Among the random faults

`weir-sim sweep --bad-sectors` puts up to 100 such sectors at a time anywhere in what a node has written, among all other faults. At first they stayed bad for ever, and 13 of 69 seeds failed.
Ten waited for disks to be added, and the one that was looked at had an unreadable label. Three lost data, presumably because the sectors outlived their turn and met later faults.
So a drive now replaces its bad sectors with blank ones when a round of faults ends. Then 37 of the first 38 seeds were clean, and those three among them.

Seventy seeds were later run with sectors that stay bad, and with their nodes counted as harmed for good. None lost data, which supports that presumption. Those that failed waited for a disk to be added.
A label has sixteen copies, but one bad sector in each of its two pages made it count as unreadable. Now any good copy does. The test is `a_label_outlives_one_dead_sector_in_each_of_its_pages`.

In seed 33, four nodes on two machines were destroyed. `weir node forget` of the first was refused, since it might have the last copy of lost blocks, and the store could not be validated meanwhile.
Status asked for two of the others to be forgotten, which the simulated operator now tries too. That seed passes on a fresh build of aa3978cc, so why it had lost blocks is not known.

Ordinary seeds now have bad sectors too, half of them in what has just been written. They also have disks that return empty, old or as a stranger's under a running node.
