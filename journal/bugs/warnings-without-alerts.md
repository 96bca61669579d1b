# Some warnings of status reached no alert (P145)

An independent test of the operator's tools at c910624c found the first four of these. A test over all codes found the last.

| What fired nothing | Cause | Fix |
|---|---|---|
| A cell that the directory cannot reach or use | Only cells exported warnings | Each directory process asks the cells when it is scraped, and exports `weir_directory_warning`. That pages, as does the lack of an active directory |
| An API server's certificate | It has no metrics, and the catch-all left `certificate_due` out | The active controller exports every certificate that has been reported to it |
| A stalled repair during any maintenance | The rule was silenced outright | It is not silenced while repair has no bound, or a lost node still has data |
| Reads that hang, which got only a ticket | No rule paged for it | `WeirGuestsWait` pages for every warning that means that a volume is not served |
| `not_striped`, `node_in_maintenance`, and `disk_errors` that had mounted over days | The catch-all left them out | It leaves out only codes that another rule fires on |

`names_clash` was suspected too. The cells give that, so it had a ticket, and now it pages.

**Cost.** A failed disk or a certificate that is due gets a second ticket after half an hour. A scrape of a directory takes 2 s while a cell is silent.

**What is left.** No process knows an operator's own certificate. During maintenance, a failed disk's repair that stalls without an obstacle pages only once its bound has passed.

**Tests.** `every_warning_reaches_an_alert_in_half_an_hour` and its neighbours in `observe`, and `alerts.test.yml`.

**A new cell pages too.** A reading noted that a cell without nodes sets off `WeirCellUnusable`. That stays. The directory cannot use such a cell, and cannot tell it from one whose store has been erased while its nodes are away.

**Four waits did not page.** An independent test of the operator's tools at 4f884d3a killed three of seven recorders. A guest hung for 280 s, and the only warning, `changes_unsaved`, was in no rule that pages.
`WeirGuestsWait` now has that code, and `attaching_awaits_witnesses`, `gateway_waits` and `writes_paused`. Before an upgrade is finished, all that gateways report has the third, so a harmless report can page then.
The test is `guests_that_cannot_write_or_attach_are_a_page_within_minutes`.
