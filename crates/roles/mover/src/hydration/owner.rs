//! Calls whichever gateway owns a hydrating volume.

use std::cell::RefCell;
use std::rc::Rc;
use std::time::Duration;

use bytes::Bytes;
use tokio::sync::Mutex;
use weir_admin::Client;
use weir_commands::shipments::hydration::{self, FindOwner};
use weir_core::compat::Gate;
use weir_core::{VolumeId, checksum};
use weir_rpc::{Addressee, Call, Link};
use weir_wire::forward::hydration::{AskWhatIsWanted, CHUNK_BLOCKS, Content, Supply, SupplyError};

use crate::section::{Parcel, SECTION_BLOCKS};

/// After this the owner may have died, so the controller is asked.
const ANSWERED_WITHIN: Duration = Duration::from_secs(3);
const FOUND_WITHIN: Duration = Duration::from_secs(1);
const BETWEEN_LOOKS: weir_host::Backoff =
    weir_host::Backoff { first: Duration::from_millis(5), longest: Duration::from_millis(250) };

pub const CHUNKS_PER_SECTION: u64 = SECTION_BLOCKS as u64 / CHUNK_BLOCKS;

/// It has a connection of its own.
pub struct Owner<'a> {
    cell: &'a Client,
    volume: VolumeId,
    known: RefCell<Option<(hydration::Owner, Rc<Link>)>>,
    looking: Mutex<()>,
}

impl<'a> Owner<'a> {
    pub fn new(cell: &'a Client, volume: VolumeId) -> Self {
        Self { cell, volume, known: RefCell::default(), looking: Mutex::default() }
    }

    pub async fn wanted(&self) -> Vec<u64> {
        let call = AskWhatIsWanted { gate: Gate::early(), volume: self.volume };
        self.call(&call, Bytes::new()).await.unwrap_or_default()
    }

    /// The `parcel` is of the chunk's section, and has all of the chunk's blocks that are not zeros.
    pub async fn supply_blocks(&self, chunk: u64, parcel: &Parcel) -> Result<(), SupplyError> {
        let (numbers, blocks): (Vec<u8>, Vec<&[u8]>) = blocks_of(chunk, parcel)
            .map(|(number, data)| ((u64::from(number) % CHUNK_BLOCKS) as u8, &data[..]))
            .unzip();
        let payload = Bytes::from(blocks.concat());
        let content = Content::Blocks { chunk, numbers, checksum: checksum(&payload) };
        self.call(&Supply { gate: Gate::early(), volume: self.volume, content }, payload).await
    }

    pub async fn supply(&self, content: Content) -> Result<(), SupplyError> {
        self.call(&Supply { gate: Gate::early(), volume: self.volume, content }, Bytes::new()).await
    }

    fn link(&self) -> Option<Rc<Link>> {
        self.known.borrow().as_ref().map(|(_, link)| link.clone())
    }

    /// Tries until an owner has answered.
    async fn call<T>(
        &self,
        call: &impl Call<Reply = Result<T, SupplyError>>,
        payload: Bytes,
    ) -> Result<T, SupplyError> {
        let (host, mut tries) = (self.cell.host(), 0);
        loop {
            if let Some(link) = self.link() {
                let mut answer = link.call_with(call, payload.clone());
                loop {
                    match host.timeout(ANSWERED_WITHIN, &mut answer).await {
                        Ok(Ok((Err(SupplyError::NotOwner), _)) | Err(_)) => break,
                        Ok(Ok((answer, _))) => return answer,
                        Err(_) => self.look().await,
                    }
                    // An owner that is only slow is not sent the same again.
                    if self.link().is_none_or(|now| !Rc::ptr_eq(&now, &link)) {
                        break;
                    }
                }
            }
            if tries > 0 {
                host.sleep(BETWEEN_LOOKS.after(tries)).await;
            }
            tries = tries.saturating_add(1);
            self.look().await;
        }
    }

    /// Without a controller, it keeps to the owner that it knows.
    async fn look(&self) {
        let Ok(_looking) = self.looking.try_lock() else { return drop(self.looking.lock().await) };
        let (host, call) = (self.cell.host(), FindOwner { gate: Gate::early(), volume: self.volume });
        if let Ok(Ok(owner)) = host.timeout(FOUND_WITHIN, self.cell.ask(&call)).await
            && self.known.borrow().as_ref().map(|(known, _)| known) != owner.as_ref()
        {
            let link = |it: &hydration::Owner| {
                Link::new(host, &it.address).meant_for(Addressee::in_cell_of(it.store))
            };
            self.known.replace(owner.map(|it| (it.clone(), Rc::new(link(&it)))));
        }
    }
}

pub fn chunks_in(section: u64) -> std::ops::Range<u64> {
    section * CHUNKS_PER_SECTION..(section + 1) * CHUNKS_PER_SECTION
}

/// Returns the numbers, within its section, of a chunk's blocks.
pub fn numbers_of(chunk: u64) -> std::ops::Range<u16> {
    let first = (chunk % CHUNKS_PER_SECTION * CHUNK_BLOCKS) as u16;
    first..first + CHUNK_BLOCKS as u16
}

/// Leaves out those of zeros.
pub fn blocks_of(chunk: u64, parcel: &Parcel) -> impl Iterator<Item = (u16, &Bytes)> {
    parcel.range(numbers_of(chunk)).filter(|(_, data)| !data.is_empty()).map(|(&number, data)| (number, data))
}
