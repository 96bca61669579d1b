//! A new backup as a sink. It begins as its base, and gets one more layer in each section that has changed.

use std::cell::RefCell;
use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use futures::future::{LocalBoxFuture, Shared, join, join_all, try_join};
use futures::{FutureExt, StreamExt, TryStreamExt, stream};
use weir_commands::shipments::{Backup, Place, Setback};
use weir_host::bucket::BucketError;
use weir_wire::refusal;

use super::catalogue::{Entry, path_of_entry};
use super::roll::{Member, Roll};
use super::seal::Seal;
use super::{
    Layer, PACKS, PINS, PROGRESS, Presence, REQUESTS_AT_ONCE, Reader, TABLES, Table, Vault, ask, pack,
    passing, path_of, path_of_pack, unless_damaged,
};
use crate::copy::Sink;
use crate::mover::Result;
use crate::section::{BLOCK_BYTES, Blocks, Parcel, SECTION_BLOCKS, SECTION_BYTES};

/// A restore reads at most this many packs for a section, with at most this many blocks in all.
const MAX_LAYERS: usize = 8;
const MAX_BLOCKS: usize = SECTION_BLOCKS as usize * 3 / 2;
/// Each backup compares one in this many of the sections that it inherits with the snapshot, and the next backup the next ones.
const AUDITED_EVERY: u64 = 32;
/// A backup waits for these reads of one byte each.
const PACKS_CHECKED_AT_ONCE: usize = 64;
const TIDIED_WITHIN: Duration = Duration::from_secs(5);

type Upload<'a> = Shared<LocalBoxFuture<'a, Result<()>>>;

pub struct Writer<'a> {
    vault: &'a Vault,
    backup: &'a Backup,
    /// Its end is where this try has begun.
    table: RefCell<Table>,
    inherited_sections: u64,
    /// A pack of each of these sections is missing or damaged.
    broken: BTreeSet<u64>,
    /// Damage has been found since its base was begun, so it reads all that it inherits.
    is_base_suspect: bool,
    /// An earlier try may have left packs that no table names.
    is_repeated: bool,
    /// The packs that this try has begun to store, and that no saved progress can name, by their sections.
    unsaved: RefCell<BTreeMap<u64, (String, Upload<'a>)>>,
}

/// The new layer has these blocks, and lies on so many of the inherited ones.
pub struct Plan {
    blocks: Blocks,
    kept_layers: usize,
    is_audited: bool,
}

impl Plan {
    const AFRESH: Self = Self { blocks: Blocks::ALL, kept_layers: 0, is_audited: false };
}

impl<'a> Writer<'a> {
    /// Goes on from any earlier try. Returns `None` if the backup's name has been taken, by itself or by its deletion.
    pub async fn begin(
        vault: &'a Vault,
        backup: &'a Backup,
        base: Option<&Backup>,
        foreign: Option<BTreeSet<u64>>,
    ) -> Result<Option<Self>> {
        let Entry::Absent = vault.entry(&backup.name, Presence::Possible).await? else { return Ok(None) };
        let Place { family, identity } = backup.place;
        let empty =
            Table { backup: backup.name.clone(), identity, generation: 0, end: 0, sections: BTreeMap::new() };
        let base = base.filter(|it| it.place.family == family);
        let pin = match base.map(async |base| (base, Reader::open(vault, base).await)) {
            Some(opening) => match opening.await {
                (base, Ok(reader)) => without_foreign(inheritance(reader.table, base, backup), foreign),
                (_, Err(Setback::Final(why))) => {
                    tracing::warn!(%why, "making a full backup, since its base cannot be used");
                    empty.clone()
                }
                (_, Err(passing)) => return Err(passing),
            },
            None => empty.clone(),
        };
        let is_repeated = !vault.create(&path_of(backup.place, PINS), &pin).await?;
        let pin = match is_repeated {
            false => Some(pin),
            true => vault.get::<Table>(&path_of(backup.place, PINS), Presence::Expected).await?,
        };
        let pin = pin.ok_or_else(|| Setback::Passing("another mover has just ended this backup".into()))?;
        let base = base.filter(|it| it.place.identity == pin.identity);
        let join = |roll: &mut Roll| {
            if !roll.has(identity) && !roll.damaged.is_empty() {
                roll.checked.insert(identity);
            }
            roll.members.insert(Member::with(identity, &pin));
            base.into_iter().for_each(|it| roll.adopt(it));
        };
        let roll = vault.amend(backup.place, join).await?;
        let is_base_suspect = roll.is_suspect(pin.identity);
        // A deletion that comes after this look sees the pin.
        let mut table = match base {
            Some(base) if unless_damaged(vault.has(base).await)? == Some(true) => pin,
            _ => empty,
        };
        let inherited_sections = std::mem::take(&mut table.end);
        table.identity = identity;
        if let Some(done) =
            unless_damaged(vault.get::<Table>(&path_of(backup.place, PROGRESS), Presence::Possible).await)?
                .flatten()
        {
            let later = table.sections.split_off(&done.end);
            table = Table { generation: table.generation, ..done };
            table.sections.extend(later);
        }
        let broken = broken_sections(vault, backup.place, &table, async { Ok(roll) }).await?;
        // What an earlier try has written may be gone too.
        table.end = broken.first().map_or(table.end, |&section| section.min(table.end));
        let (table, unsaved) = (table.into(), RefCell::default());
        Ok(Some(Self {
            vault,
            backup,
            table,
            inherited_sections,
            broken,
            is_base_suspect,
            is_repeated,
            unsaved,
        }))
    }

