# A read returned its blocks in another order

**How it showed.** An independent check read data that compresses very well through a gateway with a small map cache. Reads succeeded, with the right blocks in the wrong places.
No fault was needed. No release had it.

**The cause.** An evicted index page leaves the places of its hot blocks. A read of a hot, a cold and a hot granule found the first and the third at once, and joined them into one
span, since no slot lay between them. The second came later with its page, and was joined to the same span, behind the third. Spans were joined by their slots alone, and one slot
may hold a hundred blocks. Every check passed, because each block was right by itself.

**The fix.** A span takes only blocks that come after all its own. It asserts its order before it hands out any block, and a read asserts that no two of its parts overlap.

**Why the simulator missed it.** Its data compresses to half at best, so a granule always had slots of its own.

**The test.** `blocks_that_share_a_slot_keep_their_order_when_only_some_of_their_places_are_in_memory`, in `requests/cold_reads.rs`.
The seeds of `--tiny-blocks` now have such data and such a cache. They have not been run against the bug.
