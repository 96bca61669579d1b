# A fuzzer of NVMe hosts read zeros or older bytes, through its own fault

An outside fuzzer's hosts give paths up, let their writes arrive late, and write and trim sectors of blocks that they share. It read zeros or older bytes in place of an acknowledged write,
in 1 run of 8 at 1809a7e9, and in 5 of 9 with [refused writes kept](eio-without-multipath.md).

**Cause.** The fuzzer took the answer to an attempt on a path that it had given up for the answer to its repeat on another. A Python closure named a variable that the loop had bound anew.
So it wrote newer bytes while the repeat was still outstanding on a live path, and two such commands may be carried out in either order. To keep the repeat, in place of sending it back, made that more likely.
Linux cannot confuse the two, since `nvme_tcp_teardown_io_queues` stops a path's queues before it cancels their commands.

**How it was found.** The history of each wrong sector had a request whose path had been given up, and the wrong bytes were that request's. A gateway that logged every write then showed
that the repeat had begun 0.9 s after the fuzzer had counted it as done, which was just when the first attempt had ended. Once answers were marked with their paths, both further failures had such a stray answer. They were on ordinary volumes.

| Fuzzer | Build | Runs with a wrong byte |
|---|---|---|
| As it was | 25b7263e, which keeps refused writes | 7 of 12 |
| Corrected | The same | 0 of 16 |
| Corrected | One that was made not to wait for the answer to its probe | 4 of 4 |

The last row shows that the corrected fuzzer still finds a late write.

**Wrong guesses.** No first wrong sector was at the start of a block, so we suspected a race between neighbours, such as in `trim_part_of_block`. But seven sectors in eight are not. A sound fix was undone for a while, too.
