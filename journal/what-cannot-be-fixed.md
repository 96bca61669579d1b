# What cannot be fixed
<!-- Finding out whether it is right: the cases of lost data and wrong answers that are left, each with its argument -->

**[An independent reading](check-of-what-cannot-be-fixed.md) accepts only some of these arguments as proofs.** It has designs for the others, which nobody has built.

At 7384e329 the known issues had 18 rows of lost data and wrong answers that had been stated as limits, or only admitted in this journal. We thought about each again.
Several of the earlier arguments were wrong. They overlooked [that a process can tell that it was frozen](bugs/recovery-says-whole.md), [the controller's own disk](bugs/unsaved-use-was-forgotten.md#the-recorders-restart-too),
or [that not knowing is a reason to refuse](bugs/abort-took-the-disk-of-a-migrated-guest.md). This entry has what is left, so that the next reader can look for such a hole.

Most arguments give two runs. In the **harmless** one, a promise requires Weir to go on. In the **harmful** one, going on gives a wrong answer.
If every process that can be asked has the same disks, memory and messages in both, it does the same in both. A fix must then break the promise. Guests keep nothing that Weir can ask for, and clocks may be wrong.

We ran the independent test's scripts on real processes after these fixes. Those with frozen recorders, a guest beside unwritable disks and a spindle that goes back now pass, also without their triggers.
Older bytes after images or a word, and the errors beside a dead node, still show. In one run, the disk that is exchanged was not written to.
With four of five nodes destroyed and the loss accepted, two runs of four gave errors, and one gave zeros where the log had been cut. The fourth also gave bytes of neither write as a whole, which we did not examine.

## Everything goes back

Take images of every node's disks, the store and the controllers' state at time T.

- Harmless: the power fails at T, and all start again.
- Harmful: a write is acknowledged after T, the power fails, the images are put back, and all start again.

Every byte is the same. The first run is a plain blackout, after which the cell must serve without an operator. A witness outside the cell would tell them apart only until it is imaged too.
The same holds if only the copies of one write go back, and the write opened no extent. No other process was told of it, and to tell one would be one more copy.

## An operator's word

Take the same two runs, but one node that has the write is not put back, and stays away. In the harmless run it was destroyed at T. Weir waits in both, and that is right.
`weir go-on` is the operator's statement that it is the harmless one, and nothing that answers can contradict it. Without such a word, one node that is destroyed in a blackout would end the cell.
`WEIR_AFTER_BLACKOUT=go-on` is that word given in advance, and is off by default.

The test of both is `no_older_bytes_are_served_if_all_that_answers_has_gone_back`.

## Recorders that were cut off and given up

There are five recorders, A to E, and every volume has 3 copies.

- Harmless: at T, the controllers and D and E lose power. The controllers return.
- Harmful: at T, A, B and C are cut off. An operator gives up A and B, and D and E save a command. D and E lose power, the store and the controllers' state go back to T, and the network heals.

A, B and C have kept running in both, and have heard nothing since T. The store and the controllers' state are those of T. The first run is two dead nodes and an outage of the controllers, which the policy survives without an operator.

| Way out | Why not |
|---|---|
| Tell A and B that they have been given up | They are given up because nothing reaches them |
| Refuse to give up so many that the rest are no quorum | A cell that has really lost three of five could never save again |
| Wait for silent recorders after every outage of the controllers | It breaks the promise. `weir node forget` can leave a single recorder, so one dead node would be enough |

The test is `recorders_that_were_left_out_while_they_were_cut_off_forget_no_command`.

## A guest of which nothing durable knows

From T on, no recorder's disk takes a write.

- Harmless: later the power fails, and the store and the leader's state are lost.
- Harmful: the same, but a guest has connected and read in between.

Only the store, the leader's state and memory could record the guest, so every byte that is left is the same. After the first run, a volume without clients must be deleted or rolled back without an eviction.

This one has a fix, which we have judged worse: keep every new client waiting while no recorder can write. Then nobody could copy the data off a cell whose disks have all turned read-only, which takes one fault where this takes four.
To doubt every volume after each blackout that loses the store is the other way, and would stop every platform's deletions until an operator has evicted each volume.

The test is `such_a_guest_outlasts_the_controller_s_state_too`.

## A backup of the metadata

If the store and too many of its copies are lost, all changes since the backup are in no record. Pieces on the nodes have slots, but no names, uses, keys of later volumes, or ends of hydrations and moves.
So the runs in which a change was made after the backup, and in which it was not, differ at most in pieces that no record names. Those are kept until `weir metadata finish-restore`, in case a later backup turns up.

Weir therefore serves no volume until `weir volume accept-loss`, which is the word that older bytes are better than none. Three rows follow from that.

| What is forgotten | What follows | What would prevent it |
|---|---|---|
| A rename, a use or a held name | A guest of a bare name reaches the volume that had it in the backup | Its URI with an anchor, which Weir prints |
| The end of a hydration | The volume fetches its source again, and gives errors if that backup has been deleted | Never releasing a pin, since a backup of the metadata may be of any age. No backup that was once restored could then be deleted |
| The arrival of a moved volume | It is gone like any volume that was made since, and only its old copy is left | Never deleting an original, for the same reason |

None of the last two gives wrong bytes. The tests that show these are those of `metadata::doubted_restores`, `a_volume_whose_hydration_is_forgotten_with_the_metadata_outlasts_its_backup`
and `no_two_cells_serve_the_volume_whenever_the_one_that_it_goes_to_is_restored`.

## Rot beside a dead node

A row of a 4+1 stripe is five slots with one equation: the parity is a sum of the other four. With one slot rotten and another on a dead node, any value of the first fits some value of the second.
That the rotten one is garbage does not help, since its former value is in the sum and nowhere else. The checksums have 32 bits each, and a bad sector takes 4,096. To keep garbage out of the sum, every overwrite would have to rewrite the parity,
which is what the log exists to avoid. The test is `a_rotten_slot_of_garbage_in_a_stripe_does_not_make_one_dead_node_cost_a_block`.

With 2 copies, one rotten and one on a dead node, no running process has the block either. In both cases a read can only wait or fail, and never gets wrong bytes.
It waits until the node counts as lost, which is ten minutes by default, and fails from then on. The old pieces are kept, and the block comes back with the node.

To wait on is possible, and is a choice and no proof. The node that returns in an hour and the one that never does look the same until then.
In the second run a guest would hang on one block until an operator forgets the node, and so would every backup, mirror and move of the volume. An error leaves the guest the rest of its disk, and `--rebuild-after` sets the time.
`a_lost_slot_comes_back_with_a_lost_node_even_after_a_failover` shows the error and the return.

## A sector that recovers too late

A drain waits for `--rebuild-after`, reads the bad sector once more, and then drops its piece. A sector that would have recovered a minute later looks like one that never will.
This too is a choice: the only other end of such a drain is an operator's word, which would rest on the same readings. The block has been giving errors since before the drain.
The test is `a_sector_that_recovers_after_a_drain_gives_its_block_back`.

## A disk that changes with no error

A block device has no write that depends on what another sector holds. So between the last look at a label and the next write, however short, another disk can take the place. A look before every write would shorten the second to one request, and double the requests.
Nothing that went to the other disk is acknowledged. The test that shows the bound is `a_disk_that_is_exchanged_in_an_instant_is_written_to_only_until_the_next_sync`.

A disk that goes back differs from a sound one only in the sectors that it has lost, so only a read of one of those can tell. A node [reads one for each spindle](bugs/spindle-went-back-unnoticed.md), which finds any that has lost more than about 10 s.
To find every shorter loss is to read everything back, which is the scrub. Flash is not watched in that way, and could be: its journal overwrites any landmark within seconds under load, and we have not built another. A checksum keeps each lost slot from being served.

## An answer that is held up

A gateway tells a host the size after a lookup. The network holds that answer, the volume grows, another path tells the new size, and then the first answer arrives.
NVMe has no acknowledgement of an answer and no way to withdraw one. So the second path could only keep the new size back until the first has been closed, and a growth would then cost the host a path.
The first gateway sends its notice of the growth behind the old answer, so the host asks again at once. It has no test.

The other half of that row, a growth that was missed after a lost store, had [been fixed](bugs/growth-after-lost-changes.md) before 0.4.0. The note that it was left had been overlooked.

## A volume's key that has leaked

Whoever has a volume's key can read what was written under it, on any disk that they get. No later step changes those bytes, so the only remedy is to write the data again under another key, and to erase the old.
Cloning and flattening does that. Weir cannot know that a key has leaked, and to rewrite every volume of a cell whenever a controller or a gateway is revoked would be a new feature, which we have not built. It has no test.
