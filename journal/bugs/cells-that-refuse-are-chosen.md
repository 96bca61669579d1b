# A cell that refused was chosen again and again

**How it showed.** An independent test of backups at 7384e329 drained a cell, after which every restore and import that named no cell was refused. An independent test of mirrors drained a cell whose volume needed flash that the emptiest cell lacked. The drain never ended, although a third cell took the volume at once.

**The cause.** A restore or an import compares only free bytes, of which a drained cell has the most. A drain asks the directory, but that remembers no refusal.

**The fix.** `weir_commands::spread` now chooses for volumes, restores, imports, standbys and drains, among the cells that offer room. An offer says how much flash is left. Data that a mover brings goes to a cell in which all of it fits, or else to the one with the most free bytes.
A cell can refuse for reasons that no offer shows, such as a reservation. So the directory also remembers which cells a drained volume has tried, and takes the others first.

**What it costs.** Each refused try closes the volume for a moment, and the next comes after 30 s. A new directory forgets the tries.

**The tests** are `restores_and_imports_pass_a_drained_cell_by` and `a_drain_tries_another_cell_if_the_emptiest_refuses_a_volume`. Both failed before.
