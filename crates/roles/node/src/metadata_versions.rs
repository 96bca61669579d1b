//! The metadata versions that a node has seen, by which a controller can tell that its store has been rolled
//! back.
//!
//! Any metadata version may come from before or after a rollback. So it replaces only an earlier one of its
//! own term. The others are kept until a controller has validated its store against them.

use serde::{Deserialize, Serialize};
use weir_core::compat::{Added, ClusterVersion, VERSION};
use weir_core::{MetadataVersion, TermNonce};
use weir_wire::node::NodeError;

/// To exceed this, as many failovers would have to pass without one heartbeat being answered.
pub const MAX_RELAYED: usize = 4;

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct MetadataVersions {
    /// The newest metadata version that came from a controller.
    pub seen: Option<MetadataVersion>,
    /// The metadata versions that no controller has validated yet, at most one for each term.
    pub relayed: [Option<MetadataVersion>; MAX_RELAYED],
    /// The highest cluster version that a controller has named. Every frame holds it, so an older release
    /// refuses the node's disks.
    pub cluster_version: ClusterVersion,
    pub deletions: Added<9, Deletions>,
}

/// How late a node of version 9 may have deleted a piece. A start drops this, since nothing keeps it up to date.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Deletions {
    term_nonce: TermNonce,
    revision: u64,
    harmless_restore: Option<TermNonce>,
}

impl MetadataVersions {
    pub fn relayed(&self) -> impl Iterator<Item = MetadataVersion> + use<> {
        self.relayed.into_iter().flatten()
    }

    /// Fails if the node's cell may still be two versions behind. Whatever this release wrote would then keep the node out of it.
    pub fn check_release(&self) -> Result<(), ClusterVersion> {
        let is_behind = self.seen.is_some() && self.cluster_version.admit(VERSION).is_err();
        if is_behind { Err(self.cluster_version) } else { Ok(()) }
    }

    pub fn see(&mut self, metadata_version: MetadataVersion) -> Result<(), NodeError> {
        if self.seen.is_some_and(|seen| !metadata_version.follows(seen)) {
            return Err(NodeError::StaleStore);
        }
        let former = self.seen;
        let mut next = Self { seen: Some(metadata_version), ..*self };
        former.map_or(Ok(()), |former| next.relay(former))?;
        *self = next;
        Ok(())
    }

    pub fn relay(&mut self, metadata_version: MetadataVersion) -> Result<(), NodeError> {
        if self.seen.is_some_and(|seen| seen.store != metadata_version.store) {
            return Err(NodeError::StaleStore);
        }
        if self.seen.into_iter().chain(self.relayed()).any(|known| covers(known, metadata_version)) {
            return Ok(());
        }
        let earlier =
            self.relayed.iter().position(|known| known.is_some_and(|known| covers(metadata_version, known)));
        let place =
            earlier.or_else(|| self.relayed.iter().position(Option::is_none)).ok_or(NodeError::Busy)?;
        self.relayed[place] = Some(metadata_version);
        Ok(())
    }

    /// Takes in what other devices have saved. The newest come first, in case there is no room for all.
    pub fn absorb(&mut self, mut others: Vec<Self>) {
        others.sort_by_key(|other| std::cmp::Reverse(other.seen.map(|seen| seen.revision)));
        for other in others {
            // A device that has never been in a cell has only the version that its release assumed.
            if other.seen.is_some() {
                self.cluster_version = self.cluster_version.max(other.cluster_version);
            }
            let is_later =
                |it: &MetadataVersion| self.seen.is_none_or(|seen| it.follows(seen) && *it != seen);
            let mut earlier = other.seen;
            if let Some(later) = other.seen.filter(is_later) {
                earlier = self.seen.replace(later);
            }
            other.relayed().chain(earlier).for_each(|version| _ = self.relay(version));
        }
    }

