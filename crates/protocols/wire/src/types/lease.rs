//! How long a gateway's lease lasts.

use std::time::Duration;

/// The length of a lease, which a gateway counts from when it sent the renewal. It outlasts a controller failover.
pub const LEASE: Duration = Duration::from_secs(6);

/// A lease need not outlast a failover if [recorders](crate::recorder::Holder) would extend it. It is then this long,
/// unless the gateway's renewals have been late.
pub const SHORT_LEASE: Duration = Duration::from_secs(2);

/// What a controller adds to [`LEASE`], for clocks that run at different speeds.
pub const LEASE_MARGIN: Duration = Duration::from_millis(400);
