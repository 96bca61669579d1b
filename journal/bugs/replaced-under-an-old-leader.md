# A node or disk that was replaced under a leader of 0.2.0 shut the node out

An independent test of the operator's tools at 4c34823a found this.
The commands succeeded, and the next leader said that the node ran without its disks.

**Cause.** A node no longer reports its mounts. Without them, a controller of 0.2.0 never ends its doubt of an emptied node, and never records a new disk's identity.

**Fix.** `weir node replace` is refused under such a leader, before it drains anything. And the new leader takes another file at a known path if the node no longer lists the former one,
and at least as many known disks are unchanged. Their labels would list a file that a mount merely hides.
Reporting mounts again was rejected, since it brings back the code by which 0.2.0 trusts blank files unasked.

**Test.** It is `former_doubts::tests::a_file_counts_as_replaced_only_if_the_known_disks_have_forgotten_it`. The refusal has none, since the project's tests run no earlier release.

## That was incomplete

An independent test of the operator's tools at 1809a7e9 found two more cases.

- The guide advised `weir disk add` for an emptied node, which ends no doubt. `weir node rejoin` now sends such a leader the word that its own command sent, after the same check for last copies as a disk's removal.
  The flag that its status advises works again too. Only a run against 0.2.0 shows this.
- A node with both spindles replaced had more new disks than known ones. One known disk is now enough, since its label lists all the others. The unit test has the case.

If every file has been replaced, the node looks just like one on a full set of former stand-ins, and still needs `weir node rejoin`.

## Two emptied nodes

An independent test of the fixes for lost stores at 2acf4e48 emptied both holders of an open extent, and both could rejoin without `--lose-data`. 0.2.0 shows such a node as up and whole, and names it only in a warning.
The check now reads that warning's words. Its look for extents with too few pieces had never worked, since it asked for a code, which 0.2.0 does not give. That goes by the words too.
The cost is that the first of two emptied nodes needs `--lose-data` even if they share no extent. The test is `the_words_of_the_last_release_keep_a_node_from_giving_up_last_copies`.

That left one case, which then showed on real processes at c910624c. If the second holder is emptied just after the first has rejoined, status names it alone, as it does a node whose loss is harmless.
But 0.2.0 gives such a node no new piece. So the rejoin is now refused for as long as any extent names the node, and the same run keeps both copies.
The cost is a wait for the rebuild. A cell with no room for that has to upgrade its controllers first. The test is `an_emptied_node_rejoins_under_the_last_release_only_once_its_pieces_have_been_rebuilt`.
