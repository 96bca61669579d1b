//! Keeps one tenant's handshakes from overloading the controllers.
//!
//! A question waits for as long as whoever it is put to is down. So each kind has turns of its own.

use std::cell::RefCell;
use std::collections::BTreeMap;
use std::sync::Arc;

use tokio::sync::{OwnedSemaphorePermit, Semaphore};
use weir_core::CellId;

const MAX_AT_ONCE: usize = 8;

#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub enum Question {
    WhichCell,
    WhichName,
    /// Either of those, once it has gone unanswered. So those who wait hold up nobody who has just come.
    Again,
    Listing,
    To(CellId),
}

#[derive(Default)]
pub struct Turns(RefCell<BTreeMap<Question, Arc<Semaphore>>>);

/// A client that is not a tenant has no `turns`, and does not wait.
pub async fn take_turn(turns: Option<&Turns>, question: Question) -> Option<OwnedSemaphorePermit> {
    let new = || Arc::new(Semaphore::new(MAX_AT_ONCE));
    let semaphore = turns?.0.borrow_mut().entry(question).or_insert_with(new).clone();
    semaphore.acquire_owned().await.ok()
}
