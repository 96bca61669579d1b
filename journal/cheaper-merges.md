# Cheaper flushes and merges
<!-- Space and redundancy: where the main job's room and background bytes go, reading only live slots, and pacing a merge before it holds room -->

In `real-peak`, flushes and merges move 2.6 bytes for each that guests write. We looked for fewer bytes, for cheaper ones, and for why writers were slowed while spindles were 40% busy.

The figures are from a sixth of that cell as it is after its loss: seven nodes of 8 TB and one of 4, ten volumes of 550 MiB, and the scenario's load at 4,000 to 4,500 op/s, which is about a third of its rate.
It moves what the whole cell does, 0.6 bytes in flushes and 2.1 in merges. Each figure is from one run of 25 to 40 s on an overloaded machine, so counts are good and times are not.

## Where the room goes

| Of 10,330 MiB beside the headroom | MiB |
|---|---|
| Live data as stripes, with maps and indexes | 8,440 |
| Garbage | 1,110 |
| Open extents of logs | 220 |
| What waiting logs take beyond their stripes | 130 |
| Open outputs | 200 |
| Free, of which 203 are the GC reserve | 215 |

So garbage has three fifths of the spare room, and the cell stood where writers begin to wait.

## The planner is at its floor

[The floor](merge-turns.md#the-floor) of 1.3 bytes needs each block's rate of writes. Runs know only ages. Under Zipf's law with an exponent of 1, the share of a cohort that is left at age `t` is about `ln(T/t) / H`.
The same formula, summed over ages instead of ranks, is then `(Γ(1.5) · 2^1.5 / 2)²` or 1.57 times as much. That is about 2, as measured. To do better, hot and cold addresses would need runs of their own, and rectangles cannot interleave.

## Reading only live slots

A flush read all of its log, and a merge read across up to 256 dead slots, to spare a seek. Both now send a `Gather` of the live stretches. The node still makes one transfer, and sends only those.
A merge knows them from the index. For the log, the owner keeps a bit for each slot that has died under it. A wrong bit cannot lose a block unnoticed, since a flush must still find all that the map counts.

| For each byte that guests wrote | Before | After |
|---|---|---|
| The gateway received, besides guests' own reads and writes | 3.97 | 2.71 |
| Flushes and merges wrote | 2.75 | 2.65 |

A flush also no longer copies each block out of a buffer that was mostly dead. Parity is now made in one pass over the data instead of two, whose gain was not measured by itself.

## Pacing before the output is opened

While a machine is short of cores, a merge's reads are paced. Its output was open meanwhile: of 1,365 ms it waited 1,214 for reads, and up to 4.1 s, where one that is not paced takes about 150.
That is what took the 200 MiB. The wait also counted as the time that freeing a slot takes, by which writers are paced. And the pace allowed two slots read for each written, where merges needed 2.6, so they fell behind until writers waited.

A merge now waits for the pace of its first 32 MiB before it looks at anything, and stops waiting when its volume's writers are slowed. The pace allows three live slots for each written.

Before, status blamed the wait for garbage in both runs in which we looked. Afterwards it did so in neither of two, and a third at 3,000 op/s had a write p99 of 14 ms. Other changes came in between,
merges still moved 2.0 to 2.2 bytes, and the room of open outputs was not measured again. A merge of several outputs still waits for the pace of all but its first 32 MiB with an output open.

## Spindles and raw bytes on real processes

Eleven nodes had one spindle of 1,000 MiB and 320 MiB of flash each, so pieces were under 8 MiB and journals 36. One volume in 8+2 took 2,000 writes a second, of 17 KiB at Zipf 0.9.
It was measured for 55 s after 100 s of ageing, and a new snapshot was then scanned. A *day* is 11 s, in which a tenth of the smaller volume is written.

| Volume | Flushed, merged | Written to spindles | ms for each MiB written | ms for each MiB of the first scan |
|---|---|---|---|---|
| 6,100 MiB, which is 84% of what fits | 0.70, 1.91 | 6.1 | **127** | 13 |
| 4,000 MiB with seven rolling snapshots, about 74% | 0.66, 1.16 | 5.1 | **111** | 20 |

**Scans meet the aim of 30, and writes miss that of 55 at this size.** The simulated 47 to 54 are for outputs of a gigabyte and a log that stays on flash. Here an output of 60 MiB at most costs forty seeks,
and flushes and merges explain only 3.3 and 2.3 of the bytes written. So most of the log was destaged.

With spindles of true size, a Debian root on ext4 took **0.523** raw bytes for each of its 238 MB in 8+2, and random bytes **1.255**. In a profile with AVX-512, XTS took about 1.5% of all time, and trying to compress under 0.2%.

## What is open

- **Logs may be destaged needlessly.** After a shortage or costly compaction, nodes destage from a fill of 33 or 38% on. The logs that wait for a flush may take 38%, besides those that are open. That is read from the code, and a smaller budget has not been tried.
- **`garbage-and-loss` carries 7,000 of its 10,000 op/s after the loss.** Flushes write 0.82 bytes for each and merges 0.40, so its logs are flushed before much of them has died. We did not trace what presses them.
- **`skew-striped` cannot reach 95% of the bound** with a growth reserve of 6%. It would take about 2.5%, which leaves a wholly full cell about a third of its room for garbage, and so triples what its overwrites cost. We left the reserve.

## Not built

| Option | Why not |
|---|---|
| Reading all sources before asking for the output | It would also spare the room while spindles are slow. But turns by worth would need a new state in the controller |
| Copying slots without decrypting them | The slot's number is the tweak, and is signed. XTS was 1.5% of the profile, and signatures 3% |
| Decrypting straight into the output | One pass over memory less, or about 1%. A false slot would then be found in the middle of packing |
