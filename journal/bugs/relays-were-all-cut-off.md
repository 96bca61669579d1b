# A search for a relay drew only nodes that were cut off too

**How it showed.** `a_leader_that_is_cut_off_from_most_nodes_gives_way_once_and_nothing_is_rewritten` failed at e888aaf1, with its own seed but with none of eight others. Writes waited for 2.3 s.

**The cause,** from the log and the code. A leader that had lost six of nine nodes drew three relays for each, before it knew which nodes it still reached. Where all three were among the six, the search lasted until their connections timed out after 2 s.

**The fix.** A search that has had no answer for 300 ms draws once more, and keeps its first attempts. That test shows it.

**What it cost.** A silent node can be tried through six relays by each caller, and not three. Searches for a controller have a fixed list, so they cost no more.
