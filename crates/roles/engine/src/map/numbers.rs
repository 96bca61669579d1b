//! The tables of a summary, which stay small in memory however many rows they have.

use serde::ser::SerializeSeq;
use serde::{Deserialize, Serialize, Serializer};

use super::Malformed;
use crate::packed::Table;

/// A number for each key, and zero for those that are not listed. It is stored as a list of pairs, in order.
#[derive(Clone, Debug, Default, PartialEq, Deserialize)]
#[serde(try_from = "Vec<[u64; 2]>")]
pub(super) struct Numbers(pub Table<2>);

impl Numbers {
    pub fn get(&self, key: u64) -> u64 {
        self.0.get(key).map_or(0, |row| row.get(1))
    }

    pub fn set(&mut self, key: u64, number: u64) {
        if number == 0 { self.0.remove(&[key]) } else { self.0.put([key, number]) }
    }
}

impl TryFrom<Vec<[u64; 2]>> for Numbers {
    type Error = Malformed;

    fn try_from(pairs: Vec<[u64; 2]>) -> Result<Self, Malformed> {
        let has_zero = pairs.iter().any(|&[_, number]| number == 0);
        Table::of(pairs).filter(|_| !has_zero).map(Self).ok_or(Malformed)
    }
}

impl Serialize for Numbers {
    fn serialize<S: Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
        let mut pairs = serializer.serialize_seq(Some(self.0.len()))?;
        self.0.rows().try_for_each(|row| pairs.serialize_element(&row.unpack()))?;
        pairs.end()
    }
}
