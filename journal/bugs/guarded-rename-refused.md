# A guarded rename was refused although it had worked

Seed 10 with `--commands` found this at 1809a7e9. A rename that gave the settings' revision could not be saved at once. The client sent the call again, and got `volume_changed`.

**Cause.** The revision was checked before the request was recognised, and the first try had raised it.

**Fix.** A repeat is recognised first. That costs nothing.

**Test.** The third in [`interrupted_commands.rs`](../../crates/testing/sim/tests/scenarios/metadata/interrupted_commands.rs).
