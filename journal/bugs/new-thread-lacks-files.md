# A gateway near its cap on files moves volumes to a thread where they hang

**How it showed.** An independent test of limits at 7384e329 allowed a gateway 200 files, used all but five, and sent a burst of load. The gateway started a thread, and the volumes that it moved there hung for as long as the files stayed used.
Status said that they waited for nodes that were out of reach, although every node was up. With no file left at all, or with `--threads 1`, every request was answered.

**The cause.** `Dispatcher::take` moves volumes as soon as the new thread exists. That thread has its own few files, but none for connections to the nodes. Clients may take every file, and none is kept for the gateway's own links.

**It is open.** No fix has been tried. The bound on connections should follow from the cap on files, less what all threads need. A volume should move only to a thread that has connected, and status should name a lack of files.

**It has no test.** The simulator has no cap on files, and on real processes it takes a load that keeps a thread busy, which a loaded machine does not repeat reliably.
