# A model of sealing, fencing and takeover

The simulator samples orderings, and the ones that break a takeover take ten particular steps. `weir-model` goes
through all of them for one extent, calling the gateway's own `find_end`:
`cargo test -p weir-model -- --nocapture`. Two copies of three slots have 74,190 states, three copies of two
slots 1,544,517, and no promise breaks in any.

| Planted flaw | What breaks | How |
|---|---|---|
| Seal at the shortest copy | A seal keeps what was acknowledged | A copy is wiped after the acknowledgement, and answers 0 |
| Appends after a restart | Nothing is acknowledged beyond the seal | The one fenced copy restarts, and so forgets its fence |
| Every copy fails | A seal keeps what was acknowledged | With all copies written off, the end is 0 |
| Seal while a silent copy is short | Some copy has every sealed slot | The only copy that had the last slot fails |

The last row is the one to remember. One witness is enough to find the end, and to stop the old owner. It is not
enough to serve from: the witness may hold slots that were never acknowledged and are nowhere else, and once a
reader has seen them they must not vanish. A successor has to mend every copy that is not written off, or give
those slots their full count some other way. Acknowledged slots are safe either way.

Leases, the order of several open extents, and the replay are not modelled. They are the simulator's to check.
