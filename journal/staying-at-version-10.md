# Staying at version 10
<!-- Finding out whether it is right: why the fixes of 0.3.1 have no new format -->

**Problem.** About ten remnants of the bugs at 4c34823a were first thought to need a new stored format. A release runs only beside the version before its own, so version 11 would make every cluster of 0.2.0 upgrade twice.

| Option | Verdict |
|---|---|
| Raise the version | Rejected. A cluster of 0.2.0 has no recorders, and would get the last fixes only after two upgrades. Mixed releases had ten of the 95 bugs, so each upgrade is a risk of its own |
| Store new records within version 10 | Rejected. A controller of 0.3.0 refuses a store with a key that it does not know, so nobody could go back |
| Announce 10 to 0.2.0 and 11 to others | Rejected. Every rule about neighbouring versions would get a third case |
| **Derive the state from what is stored, or ask those who have it** | Chosen. It needs only [new calls](upgrades.md#a-call-that-needs-no-new-version), which are stored nowhere |

None of those remnants loses an acknowledged write within the policy. Each that is still open says in its own file what it would have to store.
