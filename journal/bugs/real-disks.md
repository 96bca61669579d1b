# Real disks and kernels do more than files did

Weir had met only files and loop devices. A reading of the documents of Linux and of drives found four mismatches. None lost data. None of the fixes has run on a real drive.

## EAGAIN failed a disk

Linux passes EAGAIN on to io_uring's caller when it cannot issue a request again itself. Each one failed the disk until a check had passed, which could move a recorder's copy.

A read or a write is now submitted again, up to 32 times. That is safe, since the buffers and the offset are unchanged, and a durable write carries its own flag.
A sync is never repeated: one that has failed may have dropped writes, and a second would then report success.
The test is `a_write_that_gets_eagain_is_made_again_a_bounded_number_of_times_and_a_sync_never`.

## One bad sector kept a node away for 190 s

A disk's first 4 KiB were made to fail after 7 s. With logical sectors of 512 bytes the node made 27 failing reads and was away for 190 s, and with 4,096 it made six in 43 s.

**Sectors.** Reads already covered whole physical sectors, so the search by logical ones sent the same failing read eight times, and could save nothing. A device now has one sector size, the physical one, which deleted a field.
To search by pages on every disk was rejected, since a disk with true sectors of 512 bytes would lose more than it must. A disk that hides its physical size still makes the extra reads.
The test is `the_sectors_of_a_disk_that_emulates_smaller_ones_are_its_physical_ones`.

**The start.** It waited for every disk's label, table and spare page. In each of those steps, the one spindle that is 10 s behind all other disks is now failed.
That adds no state. The node is then one whose disk gave errors at its start, and it takes the disk back as it always did. In the simulator the node is back within 20 s.

| Option | Why not |
|---|---|
| A fixed limit for every disk | A starved machine would start with none, and have all its data rebuilt |
| A limit at every try | A spindle that is always slow would never return, and a node that needs its list of members would never start |
| Only the label and the table | This was tried first. The test's bad page happened to be the spare page, whose repair was waited for too |

The tests are `a_node_starts_without_a_spindle_that_lingers_on_bad_sectors_and_takes_it_back_later` and `a_node_waits_for_a_slow_spindle_that_it_cannot_start_without`.

**The cost.** The controller may begin to rebuild the spindle's pieces meanwhile. Taking it back reads it again, and for that long the node serves reads but takes no writes.

Up to half of the spindles are now left behind in the same way, once the flash and the other half have been read. The test is `a_node_starts_without_half_of_its_spindles_if_they_linger_and_takes_them_back_later`.

**What is left.** A start still waits for flash, which an expected failure shows, for more than half of the spindles, and for one that was added by a command and that no flag names.

## A gateway could deadlock its own host

Both drivers prefer the gateway on the NVMe host itself. When memory is short, its allocations may wait for dirty pages that only it can write. The manual page of `PR_SET_IO_FLUSHER` requires that state of such a process.
Linux keeps it for each thread, and new threads inherit it, so a gateway asks before it starts any. Its unit gives it `CAP_SYS_RESOURCE`, which systemd leaves out where a container lacks it.
A gateway that is refused still serves, and says so if it serves NVMe, since most have no such host.

The deadlock was never provoked, and the test machine lacks the capability. So `a_gateway_asks_to_be_an_io_flusher_before_it_starts_a_thread` shows only the call and its place.
For the same reason the gateway does not yet drop the capability afterwards. Nodes do not ask, although one on such a host has the same need in principle: a write can go to other nodes.

## A host-managed shingled disk was accepted

It would take its label in a conventional zone, and fail later writes. A block device whose `queue/zoned` says `host-managed` is now refused when it is opened. Host-aware and drive-managed disks take any write, and so does a file on a zoned file system.
The test, `a_host_managed_zoned_disk_is_refused_and_left_blank`, shows a node such a description of a loop device. It found that a new node did not say why it could not open a disk, which it now does.
