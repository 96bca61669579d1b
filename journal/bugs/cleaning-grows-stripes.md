# After a loss, trims of striped data filled the nodes (P20, P22)

**How it showed.** An independent tester found it on real processes. A full cell of seven nodes with 4+2 lost one. Trimming a quarter of the data raised each node from 88 to 95 of its 96 MiB, and further trims got ENOSPC.

**The cause.** With no failure domain to spare, no stripe is written. The cleaner went on cleaning stripes that were three quarters live, and wrote them as copies: it freed 1.5 and took 2.25.

**The fix.** The controller tells gateways the policies whose stripes it no longer writes. For a volume with such a policy, the garbage in a stripe is what cleaning would gain after paying for the copies.
A stripe that would gain nothing is neither cleaned nor merged, and the controller is not told of garbage that cannot come back, so it admits no writes against it.

**The test.** `trims_of_stripes_do_not_fill_a_cell_that_has_no_domain_to_spare_for_them`.

**The cost.** Until a node is added, trims give nothing back from a 4+2 stripe of which less than half is dead. `Space` has a new field, so this begins at `weir upgrade finish`.

**What failed.** At first the controller sent one width for the whole cell. On two large nodes and six small ones, 4+1 is useless and 4+2 is not. An independent tester found on real processes that an empty volume with 4+1 then
stopped the cleaning of 4+2 stripes, so that a full cell refused every overwrite. The test is `a_policy_whose_stripes_are_useless_does_not_stop_the_cleaning_of_another_s`.
