//! Directories of sparse files.
//!
//! Nothing is durable until a `sync` that began after it completed has returned. A crash may keep any part
//! of what was not synced, in 512-byte sectors.

use std::io;
use std::rc::Rc;

use bytes::{Bytes, BytesMut};
use futures::future::LocalBoxFuture;

pub trait Directory {
    /// Opens a file, first creating it durably, and the directory too, if it is missing.
    fn open(&self, name: &str) -> io::Result<Rc<dyn File>>;
}

pub trait File {
    /// Always returns `bytes` bytes. Holes, and all beyond the end, read as zeros.
    fn read(&self, offset: u64, bytes: usize) -> LocalBoxFuture<'_, io::Result<BytesMut>>;

    /// Writes the parts one after another.
    fn write(&self, offset: u64, parts: Vec<Bytes>) -> LocalBoxFuture<'_, io::Result<()>>;

    fn sync(&self) -> LocalBoxFuture<'_, io::Result<()>>;

    /// A write and then a sync, which a platform may do in one step.
    fn write_and_sync(&self, offset: u64, parts: Vec<Bytes>) -> LocalBoxFuture<'_, io::Result<()>> {
        Box::pin(async move {
            self.write(offset, parts).await?;
            self.sync().await
        })
    }

    /// Gives a range back to the file system. It then reads as zeros.
    fn discard(&self, offset: u64, bytes: u64) -> LocalBoxFuture<'_, io::Result<()>>;
}
