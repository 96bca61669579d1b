# Damage under a hydrating guest went unreported

**Found by** an independent test of backups at 7384e329.

**How it showed.** A guest got EIO for a missing pack, and 45 s later neither status nor the shipment knew.

**The cause.** The mover noted a fault only after it had passed over the whole volume.

**The fix.** It notes the first damage that a guest or the copy meets, and a later success no longer clears that.

**The cost.** `--wait` fails sooner. The warning stays until the copy has reached the end and tried again, also if the damage is mended before.

**Test.** `status_warns_of_damage_as_soon_as_a_guest_has_met_it`.