    /// Takes back what the next try would store again, so that a backup which keeps failing does not fill its target.
    pub async fn abandon(self) {
        // An upload that is only dropped may still arrive.
        let take_back = async |(path, upload): (String, Upload)| {
            let _stored_or_not = upload.await;
            self.vault.remove([path]).await
        };
        let removals = join_all(self.unsaved.take().into_values().map(take_back));
        let _until_the_backup_ends = self.vault.host.timeout(TIDIED_WITHIN, removals).await;
    }

    pub fn first_section(&self) -> u64 {
        self.table.borrow().end
    }

    /// It begins with the base's blocks in the sections below this one, and with zeros in the others.
    pub fn inherited_sections(&self) -> u64 {
        self.inherited_sections
    }

    /// All sections must have been written. The backup gets its name only if the bucket has all its packs. If
    /// another mover has been quicker, that one's table stands.
    pub async fn commit(self) -> Result<()> {
        let mut table =
            Table { end: self.backup.size_bytes.div_ceil(SECTION_BYTES), ..self.table.into_inner() };
        let (vault, place, path) = (self.vault, self.backup.place, path_of(self.backup.place, TABLES));
        let lack = async |table: &Table| {
            let broken = broken_sections(vault, place, table, vault.roll(place)).await?;
            Ok(broken.first().map(|section| format!("the bucket has lost a pack of section {section}")))
        };
        // The next try stores those sections again.
        try_join(vault.check_label(), lack(&table))
            .await?
            .1
            .map_or(Ok(()), |why| Err(Setback::Passing(why)))?;
        if !vault.create(&path, &table).await? {
            let ended = || Setback::Passing("another mover has just ended this backup".into());
            table = vault.get(&path, Presence::Expected).await?.ok_or_else(ended)?;
            lack(&table)
                .await?
                .map_or(Ok(()), |why| Err(Setback::Final(refusal!(BackupDamaged, "{why}"))))?;
        }
        vault.create(&path_of_entry(&self.backup.name), self.backup).await?;
        if self.is_repeated {
            // No other table can name a pack of this backup that its own does not.
            let needed = BTreeSet::from_iter(table.packs(place));
            let removal = async {
                vault.remove(vault.list(path_of(place, PACKS)).await?.filter(|it| !needed.contains(it))).await
            };
            let _until_the_next_sweep = vault.host.timeout(TIDIED_WITHIN, removal).await;
        }
        Ok(())
    }

    fn layers_of(&self, section: u64) -> Vec<Layer> {
        self.table.borrow().layers_of(section).to_vec()
    }

    async fn read_layers(&self, section: u64, layers: &[Layer]) -> Result<Option<Parcel>> {
        unless_damaged(self.vault.read_layers(self.backup.place, section, layers).await)
    }

