//! The least server that can be built on the crate. A byte counts as allocated unless it is zero.

use std::cell::RefCell;
use std::pin::pin;
use std::rc::Rc;

use bytes::Bytes;
use futures::future::select;
use weir_core::Identity;
use weir_host::net::{Listener, Stream};
use weir_host::{Host, Outbox};
use weir_nbd::{Catalog, Command, Dialect, Parsed, Request, Session, Unavailable, negotiate};

pub const SIZE_BYTES: u64 = 1 << 20;

type Disk = Rc<RefCell<Vec<u8>>>;

/// Named `disk0`, `disk1` and so on. They all hold the same bytes.
#[derive(Clone)]
pub struct Disks {
    count: usize,
    contents: Disk,
}

impl Disks {
    pub fn new(count: usize) -> Self {
        Self { count, contents: Rc::new(RefCell::new(vec![0; SIZE_BYTES as usize])) }
    }

    pub async fn serve(self, host: Host, listener: Box<dyn Listener>) {
        while let Ok(stream) = listener.accept().await {
            host.spawn(self.clone().converse(stream));
        }
    }

    async fn converse(self, stream: Rc<dyn Stream>) {
        let Ok(Session { export, stream, mut inbox, dialect }) = negotiate(stream, None, &self).await else {
            return;
        };
        let outbox = Outbox::default();
        let answering = async {
            loop {
                match dialect.parse(&mut inbox.buffer) {
                    Ok(Parsed::NeedsBytes(bytes)) if inbox.fill(bytes).await.is_ok() => {}
                    Ok(Parsed::Request(request)) => {
                        answer(&mut export.borrow_mut(), request, dialect, &outbox)
                    }
                    Ok(Parsed::Invalid(request, errno, why)) => {
                        dialect.reply_error(&outbox, request.cookie, errno, why)
                    }
                    _ => return outbox.drained_to(0).await,
                }
            }
        };
        select(pin!(answering), pin!(outbox.pump(&*stream))).await;
    }
}

impl Catalog for Disks {
    type Export = Disk;

    async fn names(&self, _: Option<&Identity>) -> Result<Vec<String>, Unavailable> {
        Ok((0..self.count).map(|number| format!("disk{number}")).collect())
    }

    async fn find(&self, _: Option<&Identity>, name: &str) -> Result<(Disk, u64), Unavailable> {
        let exists = (0..self.count).any(|number| name == format!("disk{number}"));
        exists.then(|| (self.contents.clone(), SIZE_BYTES)).ok_or(Unavailable::Unknown)
    }
}

fn answer(disk: &mut [u8], request: Request, dialect: Dialect, outbox: &Outbox) {
    let Request { cookie, offset, bytes, command } = request;
    let range = &mut disk[offset as usize..][..bytes as usize];
    match command {
        Command::Read => {
            let parts: Vec<_> = range.chunks(4096).map(Bytes::copy_from_slice).collect();
            return dialect.reply_data(outbox, cookie, offset, parts);
        }
        Command::Status { only_one } => {
            let runs = range.chunk_by(|&one, &next| (one == 0) == (next == 0));
            let spans = runs.map(|run| (run.len() as u32, run[0] != 0));
            return dialect.reply_status(outbox, cookie, spans.take(if only_one { 1 } else { usize::MAX }));
        }
        Command::Write(data) => range.copy_from_slice(&data),
        Command::Trim | Command::Zero { .. } => range.fill(0),
        Command::Flush | Command::Cache => {}
    }
    dialect.reply_done(outbox, cookie);
}
