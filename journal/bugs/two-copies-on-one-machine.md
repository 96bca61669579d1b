# By default, both copies could lie on one machine

**How it showed.** An independent trial labelled eight nodes as four machines, and gave no `--failure-domain`. Of 33 extents, 4 had both copies on one machine, and status said "Healthy".
Another typed one rack as `east`, `East` and `east `, and 7 of 34 extents had both copies there. And `weir ca bundle` put every machine in rack `r1` unasked, so the check for a missing label never applied to the package.

**The fix.** A cell that is begun with no flag records `machine` as its level. It also records that nobody asked for that, and then takes a node without the label for a machine of its own.
Such a node may get its label later while it holds pieces. Those that then share a machine are moved apart, and stripes that the machines are too few for are [narrowed](../narrowing.md).

A cell that has recorded `node` keeps it. Status looks at up to 1,024 pieces of each node that shares a machine, and if two belong to one extent it gives the steps that this cell needs: more machines, a policy without stripes, or only the flag.

A label that differs from an earlier member's only in case or spaces is refused, and warned of if it is on record already. A bundle has no rack unless it is given one, and then leaves the machine's as it is.

| Rejected | Why |
|---|---|
| Make `machine` the flag's default | Every older cell would be raised at its first restart, with a rebuild that nobody asked for. Nodes without labels would be shut out |
| Take unlabelled nodes in every cell that goes by machine | Where an operator chose that level, a forgotten label is refused today, and should be |
| Refuse them only under a controller that has the flag | The answer would depend on who leads |
| Use the host's name where there is no label | Containers and local clusters share or invent names, so a cell could get one domain, or a new one at each start |
| Treat the spellings as one domain | An upgrade could then merge domains and stop writes, and two releases would disagree meanwhile |
| Warn whenever two nodes share a machine | It says nothing of the data. Counting all extents instead would take a pass over millions for each status |

**The tests** are the last four of `state::tests::failure_domains` in the controller. The simulator now gives no flag, so all its seeds with two nodes to a machine check the default.

## Nodes without labels

Twelve nodes were started by hand on four machines, with no labels. Without one machine, 5 of 6 volumes could not be read, and status had given no warning.

An unlabelled node that joins at the address of a member now belongs to that member's machine. That is recorded once, so a later change of address changes no domain, and a label overrides it. Nodes behind one NAT are taken for one machine, which can only refuse writes.

| Rejected | Why |
|---|---|
| Only warn | The default would still lose data |
| Refuse such a node | It is safe, but the address already says what the operator would have to type |
| Derive the domain from the present address | An upgrade would merge a cell's domains and could stop its writes, while the two releases disagreed |
| Let the node label itself with its address | A node that holds pieces may not change its label, so it could never get another address or a real label |

An independent test then labelled such nodes one by one. The first took its new label and the others kept its old name, so the machine split again. An unlabelled node now follows any label at its address.

Members of older cells keep their domains, and status names those that share an address and pieces until they have labels. The tests are those in `failure_domains` whose names have `unlabelled`.
