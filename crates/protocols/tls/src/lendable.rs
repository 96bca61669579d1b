//! One direction of a stream, which is either here or with a helper on another thread.
//!
//! The whole direction moves, with its key and its count of records. So no two threads can use the same nonce.

use std::io;
use std::task::{Context, Poll, ready};

use futures::FutureExt;
use futures::channel::oneshot;
use weir_host::net::{Helper, Transfers};

pub enum Lendable<Half, Outcome> {
    Here(Half),
    Lent(oneshot::Receiver<(Half, io::Result<Outcome>)>),
}

impl<Half: Send + 'static, Outcome: Send + 'static> Lendable<Half, Outcome> {
    pub fn here(&mut self) -> Option<&mut Half> {
        if let Self::Here(half) = self { Some(half) } else { None }
    }

    pub fn lend(
        &mut self,
        helper: &dyn Helper,
        sent_bytes: Option<usize>,
        job: impl FnOnce(&mut Half, &dyn Transfers) -> io::Result<Outcome> + Send + 'static,
    ) {
        let (done, returned) = oneshot::channel();
        let Self::Here(mut half) = std::mem::replace(self, Self::Lent(returned)) else {
            panic!("it has been lent already")
        };
        helper.run(
            sent_bytes,
            Box::new(move |below| {
                let outcome = job(&mut half, below);
                let _unless_the_stream_is_gone = done.send((half, outcome));
            }),
        );
    }

    /// Waits until the half is here. It comes with the outcome of its job if it has only just come back.
    pub fn poll_here(&mut self, cx: &mut Context<'_>) -> Poll<io::Result<(&mut Half, Option<Outcome>)>> {
        let mut outcome = None;
        if let Self::Lent(returned) = self {
            let (half, of_job) = ready!(returned.poll_unpin(cx)).map_err(io::Error::other)?;
            *self = Self::Here(half);
            outcome = Some(of_job?);
        }
        Poll::Ready(Ok((self.here().expect("it has come back"), outcome)))
    }
}
