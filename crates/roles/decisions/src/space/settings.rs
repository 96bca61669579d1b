//! The settings that a whole cell shares, where they follow from its nodes.

use std::time::Duration;

use weir_core::compat::{Added, ClusterVersion};
use weir_wire::control::Settings;

use crate::cell_info::CellInfo;
use crate::context::Context;
use crate::membership::Membership;

/// Heat halves in the time that it takes to fill a node's flash at this rate.
const HEAT_TURNOVER_BYTES_PER_SECOND: u64 = 2_000_000;
const HEAT_HALF_LIFE_SECONDS: (u64, u64) = (60, 24 * 3600);

/// Returns settings in which only the length of extents means anything.
pub(super) fn blank_settings(max_extent_slots: u32) -> Settings {
    Settings {
        cluster_version: ClusterVersion::default(),
        encode_after: Duration::ZERO,
        heat_half_life: Duration::ZERO,
        max_extent_slots,
        rebuild_after: Default::default(),
        after_blackout: Default::default(),
    }
}

pub(super) fn derive_settings(
    cx: &Context,
    cell: &CellInfo,
    nodes: &Membership,
    max_extent_slots: u32,
) -> Settings {
    let flash_bytes: u64 = nodes.iter().map(|(_, node)| node.record.profile.flash_bytes).sum();
    let seconds = flash_bytes / nodes.ids().count().max(1) as u64 / HEAT_TURNOVER_BYTES_PER_SECOND;
    let derived = Duration::from_secs(seconds.clamp(HEAT_HALF_LIFE_SECONDS.0, HEAT_HALF_LIFE_SECONDS.1));
    Settings {
        cluster_version: cell.version_of_slots(cx),
        encode_after: cx.config.encode_after,
        heat_half_life: cx.config.heat_half_life.unwrap_or(derived),
        max_extent_slots,
        rebuild_after: Added::always(cx.config.rebuild_after),
        after_blackout: Added::if_switched_on(cell.cluster_version(), cx.config.after_blackout),
    }
}