    /// Records a metadata version for the rollback quorum. It refuses while another term is known here,
    /// because the caller's store may have lost that term.
    pub fn record(&mut self, metadata_version: MetadataVersion) -> Result<(), NodeError> {
        if self
            .seen
            .into_iter()
            .chain(self.relayed())
            .any(|known| known.term_nonce != metadata_version.term_nonce)
        {
            return Err(NodeError::StaleStore);
        }
        self.relay(metadata_version)
    }

    /// Drops the relayed versions that a controller has validated, and those that `seen` covers in its own
    /// term.
    pub fn forget_validated(&mut self, validated: &[MetadataVersion]) {
        for relayed in &mut self.relayed {
            relayed.take_if(|metadata_version| {
                validated.iter().chain(&self.seen).any(|&known| covers(known, *metadata_version))
            });
        }
    }
}

/// Whether every history that passed through `later` also passed through `earlier`.
fn covers(later: MetadataVersion, earlier: MetadataVersion) -> bool {
    later.term_nonce == earlier.term_nonce && later.follows(earlier)
}

#[cfg(test)]
mod tests {
    use weir_core::StoreId;

    use super::*;

    fn metadata_version(term_nonce: u64, revision: u64) -> MetadataVersion {
        MetadataVersion { store: StoreId(1), revision, term_nonce: TermNonce(term_nonce) }
    }

    #[test]
    fn a_rolled_back_store_that_has_caught_up_cannot_erase_the_evidence_through_a_gateway() {
        let mut metadata_versions =
            MetadataVersions { seen: Some(metadata_version(1, 5)), ..MetadataVersions::default() };
        [metadata_version(1, 4), metadata_version(1, 6), metadata_version(1, 7), metadata_version(2, 9)]
            .into_iter()
            .for_each(|s| metadata_versions.relay(s).unwrap());
        assert_eq!(metadata_versions.seen, Some(metadata_version(1, 5)));
        assert!(metadata_versions.relayed().eq([metadata_version(1, 7), metadata_version(2, 9)]));
    }

    #[test]
    fn a_metadata_version_that_came_after_the_heartbeat_left_is_kept_for_the_next() {
        let mut metadata_versions = MetadataVersions::default();
        [metadata_version(1, 6), metadata_version(1, 7), metadata_version(2, 8)]
            .into_iter()
            .for_each(|s| metadata_versions.relay(s).unwrap());
        metadata_versions.see(metadata_version(2, 9)).unwrap();
        metadata_versions.forget_validated(&[metadata_version(1, 6)]);
        assert!(metadata_versions.relayed().eq([metadata_version(1, 7)]));
    }

    #[test]
    fn a_new_term_erases_no_other_and_is_not_recorded_until_it_has_validated_that_one() {
        let mut metadata_versions =
            MetadataVersions { seen: Some(metadata_version(1, 5)), ..MetadataVersions::default() };
        metadata_versions.see(metadata_version(2, 9)).unwrap();
        assert!(metadata_versions.relayed().eq([metadata_version(1, 5)]));
        assert_eq!(metadata_versions.record(metadata_version(2, 10)), Err(NodeError::StaleStore));
        metadata_versions.forget_validated(&[metadata_version(1, 5)]);
        assert_eq!(metadata_versions.record(metadata_version(2, 10)), Ok(()));
    }

    #[test]
    fn an_append_whose_metadata_version_cannot_be_kept_is_refused() {
        let mut metadata_versions =
            MetadataVersions { seen: Some(metadata_version(0, 0)), ..MetadataVersions::default() };
        assert_eq!(
            metadata_versions.relay(MetadataVersion { store: StoreId(2), ..metadata_version(1, 1) }),
            Err(NodeError::StaleStore)
        );
        (1..=MAX_RELAYED as u64).for_each(|term_nonce| {
            metadata_versions.relay(metadata_version(term_nonce, term_nonce)).unwrap()
        });
        assert_eq!(metadata_versions.relay(metadata_version(9, 9)), Err(NodeError::Busy));
    }
}
