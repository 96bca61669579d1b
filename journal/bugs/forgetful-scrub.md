# A scrub vouched for a node that it had skipped, and its findings were lost at a failover (R10)

**How it showed.** An independent review found it at 6ad5a2e. With a node away, `weir scrub --wait` said that nothing was damaged. And if the leader changed before wrong parity had been rebuilt, that parity counted as good again.

**Cause.** A pass dropped a node without a trace. Only the leader's memory had the wrong pieces, since their checksums are right and their nodes know nothing.

**Fix.** A pass counts the nodes and the stripes that it leaves out, and the command says so. A wrong piece has a record until it leaves its layout, and a job that may be reading it is abandoned.
The worker of a check could also name any piece of the cell as wrong. It is now believed only about the parity of the stripe that it was given.

**Tests.** `a_scrub_does_not_vouch_for_a_node_that_it_has_left_out`, `parity_that_was_found_wrong_is_rebuilt_although_the_leader_changes` and `a_check_of_parity_condemns_no_piece_that_it_was_not_about`.

**Cost.** A kind of record and a field of status, which need version 9. At version 8 a failover still forgets, and the command says that it cannot tell what was left out.
