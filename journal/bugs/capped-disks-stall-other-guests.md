# Capped disks stall other guests

**How it showed.** An independent test of clients at 7384e329 read 24 disks of one tenant in requests of 32 MiB, each capped at 5 MB/s, with a hypervisor's credentials. Another tenant's uncapped reads of 128 KiB went from 1 ms to a mean of 2.5 s.

**The cause.** `exports::open` counts a client that has no tenant's certificate by its volume. So each disk is a quiet principal of its own, which `admits_from` gives one request of any size, up to 512 MiB in all.
A request takes its room before it waits for its cap. Beyond 512 MiB, everybody else gets only 64 KiB.

**It is open.** No fix has been tried. A read should take its room only once it has paid its cap.

## The principal needs a design

The finder proposed to count each client for its volume's tenant, however it came in. That was left alone on purpose. In a cluster with one tenant, it would bound all guests of a gateway together to 128 MiB and 1,024 connections.
A tenant's share should bind only while others need the room, which takes a design. [Slow NVMe writes](slow-nvme-writes-stop-other-guests.md) and [idle controllers](one-tenant-takes-every-connection.md) have the same cause.

**The test.** `large_reads_that_wait_for_their_caps_do_not_hold_up_a_neighbour` in `scenarios::gateways::shared_room` is expected to fail.

Reads have since been given [some spare room](waiting-writes-held-up-others-reads.md), so that test now asks for a write too.
