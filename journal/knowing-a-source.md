# Knowing an import's source
<!-- Volumes: how an import tells its source from any other disk, by its contents, and what can go unnoticed -->

An import knew an export by its size, and an image by its size and its tag. That was wrong both ways. [Another disk passed for the source](bugs/import-mixed-two-disks.md), and [the source itself was refused](bugs/unchanged-image-was-lost.md) once it had been touched.

The hard case is a **sibling**: a disk from the same template, of the same size, that differs in a few places. Only reading all of both tells them apart, and the guest is to start at once.

## The options

None but the last was built, so the verdicts are reasoning.

| Option | Verdict |
|---|---|
| Read all of it before the volume is made | Nothing could go unnoticed, but the guest waits for hours. The recipe with `qemu-img convert` does that |
| Samples alone | A sibling that differs elsewhere passes, at any time |
| A sum of what has been copied, compared after each break | It costs nothing while nothing happens. But each failover of the controller ends the lease, and guests would then wait until all that had been copied was read again. A sibling that differs only in what is left passes |
| The same, and a second reading at the end, for changes that give no sign | It reads everything twice too, and finds a mixture only when the volume holds it |
| **Read it through first, beside the guest, and then take only what matches** | Chosen |

## How it works

- **Samples** are about 2 MiB: the start and the end, 48 places in between, and the start of each partition, also 1 MiB in, where LVM's first volume begins. Disks that have each been mounted differ in their superblocks. The samples are compared whenever the source is opened.
- **The survey** reads the source once, as fast as that gives it, and writes nothing. The cell keeps a checksum for each of up to 2,048 **stretches**, which is 32 bits of SHA-256. The command itself surveys for up to 2 s, so a small image is known whole before its volume exists.
- The copy begins after the survey. It and the guests get a chunk only if it matches. A mover keeps each chunk's checksum in memory, and a new one first reads the chunk's whole stretch.
- **A guest that is ahead of the survey** is served from a disk that has been recognized. Its chunk's checksum is kept, and the survey must find the same.
- To **recognize** a disk, the mover compares the samples, those early chunks and the stretches so far. It does so after each new connection, and whenever an image shows a tag that it has not seen. So a tag is only a reason to look. Where there are no tags, the samples follow each early read.
- Any difference stops the whole import, and not only that stretch. Otherwise a survey that had met two disks could be satisfied by one after the other.

`--again` compares the samples and the stretches that its own 2 s reach, and changes only the URL. With `--force` it forgets the checksums. That is for a disk that has been rescued from bad sectors, and for an import from before the upgrade.

## What can go unnoticed

Once the survey has ended, no other bytes get in, but for a chance of 1 in 4 billion for each stretch that differs. A stretch that could not be read in the survey, nor again at its end, has no checksum, and is treated as if the survey had not reached it.

Until then, it takes a disk of the same size that agrees in every sample:

1. **It also agrees in all that has been read so far.** The volume then becomes that disk, whole and unmixed, with no error. It is the wrong disk, and nothing that Weir has seen could say so.
2. **It differs only in what the mover does not compare again.** Recognizing stops after 10 s, since guests wait for it. It is not done at all if the disk changes with no sign: in place beneath an export, or with the same tag or none. A guest that is ahead of the survey can then read the sibling's bytes. The copy finds the difference, and the import is not called done with either disk. Only `--force` ends it, or taking the source away once the guest has written all that is missing, or exchanging the disks again at just the stretch where the copy stopped.
3. **It differs only in what the cell has not been told.** A mover that dies, or loses its lease, forgets the early chunks of its last second, of an outage of the controllers, and beyond the first 512. A sibling that differs from the source in those alone, and in what has not been read, gives a mixture with no error.

Until `weir upgrade finish` the cell cannot keep checksums. A mover then compares only with what it has read itself, and a source that it opens must have the first size and tag.

## Why the first case stays open

The only sign of such a sibling is an image's new tag, and an export has none. We looked at refusing every new tag until the survey has ended, and did not build it. An image that is touched, put back or served by two web servers gives exactly the same sign, with the same bytes in all that has been read. So the rule would bring back [errors for a sound source](bugs/unchanged-image-was-lost.md) for the whole first pass, to catch a source that has been exchanged against the guide.
Two tests show that no rule can have both. `a_large_image_is_not_mixed_with_a_sibling_that_comes_before_it_has_been_read_through` ends with the right image under a new tag, and must go on. `a_sibling_that_differs_only_where_nothing_has_been_read_is_noticed` shows a mover the same, and must stop. Only reading all before the volume exists tells them apart, which `qemu-img convert` does.

## The cost

- The source is read twice, but for its zeros. Where the source or its link is the limit, an import takes twice as long.
- The command takes up to 2 s longer, and a guest's first read beyond what that has surveyed waits about as long again.
- After a change of mover or leader, what is left is read three times if the disk is over 2 GiB. A guest's first read in a stretch then waits for all of that, which is 20 MiB of a disk of 40 GiB, and 512 MiB of 1 TiB.
- A bad sector in a sample makes the whole source unusable, and one that comes after the survey can cost its whole stretch. A rescued copy then needs `--again --force`.
- A source that is lost during the survey has given the volume only what its guest has read.
- The record and each of the mover's calls grow by up to 16 KiB for an import. The mover keeps 4 MiB for each TiB of data.

The rules for holes have not changed, so [the model](hydration.md#damage) has not either.
