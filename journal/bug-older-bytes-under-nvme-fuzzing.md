# A fuzzer of NVMe hosts reads zeros or older bytes

This is open, and has no test of the project yet. An outside fuzzer's hosts give paths up, let their writes arrive late, and write and trim sectors of blocks that they share. On a machine with three times as much work as cores, it read zeros, and twice older bytes, in place of an acknowledged write.

| Build | Runs that failed | Volumes |
|---|---|---|
| 1809a7e9 | 1 of 8 | Ordinary |
| With [refused writes kept](bug-eio-without-multipath.md) | 5 of 9 | Shared |
| With that undone | 2 of 8 | Ordinary |

The cause is not known, and the fuzzer has not been ruled out. No first wrong sector was at the start of a block. So the leads are a race between neighbours in one block, such as in `trim_part_of_block`, and a late discard of several ranges.
