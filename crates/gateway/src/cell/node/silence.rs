//! Noticing that a slow node has stopped altogether.
//!
//! A slow node is probed seldom, and excused while many are slow. But however long its queue, something keeps coming
//! out of it. One from which nothing comes, while witnesses answer, is read around until it is heard from again.

use std::pin::pin;
use std::time::Duration;

use bytes::Bytes;
use futures::future::{join, pending, select};
use weir_wire::node::Probe;

use super::Node;

const ASKED_AFTER: Duration = Duration::from_millis(200);
const MUTE_AFTER: Duration = Duration::from_millis(400);
const LISTEN_EVERY: Duration = Duration::from_millis(25);

impl Node {
    /// Never returns.
    pub(super) async fn watch_for_silence(&self) {
        loop {
            let heard_before = self.times_heard();
            let is_silent = || self.times_heard() == heard_before;
            self.is_awaited.set(false);
            self.host.sleep(ASKED_AFTER).await;
            if !(is_silent() && self.is_slow() && self.is_awaited.get()) {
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
                join(self.host.sleep(MUTE_AFTER), self.witnesses.hear(&self.host)).await;
                self.is_mute.set(is_silent());
                if self.is_mute.get() && !self.fails_reads.get() {
                    tracing::info!(node = self.name(), "going around a node that has fallen silent");
                }
                self.fell.raise();
                pending::<()>().await;
            };
            select(pin!(heard_again), pin!(verdict)).await;
            self.is_mute.set(false);
        }
    }
}
