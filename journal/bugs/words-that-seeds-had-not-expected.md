# Three waits after a blackout that the seeds' operator had not expected

**Found by** seeds 102 and 161, and seed 49 with snapshots, once the work on speed had shifted the simulator's schedules. Each stood still until its time ran out. None lost data, and each now reads everything back.

| Seed | What the cell waited for | Whose fault |
|---|---|---|
| 102 | The store was lost just before a blackout. The operator resumed a node before giving the word that status asked for | The simulator's. Its operator now gives the word first |
| 161 | An outage of disks had left three recorders, and the blackout destroyed two. `weir go-on` refuses to leave out a quorum, and says to forget one. Status then asks for a word on the gateways | Both. The operator now follows that, but only where faults may have left fewer recorders. Status advised the word that would be refused, and now says whom to forget first |
| 49 | The cell was set to go on by itself, and seven blackouts in a row destroyed nodes of two domains. Two blank nodes were refused their rejoin, since they might have had the last copy of writes made on credit. So they counted as silent, and the store and a log waited for the word | Both. The operator now gives the word once such a refusal has lasted 5 s. **That this cell needs a word at all is open** |

**Attempts that failed.** For seed 49 we first guessed that a node had been wiped just before the blackout, and was missing from the operator's list. It was on the list, and the change was taken out.
Giving the word only while the store waited was not enough, since the log asks for it afterwards.

**Tests.** `status_says_whom_to_forget_first_if_its_word_would_leave_out_a_quorum`. The open part has none, since we have no direct scene for it.

**The cost.** The seeds accept these further steps of an operator, in just those states.

**More of the kind.** Seeds 84000038 and 84000043 with `--lifelike` also stand still while status asks for a word, in an operator's `weir node forget` and `weir node resume`.

- In the first, a blackout destroyed two of five nodes, and `weir node forget` was refused because one might have had the last copy of writes on credit. That is the open part again. Only the credit's notes can tell, and those are read only once the store is validated, which waits for the same nodes.
  The refusal advises `weir metadata dismiss`, which the seeds' operator does not follow. We did not find out why the leader doubted the group's third node.
- In the second, the seed destroyed a drained node that was still a recorder, and two more in the blackout. That is three of five recorders, for which a word is rightly needed. The operator waited for a confirmation of `weir node resume` instead.

Neither seed reaches its scene any more, since the schedules have changed. So we have left the operator as it is, and other seeds can still stop in these ways.
