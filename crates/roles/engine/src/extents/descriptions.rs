//! A cache of the controller's latest descriptions of extents that several of a thread's volumes may read.
//!
//! A notification that an extent has moved reaches all of those volumes at once. If it is lost, each clone finds out
//! by a failed read, and only the first needs to ask the controller.

use std::cell::RefCell;
use std::time::Duration;

use rustc_hash::FxHashMap;
use weir_core::ExtentId;
use weir_host::Instant;
use weir_wire::control::Describe;
use weir_wire::types::Extent;

use crate::error::IoError;
use crate::ownership::Ownership;
use crate::single_flight::SingleFlight;

/// An answer that is no newer than what the caller has still counts as current for this long.
const CURRENT_FOR: Duration = Duration::from_millis(100);
const KEPT_FOR: Duration = Duration::from_secs(600);

#[derive(Clone)]
pub(super) struct Description {
    pub extent: Option<Extent>,
    pub asked_at: Instant,
    heard_at: Instant,
}

impl Description {
    pub async fn ask(ownership: &Ownership, id: ExtentId) -> Result<Self, IoError> {
        let asked_at = ownership.host.now();
        let extent = ownership.ask(&Describe { extent: id }).await?;
        Ok(Self { extent, asked_at, heard_at: ownership.host.now() })
    }
}

#[derive(Default)]
pub struct Descriptions {
    latest: RefCell<FxHashMap<ExtentId, Description>>,
    asking: SingleFlight<ExtentId, Description>,
}

impl Descriptions {
    /// Returns the extent's present layout. The caller has a layout of `known_version`, with which a read has
    /// failed.
    pub(super) async fn describe(
        &self,
        ownership: &Ownership,
        id: ExtentId,
        known_version: u32,
    ) -> Result<Description, IoError> {
        if let Some(latest) = self.latest.borrow().get(&id) {
            let is_new = latest.extent.as_ref().is_some_and(|extent| extent.version > known_version);
            if is_new || ownership.host.now() - latest.heard_at < CURRENT_FOR {
                return Ok(latest.clone());
            }
        }
        let ask = async {
            let description = Description::ask(ownership, id).await?;
            self.latest.borrow_mut().insert(id, description.clone());
            Ok(description)
        };
        self.asking.run(id, ask).await
    }

    pub fn forget_old(&self, now: Instant) {
        self.latest.borrow_mut().retain(|_, latest| now - latest.heard_at < KEPT_FOR);
    }
}
