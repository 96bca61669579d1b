//! Notices that a node has stopped altogether.
//!
//! However long a node's queue, something keeps coming out of it. One from which nothing comes, while others answer,
//! is frozen or cut off. So is one that has been killed, until the kernel has freed its memory and closes its
//! sockets.
//!
//! A node that was healthy *seems frozen* after a short silence. That changes nothing in its health, and ends as
//! soon as it is heard from, so a mere pause of its machine costs little. A node that was slow already is probed
//! seldom, and is not ejected in panic mode. After a long silence it is read around until it is heard from again.

use std::pin::pin;
use std::time::Duration;

use futures::future::{join, pending, select};
use weir_wire::node::Probe;

use super::Node;
use super::health::Event;

const SEEMS_FROZEN_AFTER: Duration = Duration::from_millis(12);
const ASKED_AFTER: Duration = Duration::from_millis(200);
const SILENT_AFTER: Duration = Duration::from_millis(400);
const LISTEN_EVERY: Duration = Duration::from_millis(25);

impl Node {
    /// Whether nothing at all has come from the node since it was probed, although another node has answered a later
    /// probe.
    pub fn seems_frozen(&self) -> bool {
        self.times_heard_when_frozen.get().is_some_and(|times| times == self.times_heard_on_both_links())
    }

    pub fn times_heard_on_both_links(&self) -> u64 {
        let links = self.links.borrow();
        self.times_heard() + links.bulk.times_heard() + links.background.times_heard()
    }

    /// Waits for a `probe` that has just been sent, and meanwhile notices if the node seems frozen.
    pub(super) async fn watch_for_freeze<T>(&self, probe: impl Future<Output = T>) -> T {
        let heard_before = self.times_heard_on_both_links();
        let watch = async {
            self.host.sleep(SEEMS_FROZEN_AFTER).await;
            let is_silent = self.times_heard_on_both_links() == heard_before;
            if is_silent && !self.is_slow() && !self.is_unresponsive() && !self.reference.is_panic_mode() {
                self.reference.answered(&self.host).await;
                self.times_heard_when_frozen.set(Some(heard_before));
                self.watch();
                self.ejections.raise();
            }
            pending().await
        };
        let outcome = select(pin!(probe), pin!(watch)).await.factor_first().0;
        self.times_heard_when_frozen.set(None);
        outcome
    }

    /// Ejects a slow node while nothing at all comes from it. This never returns.
    pub(super) async fn watch_for_silence(&self) {
        loop {
            let (heard_before, late_before) = (self.times_heard(), self.times_late.get());
            let is_silent = || self.times_heard() == heard_before;
            self.host.sleep(ASKED_AFTER).await;
            if !(is_silent() && self.health().is_slow() && self.times_late.get() > late_before) {
                continue;
            }
            // The late request may only be waiting in a disk's queue, so the node is sent a probe that needs no
            // disk.
            drop(self.call(&Probe::Read));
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
