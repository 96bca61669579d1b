# A failover showed a growth that was not saved

**How it showed.** No seed found it. We asked what a gateway could do with [a revision that was lost with the store](seal-lost-with-the-store.md#what-is-left), and the worst answer was a size. So we went through the ways in which it could still learn one.

A scenario cut off the recorders, grew a volume, and restarted the controller with four of seven recorders in reach. The command was never confirmed, but an NVMe host saw the new size and wrote beyond the old end.
The store then went back to what was saved. In all six seeds **the write was acknowledged, and the volume ended before it.** No release has had recorders or NVMe.

**Cause.** Only the leader's memory said which volumes had unsaved changes. A new term tells each NVMe gateway the size of its volumes, in case the last term did not, and it took all that the store had for saved.

**A wrong guess.** We first suspected the second before a leader notices that saves have stalled. A scenario showed nothing there, since a renewal waits until its news is saved or the stall is noticed.

| Option | Verdict |
|---|---|
| A term that has saved nothing sends no volume's record | Lookups would still bring the size, and adoptions and surveys would stop during a mass failure |
| It answers no lookup either | No client could connect and read then |
| The gateway loses its session with such a term | The write has been acknowledged by then |
| **The volume's record says that its growth is not saved** | Built. Each term hides such a volume as the first did. It costs one more commit for each growth |

The leader clears the mark once it has seen a save, and then tells the gateways again.

**The first attempt failed.** It hid the volume from when the store was validated. But a term answers the renewals of known sessions before that, so the mark now counts from the start.

**Test.** [`a_growth_that_is_not_saved_stays_hidden_after_a_failover`](../../crates/testing/sim/tests/scenarios/writers/nvme.rs). The nemesis does not have this sequence.

## The volume took no new client meanwhile

**Found by** the review of the admitted limits. While too few recorders were up, a growth was never saved, and its volume could not even be read by a new client.

**Fix.** The term that has grown the volume remembers its former size, and knows that it has shown the new one to nobody. While saving is stalled, its lookups and grants have the former size. They have the former revision too, so that a late answer cannot make a gateway take the growth back.
Any other unsaved change of the volume hides it as before.

**Tests.** `a_volume_whose_growth_is_not_saved_takes_a_new_reader` was expected to fail. `a_change_that_no_node_has_saved_is_neither_confirmed_nor_shown_to_clients` had demanded that no client is let in, and now demands that one sees the former size.

**After a failover the volume must still wait.** The next term finds the growth on some copies, and cannot hear the others. If a quorum had it, it may have been confirmed, and the former size is wrong. If not, it may yet be lost with the store, and the new size is wrong.
A second record that says which is so would only have the same doubt about itself.

## That fix could hide a confirmed growth

An independent test of the fixes at e888aaf1 saw this by reading. If a second growth came before the first was saved, the size from before both was kept, also once the first had been confirmed.
The former size now holds only until the first growth is saved. After that the volume waits. The test is `a_confirmed_growth_is_never_hidden_by_a_later_one_that_is_not_saved`.
