# `weir node forget` gave up writes that were made on credit

An independent test of the operator's tools at 7384e329 wrote while no controller ran, and then had a blackout. Both nodes of one extent stayed away. Both were forgotten without `--lose-data`, and the writes were lost.

The check for last copies went through the recorded extents. An extent that is opened on credit is recorded only once its note has been read, and that waits for the store's validation, which those very nodes held up.

Each group of a credit now counts as an open extent, unless its gateway is in touch or its notes have all been read. The group counts with the fewest copies that any of the gateway's volumes has.
`weir node forget`, `weir node rejoin`, `weir disk remove` and `weir disk add` share that check. `weir node resume` takes back a forgotten node that is in such a group.

We did not make these commands wait for the validation, since forgetting a node is one way to reach it.
The cost is a refusal where the gateway had in fact drawn nothing. It takes as many absent nodes as a volume has copies, and ends once the notes have been read.

The test is `no_two_nodes_are_forgotten_that_have_the_only_copies_of_writes_on_credit`.
