//! What makes a request safe to repeat.

use aws_lc_rs::digest::{SHA256, digest};
use serde::Serialize;
use weir_commands::guarded::Revisions;
use weir_commands::seen::no_longer_the_same;
use weir_commands::snapshots::PASSING_PREFIX;
use weir_core::{VolumeId, compat};

use crate::{Client, Result};

/// Any text that a caller gives with one change and its repeats, and with no other change.
///
/// The cluster keeps it with what the change has made. So a repeat is known for as long as that lasts under its name,
/// through any failover. After that, one which would give a volume a name is [refused](weir_commands::spent).
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct RequestId(pub String);

impl Client {
    /// Returns an identifier for a change that no other process will repeat.
    pub fn new_request(&self) -> RequestId {
        RequestId(format!("{:016x}", self.host().random()))
    }
}

impl RequestId {
    /// Returns the number that a call carries. It depends on what is asked for, so that another change with the same
    /// identifier is not taken for a repeat, and reported as done.
    pub(crate) fn number(&self, verb: &str, arguments: impl Serialize) -> u64 {
        let hash = digest(&SHA256, &compat::encode(&(&self.0, verb, arguments)));
        u64::from_le_bytes(*hash.as_ref().first_chunk().expect("the hash has 32 bytes"))
    }

    /// Does the same for a clone. The upper half depends only on the name by which its source was asked for, so that
    /// [`is_number_of_clone_from`] can tell that name after a rename.
    pub(crate) fn number_of_clone(&self, source: &str, arguments: impl Serialize) -> u64 {
        mark_of_source(source) << 32 | self.number("clone", arguments) >> 32
    }
}

pub(crate) fn is_number_of_clone_from(source: &str, number: u64) -> bool {
    number >> 32 == mark_of_source(source)
}

fn mark_of_source(source: &str) -> u64 {
    let volume = source.split_once('@').filter(|(_, own)| own.starts_with(PASSING_PREFIX));
    RequestId(volume.map_or(source, |(volume, _)| volume).into()).number("source", ()) >> 32
}

/// A volume, or a snapshot as `VOLUME@NAME`.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Named {
    pub name: String,
    /// The volume's `lasting_id` or the snapshot's `id`. Without it, whatever has the name now is meant.
    pub id: Option<VolumeId>,
    /// A deletion of the volume, or a change of its settings, is refused unless it still has these.
    pub revisions: Revisions,
}

impl Named {
    pub fn with_id(name: &str, id: VolumeId) -> Self {
        Self { id: Some(id), ..name.into() }
    }

    /// Fails if what has been `found` under the name is not what is meant.
    pub(crate) fn check(&self, found: VolumeId) -> Result<()> {
        if self.id.is_none_or(|id| id == found) { Ok(()) } else { Err(no_longer_the_same(&self.name)) }
    }
}

impl<T: Into<String>> From<T> for Named {
    fn from(name: T) -> Self {
        Self { name: name.into(), id: None, revisions: Revisions::default() }
    }
}

pub(crate) fn names_of(all: &[Named]) -> Vec<String> {
    all.iter().map(|named| named.name.clone()).collect()
}

/// Serialises an identifier as the command line shows it.
pub(crate) fn as_text<S: serde::Serializer>(id: &VolumeId, to: S) -> std::result::Result<S::Ok, S::Error> {
    to.collect_str(id)
}

/// Returns a call's leave to delete what a schedule has made. No call is stored, so this needs no finished upgrade.
pub(crate) fn consent(may_delete: bool) -> compat::Added<12, ()> {
    if may_delete { compat::Added::new(compat::Gate::early(), ()) } else { compat::Added::default() }
}
