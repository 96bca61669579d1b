# Fuzzing behind the checksums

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
