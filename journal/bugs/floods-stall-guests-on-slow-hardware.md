# On very slow links or disks, a flood stalls steady guests

**Found by** the scenarios of `slowness::rebuilds`, in which four volumes ask for three times what a cell carries while it loses a node.

**How it showed.** The longest request of a steady guest took 2 to 5 s on links of 20 Mbit/s, and 0.5 to 1.1 s at 100 Mbit/s. Where half of the nodes' disks took 100 ms longer, flash included, it took 3 to 10 s. With 20 ms, one cold read took 2.7 s in one of two seeds. On the links, that began before the loss.
At 20 Mbit/s, steady guests were also still slow 10 s after the backlog in one run, with a p90 of 192 ms against 4.

**The cause,** by reading and from the requests' stages. A volume may have 1 MiB of reads and 640 KiB of writes on the urgent lane, whatever the link carries, so four floods can put seconds in front of a small request.
The simulated link also has one queue for all of a machine's connections, which reached about a second. On slow disks, a write waits for the appends before it while its log moves, and a cold read for the long transfers of others.

**It is open.** On links, the lanes' limits would have to follow the speed of each link. That was not tried, since it changes which reads are hedged, and needs the main job's measurements.

**An attempt on disks failed.** A gateway goes around a spindle only once a read has waited eight times as long as usual, and a flood sets what is usual. The attempt dropped that wait for a quiet volume's small reads.
With three seeds, the longest request then took 4.0 to 6.4 s at 100 ms, and 0.6 to 1.04 s at 20 ms. That may be a gain, but is no fix, and it was not kept.

**The tests** `no_steady_guest_stalls_beside_a_flood_on_very_narrow_links` and `no_steady_guest_stalls_beside_a_flood_on_slow_disks` are expected to fail.
