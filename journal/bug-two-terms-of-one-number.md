# A gateway took a new term for a lost one of the same number

Seed 131000047 with `--commands` at c7db06f0 found this. A gateway had 22 MB of credit in a healthy cell, and wrote nothing in an outage of the store. It had taken six of the seven nodes for suspect for 80 s.

**Cause.** The store was recovered, lost again before that term had saved anything, and recovered from the same copy. Both terms had the number 10252. A renewal's cursor names a term by its number, and counts notifications and changes of the nodes within it.
The counts of changes happened to be equal, so the second leader never sent its view of the nodes. Such a cursor also confirms notifications that the gateway has never had. And the gateway does not learn that it may have missed news, or that it should name its volumes again.

**Fix.** A cursor has the term's random nonce where it had the number. Gateways of every release only compare that for equality, so no format changes. The offer of a credit's revision was named by the number too, so that a late acceptance could have counted for another offer. It has the nonce as well, and no test of its own.

**Cost.** Up to nine more bytes in a renewal and in its answer.

**Test.** `a_cursor_from_a_lost_term_of_the_same_number_confirms_nothing_and_hides_no_node` in the controller's [`ownership.rs`](../crates/roles/controller/src/state/tests/ownership.rs). With seven bits of the nonce added at c7db06f0, the seed still has both terms, and passes.

**What is left.** These two were found by reading, and not reproduced. A poll of clients is named by a fencing token, which has the term's number. So an answer that is held up across such a recovery could count for a poll with the same token.
And `weir scrub --wait` notices a new leader by its number.
