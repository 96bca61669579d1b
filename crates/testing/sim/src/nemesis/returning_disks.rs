//! Disks that fail under a running node, and then answer with other contents.

use std::time::Duration;

use rand::Rng;
use weir_world::{Drive, DriveImage};

use super::{Heal, Nemesis};
use crate::Machine;
use crate::random_choices::RandomChoices;

const IDENTITY_AT: usize = 12;
const STRANGER: &[u8] = b"other";

#[derive(Clone, Copy, Debug, PartialEq)]
enum Contents {
    Empty,
    Old,
    /// The disk is a copy of another node's.
    Foreign,
}

impl Nemesis<'_> {
    pub(super) fn bring_back_other_disks(&mut self) -> Heal {
        let (cluster, node) = (self.cluster, self.expendable_node());
        let contents = match self.rng.one_of([Contents::Empty, Contents::Old, Contents::Foreign]) {
            Contents::Old if !self.may_roll_back(node) => Contents::Empty,
            contents => contents,
        };
        let prefix = self.rng.one_of(["flash", "slow", "slow/spindle-0", ""]);
        let mut drives = cluster.disks[node].all();
        drives.retain(|(path, drive)| path.starts_with(prefix) && drive.is_present());
        let image_for = |(path, drive): &(String, Drive)| match contents {
            Contents::Empty => DriveImage::default(),
            Contents::Old => drive.image(),
            Contents::Foreign => {
                let other = cluster.disks[(node + 1) % cluster.shape.nodes()].get(path);
                other.map(|it| it.image()).unwrap_or_default()
            }
        };
        let images = Vec::from_iter(drives.iter().map(image_for));
        self.watch_absences();
        self.run_until_an_acknowledgement();
        let age = Duration::from_secs(self.rng.one_of([0, 0, 2, 8]));
        self.advance(age);

        let away_for = Duration::from_millis(self.rng.one_of([0, 300, 6000]));
        tracing::info!("'{prefix}' of n{node} is away for {away_for:?}, and returns {contents:?}");
        drives.iter().map(|(_, drive)| drive).filter(|drive| drive.is_present()).for_each(Drive::fail);
        self.burst();
        self.advance(away_for);
        for ((path, drive), image) in drives.iter().zip(&images).filter(|((_, drive), _)| drive.is_present())
        {
            drive.revive_with(image);
            if contents == Contents::Foreign {
                give_to_a_stranger(drive, self.rng.random());
            }
            if contents != Contents::Old {
                self.schedule_heal(Heal::ReplaceDisk(node, path.clone()));
            }
        }
        Heal::EnsureRunning(Machine::Node(node))
    }
}

/// Puts the identity of a node outside the cluster into the drive's label, if it has one.
fn give_to_a_stranger(drive: &Drive, node: [u8; 3]) {
    let mut label = drive.read(0, 508);
    if label.starts_with(b"WEIRNODE") {
        label[IDENTITY_AT..][..8].copy_from_slice(&[STRANGER, &node].concat());
        label.extend(weir_core::checksum(&label).to_le_bytes());
        drive.overwrite(0, &label.repeat(16));
    }
}

/// No node rejoins on a stranger's disks alone, so an operator erases them.
pub(super) fn erase_if_a_strangers(drive: &Drive) {
    if drive.read(IDENTITY_AT as u64, STRANGER.len()) == STRANGER {
        drive.wipe();
    }
}
