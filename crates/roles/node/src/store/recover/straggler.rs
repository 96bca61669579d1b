//! Lets a node start without the few spindles that keep it waiting, as a drive does for seconds at each bad sector.
//!
//! Such a spindle is failed, so the start treats it like any other that cannot be read. The running store goes on trying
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

/// The last spindles are waited for so long after all flash and at least half of the spindles.
const GRACE: Duration = Duration::from_secs(10);

#[derive(Clone, Copy, PartialEq, Eq)]
pub enum Straggler {
    /// Only a node's first try does this, since it may turn out to need those spindles.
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
        let spindles = devices.iter().filter(|it| is_spindle(it)).count();
        let may_leave = || {
            let unread = unread.borrow();
            self == Self::LeaveBehind
                && unread.len() <= spindles / 2
                && unread.iter().all(|&nth| is_spindle(devices[nth]))
        };
        let leave_behind = async {
            // This needs no waker, since it is polled whenever the reads have been.
            poll_fn(|_| if may_leave() { Poll::Ready(()) } else { Poll::Pending }).await;
            host.sleep(GRACE).await;
            let why = format!(
                "it took {GRACE:?} longer to read than the other disks, so the node started without it"
            );
            unread.borrow().iter().for_each(|&nth| devices[nth].fail(&why));
            pending().await
        };
        select(pin!(all), pin!(leave_behind)).await.factor_first().0
    }
}
