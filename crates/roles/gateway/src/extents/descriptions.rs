//! A cache of the controller's latest descriptions of extents that several of a thread's volumes may read.
//!
//! A notification that an extent has moved reaches all of those volumes at once. If it is lost, each clone finds out
//! by a failed read, and only the first needs to ask the controller.

use std::cell::RefCell;
use std::time::Duration;

use rustc_hash::FxHashMap;
use weir_core::ExtentId;
use weir_host::Instant;
use weir_wire::control::{Describe, Extent};

use crate::error::IoError;
use crate::ownership::Ownership;
use crate::shared_work::SharedWork;

/// An answer that is no newer than what the caller has still counts as current for this long.
const CURRENT_FOR: Duration = Duration::from_millis(100);
const KEPT_FOR: Duration = Duration::from_secs(600);

#[derive(Default)]
pub struct Descriptions {
    latest: RefCell<FxHashMap<ExtentId, (Instant, Option<Extent>)>>,
    asking: SharedWork<ExtentId, Option<Extent>>,
}

impl Descriptions {
    /// Returns the extent's present layout. The caller has a layout of `known_version`, with which a read has
    /// failed.
    pub(super) async fn describe(
        &self,
        ownership: &Ownership,
        id: ExtentId,
        known_version: u32,
    ) -> Result<Option<Extent>, IoError> {
        if let Some((heard_at, extent)) = self.latest.borrow().get(&id) {
            let is_new = extent.as_ref().is_some_and(|extent| extent.version > known_version);
            if is_new || ownership.host.now() - *heard_at < CURRENT_FOR {
                return Ok(extent.clone());
            }
        }
        let ask = async {
            let extent = ownership.ask(&Describe { extent: id }).await?;
            self.latest.borrow_mut().insert(id, (ownership.host.now(), extent.clone()));
            Ok(extent)
        };
        self.asking.run(id, ask).await
    }

    pub fn forget_old(&self, now: Instant) {
        self.latest.borrow_mut().retain(|_, (heard_at, _)| now - *heard_at < KEPT_FOR);
    }
}
