//! Turns a stopped node's journal into one as version 8 wrote it: marked by the device's identity, and without a receipt.

use weir_core::checksum;

use crate::rig::Rig;

const SECRET_OFFSET: usize = 37;

pub fn identity(rig: &Rig) -> Vec<u8> {
    rig.flash().read(20, 8)
}

/// Returns zeros if the journal has none.
pub fn secret(rig: &Rig) -> Vec<u8> {
    rig.flash().read(SECRET_OFFSET as u64, 8)
}

/// Gives another mark to every frame that has this one. A prefix ends in its own checksum, so this does not change the
/// checksum of a slot in which it lies.
pub fn change_marks(rig: &Rig, from: &[u8], to: &[u8]) {
    for offset in rig.flash().find(from) {
        let mut prefix = [to, &rig.flash().read(offset + 8, 12)].concat();
        prefix.extend(checksum(&prefix).to_le_bytes());
        rig.flash().overwrite(offset, &prefix);
    }
}

pub fn take_secret_away(rig: &Rig) {
    let (secret, mut label) = (secret(rig), rig.flash().read(0, 508));
    label[SECRET_OFFSET..][..8].fill(0);
    label.extend(checksum(&label).to_le_bytes());
    rig.flash().overwrite(0, &label.repeat(16));
    change_marks(rig, &secret, &identity(rig));
}
