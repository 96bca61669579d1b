# A tenant could tell another's name while its cell was down (S9)

**How it showed.** An independent review killed a cell's controller. A tenant that asked for an unknown name was refused at once, and one that asked for another tenant's volume there was left to wait.

**Cause.** The directory found the name, and only the cell knew the tenant.

**Fix.** A volume list gives each name's tenant, and a gateway tells the directory for whom it asks. The directory treats another tenant's name as an unknown one, also while it has yet to hear a cell.

It must never deny a volume to its own tenant (W8), so it must know of every change. A cell now changes a tenant only with a permit, and the directory notes the new tenant before it sends that.
Any later list, of this term or another, either voids the call or shows the change. A cell that has stood alone asks to be listed again.

Two things at the gateway gave the name away too. It remembered a name's cell for all tenants alike, which delayed the refusal by half a second. And one that started in the cell that was down
did not know the cluster's version, so it now joins other cells until one has answered.

**Tests.** The last two of the real [`tenants.rs`](../../crates/weir/tests/real/security/tenants.rs), and [`hidden_names.rs`](../../crates/testing/sim/tests/scenarios/cells/hidden_names.rs).

**Cost.** Version 9 adds two calls and a field of the volume list. A change of tenant costs two volume lists, and a cell that has a directory refuses one from anybody else. The directory holds each name a second time.
A cell whose names are unchecked is listed every second.

**Limits.** A cell of version 8 does not tell its tenants. If a cell fails during a change, both tenants wait.

**Rejected.** Refusing after a time-out is W8 again. Having unknown names wait too would let one cell hold up every mistyped name.
