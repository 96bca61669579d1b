//! The calls to a **recorder**, which is a node that keeps a copy of its cell's metadata.
//!
//! To the recorder a copy is a run of opaque bytes with a [`Label`]. The leader lengthens it as the metadata changes.
//! To shorten it, the leader writes a **draft** beside it, which takes the copy's place when it gets a label.
//! [`Recorder`] has the rules by which a node takes or refuses these calls, and [`Holder`] those by which it holds leases.

mod leases;
mod rules;

use std::collections::BTreeSet;
use std::time::Duration;

pub use leases::{
    Delegate, Delegated, Extend, Holder, HolderRun, Orders, Recall, RecallAll, Roll, UNANIMOUS_AFTER,
};
pub use rules::{Kept, Recorder, Target, Write};
use serde::{Deserialize, Serialize};
use weir_core::compat::{Added, Gate};
use weir_core::{CellId, MetadataVersion, StoreId, TermNonce, VolumeId};

weir_rpc::service! {
    /// A recorder carries out a controller's calls one at a time, in the order in which they came.
    RecorderCall at Node {
        760: Canvass by Controller => Result<Standing, RecorderError>,
        761: Record by Controller => Result<(), RecorderError>,
        762: FetchCopy by Controller => Result<(), RecorderError>,
        900: Delegate by Controller => Result<Delegated, RecorderError>,
        901: Extend by Gateway => bool,
        902: RecallAll by Controller => Result<(), RecorderError>,
    }
}

/// No call carries or asks for more of a copy than this.
pub const MAX_CALL_BYTES: u32 = 1 << 20;

/// Orders the leaders that recorders have heard from. Terms cannot, since a store that goes back repeats them.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct Ballot {
    pub number: u64,
    pub term_nonce: TermNonce,
}

/// A ballot, with the proof that a controller made it. A recorder that has promised it refuses all lower ones.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Promise {
    pub store: StoreId,
    pub ballot: Ballot,
    pub signature: Vec<u8>,
    /// A recorder keeps this from one promise to the next, until a mandate has another in its place.
    pub unsaved_uses: Added<11, Option<Box<SignedUses>>>,
}

/// Says which volumes have got clients that no quorum of recorders knows of.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct UnsavedUses {
    /// `None` stands for all, since they are too many to be listed.
    pub volumes: Option<BTreeSet<VolumeId>>,
    /// A store that has this version has those clients. There is none if a store has been found to lack some.
    pub version: Option<MetadataVersion>,
}

impl UnsavedUses {
    /// So many fit beside a promise and a label on a recorder's disk.
    pub const MAX_VOLUMES: usize = 1024;

    pub fn has(&self, volume: VolumeId) -> bool {
        self.volumes.as_ref().is_none_or(|all| all.contains(&volume))
    }
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct SignedUses {
    pub uses: UnsavedUses,
    pub signature: Vec<u8>,
}

/// Tells one run of bytes from all others. It is drawn at random for each draft.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct CopyId(pub u64);

/// Says what a copy holds.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Label {
    pub copy: CopyId,
    pub bytes: u64,
    /// The ballot of the leader that wrote the label.
    pub ballot: Ballot,
    /// The copy has the whole state as of this version.
    pub version: MetadataVersion,
    /// What else controllers must know, such as who the recorders are, and their signature of the whole label.
    pub note: Vec<u8>,
}

impl Label {
    pub const MAX_NOTE_BYTES: usize = 1024;

    /// Of any two copies, the one that ranks higher has every saved change that the other has.
    pub fn rank(&self) -> (Ballot, u64) {
        (self.ballot, self.version.revision)
    }
}

/// The right by which a leader calls.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Mandate {
    pub promise: Promise,
    /// This rises with each call under the ballot, so that one which was left on an old connection does nothing.
    pub serial: u64,
    /// A leader says this only once it has validated its store.
    pub pace: Option<Pace>,
}

/// How far a leader has come, as against its recorders.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Pace {
    /// The last revision in its store, or the highest of all while it cannot tell that no other store has taken over.
    pub revision: u64,
    /// Too few recorders can save, and it lets gateways read on the strength of changes that only its store has.
    pub runs_ahead: bool,
}

/// Asks what the recorder has. With a mandate, the recorder first makes that promise durable.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Canvass {
    pub gate: Gate<10>,
    pub mandate: Option<Mandate>,
}

/// The reply to [`Canvass`].
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Standing {
    pub kept: Kept,
    /// No leader has found the copy up to date since it was read from its disk, which may have gone back.
    pub has_restarted: bool,
    /// For how long it has known that no leader runs ahead.
    pub in_step_for: Duration,
    /// How long ago a leader with a validated store last called, if one has since the recorder started. After a long gap, calls count
    /// only once they have kept coming for a while.
    pub leaderless_for: Option<Duration>,
    /// It has been frozen for seconds since that call, so an operator may have given it up.
    pub has_been_frozen: Added<12, ()>,
    /// No disk has taken the note of unsaved uses, which a restart would lose.
    pub has_unwritten_note: Added<12, ()>,
}

/// Adds the payload to the copy or to the draft. A new identifier `at` 0 begins a new draft, in place of any other.
///
/// Without a label, nothing need be durable yet. With one, the bytes so far become the copy and are durable, all at
/// once. Bytes beyond the copy's label count for nothing, and are dropped by a call that begins at the label.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Record {
    pub gate: Gate<10>,
    pub mandate: Mandate,
    pub copy: CopyId,
    pub at: u64,
    pub label: Option<Label>,
}

/// Reads bytes that the copy's label covers. They are the payload of the reply.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct FetchCopy {
    pub gate: Gate<10>,
    pub copy: CopyId,
    pub at: u64,
    pub bytes: u32,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, thiserror::Error)]
pub enum RecorderError {
    #[error("it has promised a higher ballot")]
    Outvoted(Promise),
    #[error("it records another metadata store")]
    OtherStore,
    #[error("the call does not fit what it has")]
    Misplaced,
    #[error("it has no room for the metadata")]
    Full,
    #[error("the disk for its copy has failed or is missing")]
    NoDisk,
}

/// What a process knows of a cell's store, from outside that store.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Remembered {
    /// The store that has had the cell's volumes.
    pub store: Option<StoreId>,
    /// The last version that it has known a quorum of recorders to have.
    pub saved: Option<MetadataVersion>,
    /// A version that has clients of which recorders know only in memory.
    pub unwritten_uses: Added<12, MetadataVersion>,
}

/// A standby or the directory tells the leader what it remembers. A store that contradicts it gives out nothing more.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Remind {
    pub gate: Gate<10>,
    pub name: String,
    pub cell: CellId,
    pub remembered: Remembered,
}

/// The reply to [`Remind`] from a leader whose store is validated nonetheless.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct Reminded {
    /// There is none while the caller's unwritten uses are still needed.
    pub saved: Option<MetadataVersion>,
}
