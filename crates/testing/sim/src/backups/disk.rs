//! A sparse volume with one writer, and all that it has held.

use std::cell::RefCell;
use std::collections::BTreeMap;
use std::ops::Range;
use std::time::Duration;

use bytes::Bytes;
use rand::rngs::SmallRng;
use rand::{Rng, RngCore};
use weir_host::Host;
use weir_nbd::{Client, ClientError};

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
        let end = offset + data.len() as u64;
        for block in offset / BLOCK..end.div_ceil(BLOCK) {
            let (first, mut whole) = (block * BLOCK, self.get(block * BLOCK..(block + 1) * BLOCK));
            let within = |origin: u64| {
                (offset.max(first) - origin) as usize..(end.min(first + BLOCK) - origin) as usize
            };
            whole[within(first)].copy_from_slice(&data[within(offset)]);
            match whole.iter().any(|&byte| byte != 0) {
                true => self.blocks.insert(block, whole.into()),
                false => self.blocks.remove(&block),
            };
        }
    }

    fn get(&self, range: Range<u64>) -> Vec<u8> {
        let blocks = range.start / BLOCK..range.end.div_ceil(BLOCK);
        let mut data = vec![0; ((blocks.end - blocks.start) * BLOCK) as usize];
        for (block, bytes) in self.blocks.range(blocks.clone()) {
            data[((block - blocks.start) * BLOCK) as usize..][..BLOCK as usize].copy_from_slice(bytes);
        }
        data[(range.start % BLOCK) as usize..][..(range.end - range.start) as usize].into()
    }

    pub fn image(&self) -> Bytes {
        self.get(0..self.size_bytes).into()
    }

    /// Returns its whole blocks that are not zeros, with their offsets.
    pub fn stored(&self) -> Vec<(u64, Bytes)> {
        self.blocks
            .range(..self.size_bytes / BLOCK)
            .map(|(block, data)| (block * BLOCK, data.clone()))
            .collect()
    }

    pub async fn of(host: &Host, volume: &str) -> Result<Self, ClientError> {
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
        let request = async |client: &Client| match is_trim {
            true => client.zero(range.start, data.len() as u32, false).await,
            false => client.write(range.start, data.clone()).await,
        };
        self.surely(host, request).await
    }

    /// A read may be cut off, but must not fail.
    pub async fn check(&self, host: &Host, range: Range<u64>) {
        let read =
            async |client: &Client| match client.read(range.start, (range.end - range.start) as u32).await {
                Err(why @ ClientError::Failed { .. }) => {
                    panic!("a read of {range:?} of {} has failed: {why}", self.name)
                }
                outcome => outcome,
            };
        let data = self.surely(host, read).await;
        assert!(data == self.contents.borrow().get(range.clone()), "{} differs in {range:?}", self.name);
    }

    pub async fn use_somewhere(&self, host: &Host, rng: &mut SmallRng) {
        let size_bytes = self.contents.borrow().size_bytes;
        self.use_below(host, rng, size_bytes).await
    }

    /// Reads, writes or trims, mostly near data, and often only parts of blocks.
    pub async fn use_below(&self, host: &Host, rng: &mut SmallRng, end: u64) {
        let (anywhere, unit) = (rng.random_range(0..end), rng.one_of([1, 512, BLOCK, BLOCK]));
        let next_data = self.contents.borrow().blocks.range(anywhere / BLOCK..).next().map(|it| it.0 * BLOCK);
        let near = rng.one_of([Some(anywhere), next_data, next_data, Some(end)]).unwrap_or(0).min(end - 1);
        let start = near.saturating_sub(rng.random_range(0..3 * BLOCK)) / unit * unit;
        let most = rng.one_of([BLOCK, 8 * BLOCK, 8 * BLOCK, 300 * BLOCK]);
        let range = start..end.min(start + rng.random_range(1..=most).next_multiple_of(unit));
        let mut data = vec![0; (range.end - range.start) as usize];
        match rng.random_range(0..4) {
            0 => self.write(host, range, data.into(), true).await,
            1 if most < 300 * BLOCK => {
                rng.fill_bytes(&mut data);
                self.write(host, range, data.into(), false).await
            }
            _ => self.check(host, range).await,
        }
    }

    async fn surely<T>(&self, host: &Host, request: impl AsyncFn(&Client) -> Result<T, ClientError>) -> T {
        let attempt = async || {
            let client = match self.client.take() {
                Some(client) => client,
                None => Client::connect(host, &Machine::Gateway(1).nbd_address(), &self.name).await.ok()?,
            };
            let answer = request(&client).await.ok()?;
            self.client.replace(Some(client));
            Some(answer)
        };
        loop {
            if let Ok(Some(answer)) = host.timeout(ANSWERED_WITHIN, attempt()).await {
                return answer;
            }
            host.sleep(BETWEEN_TRIES).await;
        }
    }
}
