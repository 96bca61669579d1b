//! The calls that gateways and nodes make to a controller.
//!
//! Callers repeat a call until it is answered, so every call is safe to repeat, and an old repeat may arrive late.
//! No call is held for as long as a second. All that a reply reveals is durable.

mod controllers;
pub mod credit_revision;
mod extents;
pub mod keys;
pub mod loss;
mod nodes;
mod question;
pub mod refit;
pub mod rejoin;
mod rounds;
pub mod runs;
mod sessions;
pub mod spares;
mod uses;
pub mod versions;
mod volumes;

use std::time::Duration;

use serde::{Deserialize, Serialize};
use weir_core::AfterBlackout;
use weir_core::compat::{Added, ClusterVersion, Gate};
use weir_core::slot::MAX_EXTENT_SLOTS;
use weir_core::{Expiry, ExtentNumber, Policy, SessionId, VolumeId};
use weir_rpc::Call;
use weir_rpc::frame::{self, FrameError};

pub use self::controllers::{Controllers, Unreachable};
pub use self::extents::*;
pub use self::nodes::*;
pub use self::question::{Question, ReplyTo};
pub use self::sessions::*;
pub use self::uses::*;
pub use self::volumes::*;
use crate::control::credit_revision::{Editions, ReviseCredit};
use crate::control::keys::ShowRootKeys;
use crate::control::loss::ReportLoss;
use crate::control::refit::Refitted;
use crate::control::rejoin::{CannotRejoin, RecordedDisks, ReportBlank, WhichDisks};
use crate::control::runs::{DescribeRectangle, DropOutput, OpenOutput, Replace, Replaced};
use crate::control::spares::{GetReadiness, Readiness, ReportSpares};
use crate::control::versions::{
    CommitCut, CutCommitted, FinishFlatten, Meet, Met, Review, Squeeze, Squeezed,
};
use crate::recorder::{Remind, Reminded};
use crate::types::credit::HandIn;
use crate::types::lost_slots::Surveyed;
use crate::types::nvme_hosts::OtherHost;
use crate::types::usage::RecallRefusals;
use crate::types::writers::AttachmentId;
use crate::types::{Answer, Extent, VolumeInfo};

weir_rpc::service! {
    ControlCall at Controller {
        300: Heartbeat by Node as profile.name => Answer<Result<HeartbeatReply, Refusal>>,
        301: Ping by Controller => Answer<()>,
        302: Hello by Node as name => (),
        303: ReportExpiries by Node | Gateway | Controller | Api | Mover as name => Answer<()>,
        1040: GetReadiness by Node | Gateway | Controller | Operator | Platform | TenantAdmin | Backup | Reader | Api | Mover | Mirror => Readiness,
        1041: ReportSpares by Node | Gateway | Controller as name => Answer<()>,
        1760: Remind by Controller => Answer<Option<Reminded>>,
        2680: ShowRootKeys by Controller => Answer<()>,
        740: WhichDisks by Node as name => Answer<Option<RecordedDisks>>,
        1340: CannotRejoin by Node as name => Answer<()>,
        1362: ReportBlank by Node as name => Answer<()>,
        310: Join by Gateway as name => Answer<Result<SessionId, Refusal>>,
        311: Renew by Gateway => Answer<Result<Renewal, Refusal>>,
        312: Lookup by Gateway => Answer<Option<LookedUp>>,
        313: ListNames by Gateway | Operator => Answer<Vec<String>>,
        314: WantsGateway by Gateway => Answer<bool>,
        315: ListSnapshotNames by Gateway => Answer<Vec<String>>,
        316: FindAttachment by Gateway => Answer<Option<String>>,
        1024: FindEndedAttachments by Gateway => Answer<Vec<AttachmentId>>,
        1700: AdmitHost by Gateway => Answer<Option<RivalHost>>,
        2100: BindHost by Gateway as seen.gateway => Answer<Result<(), OtherHost>>,
        1701: ReportGuestGone by Gateway => Answer<()>,
        1920: ReportPlainClient by Gateway => Answer<()>,
        1921: ReportShutdown by Gateway => Answer<bool>,
        2200: ReportUses by Gateway as gateway => Answer<UsesNoted>,
        2201: FindName by Gateway => Answer<Result<String, NoName>>,
        1840: RecallRefusals by Gateway => Answer<Vec<VolumeId>>,
        318: ReportClients by Gateway => Answer<()>,
        319: ListNamesOf by Gateway => Answer<Vec<String>>,
        320: Claim by Gateway => Answer<Result<Claimed, Refusal>>,
        1620: ClaimAhead by Gateway => Answer<bool>,
        1270: ContinueGrant by Gateway => Answer<Result<GrantPage, Refusal>>,
        321: Release by Gateway => Answer<()>,
        330: Open by Gateway => Answer<Result<Opened, Refusal>>,
        1100: HandIn by Gateway => Answer<Result<(), Refusal>>,
        1622: ReviseCredit by Gateway => Answer<Option<Editions>>,
        331: Seal by Gateway => Answer<Result<(), Refusal>>,
        1200: SealPromptly by Gateway => Answer<Result<Sealed, Refusal>>,
        332: Commit by Gateway => Answer<Result<(), Refusal>>,
        333: Describe by Gateway => Answer<Option<Extent>>,
        334: OpenOutput by Gateway => Answer<Result<Opened, Refusal>>,
        335: DropOutput by Gateway => Answer<Result<(), Refusal>>,
        336: Replace by Gateway => Answer<Result<Replaced, Refusal>>,
        337: DescribeRectangle by Gateway => Answer<Result<Vec<Extent>, Refusal>>,
        340: Meet by Gateway => Answer<Result<Met, Refusal>>,
        341: CommitCut by Gateway => Answer<Result<CutCommitted, Refusal>>,
        342: Review by Gateway => Answer<Result<(), Refusal>>,
        343: FinishFlatten by Gateway => Answer<Result<VolumeInfo, Refusal>>,
        350: Squeeze by Gateway => Answer<Result<Squeezed, Refusal>>,
        355: Examined by Gateway => Answer<()>,
        356: ReportUnsigned by Gateway => Answer<()>,
        700: Refitted by Gateway => Answer<()>,
        371: ReportLoss by Gateway => Answer<Result<ExtentNumber, Refusal>>,
        381: AskForHandOver by Gateway => Answer<()>,
        385: Leave by Gateway => Answer<()>,
        720: Surveyed by Gateway => Answer<Result<(), Refusal>>,
    }
    nameless if is_from_starting_node_or_member
}

