# Runs that look like others

The manual has long listed these as [beyond the tolerance](../docs/reference/promises.md#beyond-the-tolerance), or as limits. A review of the admitted limits at 4c34823a counted each as a bug.
We arranged each in the simulator, in [`look_alikes.rs`](../crates/testing/sim/tests/scenarios/metadata/look_alikes.rs), and looked for anything that a running process could tell it by.

## Wrong answers

In each row, every disk and message that the deciding processes can see is the same in both runs. So they act alike in both, and a wait in the first breaks a promise in the second.

| The run that goes wrong | Its twin | What the twin is promised |
|---|---|---|
| Of five nodes, D and E are off, and a write is saved on A, B and C. The store, A and B go back, and C is late | The power failed before the write, and C has died | One lost node stops nothing |
| The same with the notes of a credit. The store need not go back, since it never had them | The gateway died before it wrote, and C has died | The same |
| Five of seven recorders are cut off with a gateway, and the operator forgets them and accepts the loss. That gateway serves older bytes | For the five, the controllers and two nodes have died. For the others, the five have | Reads go on without controllers for any time. An operator can give up dead nodes |
| The store and the controller's state are erased, and blank nodes of three domains call first. They deny the volumes | A new cell starts | It takes its first volume with no other command |

| Option | Against |
|---|---|
| Wait for every recorder after a blackout | One dead node would stop every cell until an operator comes |
| Wait for them for a while | [It was tried](bug-late-witnesses.md#small-cells). Every blackout that cost a node stopped all volumes for that long, and the answer was still wrong afterwards |
| Compare the times at which the nodes stopped | The images are from the moment at which D and E stopped, so the times agree |
| Save on four of five | A cell could then save nothing after the two failures that its policy survives |
| Let the recorders' leases end after some hours, and have `node forget` wait as long | An outage of the controllers would stop guests, and so would the loss of a quorum, for those hours |
| A command that creates a cell | That does tell the last pair apart. But every procedure of 0.3.0 would then wait for ever, and the former cell loses nothing as it is. It belongs with the next change of version |

A counter that cannot go back, such as one in a machine's TPM, would tell the first two from their twins. Weir assumes no such hardware.

**A second reader did not accept this as showing that no safe fix exists,** except for the third row. The others are open bugs with known fixes that have not been built:

- In the first two, waiting for C until it is forgotten is safe, and costs only availability. In the first, the controller's state directory could also hold the last saved version, which would tell the twins apart while it survives.
- The fourth needs the command that creates a cell.
- Comparing the pieces of unsigned data would mend every case but that of a lone survivor.

That reader accepted the arguments for the wait of five nodes and for `accept-loss`, and called the ENOSPC below a trade and no necessity.

## The same choice, made the other way

Five nodes serve nothing after a blackout that destroys two, although 3 copies survive that. Its twin is a run in which A, B and C saved a write, the store and A went back, and B and C are late.
That takes only one old disk, so here the cell waits until an operator forgets one of the two. `a_cell_of_five_serves_no_old_data_of_three_copies_if_one_node_has_gone_back_and_two_are_late` demands that.
A cell of three that lacks one node after a blackout, or has lost its store with one recorder while another restarts, waits for the same reason.

We thought of saving on all five while all answer, and recording first when fewer will do. That record is itself saved by only three, and so goes back with A.

## What has no twin

**Older bytes after `accept-loss`.** When the store and too many copies are gone, so is the only record of which pieces make up a volume. Every request fails until the operator accepts that, and older bytes are then what was asked for.
The pieces' tags [cannot prove](bug-restore-in-silence.md#options) that nothing is missing, so no rebuilding from them could end the doubt.

**A false piece of unsigned data** is served until it has been rewritten. A read could compare all pieces, which would make it two to six times as costly, and would still believe a lone survivor or else wait within the policy.
That has not been built. An expected failure in `unsigned_data.rs` shows the case.

**ENOSPC while nothing can be saved.** Such a write [once waited for ever](bug-refusals-without-witnesses.md). Of the errors that NBD has, only ENOSPC has QEMU pause a guest by default, and any other would reach its file system. Status names the true cause.
