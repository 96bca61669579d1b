# A repair took hot blocks off flash before their new piece was ready

**Found by** a trace of `real-peak` in a quarter of its cell, at the start of the work on 0.5.0.

**How it showed.** As the repair began, the hottest blocks of all were read from spindles, or decoded a second time. They were over a quarter of the slow reads from 5 to 10 s after the loss.

**The cause.** A job asks for its piece's heat as it starts, and the node that answered made those slots the first to be evicted. A busy cache evicts them within milliseconds, and on busy spindles the job takes a second. Clients read the old place until it has ended.

**The fix.** The node waits 2 s before it demotes them, and half a millisecond more for each slot of the piece.

**The other option** was a second call at the job's end, which would be exact. Nodes may not make that call in 0.4.0, so it would have needed a new one, and would not have helped before an upgrade is finished.

**The cost.** Those slots are on flash twice for that long. A job that takes longer loses them as before.

**The test** is `slots_whose_heat_a_job_has_taken_stay_hot_while_it_runs_and_no_longer`.
