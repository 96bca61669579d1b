# Overwrites stopped while the machine with most nodes was away

**Who found it.** An independent check of clients' records at 7384e329.

**How it showed.** One of five machines had five of the nine nodes, and died. Overwrites fell from over 15 MiB/s to under 1, until it was back.

**The cause.** A controller that misses most nodes takes that for its own network, and leaves the cleaners as they are. It counted nodes, although this was one failure domain. So writers waited for cleaning that nobody began.

**The fix** counts failure domains, both there and where cleaning begins ahead of a suspect's loss. It costs a pass over the nodes with a small set.
The rule that holds off repair after a mass failure still counts nodes, so such a machine is rebuilt only after about an hour.

**The test** is `cleaning_is_steered_while_the_one_machine_that_has_most_nodes_is_away`. It was not run without the fix.
