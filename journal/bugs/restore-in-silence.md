# A restore served older bytes, with no error

## The problem

Six volumes took 100 op/s each for two minutes after a backup. Then etcd was erased, and the backup restored.
A checker that knew every write found 6 to 15% of all blocks to be older bytes, and no request had failed.

Version 9 noticed a loss only if a piece that the backup named had gone. A write that went to an extent which was opened
later left no such trace. The manual said that those writes were lost, but nothing said so to the guest.

## Options

| Option | Verdict |
|---|---|
| Find the volumes that were written, by the tags in the pieces that the backup does not know | A piece that has been cleaned away leaves no tag, and a node that is away shows none. An absence of tags proves nothing |
| Doubt only the volumes that had an owner in the backup | An idle volume can have been opened and written since |
| **Doubt every volume, unless the nodes have seen no later state than the backup** | Chosen. Nodes already keep the version behind every confirmed command and every extent that they took. It needs no new record on them |

A volume in doubt is granted to no gateway, so its requests fail, and the controller ends none of its open extents.
The doubt is in the volume's record, and outlasts failovers. Once the loss is accepted, no node vouches for the backup's open extents,
since a copy that has been cut or deleted since looks as if it had never been longer.

## What that deleted

All of these served to tell, volume by volume, that nothing had been lost, or to lose less: found stripes, their provenances on the nodes,
the nodes' account of deletions, the special end of a log after a restore, and the guard for writes beyond a restored size.
That is about 900 lines of product code. An extent that has been encoded since the backup is now lost to it, as a cleaned one always was.

## With recorders

A restored store now catches up from the [recorders](../../docs/design/recorders.md), so the doubt is only the last resort. With the doubt alone, the checker's run gave no wrong answer,
and no block at all. After `accept-loss` for the six busy volumes, 11.5% of all blocks were older bytes.

## Wrong turns

- The rule that a backup is whole if no node has seen more was right only while witnesses synced the version of every command. Recorders took that over,
  and eight scenarios then served from a backup that lacked a confirmed creation or growth. The rule now holds only at version 9.
- A first version put the backup's list of terms into its file, so that a version from an earlier term could be recognised. Version 9 could not
  have read such a file, and the only gain was for a node that had missed the backup's whole term. Such a node now casts doubt, which is safe.
- The first read after an acceptance failed in three scenarios. Several slices of a recovery ask whether the loss is accepted, and only one question
  is sent. The others took "not yet answered" for "no", and failed the waiting requests. They now wait for the answer.
