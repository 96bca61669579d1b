//! Calls whichever gateway owns a hydrating volume.

use std::cell::RefCell;
use std::rc::Rc;
use std::time::Duration;

use bytes::Bytes;
use tokio::sync::Mutex;
use weir_admin::Client;
use weir_commands::shipments::Setback;
use weir_commands::shipments::hydration::{self, FindOwner};
use weir_core::compat::Gate;
use weir_core::{VolumeId, checksum};
use weir_rpc::{Addressee, Call, Link, LinkError};
use weir_wire::forward::hydration::{AskWhatIsWanted, CHUNK_BLOCKS, Content, Supply, SupplyError};

use crate::section::{Parcel, SECTION_BLOCKS};

/// After this the owner may have died, so the controller is asked.
const ANSWERED_WITHIN: Duration = Duration::from_secs(3);
const FOUND_WITHIN: Duration = Duration::from_secs(1);
/// A dead gateway has lost its volumes by then, so one that still has them is out of this mover's reach.
const OUT_OF_REACH_AFTER: Duration = Duration::from_secs(10);
const BETWEEN_LOOKS: weir_host::Backoff =
    weir_host::Backoff { first: Duration::from_millis(5), longest: Duration::from_millis(250) };

pub const CHUNKS_PER_SECTION: u64 = SECTION_BLOCKS as u64 / CHUNK_BLOCKS;

/// It has a connection of its own.
pub struct Owner<'a> {
    cell: &'a Client,
    volume: VolumeId,
    /// How often a supply is offered before it comes back as [`SupplyError::NotOwner`].
    tries: u32,
    known: RefCell<Option<(hydration::Owner, Rc<Link>)>>,
    last_found: &'a RefCell<Option<hydration::Owner>>,
    looking: Mutex<()>,
    /// What the last look has returned.
    confirmed: RefCell<Option<String>>,
}

impl<'a> Owner<'a> {
    pub fn new(
        cell: &'a Client,
        volume: VolumeId,
        last_found: &'a RefCell<Option<hydration::Owner>>,
        tries: u32,
    ) -> Self {
        let (known, looking, confirmed) = Default::default();
        let owner = Self { cell, volume, tries, known, last_found, looking, confirmed };
        owner.turn_to(last_found.take());
        owner
    }

    fn turn_to(&self, owner: Option<hydration::Owner>) {
        let link = |it: &hydration::Owner| {
            Link::new(self.cell.host(), &it.address).meant_for(Addressee::in_cell_of(it.store))
        };
        self.last_found.replace(owner.clone());
        self.known.replace(owner.map(|it| (it.clone(), Rc::new(link(&it)))));
    }

    /// It waits for as long as the volume has no owner, or no controller says who that is.
    pub async fn wanted(&self) -> Result<Vec<u64>, Setback> {
        let (host, call) = (self.cell.host(), AskWhatIsWanted { gate: Gate::early(), volume: self.volume });
        let (mut tries, mut failing_since) = (0u32, None);
        loop {
            let failure = match self.call(&call, Bytes::new()).await {
                Ok(Err(SupplyError::NotOwner)) => None,
                Ok(chunks) => return Ok(chunks.unwrap_or_default()),
                Err(why) => Some(why),
            };
            self.pause_after(tries).await;
            tries = tries.saturating_add(1);
            let same_owner = self.look().await;
            let Some((why, address)) = failure.zip(same_owner) else {
                failing_since = None;
                continue;
            };
            if host.now() - *failing_since.get_or_insert(host.now()) > OUT_OF_REACH_AFTER {
                return Err(Setback::Passing(format!(
                    "it cannot reach the volume's gateway at {address}: {why}"
                )));
            }
        }
    }

    /// The `parcel` is of the chunk's section, and has all of the chunk's blocks that are not zeros.
    pub async fn supply_blocks(&self, chunk: u64, parcel: &Parcel) -> Result<(), SupplyError> {
        let (numbers, blocks): (Vec<u8>, Vec<&[u8]>) = blocks_of(chunk, parcel)
            .map(|(number, data)| ((u64::from(number) % CHUNK_BLOCKS) as u8, &data[..]))
            .unzip();
        let payload = Bytes::from(blocks.concat());
        let content = Content::Blocks { chunk, numbers, checksum: checksum(&payload) };
        self.offer(content, payload).await
    }

    pub async fn supply(&self, content: Content) -> Result<(), SupplyError> {
        self.offer(content, Bytes::new()).await
    }

    async fn offer(&self, content: Content, payload: Bytes) -> Result<(), SupplyError> {
        let call = Supply { gate: Gate::early(), volume: self.volume, content };
        for tries in 0..self.tries {
            if tries > 0 {
                self.pause_after(tries - 1).await;
                self.look().await;
            }
            match self.call(&call, payload.clone()).await {
                Ok(Err(SupplyError::NotOwner)) | Err(_) => {}
                Ok(answer) => return answer,
            }
        }
        Err(SupplyError::NotOwner)
    }

    async fn pause_after(&self, tries: u32) {
        if tries > 0 {
            self.cell.host().sleep(BETWEEN_LOOKS.after(tries)).await;
        }
    }

    fn link(&self) -> Option<Rc<Link>> {
        self.known.borrow().as_ref().map(|(_, link)| link.clone())
    }

    /// Waits for as long as the link lives and the owner stays the same.
    async fn call<T>(
        &self,
        call: &impl Call<Reply = Result<T, SupplyError>>,
        payload: Bytes,
    ) -> Result<Result<T, SupplyError>, LinkError> {
        let Some(link) = self.link() else { return Ok(Err(SupplyError::NotOwner)) };
        let mut answer = link.call_with(call, payload);
        while self.link().is_some_and(|now| Rc::ptr_eq(&now, &link)) {
            match self.cell.host().timeout(ANSWERED_WITHIN, &mut answer).await {
                Ok(outcome) => return outcome.map(|(answer, _)| answer),
                Err(_) => drop(self.look().await),
            }
        }
        Ok(Err(SupplyError::NotOwner))
    }

    /// Returns the owner's address if a controller says that it is still the same. Without one, it keeps to the owner that it knows.
    async fn look(&self) -> Option<String> {
        let Ok(_looking) = self.looking.try_lock() else {
            drop(self.looking.lock().await);
            return self.confirmed.borrow().clone();
        };
        let (host, call) = (self.cell.host(), FindOwner { gate: Gate::early(), volume: self.volume });
        let found = host.timeout(FOUND_WITHIN, self.cell.ask(&call)).await.ok().and_then(Result::ok);
        let known = self.known.borrow().as_ref().map(|(known, _)| known.clone());
        let confirmed = found.clone().filter(|it| *it == known).flatten().map(|it| it.address);
        found.into_iter().filter(|it| *it != known).for_each(|it| self.turn_to(it));
        self.confirmed.replace(confirmed.clone());
        confirmed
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
