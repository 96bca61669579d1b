# Trims were refused although a node in maintenance had room

**Who found it.** `a_full_cell_of_runs_is_repaired_and_takes_trims_before_its_node_is_resumed`, when other work shifted its timing. With four other sets of eight seeds, the code of 0.4.0 failed it each time.

**How it showed.** A full cell lost a large node while the other was in maintenance, and the repair ended once that ran again. Trims then got ENOSPC, with 10 MiB of garbage in one volume alone.

**The cause.** The repair had left the small nodes about 160 KiB, which is too little for any output. Trims went on for a while between their own checkpoints, until the pages that those left in the log had taken the rest.
Emergency moves went only to nodes that take new pieces, and all of those were full.

**The fix.** While trims lack room, such a move may go to a node that runs in maintenance, as a repair may. The extent must have no other piece on one. Lower floors for outputs were considered, but no merge would have fitted, and an output without room for its checkpoint frees nothing.

**The cost.** A few more pieces are away if that node stops again. The other sets of seeds have not been run with the fix.
