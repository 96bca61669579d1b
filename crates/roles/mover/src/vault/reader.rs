//! A backup as a source.

use std::collections::BTreeMap;
use std::ops::Range;

use weir_commands::shipments::{Backup, Setback};
use weir_wire::refusal;

use super::{TABLES, Table, Vault, damaged, missing, path_of};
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
        let outcome = self.vault.read_layers(self.backup.place, section, self.table.layers_of(section)).await;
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
