# A late request of the Cinder driver took a running guest's disk

An independent test of the platforms found this at 4c34823a, with Cinder 29's own API, scheduler and volume manager. An API server paused with a detach in hand. The driver finished at another server, the guest was attached again on that host, and the first server then ended the new attachment.

**Cause.** The driver took "safe to repeat" for "safe to arrive late". Hardly any request named the state that it was meant for.

**Fix.** `volume.py` makes every request that changes an existing volume, and adds the identifier and the revisions of its last look. If Weir says that they are outdated, it looks and decides again.

Guards alone were not enough. If a detach is given up at all servers, the next attach finds the attachment and changes nothing, so the old revision still holds. The same goes for a retype back to what the volume still has.
So whoever relies on what it finds first raises the revision, by detaching a key that nobody has.

An independent test of the clients and drivers at 1809a7e9 read that a detach from all hosts, once it had been held up, looked again and ended a newer attachment too. If a record has appeared since the call was sent, it now ends only the hosts that it had known.

**Cost.** Most calls make one to three more requests. A creation has no revision to name, so a late one is stopped [by Weir itself](late-unguarded-requests.md).

**Tests.** In `drivers/cinder/tests/test_races.py`, those with `late` or `given_up` in their names hold requests back, and deliver them afterwards.
