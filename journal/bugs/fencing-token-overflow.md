# One term's fencing tokens ran into the next term's (S8)

**How it showed.** An independent review read it in the code. After 2^32 lookups under one leader, which any tenant can make in some days, and then a failover, guests that reconnected got lower tokens than before and could not write.

**Cause.** A token is the term and a count of 32 bits, and the count had no bound.

**Fix.** A leader resigns in the step that takes its count past 2^31, and nothing of that step is committed or answered. The count also stops short of the next term's range.

**Tests.** `tokens_rise_through_a_failover_however_many_were_issued` sets the count forward. `a_leader_that_has_used_up_its_fencing_tokens_begins_a_new_term_and_guests_write_on` lowers the bound.

**Cost.** One failover for every 2^31 lookups.
