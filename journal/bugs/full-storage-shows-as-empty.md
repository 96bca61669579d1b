# A full storage showed as empty (P94, P96)

**How it showed.** An independent test of the platforms at 4c34823a filled three quarters of a cluster and took a snapshot. Proxmox was then told that 0 of 109 MiB were used. With two cells, clones of one template got ENOSPC while half of the room was reported free.

**The cause.** The plugin took `stored_bytes` for all that is used, and that leaves out what a snapshot shares. It also reported the sum of the cells, though a clone lives in its source's.

**The fix.** `GET capacity` gives `used_bytes` for each policy: the raw bytes that are taken, divided by the copies. That is in the terms of `free_bytes`, so their sum stays about the same as data comes and goes. It also gives `tightest`, the room of the cell that has volumes and the least free. The plugin reports that.

**Other options.** To add up the bytes of volumes and snapshots would miss garbage, and make the total grow as data is striped. To report the sum as used and total, and only the least as free, would keep an alert on the share from firing. A storage for each cell would need every existing disk to be given a new name.

**The test.** `capacity_counts_what_a_snapshot_keeps_and_shows_the_cell_that_fills_first`.

**What it cost.** With several cells Proxmox shows one cell's size. Striped data counts as less than the guests have written, and a reservation lowers the total.
