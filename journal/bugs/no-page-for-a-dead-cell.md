# No alert paged when all the controllers of one cell were down (R12)

**How it showed.** An independent review gave the rules two cells, one of whose controllers stopped. After 45 minutes nothing had paged.

**The cause.** A dead cell's series are gone, and `absent` is false while any other cell has one.

**The fix.** The alert also fires for each `cell` that has targets and no controller that answers.

**The tests.** `an_alert_pages_when_all_the_controllers_of_one_cell_are_down`, and a case in `alerts.test.yml`.

**The cost.** A target that belongs to no cell, such as a directory, must not be given a label `cell` of its own.
