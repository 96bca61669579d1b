//! A sparse volume with one writer, and all that it has held.

use std::cell::RefCell;
use std::collections::BTreeMap;
use std::ops::Range;
use std::time::Duration;

use bytes::Bytes;
use rand::rngs::SmallRng;
use rand::{Rng, RngCore};
use weir_host::Host;
use weir_nbd::Client;

use crate::Machine;
use crate::random_choices::RandomChoices;

const BLOCK: u64 = 4096;
const ANSWERED_WITHIN: Duration = Duration::from_secs(20);
const BETWEEN_TRIES: Duration = Duration::from_millis(200);

/// It has no block of zeros.
#[derive(Clone, Default, PartialEq, Eq)]
pub struct Contents {
    pub size_bytes: u64,
    blocks: BTreeMap<u64, Bytes>,
}

impl Contents {
    fn set(&mut self, offset: u64, data: &Bytes) {
        for (block, part) in (offset / BLOCK..).zip(data.chunks(BLOCK as usize)) {
            let mut whole = part.to_vec();
            whole.resize(BLOCK as usize, 0);
            match whole.iter().any(|&byte| byte != 0) {
                true => self.blocks.insert(block, whole.into()),
                false => self.blocks.remove(&block),
            };
        }
    }

    pub async fn of(host: &Host, volume: &str) -> Result<Self, weir_nbd::ClientError> {
        let client = Client::connect(host, &Machine::Gateway(1).nbd_address(), volume).await?;
        let mut contents = Self { size_bytes: client.size_bytes(), ..Self::default() };
        for range in client.unless_zeros(0..client.size_bytes()).await? {
            for offset in range.clone().step_by(1 << 20) {
                contents.set(offset, &client.read(offset, (range.end - offset).min(1 << 20) as u32).await?);
            }
        }
        Ok(contents)
    }
}

pub struct Disk {
    pub name: String,
    /// A write is in here from before it is sent.
    pub contents: RefCell<Contents>,
    client: RefCell<Option<Client>>,
}

impl Disk {
    pub fn new(name: &str, contents: Contents) -> Self {
        Self { name: name.into(), contents: contents.into(), client: RefCell::default() }
    }

    pub fn disconnect(&self) {
        self.client.take();
    }

    /// Writes or trims up to `most` blocks, mostly where sections and the volume end, and tries until that is done.
    pub async fn scribble(&self, host: &Host, rng: &mut SmallRng, most: u64) {
        let size_bytes = self.contents.borrow().size_bytes;
        let blocks = size_bytes.div_ceil(BLOCK);
        let anywhere = rng.random_range(0..blocks);
        let near = rng.one_of([0, 4096 - 16, 2 * 4096, blocks.saturating_sub(24), anywhere]);
        let first = (near + rng.random_range(0..32)).min(blocks - 1);
        let range = first * BLOCK..size_bytes.min((first + rng.random_range(1..=most)) * BLOCK);
        let mut data = vec![0; (range.end - range.start) as usize];
        let is_trim = rng.random_bool(0.2);
        if !is_trim && rng.random_bool(0.9) {
            data.chunks_mut(512).for_each(|sector| rng.fill_bytes(&mut sector[..256]));
        }
        self.write(host, range, data.into(), is_trim).await;
    }

    pub async fn write(&self, host: &Host, range: Range<u64>, data: Bytes, is_trim: bool) {
        self.contents.borrow_mut().set(range.start, &data);
        let attempt = async || {
            let client = match self.client.take() {
                Some(client) => client,
                None => Client::connect(host, &Machine::Gateway(1).nbd_address(), &self.name).await.ok()?,
            };
            match is_trim {
                true => client.zero(range.start, data.len() as u32, false).await.ok()?,
                false => client.write(range.start, data.clone()).await.ok()?,
            }
            Some(self.client.replace(Some(client)))
        };
        while !matches!(host.timeout(ANSWERED_WITHIN, attempt()).await, Ok(Some(_))) {
            host.sleep(BETWEEN_TRIES).await;
        }
    }
}
