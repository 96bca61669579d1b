# A burst of leaves took the locations of hot blocks with it

The two tests of a repair that overtakes rewarming, in `wide_volumes.rs`, failed once [a change in the nodes](returning-disks.md) had shifted their timing. Without that change they failed on two seeds of eight.
200 hot blocks took up to 238 reads of flash, and some were not rewarmed.

Excerpts that took over a third of the cache were aged in every step that evicted leaves, although they fitted once those were gone. Now they are aged only while they take at least as much as the leaves.
Both tests pass unchanged. The other seeds were not run again. The cost is that excerpts stay while changed leaves fill the cache, until a checkpoint frees those.
