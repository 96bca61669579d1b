//! Noticing that a slow node has stopped altogether.
//!
//! A slow node is probed seldom, and is not ejected in panic mode. But however long its queue, something keeps coming
//! out of it. One from which nothing comes, while others answer, is read around until it is heard from again.

use std::pin::pin;
use std::time::Duration;

use bytes::Bytes;
use futures::future::{join, pending, select};
use weir_wire::node::Probe;

use super::Node;
use super::health::Event;

const ASKED_AFTER: Duration = Duration::from_millis(200);
const SILENT_AFTER: Duration = Duration::from_millis(400);
const LISTEN_EVERY: Duration = Duration::from_millis(25);

impl Node {
    /// This never returns.
    pub(super) async fn watch_for_silence(&self) {
        loop {
            let (heard_before, late_before) = (self.times_heard(), self.times_late.get());
            let is_silent = || self.times_heard() == heard_before;
            self.host.sleep(ASKED_AFTER).await;
            if !(is_silent() && self.health().is_slow() && self.times_late.get() > late_before) {
                continue;
            }
            // What is awaited may be in a disk's queue.
            drop(self.call(&Probe::Read, Bytes::new()));
            let heard_again = async {
                while is_silent() {
                    self.host.sleep(LISTEN_EVERY).await;
                }
            };
            let verdict = async {
                join(self.host.sleep(SILENT_AFTER), self.reference.answered(&self.host)).await;
                if is_silent() {
                    self.observe(Event::FellSilent);
                }
                pending::<()>().await;
            };
            select(pin!(heard_again), pin!(verdict)).await;
            self.observe(Event::HeardAgain);
        }
    }
}
