# A demotion that had been given up took a running guest's disk

**How it showed.** An independent test of clients at 7384e329 held up a request to demote, attached the volume again, and let the request go on. It ended the guest's attachment.

**The cause.** The subject of the request was the mirror's identifier, so no change of its volumes outdated its tag. The other disks of a new mirror and the volume of a cancelled restore had the same gap. With several cells, the directory never heard of a mirror's command.

**The fix.** The API server looks the volumes up, and takes a turn for each with the same tag. Before a change it checks all of them, and uses the earliest of their stamps, which any later command voids. A controller counts the volumes among the call's subjects, and the command line shows their names to the directory.

**Other options.** A list of subjects in one call would save calls. But it needs version 12, and the gap would have stayed until the upgrade was finished.

**The cost.** Such a request makes one more look, and three more calls for each disk.

The test is `a_request_about_a_mirror_and_one_about_any_of_its_volumes_outdate_each_other`.
