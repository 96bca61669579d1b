# A retired cell stops tenants in all others

**How it showed.** An independent test of mirrors at 7384e329 drained a cell, forgot its nodes and kept its controller, as the guide asks. No tenant with a quota then got a volume in any cell, and lists and purges failed. Status called the cell healthy.

**The cause.** The cell forgets its last recorder, after which none of its answers is ever confirmed. The directory and those commands still ask every cell.

**It is open.** No fix has been tried. It needs a way to retire a cell at the directory, or a refusal of that last step.

**The test.** `tenants_go_on_once_a_drained_cell_s_nodes_have_been_retired` in `scenarios::moves::drains` is expected to fail. The commands succeed while the nodes stay.
