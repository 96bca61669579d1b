# An import spends the credit of an outage

**How it showed.** An independent test of backups at 7384e329 killed the controller during an import. The gateway had 902 MiB of credit, and the mover fetched about as much in 15 s. The imported volume's reads then hung, and so did an ordinary guest's writes of 40 KiB a second.

**The cause.** Without a leader a mover goes on with hydrations, since guests wait for those. But it also goes on with their background copy, which draws on the credit of the guests' gateway.

**It is open.** No fix has been tried. Without a leader, only what guests wait for should be fetched, and no supply should be logged on credit.

**The test.** `guests_go_on_without_controllers_beside_an_import` in `scenarios::backups::turns` is expected to fail. If the import has ended first, both guests go on, with a quarter of the credit.
