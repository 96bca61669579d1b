//! Directories of sparse files.
//!
//! Nothing is durable until a `sync` that began after it completed has returned. A crash may keep any part
//! of what was not synced, in 512-byte sectors.

use std::io;
use std::rc::Rc;

use bytes::{Bytes, BytesMut};
use futures::future::LocalBoxFuture;

/// A little over 128 KiB of blocks.
pub const BULK_READ_BYTES: usize = 160 << 10;

/// An offset, and the parts that go there one after another.
pub type Write = (u64, Vec<Bytes>);

pub trait Directory {
    /// Opens a file, first creating it durably, and the directory too, if it is missing.
    fn open(&self, name: &str) -> io::Result<Rc<dyn File>>;
}

pub trait File {
    /// Always returns `bytes` bytes. Holes, and all beyond the end, read as zeros.
    fn read(&self, offset: u64, bytes: usize) -> LocalBoxFuture<'_, io::Result<BytesMut>>;

    /// Reads each range, of an offset and a length, into one buffer. More than [`BULK_READ_BYTES`] in all are
    /// read on another thread, so that several such reads can go on side by side.
    fn read_each(&self, ranges: Vec<(u64, usize)>) -> LocalBoxFuture<'_, io::Result<BytesMut>> {
        Box::pin(async move {
            let mut all = BytesMut::new();
            for (offset, bytes) in ranges {
                all.unsplit(self.read(offset, bytes).await?);
            }
            Ok(all)
        })
    }

    /// Writes the parts one after another.
    fn write(&self, offset: u64, parts: Vec<Bytes>) -> LocalBoxFuture<'_, io::Result<()>>;

    fn write_each(&self, writes: Vec<Write>) -> LocalBoxFuture<'_, io::Result<()>> {
        Box::pin(async move {
            for (offset, parts) in writes {
                self.write(offset, parts).await?;
            }
            Ok(())
        })
    }

    fn sync(&self) -> LocalBoxFuture<'_, io::Result<()>>;

    /// Writes and then a sync, which a platform may do in one step. Nothing else may be writing to the file, so
    /// that the platform is free to write again what lies between them.
    fn commit(&self, writes: Vec<Write>) -> LocalBoxFuture<'_, io::Result<()>> {
        Box::pin(async move {
            self.write_each(writes).await?;
            self.sync().await
        })
    }

    /// Gives a range back to the file system. It then reads as zeros.
    fn discard(&self, offset: u64, bytes: u64) -> LocalBoxFuture<'_, io::Result<()>>;
}
