# A gateway that could not start a thread panicked (G10)

**Found by** an independent test of the roles' limits at 4c34823a. With `RLIMIT_NPROC` reached for a moment, the next write of 1 MiB ended the gateway.

**The cause.** Tokio's `spawn_blocking` queues its work if no thread can be started, but only if its pool has one already. Otherwise it panics. The pool empties after 10 s without work.

**The fix** is `pool.rs` in `weir-linux`, through which the crews and the disks now get their threads. One thread stays in the pool for the life of the process, so nothing that uses the pool can panic there, libraries included.
Every 6 s it asks for a second, which keeps that one alive, or starts it once the limit allows. A crew gives back an idle thread at once while other work is waiting, so one busy loop cannot keep the only thread.

| Option | Outcome |
|---|---|
| Never end an idle thread | Rejected. A node would keep the memory of its busiest moment |
| Only ask for a thread every few seconds | Rejected. After a pause of the process the pool is empty, and the asking itself would panic |

**The test** is `work_is_done_although_no_thread_can_be_started`, which has the kernel refuse `clone` to its own thread. Without the fix it shows the same panic.

**The cost** is two sleeping threads in each process. At the limit, jobs run one after another.
