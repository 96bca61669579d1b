//! What a controller answers for operators. Long jobs are started by a call and watched through status.

use std::time::Duration;

use serde::{Deserialize, Serialize};
use weir_core::{ExtentId, Policy};

use crate::control::{Answer, VolumeInfo};
use crate::status::Status;

crate::service! {
    AdminCall {
        400: GetStatus => Answer<Status>,
        401: ListExtents => Answer<Vec<ExtentReport>>,
        410: CreateVolumes => Outcome<()>,
        411: ListVolumes => Answer<Vec<VolumeReport>>,
        412: DeleteVolumes => Outcome<()>,
        420: ThrottleNode => Outcome<()>,
        421: DrainNode => Outcome<()>,
        422: ForgetNode => Outcome<()>,
        430: StartScrub => Answer<u64>,
    }
}

/// The error is one clear line for a person.
pub type Outcome<T> = Answer<Result<T, String>>;

#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct GetStatus;

/// In order of identifier. An empty page is the end.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct ListExtents {
    pub after: Option<ExtentId>,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct ExtentReport {
    pub id: ExtentId,
    pub piece_bytes: u64,
    pub nodes: Vec<String>,
}

/// Creates all of them or none.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct CreateVolumes {
    /// Drawn at random, so that a repeat is not mistaken for a clash of names.
    pub request: u64,
    pub names: Vec<String>,
    pub size_bytes: u64,
    pub policy: Policy,
    pub shared: bool,
}

#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct ListVolumes;

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct VolumeReport {
    pub info: VolumeInfo,
    /// The gateway's name.
    pub owner: Option<String>,
    /// As of the last checkpoint.
    pub stored_bytes: u64,
    pub raw_bytes: u64,
    pub garbage_bytes: u64,
    pub extents: u64,
    pub striped_extents: u64,
}

/// Deletes all of them or none.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct DeleteVolumes {
    pub names: Vec<String>,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct ThrottleNode {
    pub name: String,
    pub added_latency: Duration,
}

/// Refused at once if the other nodes could not hold everything with headroom.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct DrainNode {
    pub name: String,
}

/// Gives a node up for good, with everything on it.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct ForgetNode {
    pub name: String,
}

/// Starts a full pass at full speed. The reply is its number, as status will show it.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct StartScrub;
