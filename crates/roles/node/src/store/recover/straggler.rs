//! Lets a node start without the one spindle that keeps it waiting, as a drive does for seconds at each bad sector.
//!
//! That spindle is failed, so the start treats it like any other that cannot be read. The running store goes on trying
//! it, with no limit, and takes it back once it has been read.

use std::cell::RefCell;
use std::collections::BTreeSet;
use std::future::{pending, poll_fn};
use std::pin::pin;
use std::task::Poll;
use std::time::Duration;

use futures::future::{join_all, select};
use weir_device::{Device, Tier};
use weir_host::Host;

/// The last spindle is waited for so long after all other disks.
const GRACE: Duration = Duration::from_secs(10);

#[derive(Clone, Copy, PartialEq, Eq)]
pub enum Straggler {
    /// Only a node's first try does this, since it may turn out to need that spindle.
    LeaveBehind,
    Await,
}

impl Straggler {
    /// Runs the reads together, each of which ends once its device fails, and returns their outcomes in order.
    pub async fn read_all<'a, T>(
        self,
        host: &Host,
        reads: impl Iterator<Item = (&'a Device, impl Future<Output = T>)>,
    ) -> Vec<T> {
        let (devices, reads): (Vec<_>, Vec<_>) = reads.unzip();
        let unread = &RefCell::new(BTreeSet::from_iter(0..devices.len()));
        let all = join_all(reads.into_iter().enumerate().map(|(nth, read)| async move {
            let outcome = read.await;
            unread.borrow_mut().remove(&nth);
            outcome
        }));
        let is_spindle = |device: &Device| device.config().tier == Tier::Slow;
        let may_leave = self == Self::LeaveBehind && devices.iter().filter(|it| is_spindle(it)).count() > 1;
        let leave_behind = async {
            // This needs no waker, since it is polled whenever the reads have been.
            let last = poll_fn(|_| match unread.borrow().first() {
                Some(&last) if may_leave && unread.borrow().len() == 1 && is_spindle(devices[last]) => {
                    Poll::Ready(devices[last])
                }
                _ => Poll::Pending,
            });
            let last = last.await;
            host.sleep(GRACE).await;
            last.fail(&format!(
                "it took {GRACE:?} longer to read than the other disks, so the node started without it"
            ));
            pending().await
        };
        select(pin!(all), pin!(leave_behind)).await.factor_first().0
    }
}
