//! How a gateway tells its cell who uses each volume.

use serde::{Deserialize, Serialize};
use weir_core::compat::{Added, Gate};
use weir_core::{FencingToken, SessionId, StoreId, VolumeId};

use crate::types::uses::User;

/// Says which connections have come to a gateway and gone.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct ReportUses {
    pub gate: Gate<11>,
    pub gateway: String,
    /// This rises with each report, and the next is sent only when the last has been answered.
    pub serial: u64,
    pub arrivals: Vec<Arrival>,
    pub departures: Vec<Departure>,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct UsesNoted {
    /// The arrivals that must not be served.
    pub refused: Vec<FencingToken>,
    /// Otherwise the report would be lost with the store, so the gateway must repeat it.
    pub is_saved: bool,
    /// The report has been saved, or recorders have a note of its volumes. Otherwise its new clients may get no answer to a request yet.
    pub is_kept: bool,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Arrival {
    pub session: SessionId,
    pub volume: VolumeId,
    pub user: User,
    /// It is too late to refuse it. It was let in before `weir upgrade finish`, or by a report that was kept and not saved.
    pub is_served: bool,
}

#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct Departure {
    pub volume: VolumeId,
    pub fencing_token: FencingToken,
    /// The client has said goodbye, has been evicted, or was never let in. Otherwise it may come back.
    pub is_final: bool,
    pub has_written: bool,
    /// Its end then says nothing of its client's other connections.
    pub was_never_let_in: Added<12, ()>,
}

/// Asks for the present name of the volume or the snapshot with this lasting identifier.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct FindName {
    pub gate: Gate<11>,
    pub lasting_id: VolumeId,
    pub store: StoreId,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum NoName {
    /// The cell has that store, and no such volume.
    Gone,
    /// It cannot speak for that store, which may have been its own before an erasure.
    OtherStore,
}
