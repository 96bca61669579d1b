# The baseline
<!-- The aim, and how near we are: what Weir is compared with, and how -->

Gains need a fixed build to be compared with.
The baseline is the first commit that did the main job, before any tuning.
It carried 52,500 of `quarter-peak`'s 75,000 op/s, and had 7.8 times the op/s of Ceph RBD.

Commit `7c7ed13`, tagged `baseline`, is the first that does the main job. Nothing had been tuned. Measured on a 32-core VM that ran
nothing else, on its real disk, one run each.

| `quarter-peak` | Carried | Read p99 | Cores | Wrong answers | Whole again, of the stated bound |
|---|---|---|---|---|---|
| **Rate scale 0.7**, the highest tried that it keeps up with | 52,500 op/s | 15.9 ms | 10.8 | 0 | 13.5 s of 48 s |
| As written | 48,200 of 75,000 op/s | 35 s | 10.4 | 0 | 24.7 s of 49 s |

Against Ceph RBD 16.2, alternately, three runs each:

| | Ceph | Weir |
|---|---|---|
| Op/s | 31,477, 30,035, 32,460 | 178,249, 244,171, 250,845 |
| Op/s for each core | 1,269, 1,227, 1,276 | 16,424, 18,503, 18,802 |
| One read, ms | 0.49, 0.50, 0.47 | 0.15, 0.16, 0.17 |
| One write, ms | 1.58, 1.58, 1.60 | 0.31, 0.26, 0.28 |
| One volume, op/s | 10,959, 9,763, 10,212 | 45,379, 50,138, 47,848 |
| Sequential read, MiB/s | 1,700, 1,697, 1,607 | 897, 894, 846 |
| Sequential write, MiB/s | 370, 279, 271 | 433, 469, 452 |

    op/s 7.8x of 10x; op/s per core 14.6x of 15x; one read, ms 3.0x of 4x; one write, ms 5.7x of 8x;
    one volume, op/s 4.7x of 6x; read MiB/s 0.5x of 1.2x; write MiB/s 1.6x of 2x

To build that commit on a fresh machine, install `libprotobuf-dev` first.
