# After a lost store and a late mount, `go-on` must be given twice

**Who found it.** An independent test of cold starts and keys at 5b947c8b. It is open, no fix has been tried, and it has no test.

**How it shows.** A blackout destroys the store of a cell with 2 copies, and one node starts without its mount. `weir go-on` says that the cell goes on, and all 12 volumes wait. Status advises the same command, and the second ends the wait. Nothing is lost.

**The cause.** The recovery begins a new term, which excuses nodes only once it is a second old. The command ends as soon as the store is validated. A node that is switched off holds the validation up for that second, and one without its disks does not.

**A fix** would not answer the command before its nodes have been excused.
