//! Opens a store from whatever the directories hold.
//!
//! What can be read is not necessarily durable: it may never have been synced, or its sync may have failed.
//! So every row and berth that is kept is written again, and synced before anything is vouched for.

use std::cell::{Cell, RefCell};
use std::collections::BTreeMap;
use std::io;
use std::rc::Rc;

use bytes::{Bytes, BytesMut};
use futures::future::join_all;
use weir_core::{DiskId, Incarnation};
use weir_host::Host;
use weir_wire::node::Class;

use super::Store;
use super::files::{Directories, Files, OnFlash, persist};
use crate::StartError;
use crate::cache::Cache;
use crate::catalog::Catalog;
use crate::device::Devices;
use crate::format::{
    BERTH_BYTES, Binding, FORMAT, LABEL_BYTES, Label, PAGE_BYTES, PERFORATED_FORMAT, ROW_BYTES, Row, Shape,
    Sizes,
};
use crate::stamps::Stamps;

const SCAN_ROWS: u32 = 32 << 10;
const SCAN_BERTHS: u32 = 256;

#[derive(Debug, thiserror::Error)]
pub enum OpenError {
    #[error(transparent)]
    Refused(#[from] StartError),
    /// Worth another try.
    #[error("cannot read the disks: {0}")]
    Unreadable(#[from] io::Error),
}

impl Store {
    /// A store that cannot write still opens, in trouble, so that it can serve reads and say what is wrong.
    pub async fn open(
        host: &Host,
        sizes: Sizes,
        directories: &Directories,
        devices: Rc<Devices>,
    ) -> Result<Rc<Self>, OpenError> {
        let mut files = Files::open(directories, devices).map_err(StartError::Files)?;
        let label = Label::decode(&read_journal(&files, 0, LABEL_BYTES).await?)?;
        let format = label.map_or(FORMAT, |label| label.shape.format);
        let sizes = Sizes::of(Shape { format, ..sizes.shape })?;
        if let Some(Shape { capacity_bytes, flash_bytes, spindles, .. }) =
            label.map(|label| label.shape).filter(|&shape| shape != sizes.shape)
        {
            return Err(StartError::Resized { capacity_bytes, flash_bytes, spindles }.into());
        }
        if format >= PERFORATED_FORMAT {
            files.perforate();
        }
        // A new identity disowns all that is in the files, since it is part of every checksum.
        let disk = label.map_or_else(|| DiskId(host.random()), |label| label.disk);
        let store = Rc::new(Store {
            host: host.clone(),
            sizes,
            disk,
            // The upper half tells a later incarnation whether this one had the same disk.
            incarnation: Incarnation(disk.0 << 32 | host.random() >> 32),
            files,
            catalog: RefCell::new(Catalog::new(&sizes)),
            cache: RefCell::new(Cache::new(sizes.cache_berths, host.rng())),
            commits: Default::default(),
            drains: (0..sizes.shape.spindles).map(|_| Default::default()).collect(),
            retained: Default::default(),
            writes: Default::default(),
            cache_filled: Default::default(),
            pending_reads: Default::default(),
            pending_puts: Default::default(),
            stamps: Cell::new(label.map(|label| label.stamps).unwrap_or_default()),
            reconciled: Cell::new(false),
            counters: Default::default(),
        });
        if label.is_some() {
            store.recover_rows().await?;
            store.recover_berths().await?;
        }
        store.commits.ask_with_label();
        store.commit_once().await;
        // Only now that the rows of its old pieces are gone may a foreign spindle become ours.
        join_all((0..sizes.shape.spindles).map(|spindle| store.label_spindle(spindle))).await;
        Ok(store)
    }

    /// Opens the same directories again after a failure, and succeeds only if they work now.
    pub async fn reopen(&self, directories: &Directories) -> Result<Rc<Self>, OpenError> {
        self.files.try_for_room(directories).await?;
        let store = Store::open(&self.host, self.sizes, directories, self.files.devices.clone()).await?;
        store.stamps.set(self.stamps());
        store.trouble().map_or(Ok(store), |trouble| Err(io::Error::other(trouble).into()))
    }

    fn spindle_label(&self, spindle: u32) -> Label {
        Label { disk: self.disk, shape: self.sizes.shape, spindle: Some(spindle), stamps: Stamps::default() }
    }

    async fn spindle_is_ours(&self, spindle: u32) -> io::Result<bool> {
        let bytes = persist(|| self.files.read_slow(spindle as usize, Class::Client, 0, LABEL_BYTES)).await?;
        Ok(Label::decode(&bytes).is_ok_and(|label| label == Some(self.spindle_label(spindle))))
    }

    /// Here and below, a failed write is remembered by the files.
    async fn label_spindle(&self, spindle: u32) {
        let label = self.spindle_label(spindle).encode();
        let _ = self.files.write_slow(spindle as usize, Class::Client, 0, vec![label]).await;
        let _ = self.files.sync_slow(spindle as usize).await;
    }

    async fn recover_rows(&self) -> io::Result<()> {
        let spindles =
            join_all((0..self.sizes.shape.spindles).map(|spindle| self.spindle_is_ours(spindle))).await;
        let spindle_is_ours = spindles.into_iter().collect::<io::Result<Vec<_>>>()?;
        let mut rows = Vec::new();
        for first in (0..self.sizes.rows).step_by(SCAN_ROWS as usize) {
            let (offset, count) = (self.sizes.row_offset(first), SCAN_ROWS.min(self.sizes.rows - first));
            let table = read_journal(&self.files, offset, count as usize * ROW_BYTES).await?;
            let mut table = BytesMut::from(table);
            for (number, bytes) in (first..).zip(table.as_chunks_mut::<ROW_BYTES>().0) {
                if let Some(row) = Row::decode(bytes, self.disk) {
                    *bytes = row.encode(self.disk); // mends the other copy
                    rows.push((number, row));
                }
            }
            let table = table.freeze();
            self.write_again(offset, &table, PAGE_BYTES, |_, page| page != [0; PAGE_BYTES]).await;
        }
        self.catalog.borrow_mut().restore_rows(rows, &spindle_is_ours);
        Ok(())
    }

    async fn recover_berths(&self) -> io::Result<()> {
        let mut found = BTreeMap::new();
        for first in (0..self.sizes.journal_berths).step_by(SCAN_BERTHS as usize) {
            let (offset, count) =
                (self.sizes.berth_offset(first), SCAN_BERTHS.min(self.sizes.journal_berths - first));
            let berths = read_journal(&self.files, offset, count as usize * BERTH_BYTES).await?;
            let keep = |nth, berth: &[u8]| {
                let (piece, index) = Binding::claim_of(berth);
                let is_needed =
                    self.catalog.borrow().lacks(piece, index) && self.binding().berth_is_intact(berth);
                if is_needed {
                    found.insert((piece, index), first + nth);
                }
                is_needed
            };
            self.write_again(offset, &berths, BERTH_BYTES, keep).await;
        }
        self.catalog.borrow_mut().restore_berths(&found, self.host.now());
        Ok(())
    }

    /// Writes back those units of `bytes`, read from `offset`, that `keep` wants.
    async fn write_again(
        &self,
        offset: u64,
        bytes: &Bytes,
        unit: usize,
        mut keep: impl FnMut(u32, &[u8]) -> bool,
    ) {
        let kept = (0..).zip(bytes.chunks_exact(unit)).filter(|&(nth, part)| keep(nth, part));
        let write = |(nth, part): (u32, _)| (offset + u64::from(nth) * unit as u64, bytes.slice_ref(part));
        let writes: Vec<_> = kept.map(write).collect();
        if !writes.is_empty() {
            let _ = self.files.write_journal(writes).await;
        }
    }
}

async fn read_journal(files: &Files, offset: u64, bytes: usize) -> io::Result<Bytes> {
    let range = [(OnFlash::Journal, offset, bytes)];
    Ok(persist(|| files.read_flash(Class::Client, &range)).await?.swap_remove(0).freeze())
}