/// A running cluster is named from its controllers outwards, and its nodes must be heard meanwhile. They send no
/// addressee, but a member's heartbeat names its store, and any other store refuses it.
fn is_from_starting_node_or_member(method: u16, message: &[u8]) -> Result<bool, FrameError> {
    Ok(match method {
        Hello::METHOD => true,
        Heartbeat::METHOD => frame::decode::<Heartbeat>(message)?.seen.is_some(),
        _ => false,
    })
}

/// Why the active controller has refused a call.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, thiserror::Error)]
pub enum Refusal {
    #[error("the controller's store is empty, foreign or older than one that the caller has seen")]
    StaleStore,
    #[error("the session has ended")]
    SessionEnded,
    /// The epoch is not the volume's, or the volume has been deleted.
    #[error("the caller does not own the volume")]
    NotOwner,
    #[error("{0}")]
    Invalid(String),
    #[error("its disks are not the ones that are on record for it")]
    OtherDisks(Gate<10>),
    /// The node may format the disks once it has leave to rejoin. They count as blank ones if they hold no piece.
    #[error("its disks are not its own, and hold nothing that is needed")]
    FalseStart(Gate<10>),
}

impl Refusal {
    /// Refuses the claim of a volume that may have lost writes. A cell of version 9 says this too, so it is no variant.
    pub fn in_doubt() -> Self {
        Self::Invalid("it may have been written after the backup that was restored".into())
    }
}

/// How often nodes send heartbeats, and the longest that a controller holds a renewal that has no notification to
/// deliver.
pub const HEARTBEAT_INTERVAL: Duration = Duration::from_millis(400);

/// The settings that are the same throughout a cell.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub struct Settings {
    pub cluster_version: ClusterVersion,
    pub encode_after: Duration,
    pub heat_half_life: Duration,
    pub max_extent_slots: u32,
    /// How long a node is away before it is lost.
    pub rebuild_after: Added<9, Duration>,
    pub after_blackout: Added<11, AfterBlackout>,
}

impl Settings {
    /// Whether a log that has had a cold start waits for an operator's word. Before version 11, that word cannot reach a gateway.
    pub fn awaits_word_on_logs(&self) -> bool {
        self.after_blackout.get() == Some(&AfterBlackout::Wait)
    }

    /// Whether one stripe can hold the survivors of an old extent together with the last second of a busy log.
    pub fn has_long_extents(&self) -> bool {
        self.max_extent_slots >= 1024
    }

    /// Returns how long a cleaner's stripes may be in a crowded cell. Each piece costs a seek, and has only a part of the
    /// extent. At twice the largest extent, a 4+2 stripe takes the room of that extent's three copies.
    pub fn max_cleaned_slots(&self) -> u32 {
        const LONG_ENOUGH_SLOTS: u32 = 4096;
        let slots = self.max_extent_slots;
        if self.has_long_extents() { LONG_ENOUGH_SLOTS.clamp(slots, slots.saturating_mul(2)) } else { slots }
    }

    /// Returns the most slots that a piece has. However short the log's extents are, a cold one must be worth its index.
    pub fn max_piece_slots(&self) -> u32 {
        self.max_extent_slots.max(64)
    }

    /// Returns the most slots that an [output](runs::OpenOutput) gets. Each of its pieces costs four seeks, so a stripe may take the
    /// room of a [largest victim's](Self::max_cleaned_slots) copies, for which the reserves are sized.
    pub fn max_output_slots(&self, policy: Policy) -> u32 {
        let Some(stripe) = policy.stripe() else { return self.max_piece_slots() };
        let raw_slots =
            u64::from(self.max_piece_slots().max(self.max_cleaned_slots())) * u64::from(policy.copies());
        let piece_slots = (raw_slots / stripe.width() as u64).min(self.max_piece_slots().into());
        (piece_slots as u32 * stripe.data() as u32).max(self.max_cleaned_slots()).min(MAX_EXTENT_SLOTS)
    }
}

/// A standby controller sends this to the others. It is answered at once, and with `Ok` only by the active one.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct Ping;

/// Lists the certificates that a process depends on and that are due for renewal. It replaces that process's last
/// report.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct ReportExpiries {
    pub name: String,
    pub due: Vec<Expiry>,
}

impl ReportExpiries {
    /// A report lists at most this many certificates, and chooses those that expire first.
    pub const MAX_DUE: usize = 16;
}
