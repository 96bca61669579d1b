# A manual for buyers and operators
<!-- Control and operation: cutting the manual from 75,000 words to under 48,000, where the rest went, and what a newcomer's walk found -->

The manual had grown with every fix. A storage engineer's trial of 0.3.1 could not tell which of its rules applied to an ordinary cell, and met words such as "credit" and "recorders" before anything had explained them.
It had 74,682 words, by `wc -w` over the pages of `docs/`, and the changelog had 10,386.

## The options

| Option | Verdict |
|---|---|
| Shorten each sentence | No. Earlier cuts had done that, and it is where the jargon came from. The pages were long because of the number of rules, and not their wording |
| Delete the finer rules | No. Most record a bug that was found, and some are in no comment |
| Move the design and the formats beside the code | Not as a whole. It would meet the count and help nobody, and a buyer does read how a store survives a fault |
| Generate the codes without their table's bars | No. It saves about 500 counted words, and no reading |
| **Keep what an operator acts on, and move each finer rule to the journal's entry on its subject** | Chosen |

A sentence stayed if somebody would buy, plan, type or decide differently for it. What moved is at the end of 47 entries, under headings such as "The rules in full". Those sections are dated, and are not kept up.

| Part | Before | After | What gave the most |
|---|---|---|---|
| Guides | 29,423 | 18,900 | The rules of disks, bounds and the directory. The concepts and the page on Ceph are new |
| Design | 21,208 | 9,900 | Protocols' rare cases, time-outs, and tables of files. The page on placement is new |
| Reference | 24,051 | 16,900 | Diaries of runs, and lists of fields that the samples hold |

Every row of the promises stayed, under new headings. One was corrected: it still said that a volume goes on by itself after a blackout, which has taken `weir go-on` or its setting since [cold starts](cold-starts.md).
The blocks that tests run from the guides did not change by a byte.

## What checking it found

Each command and flag in the manual was compared with the program's help, and all exist. A cell was then set up from the README and the guides alone. A Linux guest wrote 51 files, its disk was backed up and restored,
a node was killed and replaced, and the guest found all its files on the restored disk. The walk was by the guides' author, a model, so it shows wrong steps and not hard ones.

- `movers = 1` at the end of a spec belongs to the last node's table, and is refused. The guide now says to put it at the top.
- A backup's folder must exist, and takes none of S3's flags. The guide said neither.
- `weir status` printed its warnings below its notes on snapshots and compression, and had five columns on each node's cache. Warnings now come first, and credit and the cache are behind `--details`.

The steps for [bringing disks from Ceph](../docs/guide/ceph.md#bringing-disks-over) were run against Ceph 16.2.15 and a cell with TLS, with a template of 64 MiB and a clone in which 3 MiB had changed.
The copy was identical, and shared 60.9 MiB with its template. No test repeats that, since the tests install no Ceph. We first meant to use `rbd diff`, but a safe `qemu-img rebase` needs no script, and compares the bytes themselves.

## A wrong guess

We assembled pages from ranges of the old ones, and trusted the joins. Three of them repeated a line, and landed so for a quarter of an hour. The check of links cannot see that, and only reading did.
