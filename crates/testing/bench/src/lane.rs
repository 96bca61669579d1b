//! One connection, its range of one volume, and the history of that range.

use std::cell::RefCell;
use std::ops::Range;

use bytes::Bytes;
use weir_core::size::Size;
use weir_host::Host;
use weir_nbd::ClientError;

use crate::history::{History, Version};
use crate::pattern::{BLOCK_BYTES, Pattern};
use crate::route::Route;
use crate::target::Target;
use crate::workload::{Kind, Request};
use crate::{Args, BenchError};

/// The longest range that one status or clearing request covers.
const SWEEP_BYTES: u64 = 1 << 30;

#[derive(Clone)]
pub struct Plan {
    /// The lane's number among all lanes.
    pub number: usize,
    target: Target,
    /// The lane's number among the lanes of its volume.
    part: u16,
    /// Requests a second, in an open loop.
    pub rate: Option<f64>,
}

pub fn plan(args: &Args, targets: &[Target]) -> Vec<Plan> {
    let weight = |position: usize| (position as f64 + 1.0).powf(-args.volume_skew);
    let total_weight = (0..targets.len()).map(weight).sum::<f64>() * f64::from(args.connections.get());
    let mut plans = Vec::new();
    for (position, target) in targets.iter().enumerate() {
        let rate = args.rate.map(|rate| f64::from(rate.get()) * weight(position) / total_weight);
        for part in 0..args.connections.get() {
            plans.push(Plan { number: plans.len(), target: target.clone(), part, rate });
        }
    }
    plans
}

pub struct Lane {
    pub plan: Plan,
    pub route: Route,
    pub blocks: usize,
    start_byte: u64,
    pattern: Pattern,
    history: RefCell<History>,
}

impl Lane {
    /// Connects, and makes sure that the volume may be overwritten. It writes nothing.
    pub async fn open(host: &Host, args: &Args, plan: Plan) -> Result<Self, BenchError> {
        let volume = plan.target.label.clone();
        let route = Route::open(host, args, &plan.target).await.map_err(|error| plan.failure(error))?;
        let room_bytes = route.export().size_bytes.min(args.span.0) / u64::from(args.connections.get());
        let blocks = room_bytes as usize / BLOCK_BYTES;
        if blocks < args.sizes.most_blocks() {
            let request = Size((args.sizes.most_blocks() * BLOCK_BYTES) as u64);
            return Err(BenchError::TooSmall { volume, room: Size(room_bytes), request });
        }
        let lane = Self {
            start_byte: u64::from(plan.part) * (blocks * BLOCK_BYTES) as u64,
            plan,
            route,
            blocks,
            pattern: Pattern(host.random() | 1),
            history: RefCell::new(History::new(blocks)),
        };
        if !args.overwrite && !lane.is_blank().await.map_err(|error| lane.plan.failure(error))? {
            lane.route.leave().await;
            return Err(BenchError::HoldsData(volume));
        }
        Ok(lane)
    }

    /// Returns whether the range holds no data. A server that cannot say is assumed to hold data.
    async fn is_blank(&self) -> Result<bool, ClientError> {
        let (mut offset, end) = (self.start_byte, self.offset_of(self.blocks));
        while offset < end {
            let bytes = (end - offset).min(SWEEP_BYTES) as u32;
            match self.route.send(async |client| client.blank_bytes(offset, bytes).await).await {
                Ok(0) | Err(ClientError::Failed { .. }) => return Ok(false),
                blank => offset += u64::from(blank?),
            }
        }
        Ok(true)
    }

    /// Makes the whole lane read as zeros.
    pub async fn clear(&self) -> Result<(), ClientError> {
        let end = self.offset_of(self.blocks);
        for offset in (self.start_byte..end).step_by(SWEEP_BYTES as usize) {
            let bytes = (end - offset).min(SWEEP_BYTES) as u32;
            self.route.send(async |client| client.clear(offset, bytes).await).await?;
        }
        Ok(())
    }

    /// Returns what is wrong with each block that a read should not have returned.
    pub async fn perform(&self, request: &Request) -> Result<Vec<String>, ClientError> {
        match request.kind {
            Kind::Read => self.read(request.blocks.clone()).await,
            Kind::Write => self.write(request.blocks.clone()).await.map(|()| Vec::new()),
        }
    }

    async fn write(&self, blocks: Range<usize>) -> Result<(), ClientError> {
        let offset = self.offset_of(blocks.start);
        let writes: Vec<_> = blocks.map(|block| self.history.borrow_mut().begin_write(block)).collect();
        let mut data = vec![0; writes.len() * BLOCK_BYTES];
        for (write, data) in writes.iter().zip(data.chunks_mut(BLOCK_BYTES)) {
            self.pattern.fill(data, write.block as u64, write.version);
        }
        let data = Bytes::from(data);
        let answer = self.route.send(async |client| client.write(offset, &data).await).await;
        let mut history = self.history.borrow_mut();
        writes.into_iter().for_each(|write| history.end_write(write, answer.is_ok()));
        answer
    }

    async fn read(&self, blocks: Range<usize>) -> Result<Vec<String>, ClientError> {
        let (offset, bytes) = (self.offset_of(blocks.start), (blocks.len() * BLOCK_BYTES) as u32);
        let oldest: Vec<_> =
            blocks.clone().map(|block| self.history.borrow().oldest_readable(block)).collect();
        let data = self.route.send(async |client| client.read(offset, bytes).await).await?;
        let checks = blocks.zip(oldest).zip(data.chunks(BLOCK_BYTES));
        Ok(checks.filter_map(|((block, oldest), data)| self.describe_mismatch(block, oldest, data)).collect())
    }

    fn describe_mismatch(&self, block: usize, oldest: Version, data: &[u8]) -> Option<String> {
        let newest = self.history.borrow().newest(block);
        let describe_mismatch = match self.pattern.version_in(data, block as u64) {
            Ok(0) if oldest > 0 => format!("it holds zeros, though version {oldest} was acknowledged"),
            Ok(found) if found < oldest => {
                format!("it holds version {found}, though {oldest} was acknowledged")
            }
            Ok(found) if found > newest => format!("it holds version {found}, which was never written"),
            Ok(_) => return None,
            Err(garbled) => garbled.to_string(),
        };
        Some(format!("{} at byte {}: {describe_mismatch}", self.plan.target.label, self.offset_of(block)))
    }

    fn offset_of(&self, block: usize) -> u64 {
        self.start_byte + (block * BLOCK_BYTES) as u64
    }
}

impl Plan {
    pub fn failure(&self, error: ClientError) -> BenchError {
        BenchError::Volume { volume: self.target.label.clone(), error }
    }
}
