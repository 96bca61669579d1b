//! What one shipment has of its mover, and how far it has come.

use std::cell::{Cell, RefCell};
use std::rc::Rc;

use weir_commands::shipments::hydration::{Contents, Owner, Source, server_of};
use weir_commands::shipments::{BucketWork, Work};
use weir_core::compat::Added;
use weir_wire::AdminError;

use crate::budget::{Lane, Place, Share};
use crate::mover::Mover;
use crate::pace::Pace;
use crate::section::{BLOCK_BYTES, Blocks, SECTION_BYTES};

/// Even a few blocks take this much, with their requests.
const LEAST_BYTES: u64 = 256 << 10;

pub struct Job {
    pub mover: Rc<Mover>,
    pub lane: Lane,
    pub pace: Pace,
    pub progress: Progress,
    pub memory: Share,
    /// A hydration that is begun again without a controller could not find this out.
    pub last_owner: RefCell<Option<Owner>>,
    least_bytes: u64,
}

/// How far into the volume a shipment is.
#[derive(Default)]
pub struct Progress {
    pub done_bytes: Cell<u64>,
    pub saved_bytes: Cell<u64>,
    pub read_bytes: Cell<u64>,
    /// A hydration goes on past what it cannot read. These say where it has first done so, and why it cannot end.
    pub first_gap: Cell<Option<u64>>,
    pub fault: RefCell<Option<AdminError>>,
    /// What an import has found out about its source.
    pub contents: RefCell<Added<12, Contents>>,
}

impl Job {
    /// `cell` is any number that stands for the cell whose work this is.
    pub fn new(mover: &Rc<Mover>, cell: u64, pace: Pace, work: &Work) -> Self {
        let (kind, peer) = match work {
            Work::Bucket(target, BucketWork::Restore { .. }) => ("restore", &*target.name),
            Work::Bucket(target, _) => ("backup", &*target.name),
            Work::Copy(it) => (
                it.base.as_ref().map_or("copy", |_| "difference"),
                it.remote.as_ref().map_or("", |it| &it.name),
            ),
            Work::Hydrate(it) => match &it.source {
                Source::Backup(_) => ("hydration", it.target.as_ref().map_or("", |it| &it.name)),
                Source::Foreign(it) => ("hydration", server_of(&it.url)),
            },
        };
        let lane = Lane { cell, kind, peer: peer.into() };
        // A backup may read a section's earlier layers, however little has changed.
        let least_bytes = if let Work::Bucket(..) = work { SECTION_BYTES } else { LEAST_BYTES };
        let (memory, progress) = (mover.for_sections.share(&lane), Progress::default());
        Self {
            mover: mover.clone(),
            lane,
            pace,
            progress,
            memory,
            last_owner: RefCell::default(),
            least_bytes,
        }
    }

    pub fn bytes_for(&self, blocks: &Blocks) -> u64 {
        if blocks.is_empty() { 0 } else { self.least_bytes.max((blocks.len() * BLOCK_BYTES) as u64) }
    }

    pub async fn place_for(&self, blocks: &Blocks) -> Place<'_> {
        self.memory.take(self.bytes_for(blocks)).await
    }
}
