//! Flushes and merges, which are the same steps: an owner writes an output, and the controller lets it replace its sources.

use std::ops::Range;
use std::sync::Arc;

use weir_core::{ExtentId, ExtentNumber, Location};
use weir_format::extent::{Key, Subject};
use weir_format::runs::{FIRST_COLD_NUMBER, Keeper, Objection, Rectangle, Replacement};

use super::state::{State, volume};
use super::stored::{Extent, Record, Table, anchored, is_cold};
use super::{Bug, Keys, VersionId};

#[derive(Clone, Debug, PartialEq, Eq, Hash)]
pub struct Merge {
    pub version: VersionId,
    replacement: Replacement,
    records: Vec<(Location, Record)>,
    wait: Wait,
}

/// What the map in memory has dropped, the committed checkpoint may still need. So an output waits for a later one.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub enum Wait {
    ForCheckpoint,
    ForItsCommit,
    Over,
}

impl State {
    pub fn merge(
        &mut self,
        id: VersionId,
        births: Range<u64>,
        keys: Keys,
        overlooks_nth: Option<usize>,
    ) -> Option<()> {
        let middle = Key::of(Subject::Block(1));
        let keys = match keys {
            Keys::All => Key::FIRST..Key::END,
            Keys::First => Key::FIRST..middle,
            Keys::Rest => middle..Key::END,
        };
        let rectangle = Rectangle::new(ExtentNumber(births.start)..ExtentNumber(births.end), keys)?;
        let mut table = self.view(id).table;
        if let Some(nth) = overlooks_nth {
            let overlooked = *table.all.iter().filter(|it| it.1.overlaps(rectangle)).nth(nth)?;
            table.all.retain(|&it| it != overlooked);
        }
        let sources = Vec::from_iter(table.all.iter().filter(|it| it.1.overlaps(rectangle)).copied());
        let replacement =
            Replacement { rectangle, sources: sources.iter().map(|&(id, it)| (id.number, it)).collect() };
        // An owner may begin what only a later checkpoint or inheritance allows. Other objections hardly ever end.
        let may_end = |it: Objection| matches!(it, Objection::NotKept | Objection::NotCheckpointed);
        if sources.is_empty() || !self.objections(id, &replacement, &table).all(may_end) {
            return None;
        }

        let (map, mut records) = (self.map_of(id)?, Vec::new());
        for (source, left) in sources {
            for (place, &(mut born, record)) in (0..).zip(&self.extents[&source].records) {
                if self.bug == Some(Bug::NamedByPlace) && !is_cold(source) {
                    born = Location::new(source.number, place);
                }
                let name = record.name(born).filter(|&name| left.contains(name) && rectangle.contains(name));
                records.extend(name.filter(|&name| map.refers_to(name, self.bug)).map(|_| (born, record)));
            }
        }
        records.sort_by_key(|&(born, record)| record.name(born));
        let is_storing = self.versions[&id].head.as_ref().is_some_and(|head| head.stored.is_some());
        let wait = match self.bug {
            _ if self.is_up_to_date(id) => Wait::Over,
            Some(Bug::NoCheckpoint) => Wait::Over,
            Some(Bug::EarlierCheckpoint) if is_storing => Wait::ForItsCommit,
            _ => Wait::ForCheckpoint,
        };
        self.merges.push(Arc::new(Merge { version: id, replacement, records, wait }));
        Some(())
    }

    pub fn advance_merges(&mut self, id: VersionId, from: Wait, to: Wait) {
        let waiting = self.merges.iter_mut().filter(|merge| merge.version == id && merge.wait == from);
        waiting.for_each(|merge| Arc::make_mut(merge).wait = to);
    }

    fn objections(
        &self,
        id: VersionId,
        replacement: &Replacement,
        table: &Table,
    ) -> impl Iterator<Item = Objection> {
        let (version, root) = (&self.tree[volume(id)], self.versions[&id].root);
        let keeper =
            Keeper { kept: version.kept_from()..version.cut(), replay_from: root.replay_from.extent() };
        let objections = replacement.objections(&keeper, table.all.iter().map(|&(id, it)| (id.number, it)));
        Vec::from_iter(objections.filter(|&it| self.bug != Some(Bug::Ignores(it)))).into_iter()
    }

    pub fn replace(&mut self, nth: usize) -> Option<()> {
        let merge = self.merges.remove(nth);
        let (table, rectangle) = (self.view(merge.version).table, merge.replacement.rectangle);
        if merge.wait != Wait::Over
            || self.objections(merge.version, &merge.replacement, &table).next().is_some()
        {
            return None;
        }
        for (id, source) in table.all.into_iter().filter(|it| it.1.overlaps(rectangle)) {
            match source.left_by(rectangle).filter(|_| self.bug != Some(Bug::SourceGoesEarly)) {
                Some(left) => Arc::make_mut(self.extents.get_mut(&id)?).rectangle = left,
                None => _ = self.extents.remove(&id),
            }
        }
        if !merge.records.is_empty() {
            let creator =
                anchored(rectangle, self.bug).creator_in(self.tree[volume(merge.version)].lineage())?;
            let id = ExtentId {
                volume: creator,
                number: ExtentNumber(FIRST_COLD_NUMBER.0 + u64::from(self.made_outputs)),
            };
            self.extents.insert(
                id,
                Arc::new(Extent { rectangle, is_replayed: false, records: merge.records.clone() }),
            );
        }
        self.made_outputs += 1;
        Some(())
    }
}
