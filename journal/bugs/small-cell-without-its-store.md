# A small cell that had lost its store and a node gave errors for every volume

An independent test of the record at 7384e329 destroyed the store and one of three nodes in a blackout, and then two of five. No word ended the wait but `weir metadata recover --without`, after which every volume needed `accept-loss`.

## The cause

Each restarted recorder may have gone back, so the survivors of a small cell never sufficed. With a whole store, `weir go-on` got round that by giving up the absent copies. A recovery had no store in which to record that, and had rules of its own.

## The fix

The word is now a kind of hearing, `Excused`. Once all who have shown no copy are excused, the others' disks count as current, which is what the manual has always said that the word means. The excused must still be no quorum.
`Roster::lets_begin` is the one rule, and validation, recovery and the model all call it.

Two differences stay, and neither is about cold starts. A recovery also waits for a silent recorder after no blackout, because of [recorders that were given up](recovery-says-whole.md).
And a whole store is one more copy, so there the word can also pass over a quorum of recorders that have rejoined empty.

We did not let `weir metadata recover --without` vouch for the survivors too. It promises errors where it cannot know, and the word does not.

## What it costs

Nothing but the risk that the word always had, which a lost store now shares.

## Tests

The model holds with a word and no disk that has gone back, and its flaw `AWordExcusesAQuorum` is found.
The scenario is `one_word_serves_every_write_of_a_small_cell_that_has_lost_its_store_with_as_many_nodes_as_it_survives`.
`recovery_waits_for_enough_recorders_and_names_them` lost its copy in `at_a_word`, which demanded that three absent recorders of seven stop a recovery in spite of the word.
