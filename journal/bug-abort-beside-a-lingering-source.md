# A repeated abort took the running guest's disk

Independent tests of known limits found this at 4c34823a.

**Cause.** A client of any older attachment counted as the guest.

**Fix.** An abort must name a target that may be connected. Always requiring the name was rejected, since it breaks more scripts. So an unnamed repeat can still hit a guest that is between connections while its old source lingers.

**Test.** `real::migrations` covers it.
Two of its tests aborted a connected target without naming it. One now expects the refusal and then names it. In the other the target hangs up first.
