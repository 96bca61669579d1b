# A moment of errors left an import without checksums

**Found by** an independent test of an operator's tools, during the work on 0.5.0.

**How it showed.** An NBD export gave errors for 0.2 s during an import's first pass. When the source was changed later, against the guide, the volume became a mixture of both disks, and the import was called done.

**The cause.** A failed read of an export was not repeated, so the survey raced through 110 MiB in that moment. It never returned to a stretch that it could not read.

**The fix.** A read of an export is repeated for 2 s, as one of an image was. The survey ends by reading once more each stretch that has no checksum.

**The cost.** A guest waits 2 s for the error of an export's bad sector, and each such sector slows the survey twice. A stretch that fails both times still has no checksum.

**The test.** `a_stretch_that_has_given_errors_for_a_few_seconds_still_gets_its_checksum` in `scenarios::backups::imports`.
