# The list of snapshots was far off in what a deletion frees

**Who found it.** We did, by reading, when [garbage came to be counted in stored bytes](../garbage-in-stored-bytes.md).

**How it showed.** A quarter of a snapshot's blocks are noise, and the rest are written zeros. Once its volume has trimmed the noise, deleting it frees nearly all its room, and the list said a quarter. Once it has trimmed the zeros, the list said three quarters.

**The cause.** An heir reported only how many plain bytes it needs of its parent, and the controller took that share of the parent's room.

**The fix.** The heir estimates its parent's cold extents as it does its own, and reports their stored bytes with each checkpoint. It also says whether that figure is in doubt by a sixteenth of what would be freed, and whether some of it is still log.
In the first case, and in the second once that log has been flushed, the controller asks for a review, and the list says that the figure is being measured. The review has the doubtful extents counted.

**An option not taken.** Counting whenever there is doubt would have each of a thousand clones read its template's indexes. Only the controller knows whether one deletion could make a version the heir, so it decides.

**The cost.** The report is of version 12. An heir may read the indexes of its parent's compressed extents, and a later snapshot may be opened for that. For a busy volume, a sixteenth more must have died between two such counts.

**The test.** `deleting_a_snapshot_makes_as_much_room_as_the_list_said_however_its_blocks_compress` fills a cell, deletes the snapshot and fills it again. The list said 13.4 MB where 12.7 to 13.8 were then taken, and 0.6 where 1.7 were.
