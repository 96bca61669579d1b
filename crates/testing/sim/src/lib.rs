//! Whole clusters in the simulated world: the production code of all three roles, on one thread, from a seed.
//!
//! It may touch every role, but only in the simulated world.
//!
//! [`run`] makes up a cluster, its load and its faults from a seed. A test can also tell a scenario of its own
//! with a [`Cluster`] and a [`Guest`]. Either way, a broken promise is a panic.
//!
//! | Promise | Checked by |
//! |---|---|
//! | An acknowledged write is durable on the full count of nodes | `nemesis`: a blackout just after an acknowledgement, which all copies but one do not survive |
//! | No acknowledged write is lost | `nemesis` destroys as much as the policy tolerates, and everything is read back |
//! | Every read returns the latest acknowledged write | `history` |
//! | A write that an NVMe host gave up on never lands on a later one | `history`, in [`run_with_nvme_hosts`] |
//! | Writes are refused, not co-located | `check::placement`, and `guest::connection` for the form of a refusal |
//! | With several cells, a name is in one at most, and a call creates all of its volumes or none | [`run_cells`] |
//! | A snapshot is its volume at one instant, and never changes. A clone or a rollback starts as it | `check::cut`, in [`run_with_snapshots`] |
//! | Changed blocks leave out no change | `snapshots::snapshot` |
//! | Deleting a version takes nothing from the others, and leaks nothing | `snapshots::end` |
//! | Damage beyond the policy costs only the blocks that are gone, and status names them | `check::losses`, in [`run_beyond_tolerance`] |
//! | A confirmed command holds, and a client reaches only what it has named | `commands`, in [`run_with_commands`] and [`run_lifelike`] |
//! | Connected clients go on without controllers | [`run_with_outages`] |
//! | No accepted command takes promised room, and every accepted job ends | [`run_with_promised_room`] |
//! | Volumes that rest between writes are refused no overwrite, however small the nodes' tables | [`run_resting`] |
//! | A restored volume is exactly one snapshot of its source, whatever dies or is deleted meanwhile | [`backups::run_with_backups`] |
//! | A promoted mirror is its source at one instant, and a switchover or a failback loses nothing | [`mirrors::run_with_mirrors`] |
//! | A volume that moves between cells loses no write and no snapshot | [`moves::run_with_moves`] |
//! | A block has the copies that were last confirmed for it, less the faults, whatever is done with its volume | [`run_mixed`] |
//! | No call about a move, a mirror, a backup or a hold stops a leader | [`run_with_nonsense`] |
//! | Requests are answered soon after the last fault | `check::liveness` |
//! | Redundancy returns within the stated bound | `check::redundancy`, and `check::space` for what is left over |

pub mod backups;
mod beyond;
mod cells;
mod check;
mod cluster;
mod commands;
mod crowded;
mod dead_links;
mod full;
mod guest;
mod history;
mod lifelike;
pub mod mirrors;
mod mixed;
pub mod moves;
mod nemesis;
mod nonsense;
mod outages;
mod promised_room;
mod random_choices;
mod resting;
mod run;
mod snapshots;
mod timeline;
mod trials;
pub mod unequal;

pub use beyond::run_beyond_tolerance;
pub use cells::{run_cells, run_cells_with_snapshots};
pub use check::copies::Footing;
pub use check::losses::Ledger;
pub use cluster::{Cluster, Machine, Shape, give_word_in_advance, give_word_when_asked};
pub use dead_links::DeadLink;
pub use full::{run_full, run_full_with_other_timing};
pub use guest::{Guest, Lag, MultipathClient, Orchestrator, Outcome, Tally, Uri, Volume, noise};
pub use mixed::run_mixed;
pub use nonsense::run_with_nonsense;
pub use outages::{
    OutageTally, run_with_outages, run_with_outages_and_no_moves, run_with_outages_excusing_no_move,
};
pub use promised_room::{RoomTally, run_with_promised_room};
pub use resting::run_resting;
pub use run::{
    Report, replay_command, run, run_crowded, run_lifelike, run_with_bad_sectors, run_with_checked_jobs,
    run_with_commands, run_with_keys, run_with_late_signatures, run_with_nvme_hosts, run_with_snapshots,
    run_with_snapshots_on_sound_disks, run_with_tiny_blocks, run_with_upgrade,
};
pub use snapshots::{Snapshot, SnapshotTally};
pub use trials::{
    AgedFill, AgedSecond, AgedTrial, BootFigures, BootTrial, LateFigures, LateTrial, Lateness,
    NightlyFigures, NightlyTrial, PeakSecond, PeakTrial, RebuildFigures, RebuildTrial, RetentionFigures,
    RetentionTrial, Waits,
};
