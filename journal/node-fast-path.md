# The node's half of the fast path
<!-- Nodes: reads without tasks, and lending connections to other threads -->

Weir's own code took 42 µs of an operation, against a skeleton's 7. On a node, each read had a task, an alarm and two boxed futures, and each few appends a commit of their own.

[A later entry](node-batches.md) has replaced the path of reads, and the rule for lending.

## What changed

| Before | Now |
|---|---|
| A task for each read | A read whose slots lie together is started as its call arrives, and one task answers all that have completed. It uses the same lookup and plan as any other, and gets a task if it must wait, promote or try again |
| Two boxed futures for each request, and a channel in the ring | A `Transfer` holds a finished result or a key into the ring's slab |
| An alarm for each request at a stand-in | One for all direct reads, and one for each device's queue |
| A list and a tree's node for most appends | A hash table, and lists that are used again |
| A commit and a receipt for every one or two appends | [One for all of 3 ms](flash-wear.md), on a busy node |

A read still allocates its buffer, and a small append its copy and its heat.

## What it gained

**The gain in processor time has not been shown.** It was measured only on a machine with four times as many runnable threads as cores.
There four nodes took 65 to 70 µs for each write before, and 59 after. A read took 15 µs before and 20 after, but with 0.07 and 0.63 context switches for each, so that says more about the machine than about the code.

The profile before the change says how much there was to gain. These are shares of the nodes' time, at an eighth of `peak`:

| | |
|---|---|
| The kernel: files | 23% |
| The kernel: sockets and sleeping | 14% |
| Copies and checksums | 9% |
| The read's task, without its system call | 9%, of which the cache's index takes 3 |
| Accepting, planning and applying appends | 15% |

Afterwards no function of Weir's has more than 1.5% of a load of writes.

**One copy of an append was not built.** A small append is copied out of the socket's buffer, and again for direct I/O. To drop the first copy, the write buffer would have to keep whole frames
or whole socket buffers alive. All copies in the process together are 8.5% of a load of writes.

## A mistake

A file in memory is read on the spot, and a task used to finish such a read before the next began. With one task for all, they stayed in the device's window until the batch of calls ended,
and the rest of a deep batch went through the queue. A node answered only 117,000 to 133,000 reads a second at depth 1,024. Such a read is now answered at once. The cause was found by reading, and the fix has not been timed.

## More than one core

| Option | Verdict |
|---|---|
| A store for each core | The journal and the cache would have to be cut up, and gateways would need a link to each part. Not built |
| Other threads serve hits, from a shared index | It scales best, but the index, the device's window and its health would all need locks. Not built |
| **Other threads take over sockets and TLS** | Chosen. It shares no state of the store, and goes with [the kernel's polling threads](direct-io.md#more-than-one-core) |

A node lends its connections once its thread is 80% busy with over 30,000 calls a second, and takes them back when the calls have halved. Until then it starts no thread. The simulator moves them at random.

`node_devices direct-reads` on tmpfs, with eight connections and no TLS, on a quiet 32-core VM. It ran before the mistake above was mended, so the node's thread was mostly busy with its queue.

| Threads | Reads a second, three runs | Cores |
|---|---|---|
| None | 117,000; 131,000; 133,000 | 1.0 |
| Four | 142,000; 114,000; 146,000 | 1.6 |

That was no clear gain, so it was measured again after the fix, with `--tls` too. There were two runs of 2 s at depth 256, over Unix sockets:

| | No threads | Four | The node's own thread, µs for a read | Cores |
|---|---|---|---|---|
| With TLS | 162,000; 150,000 | 221,000; 212,000 | From 6.5 to 4.6 | From 1.0 to 1.8 |
| Without | 201,000; 204,000 | 192,000; 210,000 | 5.0 either way | From 1.0 to 1.4 |

At depth 1,024 with TLS, the node read 254,000 and 209,000 with no threads, and 247,000 and 231,000 with four. Replies are then large enough to be [encrypted on other threads](fast-tls.md) anyway.

Over TCP, on a slower VM, three runs with TLS gave 109,000, 141,000 and 134,000 with no threads, and 200,000, 148,000 and 182,000 with four. Without TLS the medians were 168,000 and 183,000.

**So lending pays with TLS, by 1.4 times, and stays.** The bound is then the store's own thread, at about 230,000 reads a second.
