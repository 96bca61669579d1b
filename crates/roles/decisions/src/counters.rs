//! Adding up the counters that nodes and gateways report.

use weir_wire::types::Counters;

/// Adds what a process has counted since `last`. An old report that arrives late adds nothing.
pub fn add_reported(total: &mut Counters, last: &mut Counters, reported: Counters) {
    let risen = reported.since(*last);
    *last = last.plus(risen);
    // The controller counts these itself, when they are committed.
    *total = total.plus(Counters {
        extents_opened: 0,
        extents_encoded: 0,
        extents_squeezed: 0,
        squeezed_bytes: 0,
        pieces_rebuilt: 0,
        ..risen
    });
}
