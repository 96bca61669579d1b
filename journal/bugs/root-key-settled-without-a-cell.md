# Status settled a root key without a cell

**Who found it.** An independent test of upgrades and keys at 7384e329.

**How it showed.** One of two cells was down while the root key was replaced. Status said that the volumes' keys were under the new one, which is the guide's sign to go on and destroy the former. The silent cell could then never start.

**The cause.** The cluster's status was the sum of the cells that answered, and did not know how many it lacked.

**The fix.** The sum takes an entry for every cell. If one is missing, it says nothing of encryption or of how much is left to convert, since operators act for good on both. Each cell that answers still shows its own. Sizes and counts remain, below the warning that names the silent cell.

We first thought of calling the key unsettled. But that line goes on to list the keys to keep, and the silent cell's may not be among them.

**The cost** is none.

**The test** is `a_status_that_lacks_a_cell_says_nothing_of_the_cluster_s_keys`.
