//! The latest calls that have given a volume a name which it no longer has.
//!
//! A repeat is known by the name that its first try has given. Without this, one that came after a deletion or a rename would be
//! carried out again. Whoever gives out names keeps these: the directory, or a cell that has none.

use std::collections::BTreeMap;

use serde::{Deserialize, Serialize};
use weir_core::compat::Gate;
use weir_wire::{AdminError, refusal};

/// A call is repeated only while its command runs, and far fewer names are freed in that time.
const MOST: usize = 1024;

/// It is stored under the call's number.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct SpentRequest {
    pub gate: Gate<12>,
    /// The lowest is forgotten first.
    pub serial: u64,
}

#[derive(Clone, Debug, Default)]
pub struct SpentRequests {
    records: BTreeMap<u64, SpentRequest>,
    by_age: BTreeMap<u64, u64>,
}

impl SpentRequests {
    /// Takes in a record as it is read from a store.
    pub fn apply(&mut self, request: u64, record: Option<SpentRequest>) {
        if let Some(former) = self.records.remove(&request) {
            self.by_age.remove(&former.serial);
        }
        self.records.extend(record.map(|it| (request, it)));
        self.by_age.extend(record.map(|it| (it.serial, request)));
    }

    /// Returns the records that are to be written, or with no value, to be deleted.
    pub fn spend(&mut self, gate: Gate<12>, request: u64) -> Vec<(u64, Option<SpentRequest>)> {
        if self.records.contains_key(&request) {
            return Vec::new();
        }
        let serial = self.by_age.last_key_value().map_or(0, |(last, _)| last.saturating_add(1));
        let oldest = self.by_age.first_key_value().filter(|_| self.by_age.len() >= MOST);
        let mut changes = Vec::from_iter(oldest.map(|(_, &request)| (request, None)));
        changes.push((request, Some(SpentRequest { gate, serial })));
        changes.iter().for_each(|&(request, record)| self.apply(request, record));
        changes
    }

    /// Call this if no volume has any of the `names` from this request.
    pub fn check_is_new(&self, request: u64, names: &[String]) -> Result<(), AdminError> {
        names.first().filter(|_| self.records.contains_key(&request)).map_or(Ok(()), |name| {
            let why = refusal!(
                VolumeChanged,
                "this request has been carried out, and volume '{name}' has been deleted or renamed since"
            );
            Err(why.volume(name).in_part())
        })
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn the_oldest_request_is_forgotten_first_also_by_whoever_reads_the_records() {
        let (mut own, mut read) = (SpentRequests::default(), SpentRequests::default());
        for request in (0..MOST as u64 + 2).rev() {
            own.spend(Gate::early(), request).into_iter().for_each(|(request, it)| read.apply(request, it));
        }
        for spent in [own, read] {
            let is_new = |request: usize| spent.check_is_new(request as u64, &["v".into()]).is_ok();
            assert_eq!([0, MOST - 1, MOST, MOST + 1].map(is_new), [false, false, true, true]);
        }
    }
}
