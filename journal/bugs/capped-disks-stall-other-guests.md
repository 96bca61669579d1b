# Capped disks stall other guests

**How it showed.** An independent test of clients at 7384e329 read 24 disks of one tenant in requests of 32 MiB, each capped at 5 MB/s, with a hypervisor's credentials. Another tenant's uncapped reads of 128 KiB went from 1 ms to a mean of 2.5 s.

**The cause.** `exports::open` counts a client that has no tenant's certificate by its volume. So each disk is a quiet principal of its own, which `admits_from` gives one request of any size, up to 512 MiB in all.
A request takes its room before it waits for its cap. Beyond 512 MiB, everybody else gets only 64 KiB.

**The fix** is that of [guests that wait for dead nodes](waiting-guests-stop-all-others.md), and so is its cost. A read could instead take its room only once it has paid its cap. That was not built, since it would help neither writes nor any other wait.

## The principal needs a design

The finder proposed to count each client for its volume's tenant, however it came in. In a cluster with one tenant, that would bound all guests of a gateway together to 128 MiB and 1,024 connections.
So room is still counted by the volume, and [connections](one-tenant-takes-every-connection.md) count for the tenant only while the gateway is crowded. A tenant with several hundred volumes at one gateway can still leave others little room.

**The test** is `large_reads_that_wait_for_their_caps_do_not_hold_up_a_neighbour` in `scenarios::gateways::shared_room`.
