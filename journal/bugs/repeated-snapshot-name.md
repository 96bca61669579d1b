# A reader's repeated name still stalled the controller

An independent test of the API at ab93cc0d found this.
One command named a template of 2,000 clones 99,000 times, and took 22 s of the controller's only thread.

**Cause.** [The first fix](unchecked-lists-and-names.md) dropped repeats from `ListSnapshots` alone. `FindSnapshots` made a report for each, and each report walks the clones.

**Fix.** It makes one report for each snapshot, and copies that. Dropping the repeats was rejected, since callers match the reports to their names by position.

**Test.** A unit test in `controller/versions/reports.rs` counts the reports that are made.
