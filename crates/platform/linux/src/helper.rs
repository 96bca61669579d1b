//! Lets a thread of the [crew](crate::crew) use a socket for a layer above it, such as TLS.
//!
//! The job notes nothing with the poller. So the loop may try the socket once in vain afterwards, but misses no event.

use std::io::{self, IoSlice};
use std::os::fd::OwnedFd;
use std::task::Poll;

use bytes::BytesMut;
use rustix::io::{Errno, retry_on_intr};
use weir_host::net::{Helper, HelperJob, Transfers};

use crate::poller::Watched;
use crate::socket_calls::{receive_into_room, send};
use crate::{crew, relief};

impl Helper for Watched {
    fn run(&self, sent_bytes: Option<usize>, job: HelperJob) {
        let fd = self.fd.clone();
        let job = move || job(&Borrowed(&fd));
        match sent_bytes {
            Some(bytes) => relief::hand_off(bytes, job),
            None => crew::run(job),
        }
    }
}

struct Borrowed<'a>(&'a OwnedFd);

impl Transfers for Borrowed<'_> {
    fn try_read(&self, into: &mut BytesMut) -> Poll<io::Result<usize>> {
        attempt(|| receive_into_room(self.0, into, usize::MAX).map(|(bytes, _)| bytes))
    }

    fn try_write(&self, bytes: &[u8]) -> Poll<io::Result<usize>> {
        attempt(|| send(self.0, &[IoSlice::new(bytes)]))
    }
}

fn attempt(transfer: impl FnMut() -> Result<usize, Errno>) -> Poll<io::Result<usize>> {
    match retry_on_intr(transfer) {
        Err(Errno::AGAIN) => Poll::Pending,
        outcome => Poll::Ready(outcome.map_err(io::Error::from)),
    }
}
