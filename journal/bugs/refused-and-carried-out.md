# A change of tenant was refused, and carried out

An independent test of the API at ab93cc0d found this.
The change waited for a paused gateway, and a detach came meanwhile. The answer was 409 with `may_have_changed: false`, and then the volume went to the new tenant.

**Cause.** The controller begins the change, and has the client ask again. The repeat failed the guard that the first try had passed. More widely, the client took any refusal to speak for all of its tries, and so did the directory.

**Fix.** A repeat of a change that has begun needs no guard. A detach returns only once that change is complete, so nothing lands after it. That can cost the detach a silent gateway's lease.

A refusal that follows another try now keeps its code, but says that something may have changed. A leader that puts a call off answers as a standby does, and a new answer needs a new format.
Counting every such answer would make each refusal uncertain wherever there are standbys. So it counts from the controller that gives the refusal, and from all others unless that one has also answered the client's last call. A broken connection always counts.
A client whose first call is a change asks a question before it, which costs a round trip where there are standbys. At first only the former leader counted, which missed one that led in between, and any during a first call.
`commands::interruptions::a_client_s_first_call_admits_that_a_deposed_leader_may_have_acted` shows that in the simulator.

**Tests.** In `real::api::late_requests` they are `a_detach_waits_for_a_change_of_tenant_that_has_begun` and `a_refusal_after_an_earlier_try_admits_that_something_may_have_changed`.
