# A running guest's disk was rolled back, or became another tenant's
<!-- Volumes: a restart of the gateway made a volume look unused, and a freed name led a guest to another's volume -->

Both took only plain use of 0.3.1, and were seen with QEMU on real processes.

**The rollback** (3 of 3 runs). After its gateway's restart, an idle QEMU connects only at its next request. The controller dropped the uses of a gateway that joined
again, so a rollback 2 or 30 s later was accepted. The guest then read older bytes, with no error.

**The name** (4 of 4 runs). A volume was renamed, or deleted by force, under a QEMU that had the URI which `volume create` had printed. Another tenant took the name.
At its next reconnection the guest read and overwrote that tenant's volume.

**Fix.** [Uses and names](../uses-and-names.md) has it. `real::uses` has both scenes with QEMU.
