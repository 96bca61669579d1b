//! The work that nodes do for the controller: repair, encoding, squeezing, conversion, rebalancing and scrub.
//!
//! Each keeps a queue, starts a bounded number of node commands from it, and can begin again from the records and the
//! inventories alone.

mod bound;
mod checks;
mod conversion;
mod emergency_rebalance;
mod encoding;
mod examinations;
mod flushes;
mod former_moves;
mod fragility;
mod given_up;
mod hot_extents;
mod jobs;
mod making_way;
mod narrowing;
mod obstacle;
mod optional_pace;
mod pace;
mod pending;
mod planning;
mod progress;
mod rebalance;
mod rechecks;
mod refits;
mod repair;
mod rereading;
mod rescue;
mod rewrites;
mod salvage;
mod schedule;
mod scrub;
mod squeezing;
mod stragglers;
mod surveys;
mod unsorted;
mod verification;

use crate::cell_info::CellInfo;
use crate::context::Context;
use crate::extents::Extents;
use crate::membership::Membership;
use crate::ownership::{Sessions, Volumes};
use crate::space::{Move, SpaceAccounts, planned_node};
use crate::versions::Versions;

pub use bound::Forecast;
pub use checks::Evidence;
pub use conversion::scheme_under;
pub use examinations::Examinations;
pub use former_moves::has_nowhere_to_go;
pub use jobs::{FailureCause, Job, Jobs, Kind};
pub use narrowing::NarrowedSizes;
pub use pending::{RepairEffect, Repairs};
pub use rebalance::Rebalancing;
pub use rescue::Verdict;
pub use rewrites::Rewrites;
pub use salvage::{
    awaited_nodes, former_pieces, formers_of, is_being_drained, partners_of_absent, read_pieces,
};
pub use scrub::Scrubbing;
pub use surveys::{Surveys, harms_by_version};

/// What it takes to plan and start jobs. Nodes, volumes and extents can only be read through it.
pub struct Resources<'a> {
    pub cx: &'a mut Context,
    pub cell: &'a CellInfo,
    pub nodes: &'a Membership,
    pub volumes: &'a Volumes,
    pub versions: &'a Versions,
    pub extents: &'a Extents,
    pub sessions: &'a mut Sessions,
    pub space: &'a mut SpaceAccounts,
    pub jobs: &'a mut Jobs,
}

impl Resources<'_> {
    fn start_job(&mut self, job: jobs::NewJob) {
        self.jobs.start_job(self.cx, self.nodes, &self.extents[&job.extent], self.space, job);
    }
}
