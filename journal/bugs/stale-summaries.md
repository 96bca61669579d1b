# Stale summaries counted as live for good

**Who found it.** Independent tests of sorted runs and of limits at 7384e329.

**How it showed.** A thin volume of 64 TiB had a summary of 2 MiB. In a full cell its overwrites, and then its neighbour's, got ENOSPC within minutes, while status showed almost no garbage.
And after twelve snapshots of a guest that writes parts of blocks had been deleted, a volume that needs 72 MiB used 156.

**The cause.** A flush copies the live summary into its run, with its repeat and their twins. The map counts no summary, and garbage was a share of what the map counts. So a summary that nothing needed stayed for as long as the blocks beside it.

**The fix.** An extent's summary is garbage as soon as the root names none among its births, and its size follows from the extent's shape. That is a part of [counting in stored bytes](../garbage-in-stored-bytes.md).
The other option was that no flush copies a summary. But a snapshot has no later checkpoint, and the summaries in stored runs would have stayed.

That alone was not enough. On real processes one run in four still stopped, with 93 MiB of garbage that nothing freed. That run had no trace. In the others, checkpoints of 500 slots were taken out of the reserve, which is sized for ordinary maps.
So a sparse volume's pages and summary now count towards [the room for long checkpoints](maps-outgrow-compressed-blocks.md). Three runs with the first form of that passed, and one with the last.

**The cost** is the merges that free those summaries, and for that volume about 5 MiB of free space in each copy.

**The tests** are `the_summaries_of_deleted_snapshots_give_their_room_back` and `the_stale_summaries_of_a_very_sparse_volume_give_their_room_back`. The second was not run without the fix. Two attempts to make the full cell stop in the simulator passed without the fix, since their summaries were too short.
