# With a slow store, no attach was confirmed

**How it showed.** An independent test of the fixes to commands at d604642b delayed each answer of etcd by 1 s. Attaches and detaches were recorded, and no repeat was ever confirmed. Among several cells, growths and changes of tenant failed too. Release 0.3.0 does the same.

**The cause.** The first guess was the API server's new limit of 18 s, but that only changed the message. Two older limits had commits inside them, and each try began those anew.

| Limit | What it had to cover | Now |
|---|---|---|
| The controller held a call for 1 s for its fence | The confirmation of the term that follows the fence | Only the waits for gateways and nodes have a limit |
| The directory gave a cell 1.5 s for a change, or 3 s once it was known to be slow | Two or three commits | It gives 4 s, or 8 s |

An attach also described its volume twice and asked about each gateway in turn, and a repeated clone looked its name up five times. Each question takes a commit, so some were dropped and others are asked at once.
A caller whose 18 s end while a fence is pending is again told that its change is recorded.

**The test.** `commands::slow_store` gives 15 kinds of command in one cell and in two, with a quota and 18 s for each try. Nine of the 30 failed three times in a row. An attach now takes 7 to 10 s there.
A clone that grows takes two tries, and so do a creation and a rename among several cells. With real processes, two cells and 11 requests at once, a creation and a change of tenant took three tries, and the clone of a volume four.

**What it cost.** If a cell's leader freezes just then, the directory turns to its successor with a growth or a change of tenant after 4 s, and not 1.5 s.

**What is left.** Slower stores were not tried. A command still waits at most 15 s for one call, and a growth through the directory takes about ten commits.
