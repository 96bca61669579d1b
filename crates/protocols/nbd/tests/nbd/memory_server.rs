//! The least server that can be built on the crate. A byte counts as allocated unless it is zero, and as
//! changed in the bitmap `N` if its value is N.

use std::cell::RefCell;
use std::pin::pin;
use std::rc::Rc;

use bytes::Bytes;
use futures::future::select;
use weir_core::Identity;
use weir_host::Host;
use weir_host::net::{Listener, Stream};
use weir_nbd::{
    Catalog, Command, Context, Dialect, ExportInfo, Negotiated, Parsed, Replies, Request, Unavailable,
    negotiate,
};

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
        let Ok(Negotiated { export, bitmaps, stream, mut inbox, dialect }) =
            negotiate(stream, None, &self).await
        else {
            return;
        };
        let replies = Replies::new(dialect);
        let outbox = &replies.outbox;
        let answering = async {
            loop {
                match dialect.parse(&mut inbox.buffer) {
                    Ok(Parsed::NeedsBytes(bytes)) if inbox.fill(bytes).await.is_ok() => {}
                    Ok(Parsed::Request(request)) => {
                        answer(&mut export.borrow_mut(), request, &replies, dialect, &bitmaps)
                    }
                    Ok(Parsed::Invalid(request, errno, why)) => replies.error(request.cookie, errno, why),
                    _ => return outbox.drained_to(0).await,
                }
            }
        };
        select(pin!(answering), pin!(outbox.pump(&*stream))).await;
    }
}

impl Catalog for Disks {
    type Export = Disk;
    type Bitmap = u8;

    async fn names(&self, _: Option<&Identity>) -> Result<Vec<String>, Unavailable> {
        Ok((0..self.count).map(|number| format!("disk{number}")).collect())
    }

    async fn find(&self, _: Option<&Identity>, name: &str) -> Result<(Disk, ExportInfo), Unavailable> {
        let info = ExportInfo { size_bytes: SIZE_BYTES, is_read_only: false, offers_multi_conn: true };
        let exists = (0..self.count).any(|number| name == format!("disk{number}"));
        exists.then(|| (self.contents.clone(), info)).ok_or(Unavailable::Unknown)
    }

    async fn bitmap_names(&self, _: Option<&Identity>, _: &str) -> Vec<String> {
        vec!["1".into(), "2".into()]
    }

    async fn find_bitmap(&self, _: Option<&Identity>, _: &str, name: &str) -> Result<u8, Unavailable> {
        name.parse().map_err(|_| Unavailable::Unknown)
    }
}

fn answer(disk: &mut [u8], request: Request, replies: &Replies, dialect: Dialect, bitmaps: &[u8]) {
    let Request { cookie, offset, bytes, command } = request;
    let range = &mut disk[offset as usize..][..bytes as usize];
    match command {
        Command::Read => {
            let parts: Vec<_> = range.chunks(4096).map(Bytes::copy_from_slice).collect();
            return replies.data(cookie, offset, parts);
        }
        Command::Status { only_one } => {
            let describe = |context| {
                let is_set = |byte: u8| match context {
                    Context::Allocation => byte != 0,
                    Context::Bitmap(place) => byte == bitmaps[place],
                };
                let runs = range.chunk_by(|&one, &next| is_set(one) == is_set(next));
                let spans = runs.map(|run| (run.len() as u32, is_set(run[0])));
                (context, spans.take(if only_one { 1 } else { usize::MAX }).collect())
            };
            return replies.status(cookie, &dialect.contexts().map(describe).collect::<Vec<_>>());
        }
        Command::Write(data) => range.copy_from_slice(&data),
        Command::Trim | Command::Zero { .. } => range.fill(0),
        Command::Flush | Command::Cache => {}
    }
    replies.done(cookie);
}
