//! What a controller is told when it starts.

use std::str::FromStr;
use std::time::Duration;

use serde::{Deserialize, Serialize};
use weir_core::compat::ClusterVersion;
use weir_core::{AfterBlackout, CellId};
use weir_placement::RepairModel;
use weir_wire::control::NodeProfile;

#[derive(Clone, Debug)]
pub struct Config {
    pub name: String,
    pub listen: String,
    /// Where the cell's other controllers reach this one.
    pub advertise: String,
    pub cell: CellId,
    /// The cell is one of several, so only the directory may create or delete its volumes.
    pub has_directory: bool,
    /// How long a node may be away before its pieces are rebuilt.
    pub rebuild_after: Duration,
    pub after_blackout: AfterBlackout,
    /// How long an extent stays replicated after its last write.
    pub encode_after: Duration,
    /// How long a volume that is deleted from now on can be brought back.
    pub keep_deleted: Duration,
    /// The cell keeps a wider level that it has recorded. By default, a new cell goes by machine.
    pub failure_domain: Option<FailureDomain>,
    /// The operator wants `failure_domain` even if the cell has recorded a wider one.
    pub may_lower_failure_domain: bool,
    /// No job is taken on its worker's word, and new extents get keys. That is pointless without credentials, since
    /// anybody can then delete any piece.
    pub checks_jobs: bool,
    /// The version with which a new cell begins. Only tests of an upgrade ask for the one before this release's.
    pub first_version: ClusterVersion,
    /// Until the upgrade is finished, slots are written as release 0.2.0 wrote them, and none is refitted. Only tests set
    /// this, since they have no other source of such data. It goes when the readers of that data do.
    pub begins_with_old_data: bool,
    /// A leader ends its term once it has issued this many fencing tokens. A term has room for fewer than 2^32.
    pub fencing_tokens_per_term: u32,
    /// No step lists more of a granted volume's extents than this. Only tests lower it.
    pub extents_per_grant_page: usize,
    /// By default, it follows from the size of the smallest node.
    pub max_extent_slots: Option<u32>,
    /// By default, it follows from the size of flash.
    pub heat_half_life: Option<Duration>,
}

impl Config {
    pub fn repair_model(&self) -> RepairModel {
        RepairModel { reads_a_cross_check: self.checks_jobs, ..RepairModel::default() }
    }

    /// Returns the defaults for a controller that listens on `address` and is reached there.
    pub fn new(name: &str, address: &str) -> Self {
        Self {
            name: name.into(),
            listen: address.into(),
            advertise: address.into(),
            cell: CellId(0),
            has_directory: false,
            rebuild_after: Duration::from_secs(600),
            after_blackout: AfterBlackout::default(),
            encode_after: Duration::from_secs(600),
            failure_domain: None,
            keep_deleted: Duration::from_secs(86_400),
            may_lower_failure_domain: false,
            checks_jobs: true,
            first_version: ClusterVersion::OF_THIS_RELEASE,
            begins_with_old_data: false,
            fencing_tokens_per_term: 1 << 31,
            extents_per_grant_page: 8192,
            max_extent_slots: None,
            heat_half_life: None,
        }
    }
}

/// The unit of failure. No two pieces of an extent may be in the same one. Each is wider than the one before.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
#[serde(rename_all = "lowercase")]
pub enum FailureDomain {
    #[default]
    Node,
    Machine,
    Rack,
}

#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
#[error("a failure domain is node, machine or rack, not '{0}'")]
pub struct UnknownFailureDomain(String);

impl FailureDomain {
    pub fn label_of(self, node: &NodeProfile) -> Option<&str> {
        match self {
            FailureDomain::Node => Some(&node.name),
            FailureDomain::Machine => node.labels.machine.as_deref(),
            FailureDomain::Rack => node.labels.rack.as_deref(),
        }
    }

    pub fn name(self) -> &'static str {
        match self {
            FailureDomain::Node => "node",
            FailureDomain::Machine => "machine",
            FailureDomain::Rack => "rack",
        }
    }
}

impl FromStr for FailureDomain {
    type Err = UnknownFailureDomain;

    fn from_str(text: &str) -> Result<Self, UnknownFailureDomain> {
        let levels = [FailureDomain::Node, FailureDomain::Machine, FailureDomain::Rack];
        levels.into_iter().find(|level| level.name() == text).ok_or_else(|| UnknownFailureDomain(text.into()))
    }
}