    /// Where there is no room for another layer, the upper ones are merged, so that a clone goes on sharing its template's.
    async fn plan_layer(&self, section: u64, mut blocks: Blocks) -> Result<Plan> {
        let layers = self.layers_of(section);
        let fits = |layers: &[Layer], blocks: &Blocks| {
            layers.len() < MAX_LAYERS
                && layers.iter().map(|it| usize::from(it.blocks)).sum::<usize>() + blocks.len() <= MAX_BLOCKS
        };
        if blocks.is_empty() || fits(&layers, &blocks) && blocks != Blocks::ALL {
            return Ok(Plan { blocks, kept_layers: layers.len(), is_audited: false });
        }
        let Some((lowest, upper)) = layers.split_at_checked(1).filter(|_| blocks != Blocks::ALL) else {
            return Ok(Plan::AFRESH);
        };
        let Some(upper) = self.read_layers(section, upper).await? else { return Ok(Plan::AFRESH) };
        blocks.extend(upper.into_keys());
        Ok(if fits(lowest, &blocks) {
            Plan { blocks, kept_layers: 1, is_audited: false }
        } else {
            Plan::AFRESH
        })
    }

    /// Returns whether the layers that are kept can be read, and agree with the whole section wherever they will show.
    async fn audit(&self, section: u64, plan: &Plan, whole: &Parcel) -> Result<bool> {
        let Some(kept) = self.read_layers(section, &self.layers_of(section)[..plan.kept_layers]).await?
        else {
            return Ok(false);
        };
        let differs =
            |(block, data): &(&u16, &bytes::Bytes)| kept.get(block).map_or(&[][..], |it| it) != *data;
        let missed = whole.iter().filter(|(block, _)| !plan.blocks.contains(**block)).find(differs);
        if let Some((block, _)) = missed {
            let name = &self.backup.name;
            self.vault.host.report_bug(&format!(
                "{name} differs from its base in block {block} of section {section}, which is not listed as changed"
            ));
        }
        Ok(missed.is_none())
    }
}

/// Another's base gives only sections with one layer, since nobody has compared what a later layer covers. The others stay in the
/// table without any layer, which says that they are to be stored afresh.
fn without_foreign(mut table: Table, foreign: Option<BTreeSet<u64>>) -> Table {
    let Some(foreign) = foreign else { return table };
    for (section, layers) in &mut table.sections {
        if layers.len() > 1 || foreign.contains(section) {
            layers.clear();
        }
    }
    table
}

/// A section that one of the two has only a part of is not inherited, or what a rollback has cut off could come back.
fn inheritance(mut table: Table, base: &Backup, backup: &Backup) -> Table {
    if base.size_bytes != backup.size_bytes {
        table.end = base.size_bytes.min(backup.size_bytes) / SECTION_BYTES;
        table.sections.split_off(&table.end);
    }
    Table { backup: backup.name.clone(), generation: table.generation + 1, ..table }
}

/// Returns the sections with a pack that is missing, cut short or known to be damaged.
///
/// A list spares a request for each inherited pack. A server can list what it has failed to store, so new ones are read.
async fn broken_sections(
    vault: &Vault,
    place: Place,
    table: &Table,
    roll: impl Future<Output = Result<Roll>>,
) -> Result<BTreeSet<u64>> {
    let creators = BTreeSet::from_iter(table.sections.values().flatten().map(|it| it.creator));
    let list = async |identity| match vault.bucket.list(path_of(Place { identity, ..place }, PACKS)).await {
        Err(BucketError::Refused(_)) => Ok(Vec::new()),
        outcome => outcome.map_err(passing),
    };
    let lists = stream::iter(creators.into_iter().filter(|&it| it != place.identity)).map(&list);
    let listed = lists.buffer_unordered(REQUESTS_AT_ONCE).try_concat();
    let packs =
        table.sections.iter().flat_map(|(&section, layers)| layers.iter().map(move |it| (section, it)));
    let missing = async {
        let sizes = BTreeMap::from_iter(listed.await?.into_iter().map(|it| (it.path, it.bytes)));
        let check = async |(section, layer): (u64, &Layer)| {
            let (path, bytes) = (path_of_pack(place, section, layer), u64::from(layer.bytes));
            let is_there = sizes.get(&path) == Some(&bytes)
                || unless_damaged(vault.get_part(&path, 0..1).await)?
                    .is_some_and(|it| it.object_bytes == bytes);
            Ok((!is_there).then_some(section))
        };
        let checks = stream::iter(packs.clone()).map(&check).buffer_unordered(PACKS_CHECKED_AT_ONCE);
        checks.try_filter_map(async |broken| Ok(broken)).try_collect::<BTreeSet<_>>().await
    };
    let (mut broken, roll) = try_join(missing, roll).await?;
    broken.extend(packs.filter(|(_, layer)| roll.damaged.contains(&layer.serial)).map(|it| it.0));
    Ok(broken)
}

