# A retired cell stopped tenants in all others

**How it showed.** An independent test of mirrors at 7384e329 drained a cell, forgot its nodes and kept its controller, as the guide asks. No tenant with a quota then got a volume in any cell, and lists and purges failed. Status called the cell healthy.

**The cause.** The cell forgets its last recorder, after which none of its answers is ever confirmed. The directory and those commands still ask every cell.

**The fix.** A cell that has no volume, and whose nodes have all been forgotten, lets its store alone count. It has no data left that a lost change could harm, and it takes no new volume without nodes.

**Other options.** To refuse the last `node forget` would not help, since that node has been stopped by then. To remove the cell from the directory would free its controllers too, but cells are numbered by their places, and the cell alone knows where its volumes' old identifiers have gone.

**What it costs.** A retired cell's store is no longer protected by copies. If it is lost, the cell counts as gone for good.

**The test** is `tenants_go_on_once_a_drained_cell_s_nodes_have_been_retired`, which failed before. It also restarts the controller and the directory.
