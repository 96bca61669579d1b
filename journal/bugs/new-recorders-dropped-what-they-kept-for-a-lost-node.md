# Nodes dropped what they had decoded for a lost one

**Found by** a trace of `real-peak` in a quarter of its cell, at the start of the work on 0.5.0.

**How it showed.** As the repair began, hot blocks that had been rewarmed were decoded a second time, and others were read from spindles. Together they were over a quarter of the slow reads from 5 to 10 s after the loss.

**The cause.** After a loss, nodes lend more of their flash to the copy of the metadata. Each time, the cache is replaced by a smaller one that restores the old one's index, and that left out all pieces but the node's own.
In each of four runs it happened eight times between 5 and 22 s after the loss. The slow reads came in bursts at those moments.

**The fix.** The new cache also restores the slots of the pieces for which the node stands in. It costs nothing. From 5 to 20 s after the loss, 13 reads of hot blocks then waited for a decode that no plan had, against 84 to 123 in three runs before.

**A wrong guess.** A repair has the old slots demoted as it starts, so we blamed that. "Keep a replaced piece's slots on flash while its job runs" delayed it by 2 s. Such reads were 178 with it, and 258 and 192 without, which shows no gain, so it was taken out.

**What is open.** A cache whose index has over 32 pages still reads it from flash. It forgets what was filled since the last save, and misses while it reads. It should be shrunk in place, or lend in fewer steps.

**The test** is `what_a_substitute_keeps_stays_on_flash_when_the_metadata_takes_part_of_its_cache`.
