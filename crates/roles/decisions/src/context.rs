//! What every owner of state is given: the settings, the time, random numbers, and a queue for its effects.

use std::collections::BTreeSet;
use std::time::Duration;

use rand::Rng;
use rand::rngs::{SmallRng, StdRng};
use serde::Serialize;
use weir_core::compat::{Added, ClusterVersion};
use weir_core::{ExtentId, MetadataVersion, NodeId, PieceId, SessionId, Term, VolumeId};
use weir_format::protection::{ExtentKey, SigningMethod};
use weir_host::Instant;
use weir_wire::node::{Build, CheckParity, DigestPiece, DryRun, Fence, Ping, Scrub};
use weir_wire::types::credit::ReadNotes;
use weir_wire::types::disk::DiskCommand;
use weir_wire::types::{Extent, LEASE, LEASE_MARGIN};

use crate::records::{Change, Key};
use crate::{Config, FailureDomain, records};

/// How often the server calls the state machine's `tick`.
pub const TICK: Duration = Duration::from_millis(100);
/// This is the length of a lease as the controller counts it, with the margin.
pub const LONGEST_LEASE: Duration = LEASE.saturating_add(LEASE_MARGIN);
/// A longer gap between two events means that this process was not running, and heard nobody.
pub const OWN_PAUSE: Duration = Duration::from_millis(400);

/// Stands for all that had been decided when it was taken. Tickets rise within a term.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord)]
pub struct SaveTicket(pub u64);

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub struct JobId(pub u64);

#[derive(Clone, Debug)]
pub struct SealDeleteBatch {
    pub seal: Vec<(PieceId, u32)>,
    pub delete: Vec<PieceId>,
}

/// A call to make to a node. The server adds the metadata version, and reports the outcome.
#[derive(Clone, Debug)]
pub enum NodeCommand {
    Ping(Ping),
    CheckIsolation,
    Inventory { serial: u64 },
    SealAndDelete(SealDeleteBatch),
    Fence { extent: ExtentId, round: u64, call: Fence },
    FenceFormerOwner { extent: ExtentId, call: Fence },
    FenceNotebook { session: SessionId, credit: PieceId, call: Fence },
    ReadNotes { session: SessionId, credit: PieceId, call: ReadNotes },
    Build(JobId, Build),
    DryRun(JobId, DryRun),
    DigestPiece(JobId, DigestPiece),
    Scrub { pass: Option<u64>, call: Scrub },
    CheckParity { pass: Option<u64>, extent: ExtentId, call: CheckParity },
    Disk(DiskCommand),
}

/// The public fields are inputs. Effects can only be added, and the server takes them after each step.
pub struct Context {
    pub config: Config,
    /// The level that is in force in this term.
    pub failure_domain: FailureDomain,
    pub term: Term,
    /// This stands for the term in what gateways echo. Its number would not do, since a store that goes back gives that out again.
    pub term_identity: Term,
    pub now: Instant,
    /// For how long work that no client waits for may gather.
    pub patience: Duration,
    /// How far the store is known to have come.
    pub metadata_version: MetadataVersion,
    pub rng: SmallRng,
    /// The source of extents' keys, if they get any. What `rng` will give can be told from what it has given.
    pub secrets: Option<StdRng>,
    effects: Effects,
    /// The volumes whose records, or those of an extent that they have created, this step has deleted.
    creators_with_deletions: BTreeSet<VolumeId>,
}

/// What the server has to do after a step of the state machine.
#[derive(Default)]
pub struct Effects {
    /// These must be committed to the store together.
    pub changes: Vec<Change>,
    /// These must not be sent before the changes are durable.
    pub commands: Vec<(NodeId, NodeCommand)>,
    /// Whether a call that is being held, such as a renewal or a claim, may now have its answer.
    pub wake: bool,
    /// See [`weir_host::Host`]'s `report_bug`.
    pub bugs: Vec<String>,
}

impl Context {
    pub fn new(
        config: Config,
        failure_domain: FailureDomain,
        term: Term,
        now: Instant,
        metadata_version: MetadataVersion,
        rng: SmallRng,
    ) -> Self {
        Self {
            config,
            failure_domain,
            term,
            term_identity: Term(metadata_version.term_nonce.0),
            now,
            patience: Duration::ZERO,
            metadata_version,
            rng,
            secrets: None,
            effects: Effects::default(),
            creators_with_deletions: BTreeSet::new(),
        }
    }

    pub fn new_extent_key(&mut self, cluster_version: ClusterVersion) -> Option<ExtentKey> {
        let secret = self.secrets.as_mut()?.random::<u128>().max(1).to_le_bytes();
        Some(ExtentKey(secret, Added::if_switched_on(cluster_version, SigningMethod::AesGcmSiv)))
    }

    pub fn put(&mut self, key: Key, record: &impl Serialize) {
        assert!(!matches!(key, Key::Extent(_)), "an extent is stored without its volume's key");
        self.effects.changes.push(records::put(key, record));
    }

    pub fn put_extent(&mut self, id: ExtentId, extent: &Extent) {
        let record = Extent { key: extent.key.map(ExtentKey::locked), ..extent.clone() };
        self.effects.changes.push(records::put(Key::Extent(id), &record));
    }

    pub fn delete(&mut self, key: Key) {
        if let Key::Volume(creator) | Key::Extent(ExtentId { volume: creator, .. }) = key {
            self.creators_with_deletions.insert(creator);
        }
        self.effects.changes.push(records::delete(key));
    }

    pub fn take_creators_with_deletions(&mut self) -> BTreeSet<VolumeId> {
        std::mem::take(&mut self.creators_with_deletions)
    }

    pub fn send(&mut self, node: NodeId, command: NodeCommand) {
        self.effects.commands.push((node, command));
    }

    pub fn send_all(&mut self, commands: impl IntoIterator<Item = (NodeId, NodeCommand)>) {
        self.effects.commands.extend(commands);
    }

    /// Makes the calls that are being held look again for their answers.
    pub fn wake(&mut self) {
        self.effects.wake = true;
    }

    pub fn report_bug(&mut self, what: String) {
        self.effects.bugs.push(what);
    }

    pub fn wake_if(&mut self, condition: bool) {
        self.effects.wake |= condition;
    }

    pub fn effects(&self) -> &Effects {
        &self.effects
    }

    pub fn take_effects(&mut self) -> Effects {
        std::mem::take(&mut self.effects)
    }
    #[cfg(test)]
    pub fn take_commands(&mut self) -> Vec<(NodeId, NodeCommand)> {
        std::mem::take(&mut self.effects.commands)
    }
}
