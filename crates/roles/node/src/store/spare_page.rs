//! Protects a page that is written again when the journal has no room for a copy of the slot that ends in it.
//!
//! The start of the page is saved in the spindle's spare page until the write is durable. That costs the spindle five
//! more seeks, but it needs nothing of any other device, so a destage can always make room in the journal.

use std::io;

use weir_device::{Device, PAGE_BYTES};
use weir_wire::node::Class;

use super::disk::{Disk, WritePermit};
use super::health::zeros;
use super::recover::read_with_retries;
use crate::format::{DeviceId, SavedPage, SpindleGeometry};

/// Runs `write`, which writes the saved page again. An error leaves the device failed, and it takes no other write
/// before [`restore_saved_page`] has run.
pub async fn rewrite_page(
    (disk, permit): (&Disk, WritePermit),
    saved: SavedPage,
    write: impl Future<Output = io::Result<()>>,
) -> io::Result<()> {
    let _guard = disk.spare_page.lock().await;
    let fill_spare = async |page| {
        let device = disk.for_writing(permit)?;
        device.write_durably(Class::Destage, SpindleGeometry::SPARE_OFFSET, vec![page]).await
    };
    fill_spare(saved.encode(disk.id)).await?;
    write.await?;
    disk.for_writing(permit)?.sync(Class::Destage).await?;
    // The page may go to another piece later, so the copy must not outlive this write.
    fill_spare(zeros(PAGE_BYTES)).await
}

/// Makes all earlier writes durable, and repairs the page whose rewrite was interrupted, if there is one and it was torn.
pub async fn restore_saved_page(device: &Device, id: DeviceId, geometry: SpindleGeometry) -> io::Result<()> {
    // After this, a page that reads as intact can no longer be torn, even if the record of its rewrite has been lost.
    // One that is torn and has no such record shows that the spare page is durable.
    device.sync(Class::Client).await?;
    let spare = read_with_retries(device, SpindleGeometry::SPARE_OFFSET, PAGE_BYTES).await?;
    let saved = spare.first_chunk().and_then(|spare| SavedPage::decode(spare, id));
    let Some(SavedPage { page, start }) = saved.filter(|saved| saved.page < geometry.data_pages) else {
        return Ok(());
    };
    let offset = geometry.page_offset(page);
    if !read_with_retries(device, offset, PAGE_BYTES).await?.starts_with(&start) {
        tracing::warn!(disk = device.config().path, page, "restoring a page that was torn");
        let padding = zeros(PAGE_BYTES - start.len());
        device.write_durably(Class::Client, offset, vec![start, padding]).await?;
    }
    device.write_durably(Class::Client, SpindleGeometry::SPARE_OFFSET, vec![zeros(PAGE_BYTES)]).await
}
