# An idle node's memory
<!-- Nodes: why an idle one counted 35 MiB, and how much of that was its own -->

An idle node is promised to take under 20 MiB. It took 27 to 36, and 1,000 of them missed the limit of 32 GiB in `thousand`. Our guess had been that the program had simply grown.

## What it was

These are nodes of twelve stand-in spindles, 14 s after their start, in the profile `quick` on Linux 7.3. Each row is of one to three nodes, and adds to the one before.

| MiB | Pages of files | Its own | Threads |
|---|---|---|---|
| Before | 26 | 8.6 to 10 | 33 to 41 |
| The program's pages are let go when it falls idle, and come back small | 11.5 | 8.6 | 33 |
| Only a loop's thread has stacks of spare blocks | 11.5 | 6.7 to 7.3 | 33 |
| One thread looks at the disks' paths | 11.9 | 5.0 to 6.1 | 10 |

- **Exactly 20 MiB of code were resident, as ten whole stretches of 2 MiB.** A busy process has the kernel cache the code [in huge pages](turns.md), and an idle one asked for small ones.
  But this kernel maps all of a cached huge page at the first fault, if one mapping holds it whole. An idle process now splits its mapping inside each, by advice that has no other effect. Faults then bring 64 KiB, as before.
- **What only the start needs stayed,** such as the parser of flags and 1.6 MiB of relocations. A process now lets go of its code and constants whenever it falls idle, and not only after it has had huge pages.
- **Each thread cleared 49 KiB of thread-local stacks** for spare blocks, which only loops use. They are now behind a pointer.
- **A node asks every 2 s whether each disk's path still leads to it.** Tokio gives each job to the thread that has slept longest, so no thread ever slept for the 10 s after which it ends. The crew gives them to the one that worked last.

**Only the last two changes free memory,** about 3.5 MiB for each node. The program's pages are in the kernel's cache once, however many processes map them. The first two make a process count what it uses.

`thousand` then passed with 17.7 GiB in all, and 2.2 cores as before. Builds filled the machine meanwhile, so it ran at a raised priority, and 0.95% of its reads were slow against a limit of 1%.
A busy gateway still had all 40 MiB of its code in huge pages. Half a minute after 20,000 op/s, nodes were at 20.6 to 21.6 MiB, of which 7.3 to 8.1 were their own. In a release build, sixteen nodes had 16.6 to 18.0 MiB after their start, and **19.3 to 23.2** after that load, so the promise is still missed there.

## What was not done

| Option | Why not |
|---|---|
| Let the pool's idle threads end after 6 s | Tried. It had no effect, since we had taken the period of the looks for 5 s |
| Link a node's code side by side | Most of it is generic code that is compiled into other crates, under names that do not say whose it is. A list from a profile would go stale |
| Link at a fixed address, which saves 1.1 MiB of relocated constants | The addresses would no longer be random |
| Let go of the code again and again while idle | It would lower the count by 2 MiB, free nothing, and delay a rare request |
