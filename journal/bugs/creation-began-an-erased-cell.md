# A routine creation began a cell on an erased store

An independent test of the record at 7384e329 erased the store and the controller's state, and started the nodes without their mounts. After one `weir volume create`, the list denied the former volumes.

A store counted as the cell's own once it had given out a volume's number. A creation did that, and so did an import, a restore, a mirror and a new backup target. With several cells, those commands even gave `weir metadata begin` themselves.
[We had argued](../cold-starts.md#beginning-a-cell) that a script runs either command just as blindly. But platforms create volumes all day, and a cell is begun once.

## The fix

A cell that has not been begun gives out no number, and says which command it needs. That one check covers all those ways, and the commands' own code for it is gone.

`weir up` began a cluster only if it started all of its processes at once. It now keeps a file in a new cluster's directory, and begins the cells once all their processes run. A cell of version 10 cannot record the word, and now gets it when its upgrade is finished.

`weir metadata dismiss` still lets a store go on as a new cell. There an operator gives up the former one by name, and the guide for a cell that is gone for good relies on that.

## What it costs

A script that starts the roles by hand needs one more command, which the changelog of 0.4.0 had already asked for.

The test is `no_creation_begins_a_cell_on_an_erased_store`.
