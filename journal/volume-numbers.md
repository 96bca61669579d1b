# Volume numbers have 64 bits
<!-- Control and operation: why a cell's volume numbers were widened, and not reused or saved -->

## The problem

A cell numbers its volumes and snapshots with one counter, which had 32 bits. A review at 7384e329 calculated how long that lasts, and an independent test of mirrors measured the use: each round takes one number for each disk at both sites. With 6,000 mirrored disks the numbers last 2.3 years at the default RPO, and 166 days at one minute. Afterwards nothing can be made. Schedules of snapshots use them too, a directory uses one for each list, and a restore skips up to 2^25.

## The options

Only the last was built. The others were rejected by reading.

| Option | Why not |
|---|---|
| Use fewer, by skipping a round that has no change | It gains a small factor for idle disks, and none for busy ones or for schedules |
| Begin again at zero, and skip the numbers that are in use | A number outlives its record in URIs, held names, backups, gateways' caches and the lineages of clones. The order of numbers is also the age of snapshots, and the counter is the directory's permit |
| Give mirrors' snapshots numbers of their own, which come round | It has the same dangers for drills, which are clones of those snapshots, and does nothing for schedules |
| Use the cell's field for further bits | Every route goes by that field |
| 48 bits in a packed type, which keeps an identifier at 8 bytes | It is enough for 30,000 years, but needs accessors and a hand-written encoding |
| **64 bits** | Chosen |

## Why it is so small a change

Postcard writes integers with a variable length, so a number below 2^32 has the same bytes in either width. No stored record changes, and keys and URIs have the number in decimal. A larger one is given only once version 12 is on, and marks its message as one of version 12. So 0.4.0 never meets one, and would say "newer format" if it did.

Two places keep 32 bits:

- **A slot's tag** has the low 32 bits of its extent's creator. It only checks a slot that has been found by its piece and its place. Volumes of different cells have always shared these numbers.
- **A flow at a node** has the number modulo 2^32 - 1. Two volumes that share one share a turn in a queue.

Nodes know pieces and not volumes. A volume's key is found by the whole number.

## What failed

The first attempt only changed the type. The samples of versions 8 to 11 then no longer matched, although their bytes could be read, and a large number would have gone out in a message that called itself version 8. `compat::widened` mends both.

## What it costs

A volume's identifier takes 16 bytes in memory and not 8, and an extent's 24 and not 16. That has not been measured on a large cell. A cell that runs out before `weir upgrade finish` is told to run that.

The tests are `a_mirror_goes_on_past_the_volume_numbers_that_32_bits_hold` and `until_the_upgrade_is_finished_no_volume_gets_a_number_that_the_last_release_cannot_read`.
