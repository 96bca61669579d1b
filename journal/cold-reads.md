# Reading cold extents
<!-- Space and redundancy: how a name is found in a cold extent with one call to a node, and what the first design missed -->

With [sorted runs](sorted-runs.md) most of a volume lies in cold extents, and the map says only where a block was born. A naive reader would take
three calls for each block: the directory, an index page and the slot. The main job can afford one for each request.

## The design

| Part | Where, in `engine` | What it does |
|---|---|---|
| The table | `extents/rectangles` | Says which extent answers for a name. It learns from the grant, from the news of commits, and by asking |
| The lookup | `fetch/cold` | Reads directories and pages, and tries the twin of any slot that has one |
| The cache | `fetch/index_cache` | Keeps them for a thread's volumes, in up to half of `--map-cache` |
| Spans | `read/spans` | Turns the names of a request into rows of slots. Neighbours in one extent are one read, wherever they were born |
| Upkeep | `read/upkeep` | Keeps the index of hot blocks on flash, and frees the flash of dead ones |

**The writer keeps the index that it has made.** A commit hands the packer's last slots to the cache, so no reader waits for the index of a flush or a merge.
A clone on another gateway reads the new directory when it hears of the commit, if the sources had hot blocks.

**An evicted page leaves the places of its hot blocks,** which take 24 bytes each.

| How to remember the places of hot blocks | Verdict |
|---|---|
| In the map's excerpts, beside the locations | Every merge would have to find and change them, and the map would know of moves again |
| A table of its own, by block | The same, with one lookup in a hash table for each entry of each output |
| Excerpts of pages, with marks that reads set | A merge makes new pages, which have no marks |
| **Excerpts of pages, chosen by the read counts** | Counts go by address, so they outlast every move, and a read sets nothing |

**News may come in any order.** An output is opened after its sources have been committed, so of two cold extents that overlap, the one with the higher number is the newer.
That makes late news harmless. An answer of the controller overrules even that, since a store that was recovered may lack a commit, but only if the table has not changed since the question.
A reader's question never removes an extent of the volume's own log, of which the controller may not have heard yet.

**A failure names the slot that failed,** and not the birth. So the rules for retries and for lost slots are those of the log. A name that an index lacks is one more such failure.

**A survey goes by where a name is now.** It first learns of every cold extent, because a clone with a stale table would give up a block that has been copied elsewhere.
A page of the index that is harmed together with its twin counts as lost even while this owner has it in memory.

## What the simulator found

| Fault | Cause | Now |
|---|---|---|
| After a restart, 16 of 20 hot blocks took a seek | The owner had their index in memory since the flush, so no node knew that it was hot | When a granule's count doubles, its page and directory are promoted, once in a half-life |
| A new owner lost the heat of the blocks that it overwrote, and their slots stayed on flash | It did not know their slots | It asks once in a half-life which slots of the extent's index are on flash, and reads only those |
| A survey called a block safe that gave errors | The last blocks may share a slot with a summary, and that slot has a twin. Only the survey counted it | Reads use it too |
| One lost page of the map stood for all that were born in its slot | In a cold extent they part ways | It does so only while they are where they were born |

For the second we first thought of reading the index page of every block that is overwritten. Under uniform writes to a large volume that is a seek for each write, or 470 ms for each MiB by calculation.

## What is not done

- An overwrite frees a slot on flash only if the blocks that have just died in a row fill it. Other slots of compressed blocks stay until they are evicted.
- The cache does not move with a volume to another thread. The first read of each page there takes a call to flash.
- A slot holds several blocks or pages, so one that is lost takes them all. A small volume's whole map may share a slot with its last block.

## Replaced tests

All are scenarios of the simulator.

| Test | Change | Why it is as strict |
|---|---|---|
| All that use `Ledger`, `false_slots::contents`, and the data of `large_requests` and `long_reads` | A block is random, but for its label | It compressed to nothing, so that one bad slot took the whole volume, or a forgery found no block. `cold_reads` has a lost slot of compressed blocks |
| All that use `first_extent_nodes` | It is the first cold extent once there is one | Numbers of the log sort first, so it had become the extent of the last checkpoint |
| `a_lost_slot_comes_back_after_its_extent_has_been_encoded_and_squeezed`, `a_squeezed_extent_of_few_slots_keeps_one_of_its_bitmaps`, `a_read_that_finds_one_extent_after_another_moved_reports_no_loss` | They run at version 10, and the first two order the squeeze themselves | Only that version encodes and squeezes. `cold_reads` has a clone that misses the news of flushes |
| `a_stripe_with_too_few_pieces_holds_up_no_drain_no_maintenance_and_no_squeeze` | It ends with `no_flush`, and waits for a flush | That is the work which has replaced squeezing |
| `a_lost_block_within_which_the_volume_ends_is_mended_by_an_overwrite_or_a_trim` | Its log is not flushed | The block is in a slot of its own, as it was. Otherwise the test rots the summary and its twin too |
| `a_slot_that_returns_without_its_signature_stays_lost_until_an_operator_has_it_signed` | It spoils the tag from byte 8, and not from 5 | In a cold slot, bytes 5 to 7 are its number and no signature |
| `a_stream_of_writes_moves_from_node_to_node_and_passes_through_their_flash_only_once` | It looks only at extents of the log | Those are what the stream writes |
| The four that use `tiering::hot_stripe` | Extents have 256 slots, and not 64 | Reads, writes, seeds and limits are the same. With 64, indexes and the recorders' copy of the metadata took so much of a cache of 106 slots that the hot blocks did not fit in 7 of 32 seeds |
