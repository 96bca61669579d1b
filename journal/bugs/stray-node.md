# One stray node of another cell stopped all writes and repairs (M10)

**How it showed.** An independent review found it at 6ad5a2e. A node was pointed at a healthy cell without its disks being erased. The cell granted and repaired nothing for as long as that node ran.

**Cause.** Any caller that knew another store was taken as a sign that this store was empty or wrong.

**Fix.** That sign counts only until a node that the store has on record shows that it knows this store, provided that the cell has ever had a volume. After
that the stray is only turned away, and status names it. An empty or wrong store has no such node, and gets the same diagnosis as before.

**Test.** `a_stray_node_of_another_cell_is_turned_away_and_stops_nothing`.

**Cost.** None in formats. A stray still holds up a new term until its first own node has called, and a cell that has never had a volume.

**What failed.** Nothing was tried and given up.

**An independent review** read the fix for an empty or wrong store on which a new node registers first, and found that the true nodes are then only turned away, with their pieces kept.
