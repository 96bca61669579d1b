# A Connect that broke off counted as its host's goodbye

**Who found it.** An independent test of clients at 7384e329.

**How it showed.** An NVMe host had lost its paths, and was on record as absent. One Connect of it ended before its answer. The record was then gone, `if_unused` detached the disk, and the volume could be deleted.

**The cause.** A host's absent use was dropped as soon as another of its paths was recorded, which is before the Connect is answered. A connection that was never let in ended just as one does that says goodbye.

**The fix.** A departure is now one of three kinds: a goodbye, a connection that was never let in, and silence. A path that replaces an absent one is marked as standing for it. If that path was never let in, it becomes absent itself. Only a goodbye ends the host's other paths.

**The same kind elsewhere.** A Connect to the preferred path claims the volume before any write, and every claim ended the absent uses of all earlier clients. For an NVMe path that now waits for its departure, which says whether it has written.
A second independent test at 7384e329 showed this on real processes: the source of a migration connected again, and the absent target lost its disk to `if_unused`. Its test is `a_source_that_only_connects_again_ends_no_use_of_its_migration_s_target`.

## The options

| Option | Verdict |
|---|---|
| Count every path that was never let in as absent | It needs no new field, and is what a cell does until version 12. But a host whose only Connect has failed then blocks `if_unused`, just when a platform cleans up |
| Keep the absent use beside the served one | Every list, warning and refusal would have had to hide it again |
| Keep absence for each path, so that a goodbye on one leaves the other | After a gateway's death, no `nvme disconnect` could free the disk |
| **Mark the path that stands for it** | Chosen |

**The cost** is one field in a departure and one in a use. Other clients stay listed as absent for as long as an NVMe host that has taken over from them is connected.

**The tests** are `a_connect_that_breaks_off_is_no_goodbye_of_a_host_that_has_lost_its_paths`, at both versions, and `a_host_whose_only_connect_has_broken_off_is_no_client`.
