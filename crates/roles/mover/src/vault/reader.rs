//! A backup as a source.

use std::collections::BTreeMap;
use std::ops::Range;

use weir_commands::shipments::{Backup, Place, Setback};
use weir_wire::refusal;

use super::{PINS, TABLES, Table, Vault, damaged, missing, path_of, unless_damaged};
use crate::copy::Source;
use crate::mover::Result;
use crate::section::{BLOCK_BYTES, Blocks, Parcel, SECTION_BYTES};

pub struct Reader<'a> {
    vault: &'a Vault,
    backup: &'a Backup,
    pub(super) table: Table,
}

impl<'a> Reader<'a> {
    pub async fn open(vault: &'a Vault, backup: &'a Backup) -> Result<Self> {
        let path = path_of(backup.place, TABLES);
        let table = vault.get::<Table>(&path).await?;
        check_is_there(vault, backup).await?;
        let table = table.ok_or_else(|| missing(&path))?;
        let is_whole =
            table.identity == backup.place.identity && table.end == backup.size_bytes.div_ceil(SECTION_BYTES);
        is_whole.then_some(Self { vault, backup, table }).ok_or_else(|| damaged(&path))
    }

    /// Once it has made that pin, it can read the backup even after its deletion.
    pub async fn pinning(
        vault: &'a Vault,
        backup: &'a Backup,
        (name, place): (String, Place),
    ) -> Result<Self> {
        let path = path_of(place, PINS);
        let pinned = unless_damaged(vault.get::<Table>(&path).await)?.flatten();
        if let Some(table) = pinned.filter(|it| it.identity == backup.place.identity) {
            return Ok(Self { vault, backup, table });
        }
        let reader = Self::open(vault, backup).await?;
        vault.create(&path, &Table { backup: name, ..reader.table.clone() }).await?;
        Ok(reader)
    }
}

async fn check_is_there(vault: &Vault, backup: &Backup) -> Result<()> {
    let gone = || Setback::Final(refusal!(NoSuchBackup, "backup '{}' has been deleted", backup.name));
    vault.has(backup).await?.then_some(()).ok_or_else(gone)
}

impl Source for Reader<'_> {
    async fn changes(&self, sections: Range<u64>) -> Result<BTreeMap<u64, Blocks>> {
        Ok(self.table.sections.range(sections).map(|(&section, _)| (section, Blocks::ALL)).collect())
    }

    async fn read(&self, section: u64, blocks: &Blocks) -> Result<Parcel> {
        let (place, layers) = (self.backup.place, self.table.layers_of(section));
        let outcome = match *blocks == Blocks::ALL {
            true => self.vault.read_layers(place, section, layers).await,
            false => self.vault.read_frames(place, section, layers, blocks).await,
        };
        // Another cluster may have deleted it, and a disk may have been unmounted.
        if let Err(Setback::Final(_)) = outcome {
            self.vault.check_label().await?;
            check_is_there(self.vault, self.backup).await?;
        }
        let is_within = |block| {
            section * SECTION_BYTES + u64::from(block) * (BLOCK_BYTES as u64) < self.backup.size_bytes
        };
        let mut parcel = outcome?;
        parcel.retain(|&block, _| blocks.contains(block) && is_within(block));
        Ok(parcel)
    }
}
