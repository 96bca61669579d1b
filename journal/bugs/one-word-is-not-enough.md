# After a lost store and a late mount, `go-on` had to be given twice

**Who found it.** An independent test of cold starts and keys at 5b947c8b.

**How it showed.** A blackout destroyed the store of a cell with 2 copies, and one node started without its mount. `weir go-on` said that the cell goes on, and all 12 volumes waited. Status advised the same command, and the second ended the wait. Nothing was lost.

**The cause.** The recovery begins a new term, which excuses nodes only once it is a second old. The command ended as soon as the store was validated. A node that is switched off holds the validation up for that second, and one without its disks does not.

**The fix.** A term that is too young to excuse a node tells the command to wait, and the command repeats its word. That costs up to a second.

**The test** is `one_word_is_enough_after_a_lost_store_although_a_node_has_started_without_its_disks`.