impl Sink for Writer<'_> {
    type Plan = Plan;

    async fn plan(&self, section: u64, changed: Blocks) -> Result<(Blocks, Plan)> {
        if self.broken.contains(&section) {
            tracing::warn!(
                backup = self.backup.name,
                section,
                "storing a section afresh, since a pack of it is missing or damaged"
            );
            return Ok((Blocks::ALL, Plan::AFRESH));
        }
        if self.table.borrow().sections.get(&section).is_some_and(Vec::is_empty) {
            return Ok((Blocks::ALL, Plan::AFRESH));
        }
        let plan = self.plan_layer(section, changed).await?;
        let is_its_turn = section.wrapping_add(self.table.borrow().generation).is_multiple_of(AUDITED_EVERY);
        let is_suspect = self.is_base_suspect && plan.kept_layers > 0;
        Ok(
            match (is_its_turn || is_suspect)
                && section < self.inherited_sections
                && plan.blocks != Blocks::ALL
            {
                true => (Blocks::ALL, Plan { is_audited: true, ..plan }),
                false => (plan.blocks.clone(), plan),
            },
        )
    }

    async fn write(&self, section: u64, mut plan: Plan, mut parcel: Parcel) -> Result<()> {
        if plan.is_audited && !self.audit(section, &plan, &parcel).await? {
            plan = Plan::AFRESH;
        }
        parcel
            .retain(|&block, data| plan.blocks.contains(block) && (plan.kept_layers > 0 || !data.is_empty()));
        let (Vault { host, bucket, key, .. }, mut layers) = (self.vault, self.layers_of(section));
        layers.truncate(plan.kept_layers);
        if !parcel.is_empty() {
            let (creator, blocks) = (self.backup.place.identity, parcel.len() as u16);
            let layer = Layer { creator, serial: host.random(), bytes: 0, index_bytes: 0, blocks };
            let path = path_of_pack(self.backup.place, section, &layer);
            let seal = Seal::of(*key, &path);
            let (pack, index_bytes) =
                host.offload_if_large(parcel.len() * BLOCK_BYTES, move || pack::build(&seal, &parcel)).await;
            layers.push(Layer { bytes: pack.len() as u32, index_bytes, ..layer });
            let upload = ask(bucket.put(path.clone(), pack)).boxed_local().shared();
            self.unsaved.borrow_mut().insert(section, (path, upload.clone()));
            upload.await?;
        }
        match layers.is_empty() {
            true => self.table.borrow_mut().sections.remove(&section),
            false => self.table.borrow_mut().sections.insert(section, layers),
        };
        Ok(())
    }

    async fn save(&self, end: u64) -> Result<()> {
        let (path, mut done) =
            (path_of(self.backup.place, PROGRESS), Table { end, ..self.table.borrow().clone() });
        done.sections.split_off(&end);
        self.unsaved.replace_with(|all| all.split_off(&end));
        ask(self.vault.bucket.put(path.clone(), self.vault.sealed(&path, &done))).await
    }
}

impl Vault {
    /// Clears away what a backup has needed only while it was written. Its name must have been taken.
    pub async fn conclude(&self, backup: &Backup) -> Result<()> {
        match self.entry(&backup.name, Presence::Expected).await? {
            Entry::Live(it) if it == *backup => {
                return join(self.unpin(backup.place), self.keep_reserve()).await.0;
            }
            Entry::Absent => {
                return Err(Setback::Passing("the bucket does not show the backup's entry".into()));
            }
            Entry::Live(_) | Entry::Deleted => {}
        }
        self.delete(&backup.name, Some(backup.place)).await?;
        Err(Setback::Final(refusal!(
            NoSuchBackup,
            "backup '{}' has been deleted while it was written",
            backup.name
        )))
    }
}
