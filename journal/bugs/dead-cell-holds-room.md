# What waited for one cell held up the others (P52)

**How it showed.** Independent testers of the clients and of the operator's tools found it on real processes, in three forms. One cell's controller was down in each.

| What waited for that cell | What a volume of a healthy cell saw |
|---|---|
| 128 MiB of one tenant's requests, or 512 MiB of anybody's | Its next request of over 64 KiB hung until the cell was back |
| Eight handshakes of one tenant | That tenant's handshakes took a minute |
| Claims of 120 TiB of volumes | Its first write took 30 s, if it had 1 TiB or more |

**The cause.** Each waits without a limit, and kept its share of something that all cells of the gateway drew on.

**The fix.** Each is now counted for its cell. A tenant that has little in flight in a cell may go on there, and each cell is assured of 32 MiB (`gateway/budget`).
A tenant has eight turns for each cell and each kind of question (`gateway/discovery/turns`). Each cell has its own capacity for every class of background work, which also covers cleaning and snapshots (`gateway/scheduler`).

**The tests** are in `scenarios/dead_cells.rs`, and `a_tenants_clients_that_wait_for_one_cell_hold_up_none_in_another`.

**What it cost.** Two more counters for each request, which has not been measured. A gateway's bound rises by 32 MiB for each further cell, and that on its background work is now for each cell.
While a tenant's share is held by a dead cell, its other cells get 4 MiB each.

**Rejected.** A time limit on a turn. One tenant's waiting lookups could then use up the gateway's connections to the controllers.

## What a second tester found

- **Forwarded requests** had one room for all cells too. Each cell is now assured of 32 MiB there as well (`requests_that_were_forwarded_for_one_cell_leave_room_for_those_of_another`).
- **A question that only the directory could answer** kept its turn while that was down. Such a question now gives up its turn after 1 s, and asks again in a queue of its own (`a_tenants_clients_that_wait_for_the_directory_to_deny_a_name_hold_up_no_others`).
  Many that begin at once still delay a newcomer by 1 s for each eight. The search for a renamed volume's attachment does the same after 0.3 s.
- A third tester found that this cut short the wait for a silent cell's word, again and again. Once a cell has said that it has the name, the rest is no longer timed.
