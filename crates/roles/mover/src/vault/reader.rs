//! A backup as a source.

use std::collections::BTreeMap;
use std::convert::Infallible;
use std::ops::Range;
use std::pin::pin;
use std::time::Duration;

use futures::future::{Either, select};
use weir_commands::shipments::hydration::pin_of;
use weir_commands::shipments::{Backup, Place, Setback, ShipmentId};
use weir_wire::{ErrorCode, refusal};

use super::roll::{Member, Roll};
use super::{PINS, Presence, TABLES, Table, Vault, damaged, missing, path_of, unless_damaged};
use crate::copy::Source;
use crate::mover::Result;
use crate::section::{BLOCK_BYTES, Blocks, Parcel, SECTION_BYTES};

const BETWEEN_PINS: Duration = Duration::from_secs(5);

pub struct Reader<'a> {
    vault: &'a Vault,
    backup: &'a Backup,
    pub(super) table: Table,
}

impl<'a> Reader<'a> {
    pub async fn open(vault: &'a Vault, backup: &'a Backup) -> Result<Self> {
        let path = path_of(backup.place, TABLES);
        let table = vault.get::<Table>(&path, Presence::Expected).await?;
        check_is_there(vault, backup).await?;
        let table = table.ok_or_else(|| missing(&path))?;
        let is_whole =
            table.identity == backup.place.identity && table.end == backup.size_bytes.div_ceil(SECTION_BYTES);
        is_whole.then_some(Self { vault, backup, table }).ok_or_else(|| damaged(&path))
    }

    /// Keeps the backup's packs for the reader that has this `id`. Only a success shows that the pin was in time.
    pub async fn pin(vault: &'a Vault, backup: &'a Backup, id: ShipmentId) -> Result<Self> {
        let (reader, (name, place)) = (Self::open(vault, backup).await?, pin_of(id, backup));
        if vault.is_deleted(&name, Presence::Possible).await? {
            let why =
                refusal!(NameTaken, "this request has restored the backup before: give it another name");
            return Err(Setback::Final(why));
        }
        let pin = Table { backup: name, ..reader.table.clone() };
        vault.create(&path_of(place, PINS), &pin).await?;
        join(vault, backup, place, &pin).await?;
        // A deletion that comes after this look sees the pin.
        check_is_there(vault, backup).await.map(|()| reader)
    }

    /// Reads a backup that has been [pinned](Self::pin), even after its deletion.
    pub async fn pinned(vault: &'a Vault, backup: &'a Backup, id: ShipmentId) -> Result<Self> {
        let (_, place) = pin_of(id, backup);
        let pin =
            unless_damaged(vault.get::<Table>(&path_of(place, PINS), Presence::Expected).await)?.flatten();
        match pin.filter(|it| it.identity == backup.place.identity) {
            Some(table) => {
                // Only a pin that release 0.4.0 has written is not on the roll yet, and a guest must not depend on a write.
                let _lists_show_it_too =
                    vault.host.timeout(BETWEEN_PINS, join(vault, backup, place, &table)).await;
                Ok(Self { vault, backup, table })
            }
            None => match Self::pin(vault, backup, id).await {
                // Metadata that has been restored can bring back a reader whose pin has been released.
                Err(Setback::Final(why)) if why.code == ErrorCode::NameTaken => {
                    Self::open(vault, backup).await
                }
                outcome => outcome,
            },
        }
    }

    /// Reads a backup whether or not it can be pinned. Beside the `work`, it tries to pin it until that has been done.
    pub async fn pinning(
        vault: &'a Vault,
        backup: &'a Backup,
        id: Option<ShipmentId>,
        work: impl AsyncFnOnce(&Self) -> Result<()>,
    ) -> Result<()> {
        let reading = async {
            let reader = match (Self::open(vault, backup).await, id) {
                (Err(Setback::Final(why)), Some(id)) if why.code == ErrorCode::NoSuchBackup => {
                    Self::pinned(vault, backup, id).await
                }
                (outcome, _) => outcome,
            };
            work(&reader?).await
        };
        let pinning = async {
            while let Some(id) = id
                && let Err(Setback::Passing(_)) = Self::pin(vault, backup, id).await
            {
                vault.host.sleep(BETWEEN_PINS).await;
            }
            std::future::pending::<Infallible>().await
        };
        match select(pin!(reading), pin!(pinning)).await {
            Either::Left((outcome, _)) => outcome,
            Either::Right((never, _)) => match never {},
        }
    }
}

async fn join(vault: &Vault, backup: &Backup, place: Place, pin: &Table) -> Result<()> {
    let join = |roll: &mut Roll| {
        if roll.members.insert(Member::with(place.identity, pin)) {
            roll.adopt(backup);
        }
    };
    vault.amend(place, join).await.map(drop)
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
        // It may have been deleted, if it could not be pinned.
        if let Err(Setback::Final(_)) = outcome {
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
