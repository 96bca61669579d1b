# A drain counted nodes in doubt as room

**How it showed.** An independent tester of the disks found it on real processes. Two of four nodes had started without their mounts, and took no data. The drain of a third was accepted and never ended, and writes failed for lack of space (P29).

**The cause.** The check of a drain counted every node that was not leaving, since one that is away comes back or is declared lost by itself. A doubt lasts until an operator acts.

**The fix.** The drain of a node or of a spindle is checked as if the nodes in doubt were gone, and a refusal names them.

**The test.** `a_drain_is_refused_if_only_nodes_in_doubt_would_make_up_the_failure_domains_or_the_room`.

**What it cost.** A doubt must be settled before a drain that needs the node. A drain that was accepted before the doubt arose still waits for that.
