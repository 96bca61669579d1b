# After a restore, one encoded extent hung its whole volume (M12)

An independent review restored a backup that named the copies of an extent after the checkpoint, which had been encoded since. The replay could not read it, and was repeated for ever.
No request was answered, and no command could end that.

Nobody can tell which blocks were written there, so no block can be served as it is. Requests now get an error at once, and status says what to do. After
[`weir volume accept-loss`](guessed-log-end.md) the replay leaves out the slots that no piece has, keeps all others, and takes a checkpoint.

`a_volume_whose_sealed_log_has_been_cleaned_since_the_backup_gives_errors_until_that_is_accepted` shows it. The fix costs nothing otherwise.

## Finding the stripe

If the extent with the checkpoint itself had been encoded, there was nothing to go on from, although all its slots were on the disks. No piece said which extent it was of.

The controller now tells each piece of a new stripe its **provenance**, once the stripe has been checked and the switch is durable. A restored store asks for the provenances of the pieces that it does not name,
and switches each extent that cannot be read to its stripe (`controller/state/found_stripes`). That brings back data as well as checkpoints.

- A provenance names the oldest piece that the stripe replaced. Two restores of one backup give out the same extent numbers, but not the same piece identifiers.
- It comes from the controller and not from the job's worker, so a stripe that failed its check never has one. A place that two nodes claim is left empty.
- Pieces that are not found are listed as missing on other nodes, and are repaired.
- An extent that is open in the backup is switched only after `accept-loss`, since [a takeover may have moved its tail](restore-serves-old-bytes.md#a-tail-that-a-takeover-has-moved).
- `weir metadata finish-restore` spares such pieces for as long as their extent may need them.

The tests are in `found_stripes.rs`. The older tests of a loss now clean their extents, since encoding no longer loses them.

**What it cost.** Version 9 has a new call, a new field in `SealAndDelete`, and up to 18 more bytes in a piece's record. An encoding can cost each of its nodes one more commit, and a node keeps about 20 more bytes of memory for each piece.

## What is left

A stripe has no provenance if it was made at version 8, if the controller failed just after the switch, or if it lies on a spindle whose table was too full. Nor has a piece that has been rebuilt or moved.
And a checkpoint that has been cleaned is on no disk. Its volume gives errors, so
`the_older_blocks_of_a_volume_whose_checkpoint_is_gone_are_read_once_the_loss_is_accepted` is expected to fail.

**An attempt that failed.** After `accept-loss`, the recovery began with an empty map and replayed the tags of every log extent that was left. That test then passed, but
`a_block_that_was_overwritten_beside_a_checkpoint_that_is_gone_never_reads_as_older_bytes` read older bytes, so the change was not kept.

**Why no rebuild from tags can do better.** The two tests differ only in which blocks were written to the extent that is gone. The pieces that the backup names and that are left are the same.
So whatever serves block 0 in the first serves bytes in the second that the backup knew to be replaced. That holds for every block, including those with no tag left, which would read as zeros.
A cleaned extent's trims are nowhere. Nor can an operator's acceptance confine the harm to the lost extent, as it does for a
log's tail. Extents that were cleaned before the backup have left only the cleaner's copies, and their tags do not say whether they are older or newer than a block in the log.

An independent review of the fix found that an acceptance could outlive its occasion, which is [mended](guessed-log-end.md). It read the replay for slots left out unasked, and found none.

**Keeping what the last backup names** was weighed and not built. It is the only known way to cover cleaning.

- A checkpoint is more than its summary. Its pages lie among the data in any extent of the log, and room is freed only by whole extents. So a busy volume would keep most of what it had, and trims would give nothing back.
- A backup only reads the store, and may be taken with no controller running. It would have to write to the store that it is meant to save, and a copy of etcd's own would hold nothing back.
- A full cell would have to give those pieces up, so it would still be no promise.

## A trim whose leaf is gone

An independent tester of the operator's commands met the hang again on real processes. A guest had trimmed a range just before the backup, and the extent with that range's old leaf of the map was cleaned afterwards.
The replay needs the leaf to enter a trim. After `accept-loss` it only left out lost slots of the log, so it failed again and again, and requests waited. The last writes of a log that lacks a copy need their leaves too.

The replay now also goes on without lost pages, once the loss has been accepted. Writes wait in the map for their leaf, as they always could. A trim is entered wherever there is a leaf. Elsewhere it only drops
the earlier writes of the tail, so its blocks give errors like that leaf's others. A replay that still fails after a restore now fails the requests too.

`a_trim_whose_leaf_has_been_cleaned_since_the_backup_costs_only_the_blocks_of_that_leaf` and the test after it show it. No format has changed.

**What is left.** The blocks of a lost leaf give errors even if a trim has covered them all, since nothing says which extents to count them out of.

### If the leaf returns

The author of that fix noted that such a trim was forgotten, and the simulator then showed it: once the leaf's stripe had been found on nodes that came late, the trimmed blocks read their old bytes, although the trim's record had never been lost.

The trim now waits in the summary, as writes do, and is entered before them if the leaf is ever read. `a_trim_that_was_replayed_without_its_leaf_holds_when_the_leaf_returns` shows it.
It cost a new field in the summary at version 9, which only such a volume writes.
