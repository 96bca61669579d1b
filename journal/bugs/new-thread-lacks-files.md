# A gateway near its cap on files moves volumes to a thread where they hang

**How it showed.** An independent test of limits at 7384e329 allowed a gateway 200 files, used all but five, and sent a burst of load. The gateway started a thread, and the volumes that it moved there hung for as long as the files stayed used.
Status said that they waited for nodes that were out of reach, although every node was up. With no file left at all, or with `--threads 1`, every request was answered.

**The cause.** `Dispatcher::take` moves volumes as soon as the new thread exists. That thread has its own few files, but none for connections to the nodes. Clients may take every file, and none is kept for the gateway's own links.

**The fix.** Before it moves volumes, the gateway sees that it could open enough files for their threads to connect to every node. Otherwise it logs a warning, and looks again after 10 s.

**The other option** was to derive the bound on connections from the cap on files. An NVMe controller has any number of queues, and handshakes take files too, so that bound would not have kept any free.

**The cost.** Such a gateway stays on the threads that it has. Each round of moves counts the process's files first.

**What is left.** Clients can still take the last files, and a link that the gateway needs only later must then wait for one. Status does not name a lack of files.

**The test** is `volumes_stay_on_their_thread_while_another_could_not_connect_to_the_nodes` in `scenarios::gateways::threads`.
