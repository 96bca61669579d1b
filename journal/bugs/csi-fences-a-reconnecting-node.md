# CSI fenced a node that was reconnecting

**How it showed.** An independent test of clients at f40d404d had Kubernetes keep asking to detach a node whose pods ran. It killed the disks' gateway, and about 2 s later the leading controller. The driver fenced the node in 5 of 5 runs, although that had reached its other gateway at once.

**The cause.** There were two. A gateway lists a Connect that waits for a takeover with no attachment, and the driver looked only for the attachment's key. And two looks that were 5 s apart were enough, so the time without a leader counted as the node's silence.

**The fix.** The API says which clients are still connecting. One of those at one of the attachment's gateways may be the node, so the detach is refused. Each look counts for at most 1 s of the 5, however long its answer took.

| Option | Why not |
|---|---|
| The leader decides, in the step that detaches | It needs a new call, so a cell of version 11 would keep the bug |
| Gateways name the attachment of a waiting Connect | One whose lookup waits has none yet. A migration's end reads the same list, and would take such a client for one that has arrived |
| Any client without an attachment counts | An operator's reader would keep a dead node's disk for good. This is done only with an API server of 0.4.0 |

**What it cost.** A dead node's disk waits while somebody else is connecting to it. Where looks are slow, the fence takes six of them.

**The tests** are those of `csi::controller::absence`. They try the two rules alone, since the window on real processes is a fraction of a second.
