//! A client for tests that read as scenarios: each call runs the world until it is answered.

use std::ops::Range;
use std::rc::Rc;
use std::time::Duration;

use weir_commands::volumes::AttachMode;
use weir_nvme::host::{Controller, Options};

use super::{Change, Connection, Lag, Outcome, Uri, Volume, registers};
use crate::Cluster;

/// The most blocks in one request of a longer range.
const REQUEST_BLOCKS: usize = 16;

/// Every read is checked against all that was written, so a scenario need not say what it expects to see.
pub struct Guest<'a> {
    cluster: &'a Cluster,
    connection: Connection,
}

impl Cluster {
    #[track_caller]
    pub fn attach(&self, volume: &Rc<Volume>, gateway: usize) -> Guest<'_> {
        let connection = self.wait("an NBD handshake", Connection::open(&self.world.host(), volume, gateway));
        Guest { cluster: self, connection: connection.expect("the gateway hung up on a handshake") }
    }

    pub fn try_attach(&self, volume: &Rc<Volume>, gateway: usize, limit: Duration) -> Option<Guest<'_>> {
        let connection =
            self.world.try_block_on(limit, Connection::open(&self.world.host(), volume, gateway))??;
        Some(Guest { cluster: self, connection })
    }

    /// Returns None if the gateway refuses the URI.
    #[track_caller]
    pub fn connect(&self, volume: &Rc<Volume>, uri: &Uri) -> Option<Guest<'_>> {
        let connection =
            self.wait("an NBD handshake", Connection::open_at(&self.world.host(), volume, uri))?;
        Some(Guest { cluster: self, connection })
    }

    /// Returns None if the gateway refuses the attachment for good.
    #[track_caller]
    pub fn connect_over_nvme(&self, volume: &Rc<Volume>, uri: &Uri, options: Options) -> Option<Guest<'_>> {
        let opened =
            self.wait("a controller", Connection::open_over_nvme(&self.world.host(), volume, uri, options));
        Some(Guest { cluster: self, connection: opened.ok()?.expect("the gateway hung up on a host") })
    }

    /// Gives a shared volume another attachment, and connects to that. It accepts late writes, so it overwrites the others'
    /// blocks without having to connect again.
    #[track_caller]
    pub fn share(&self, volume: &Rc<Volume>, gateway: usize) -> Guest<'_> {
        self.connect(volume, &self.uri_of_lenient_sharer(volume, gateway))
            .expect("the gateway takes a new attachment")
    }

    #[track_caller]
    pub fn uri_of_sharer(&self, volume: &Rc<Volume>, gateway: usize) -> Uri {
        let orchestrator = self.orchestrator_of(volume);
        self.wait("an attachment", orchestrator.attach(gateway, AttachMode::Exclusive)).expect("it is made")
    }

    /// This one accepts late writes, so only the rule of one writer keeps its own connections apart.
    #[track_caller]
    pub fn uri_of_lenient_sharer(&self, volume: &Rc<Volume>, gateway: usize) -> Uri {
        let orchestrator = self.orchestrator_of(volume);
        self.wait("an attachment", orchestrator.attach_with(gateway, AttachMode::Exclusive, true))
            .expect("it is made")
    }

    /// Reads a whole volume, over as many connections as it takes.
    #[track_caller]
    pub fn read_back(&self, volume: &Rc<Volume>, gateway: usize) {
        let mut unread = requests(0..volume.present_blocks()).peekable();
        self.wait_until("a volume to be read back", || {
            // A rollback may end the handshake, as it may end the connection.
            let host = self.world.host();
            let opening = Connection::open(&host, volume, gateway);
            let Some(connection) = self.wait("an NBD handshake", opening) else { return false };
            let guest = Guest { cluster: self, connection };
            while unread
                .next_if(|blocks| self.wait("a read", guest.begin_read(blocks.clone())) == Outcome::Done)
                .is_some()
            {}
            unread.peek().is_none()
        });
    }
}

pub fn requests(blocks: Range<u32>) -> impl Iterator<Item = Range<u32>> {
    blocks
        .clone()
        .step_by(REQUEST_BLOCKS)
        .map(move |first| first..blocks.end.min(first + REQUEST_BLOCKS as u32))
}

impl Guest<'_> {
    /// See [`Connection::lags`].
    pub fn lags(&self) -> &[Rc<Lag>] {
        self.connection.lags()
    }

    pub fn controller(&self) -> &Controller {
        self.connection.controller().expect("it is an NVMe host")
    }

    #[track_caller]
    pub fn write(&self, blocks: Range<u32>) {
        assert_eq!(
            self.try_write(blocks.clone()),
            Outcome::Done,
            "a write of blocks {blocks:?}\n{}",
            self.cluster.describe()
        );
    }

    /// Stops at the first request that is not done.
    #[track_caller]
    pub fn try_write(&self, blocks: Range<u32>) -> Outcome {
        for request in requests(blocks) {
            match self.cluster.wait("a write", self.begin_write(request)) {
                Outcome::Done => {}
                other => return other,
            }
        }
        Outcome::Done
    }

    /// Writes from block 0 on until a write is refused, and returns how many blocks were taken.
    #[track_caller]
    pub fn fill(&self, at_most: u32) -> u32 {
        let refused = requests(0..at_most).find(|request| self.try_write(request.clone()) != Outcome::Done);
        refused.map_or(at_most, |request| request.start)
    }

    #[track_caller]
    pub fn trim(&self, blocks: Range<u32>) {
        assert_eq!(self.cluster.wait("a trim", self.begin_trim(blocks)), Outcome::Done);
    }

    #[track_caller]
    pub fn verify(&self, blocks: Range<u32>) {
        for request in requests(blocks) {
            assert_eq!(self.cluster.wait("a read", self.begin_read(request)), Outcome::Done);
        }
    }

    /// Writes one of the three parts of a block, which are cut at odd offsets.
    #[track_caller]
    pub fn write_part(&self, block: u32, part: u32) {
        assert_eq!(self.cluster.wait("a write", self.begin_write_part(block, part)), Outcome::Done);
    }

    #[track_caller]
    pub fn trim_part(&self, block: u32, part: u32) {
        assert_eq!(self.cluster.wait("a trim", self.begin_trim_part(block, part)), Outcome::Done);
    }

    pub fn begin_trim_part(&self, block: u32, part: u32) -> impl Future<Output = Outcome> + use<> {
        self.connection.change(Change::Trim, registers::of_part(block, part))
    }

    pub fn begin_write_part(&self, block: u32, part: u32) -> impl Future<Output = Outcome> + use<> {
        self.connection.change(Change::Write, registers::of_part(block, part))
    }

    /// Sends a write, and lets it reach the gateway's socket.
    pub fn leave_write(&self, blocks: Range<u32>) {
        drop(self.begin_write(blocks));
        self.cluster.world.run_for(Duration::from_millis(1));
    }

    pub fn begin_write(&self, blocks: Range<u32>) -> impl Future<Output = Outcome> + use<> {
        self.connection.change(Change::Write, registers::of_blocks(blocks))
    }

    pub fn begin_trim(&self, blocks: Range<u32>) -> impl Future<Output = Outcome> + use<> {
        self.connection.change(Change::Trim, registers::of_blocks(blocks))
    }

    pub fn begin_read(&self, blocks: Range<u32>) -> impl Future<Output = Outcome> + use<> {
        self.connection.read(registers::of_blocks(blocks))
    }
}
