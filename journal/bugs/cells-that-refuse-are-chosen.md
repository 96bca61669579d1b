# A cell that refuses is chosen again and again

**How it showed.** An independent test of backups at 7384e329 drained a cell, after which every restore and import that named no cell was refused. An independent test of mirrors drained a cell whose volume needed flash that the emptiest cell lacked. The drain never ended, although a third cell took the volume at once.

**The cause.** A restore or an import compares only free bytes, of which a drained cell has the most. A drain asks the directory, but that remembers no refusal.

**It is open.** No fix has been tried. One function should choose a cell for new data, among those that take it.

**The tests.** `restores_and_imports_pass_a_drained_cell_by` in `scenarios::backups::placement` and `a_drain_tries_another_cell_if_the_emptiest_refuses_a_volume` in `scenarios::moves::drains` are expected to fail. The commands succeed without the drain, and the drain ends if the emptiest cell has flash.
