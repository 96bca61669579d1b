# Repair on narrow links made sound nodes suspect

**Found** [on 1,000 machines](../scale-runs.md), where up to 20 more nodes were suspect after a rack's loss. The simulator shows the like with 24 nodes on links of 20 Mbit/s that lose a rack of three under a flood.
Whether the large run had this cause alone is not known.

**How it showed.** Two sound nodes became suspect three times, their jobs were given up, and the cell took 57 s to heal.

**The cause.** [The window on a node's reads](../repair-schedule.md#a-full-network) counted reads, began wide open, and learnt only from answers. So a worker asked for 4 MiB from each of four nodes at once, for each job.
None came within the first timeout of 3 s. The worker then asked again, while the first answers were still on their way, and its heartbeats waited behind all of them.

**The fix.** The window counts slots, and a job asks each piece for a quarter of it at most. It begins at 512 KiB, and again after 5 s without a read. Each answer shows what the network carries in half a second, so on a fast one the first answer opens it fully.
A read that has taken 3 s gives up its place, so a disk that hangs keeps nobody from the others. That scene then healed in 21 to 25 s with three seeds, and no sound node was suspect. The test has a heavier flood, under which it takes about 33 s.

**That alone was not enough.** The least window is twice the one read that the old window came down to in `a_repair_through_narrow_links_that_guests_keep_full_does_not_keep_silencing_its_nodes`, and that test then failed with three seeds of six.
It showed a second cause. A node waits a whole second for a controller that answers slowly, and sent nothing meanwhile, so a queue that grew by half a second made it suspect. It now repeats the heartbeat during that wait.

| That test, with 13 seeds | Passed | Seeds with a sound node suspect | Seconds to heal |
|---|---|---|---|
| **Repeated heartbeats** | 13 | 2, for a second | 14 to 21 |
| Half the least window. The rack's test failed with one seed of three | 13 | 1 | 14 to 25 |
| Both | 12 | 1 | 15 to 24 |

**What is left.** The least window is too much for still narrower links. Before heartbeats were repeated, a sound node of an idle cell became suspect on 8 Mbit/s. On 2 Mbit/s all did, and the cell had not healed after ten minutes, as without the fix.
Neither has been run since.

**The cost.** A node's first job after a rest makes one more read of each piece, of 128 KiB. Reads that warm the cache are held to 512 KiB until one has been answered. A slow controller gets two heartbeats a second from each node, where it got one. The main job has not been measured with this.

**The tests,** in `scenarios::slowness::rebuilds`, are `the_repair_of_a_rack_on_very_narrow_links_silences_no_sound_node` and `a_repair_silences_no_node_although_one_whole_read_would_fill_its_link_for_seconds`.
