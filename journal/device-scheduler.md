# A scheduler that knows a device only by its completions
<!-- Nodes: priority and shares on a device that is known only by its completions -->

Priority, shares, slicing and merging used to be part of the stand-in's timing model, so a deployed node had none of them.
Now one scheduler sits above every device, learns from completions how much it may issue, and the stand-in is a device below it.
On a device slowed through FUSE, repair takes 28% from saturating clients, and a light client waits 11 ms where it would wait 250.

## The problem

The old scheduler computed when an access *would* end, did the whole real access at once, and slept until then. It knew the seek
model, so it could book slices that were never issued. Without `--throttle` it was skipped. The main job's latency and the repair
bound both rested on code that no deployment ran.

## How much to issue

What is at a device cannot be overtaken, so the queue must be kept in the node. But a slow-tier device may be a spindle, an SSD, or
a file on a fast disk.

| Option | Verdict |
|---|---|
| A fixed depth for each tier | One request suits a spindle, and holds a fast disk to the inverse of its latency: about a tenth of what it can do |
| The kernel's `rotational` flag | The virtual disk that this was built on does over 100,000 reads a second, and says that it rotates. A FUSE file has no flag |
| Measure the device when it is formatted | Wrong as soon as the disk is shared, ages or limps |
| **Issue what the device has lately completed in 2 ms** | Chosen. One request for a spindle, and up to 256 for an SSD |

A request is charged the time since the later of its issue and the previous completion. Those times add up to the device's busy
time at any depth, so the same figure gives the window and pays the shares. It is averaged over 20 ms of busy time, so two seeks undo
what a run of cached reads had taught.

At depth one a spindle would idle between the slices of a transfer for as long as the loop takes to turn, which is up to 0.3 ms in
1.5. So the slice that continues the last one is issued early. A client then finds two slices ahead of it, 2.9 ms, and not one.

**Flash has three windows:** clients' reads, clients' writes, and background work. With one, a few commits whose flushes take
milliseconds would fill it, and reads would wait in the node for a device that could serve them. Each has a floor of 64 requests,
because a loop that naps makes flash look slower than it is.

## Many spindles behind one name

That rule cannot discover that a device with a latency over 1 ms works in parallel, so a RAID set or a network disk was driven at depth one.

| Option | Verdict |
|---|---|
| A flag for each device | One more thing to get wrong, and a network disk's parallelism is not known to its user either |
| Rate times latency, with some headroom | On a spindle that is 1.25, which rounds to one, so it never finds out. With more headroom every spindle gets two seeks for ever |
| Look for completions out of order | One spindle with a command queue shows that too, and gains only a tenth by it |
| **Double or halve the depth for a short trial, and keep what pays** | Chosen: `scheduler/depth.rs` |

A trial is 64 completions or a few more, counted only while requests wait. Twice the depth is kept if it gives 1.35 times the rate, and given up if it gives less than 1.2.
Each trial that changes nothing doubles the wait for the next, so a single spindle that is always saturated is at depth two for under 2% of its requests. A trial runs only while
clients are queued, whose requests would go first anyway, or when no client has come for a second. With 200 random reads outstanding on modelled spindles, one after another on the same scheduler:

| Spindles | Reads a second, before | Now | Mean depth |
|---|---|---|---|
| 1 | 125 | 126 | 1.01 |
| 12 | 125 | 1,021 | 19 |
| 1 again | 125 | 125 | 1.02 |
| 4 | 125 | 398, and 317 in a second run | 8, and 4 |

It stops where a doubling gains little, and so leaves up to a third of an array's rate unused, in exchange for a short queue. It has not been run on a real array.

Two rounds are compared only if their requests cost about the same, where a seek counts as 1.4 MB. Comparing their sizes was a mistake, which the model did not show: on a FUSE device that does
about 650 reads a second for fio at depth 16, a few merged reads made every pair of rounds look unlike, and the node stayed at 239. It now reaches 586 beside a rebuild
(`shares --spindles 8`). It took about 8 s to get there, because filling that device had gained nothing from depth, and trials had become rare.

A limping stand-in used to be occupied for its added latency only because it was given one request at a time. It would now have passed for an array, so the model itself charges the time.

## Reads that need not wait

