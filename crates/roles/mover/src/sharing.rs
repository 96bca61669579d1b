//! The sources by which restored clones come to share a template.

use std::collections::BTreeMap;
use std::ops::Range;

use futures::future::try_join;
use weir_commands::shipments::Setback;
use weir_wire::refusal;

use crate::copy::Source;
use crate::mover::Result;
use crate::section::{BLOCK_BYTES, Blocks, Parcel, SECTION_BYTES};

/// It has the blocks of the first that are the same in the second.
pub struct InCommon<'a, S>(pub &'a S, pub S);

/// Damage in the sibling must not be taken for damage in the shipment's own backup.
pub fn as_plain_failure(setback: Setback) -> Setback {
    match setback {
        Setback::Final(why) => Setback::Final(refusal!(Failed, "the backup that it is compared with: {why}")),
        passing => passing,
    }
}

impl<S: Source> Source for InCommon<'_, S> {
    async fn changes(&self, sections: Range<u64>) -> Result<BTreeMap<u64, Blocks>> {
        self.0.changes(sections).await
    }

    async fn read(&self, section: u64, blocks: &Blocks) -> Result<Parcel> {
        let other = async { self.1.read(section, blocks).await.map_err(as_plain_failure) };
        let (mut own, other) = try_join(self.0.read(section, blocks), other).await?;
        own.retain(|block, data| other.get(block) == Some(data));
        Ok(own)
    }
}

/// In some sections it also gives the blocks of zeros that a backup leaves out, since the sink has not begun with nothing there.
pub struct WithZeros<'a, S> {
    pub source: &'a S,
    pub sections: Range<u64>,
    pub size_bytes: u64,
}

impl<S: Source> Source for WithZeros<'_, S> {
    async fn changes(&self, sections: Range<u64>) -> Result<BTreeMap<u64, Blocks>> {
        self.source.changes(sections).await
    }

    async fn read(&self, section: u64, blocks: &Blocks) -> Result<Parcel> {
        let mut parcel = self.source.read(section, blocks).await?;
        if self.sections.contains(&section) {
            let is_within = |&block: &u16| {
                section * SECTION_BYTES + u64::from(block) * (BLOCK_BYTES as u64) < self.size_bytes
            };
            blocks.iter().filter(is_within).for_each(|block| _ = parcel.entry(block).or_default());
        }
        Ok(parcel)
    }
}
