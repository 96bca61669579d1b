# Fuzzing behind the checksums
<!-- Finding out whether it is right: getting behind the checksums -->

A fuzzer cannot guess a checksum, so it never reaches the code behind one.
Our targets damage valid input and forge its checksum, and some run a whole role in the simulated world.
The first runs found two bugs, both in the metadata store.

**Problem.** Nearly all that Weir decodes is checksummed, and a fuzzer cannot guess a checksum. And a message
that decodes can still make no sense: the handler is where an index or a sum would panic.

**Chosen.** Targets start from valid input and damage it, forging the checksum where that gets further. Those
for the roles run the real role in the simulated world. That is slow (100 to 1,200 runs a second on a busy
machine, against 200,000 for the NBD request parser), but needs no hooks in the roles.

**Found**, both in the metastore, each within 30 seconds:

- A value was accepted under another key. An empty log entry decoded as a head, so the store looked rolled
  back. Refusing trailing bytes was tried first, and was not enough: the two have the same length. The
  checksum now covers the key.
- A store that had lost both its head and its turn was taken for unused, and written over. It is now unused
  only if it is empty.

Nothing else was found, in runs of 20 to 150 seconds a target. These are short runs, and say little about deep
states. As a check on `node_recovery`, the binding of slots to their places was removed: it found a wrong read
within 20 seconds.

## Ten minutes each, at 552b937

On 28 eight-core VMs, a core for each target, beside the simulator's seeds, and from an empty corpus.

| Target | Runs | Target | Runs |
|---|---|---|---|
| `nbd_requests` | 140,147,544 | `metastore` | 2,024,232 |
| `wire_frames` | 68,172,857 | `node_calls` | 553,937 |
| `wire_messages` | 20,410,823 | `node_recovery` | 479,974 |
| `nbd_handshake` | 10,666,976 | `controller_calls` | 190,338 |
| `controller_records` | 8,603,643 | `gateway_calls` | 149,696 |
| `nbd_replies` | 6,602,776 | `block_map` | failed after 11.9 million |

**Found:** a map page could hold a run that went past slot 2^20, and so on into the next extent. No extent is that long
and pages are checksummed, so only a forged page has one. It is now refused as malformed. With that fix, `block_map` ran for
ten minutes on one machine: 18,997,898 runs, clean.

**A trap.** `controller_calls` and `gateway_calls` had stopped after about 256 runs, and still ended as a success. libFuzzer's
entropic schedule spent the rest of the minute on its own lists of rare features. `make fuzz` now turns it off.

## Again, at 56a8218

`block_map` found the other half of that: a forged page with an entry at slot 2^20 - 1 and the next at the following extent's first slot. Storing it again made one run of
the two, which was then refused. A run now stays within its extent. No real extent is a quarter that long. Both halves have a test in the map's `tests.rs`.

At b4160df all twelve targets ran for ten minutes each, clean: from 167,556 runs of `gateway_calls` to 147,654,017 of `nbd_requests`.

## On the stable toolchain

An independent review found that the stable compiler can give libFuzzer its coverage, so `make fuzz` now needs neither a nightly one nor `cargo fuzz`. It also found two targets that failed
by their own mistakes. `controller_records` took a second restore to be always possible, though a forged counter may be too near its limit. `node_recovery` could overwrite a header's version
and then forge its checksum, and a node rightly refuses a later version.
