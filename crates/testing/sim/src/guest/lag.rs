//! The way from a host to a gateway, for one connection. What the host sends can be held up there for any time, even after
//! it has closed the connection, while its other connections are as quick as ever.

use std::cell::{Cell, RefCell};
use std::collections::VecDeque;
use std::future::poll_fn;
use std::io::{self, IoSlice};
use std::rc::Rc;
use std::task::{Context, Poll};
use std::time::Duration;

use bytes::{Buf, Bytes, BytesMut};
use weir_host::net::{Detached, Stream};
use weir_host::{Host, Signal};

pub struct Lag {
    beyond: Rc<dyn Stream>,
    /// Each is what the host sent at one time.
    queued: RefCell<VecDeque<Bytes>>,
    /// While they are held up, this is how many may pass. The hang-up comes last.
    allowance: Cell<Option<usize>>,
    hang_up_takes: Cell<Duration>,
    is_closed: Cell<bool>,
    changed: Signal,
}

impl Lag {
    pub fn before(host: &Host, beyond: Rc<dyn Stream>) -> Rc<Self> {
        let (queued, allowance, hang_up_takes, is_closed, changed) = Default::default();
        let lag = Rc::new(Self { beyond, queued, allowance, hang_up_takes, is_closed, changed });
        host.spawn(lag.clone().deliver(host.clone()));
        lag
    }

    pub fn hold(&self) {
        self.allowance.set(Some(0));
    }

    pub fn let_one_go(&self) {
        self.allowance.update(|allowance| allowance.map(|count| count + 1));
        self.changed.raise();
    }

    /// Lets the first half of the next go.
    pub fn let_half_go(&self) {
        let mut queued = self.queued.borrow_mut();
        if let Some(half) = queued.front_mut().map(|next| next.split_to(next.len().div_ceil(2))) {
            queued.push_front(half);
            self.let_one_go();
        }
    }

    pub fn delay_hang_up(&self, by: Duration) {
        self.hang_up_takes.set(by);
    }

    pub fn let_all_go(&self) {
        self.allowance.set(None);
        self.changed.raise();
    }

    pub fn held(&self) -> usize {
        self.queued.borrow().len()
    }

    async fn deliver(self: Rc<Self>, host: Host) {
        loop {
            self.changed
                .until(|| self.allowance.get() != Some(0) && (self.held() > 0 || self.is_closed.get()))
                .await;
            self.allowance.update(|allowance| allowance.map(|count| count - 1));
            let next = self.queued.borrow_mut().pop_front();
            let Some(mut unsent) = next else {
                host.sleep(self.hang_up_takes.get()).await;
                return self.beyond.close();
            };
            while !unsent.is_empty()
                && let Ok(written) = poll_fn(|cx| self.beyond.poll_write(cx, &[IoSlice::new(&unsent)])).await
            {
                unsent.advance(written);
            }
        }
    }
}

impl Stream for Lag {
    fn poll_read(
        &self,
        cx: &mut Context<'_>,
        into: &mut BytesMut,
        wanted_bytes: usize,
    ) -> Poll<io::Result<usize>> {
        if self.is_closed.get() {
            return Poll::Ready(Ok(0));
        }
        self.changed.register(cx);
        self.beyond.poll_read(cx, into, wanted_bytes)
    }

    fn poll_write(&self, _: &mut Context<'_>, parts: &[IoSlice<'_>]) -> Poll<io::Result<usize>> {
        if self.is_closed.get() {
            return Poll::Ready(Err(io::ErrorKind::BrokenPipe.into()));
        }
        let sent = Bytes::from(Vec::from_iter(parts.iter().map(|part| &**part)).concat());
        let bytes = sent.len();
        self.queued.borrow_mut().push_back(sent);
        self.changed.raise();
        Poll::Ready(Ok(bytes))
    }

    fn peer_has_closed(&self) -> bool {
        self.beyond.peer_has_closed()
    }

    fn close(&self) {
        self.is_closed.set(true);
        self.changed.raise();
    }

    fn detach(self: Rc<Self>) -> io::Result<Detached> {
        Err(io::ErrorKind::Unsupported.into())
    }
}
