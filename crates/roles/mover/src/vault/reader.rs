//! A backup as a source.

use std::collections::BTreeMap;
use std::ops::Range;

use weir_commands::shipments::hydration::pin_of;
use weir_commands::shipments::{Backup, Setback, ShipmentId};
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

    /// Keeps the backup's packs for that instant restore. Only a success shows that the pin was in time.
    pub async fn pin(vault: &'a Vault, backup: &'a Backup, id: ShipmentId) -> Result<Self> {
        let (reader, (name, place)) = (Self::open(vault, backup).await?, pin_of(id, backup));
        vault.create(&path_of(place, PINS), &Table { backup: name, ..reader.table.clone() }).await?;
        // A deletion that comes after this look sees the pin.
        check_is_there(vault, backup).await.map(|()| reader)
    }

    /// Reads a backup that has been [pinned](Self::pin), even after its deletion.
    pub async fn pinned(vault: &'a Vault, backup: &'a Backup, id: ShipmentId) -> Result<Self> {
        let pin = unless_damaged(vault.get::<Table>(&path_of(pin_of(id, backup).1, PINS)).await)?.flatten();
        match pin.filter(|it| it.identity == backup.place.identity) {
            Some(table) => Ok(Self { vault, backup, table }),
            None => Self::pin(vault, backup, id).await,
        }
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