Every request passed through two B-trees, a channel and the dispatcher's task, there and back, even if the device was idle. With that, and a buffer of twice the size, a read from
a file in memory cost a node 20 µs where 5a1a03f had spent 15.

Now a client's read goes to the device at once if nothing waits and the window has room, and the reader's own task waits for it (`dispatch/direct.rs`). It counts against
the window like any other, and the scheduler would have issued it next anyway. Reads for a device that seeks are still queued, so that those made together are merged. So are writes,
except durable ones of up to 64 KiB to flash. One whose caller had stopped polling it could keep a failed device from ever being tried again, but the commit's task always waits for its own.

A slow-tier SSD has one window, so a read could wait in the node for milliseconds behind writes that the device would have let it pass. While clients' short reads take under 1 ms on average,
one now goes ahead of a window that background work has filled, until that work is overdue. With `compare`'s cluster at 100,000 op/s on a VM so busy that writes waited long for their threads, the median
read fell from 35 to 68 ms to 3 to 4.5 ms, in three pairs of runs.

## Shares

The old rule let a class go ahead of clients once it was owed 20 ms. But a class also ran up that debt while it waited behind
*another background class* on a spindle with no clients, and then held up the next client for a whole transfer. Now there are two
accounts. Each class's own debt orders background work. Only what clients have taken from background work as a whole lets it go ahead of them.

Two details come from the repair bound, which counts one seek for each call of 4 MiB:

- A guaranteed turn may overdraw by 10 ms to finish its transfer. Otherwise each call would be cut in two, and pay two seeks.
- The seek back to a transfer that a client interrupted is charged to the clients. Otherwise clients that take half of a spindle
  and interrupt after every seek would leave repair its 30% of the time, and few of the bytes.

Urgent repair gets 45% in place of 30%. Beside a full journal that would leave clients 1%, so cleaning gives way, and clients keep 15%.

## Merging

Waiting reads of one class are merged across gaps of up to 720 KiB, but only while the device behaves like a spindle. On anything faster
the gap is real traffic and saves nothing, so only neighbours are merged. If a merged read fails, each part is read again alone, so
that one bad sector fails one read.

## The stand-in

It serves requests in the order in which they come, and completes each when both the real request and the modelled one have. It
is harsher than before in four ways: a sync, a durable write and a discard each cost a spindle a positioning; a late loop leaves the
spindle idle; a read is charged for whole sectors; and a limping disk is occupied for the added time, where it used only to answer late.

## Slowed from outside

`cargo bench --bench node_devices -- shares`. The node is unthrottled, and its slow disk is nbdfuse over nbdkit's `noparallel` and
`delay` filters, at 4 ms a request. Repair is two reads and two puts of 4 MiB at a time. One run of 6 s each, on a shared, busy 32-core VM.

| | Client reads/s | p50, ms | p99, ms | Repair, MB/s |
|---|---|---|---|---|
| Saturating clients alone | 226 | 17.3 | 26.4 | |
| Repair alone | | | | 50.5 |
| Both | 155 (69%) | 17.8 | 73.1 | 14.0 (28%) |
| Both, with urgent repair | 122 (54%) | 18.2 | 86.6 | 21.8 (43%) |
| A light client alone | 19 | 4.7 | 5.4 | |
| A light client and repair | 17 | 10.6 | 17.4 | 46.3 |
| The same, with the client in repair's class | 4 | 250 | 330 | 47.7 |

## An overloaded SSD looked like a spindle

`encode-race` stalled for 2 to 3 s on a real disk when two nodes were killed, and not on tmpfs. Our first guess was the file system, since the scenario also
deletes the nodes' files, but the stall stayed without that. The disk's own counters showed 3.3 GB read in 2.5 s, for 170 MB that rewarming brought to flash.

A device counted as seeking whenever it completed few requests, and its reads were then merged across gaps of up to 720 KiB. An SSD that is out of bandwidth also completes few, so
the merging kept it out of bandwidth. Gaps are now read only if short reads have been slow for tens of seconds.

| On the real disk, on a shared machine | Read in the 2 s from the kill | Longest stall | The rate |
|---|---|---|---|
| Before, five runs | about 2.4 GB | 0.8 to 2.9 s | Met in one |
| After, one run | 1.4 GB | 1.1 s | Met |
