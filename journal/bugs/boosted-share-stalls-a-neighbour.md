# A fast writer took the whole allowance for garbage, and nobody merged

**Who found it.** `a_volume_that_outruns_its_cleaner_in_a_full_cell_does_not_stall_its_neighbour`, when other work shifted its timing. With eight other seeds, the code of 0.4.0 failed it twice.

**How it showed.** A writer waited for room for 0.8 s, and its neighbour for 0.3 s. It had 46% of garbage, and its keeper began nothing until the wait made the volume count as resting.

**The cause** is by reading, since the trace does not show the shares. While some of the allowance is unused, a volume may have up to four times its part. That was decided once a second, and this writer fills the cell in less. Its owner hears of its share only with a new extent.

**The fix** divides the allowance again as soon as it has run out. That costs at most one more pass over the volumes in each second.
A writer that gets no extent still keeps its old share until it seems to rest. Ignoring shares under pressure would end that, but would change what a full cell merges, and was not tried.
