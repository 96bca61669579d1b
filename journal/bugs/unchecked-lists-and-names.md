# One list took gigabytes, a gateway's name forged log lines, and a tenant's admin could not attach

Independent tests of the roles found this at 4c34823a.

**Cause.** Repeats in a list were each answered, names were checked only for length, and the version came only with status.

**Fix.** Lists are bounded as they are decoded, and repeats are dropped. Control characters are refused. The version has its own call.

**Test.** `real::api::one_step` covers it.

## Long replies

A whole list was still made in one step, and a caller could ask for thousands at once. Each reply was held until the store had confirmed it. A list beyond a frame's 64 MiB could not be sent at all.

**Fix.** A list is made in parts of 4,096, and commands fetch one part at a time. An older caller gets the whole, with a pause after each part. A caller for whom 16,384 items are being held is told to ask again.
The parts go by identifier. The API's pages go by name, so they would miss a volume that is renamed between two, and a deletion would take that for gone. A rollback gives a higher identifier, so it hides nothing either.

**Cost.** A list of several parts is not of one instant. It can show a name twice, if that passes to another volume meanwhile. The reply to an older caller is still sorted and encoded in one step.

**Tests.** `commands::long_lists`, in the simulator.
