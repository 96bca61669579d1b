//! A host's end of one controller. It behaves as Linux does: it keeps one request for an event outstanding, sends
//! keep-alives, and tears all of its queues down when one fails.
//!
//! A command is sent when its method is called, whether or not the result is awaited. The caller bounds how many are
//! outstanding, and for how long. Offsets and lengths are whole sectors.

pub mod knock;
mod queue;

use std::cell::{Cell, RefCell};
use std::convert::Infallible;
use std::io;
use std::rc::Rc;
use std::time::Duration;

use bytes::Bytes;
use futures::TryFutureExt;
use queue::{Queue, Reply};
use weir_core::NvmeKey;
use weir_host::net::Stream;
use weir_host::{Host, Inbox, Task};

use crate::command::COMMAND_BYTES;
use crate::identity::host_key;
use crate::layout::{
    DATASET_DEALLOCATE, DATASET_RANGE_BYTES, Fields, NAMESPACE_CHANGED, PAGE_BYTES, PATH_CHANGED,
    THE_NAMESPACE, ZEROES_MAY_DEALLOCATE, connect, fabrics, feature, identify, log, opcode, property,
};
use crate::target::{MAX_ADMIN_DATA_BYTES, PathState};
use crate::{
    Broken, Command, Digests, MAX_QUEUE_ENTRIES, MAX_TRANSFER_BYTES, SECTOR_BYTES, Status, Violation,
};

/// One command zeroes no more than this.
pub const MAX_ZEROED_BYTES: u32 = (1 << 16) * SECTOR_BYTES as u32;
const ADMIN_ENTRIES: u16 = 32;
/// These are the sizes of a command and a completion, as powers of two.
const ENTRY_SIZES: u32 = 6 << 16 | 4 << 20;

#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
pub enum HostError {
    /// The command failed, and the controller goes on.
    #[error("{0}")]
    Failed(Status),
    /// A command that ends this way may or may not have taken effect.
    #[error("no connection: {0}")]
    Disconnected(String),
    #[error("the controller broke the protocol: {0}")]
    Protocol(#[from] Violation),
}

impl HostError {
    fn closed() -> Self {
        Self::Disconnected("it was closed".into())
    }
}

impl From<io::Error> for HostError {
    fn from(error: io::Error) -> Self {
        Self::Disconnected(match error.kind() {
            io::ErrorKind::UnexpectedEof => "the controller hung up".into(),
            _ => error.to_string(),
        })
    }
}

impl From<Broken> for HostError {
    fn from(broken: Broken) -> Self {
        match broken {
            Broken::Io(error) => error.into(),
            Broken::Violation(violation) => violation.into(),
        }
    }
}

/// The defaults are those of Linux on one processor.
#[derive(Clone, Copy, Debug)]
pub struct Options {
    /// The I/O queues take commands in turn.
    pub queues: u16,
    pub digests: Digests,
    /// Longer data is sent only when the controller asks for it, even if a capsule could hold it.
    pub max_capsule_bytes: usize,
    pub keep_alive: Duration,
    /// After a reconnect, Linux does not until the commands from before have ended.
    pub asks_for_events: bool,
    /// With a key, every queue uses TLS.
    pub key: Option<NvmeKey>,
    /// A host with multipath asks for its path's state when it connects, and sends a command again as often as it is told to.
    pub has_multipath: bool,
    /// Controllers with the same one are paths of one host.
    pub host_nqn: &'static str,
    pub host_id: u128,
}

impl Default for Options {
    fn default() -> Self {
        Self {
            queues: 1,
            digests: Digests::default(),
            max_capsule_bytes: usize::MAX,
            keep_alive: Duration::from_secs(5),
            asks_for_events: true,
            key: None,
            has_multipath: true,
            host_nqn: "nqn.2027-01.weir:host",
            host_id: 1,
        }
    }
}

/// It is torn down when it is dropped.
pub struct Controller {
    shared: Rc<Shared>,
    id: u16,
    max_transfer_bytes: u64,
    commands_sent: Cell<usize>,
    tasks: RefCell<Vec<Task>>,
}

#[derive(Default)]
struct Shared {
    /// The admin queue comes first.
    queues: RefCell<Vec<Rc<Queue>>>,
    size_bytes: Cell<u64>,
    is_closed: Cell<bool>,
    /// The end of an I/O queue is then no error.
    is_shutting_down: Cell<bool>,
}

impl Controller {
    pub async fn connect(host: &Host, address: &str, nqn: &str, options: Options) -> Result<Self, HostError> {
        Self::connect_over(host, async || host.connect(address).await, nqn, options).await
    }

    /// `dial` gives the stream of each queue, beginning with the admin queue.
    pub async fn connect_over(
        host: &Host,
        dial: impl AsyncFn() -> io::Result<Rc<dyn Stream>>,
        nqn: &str,
        options: Options,
    ) -> Result<Self, HostError> {
        let (shared, commands_sent, tasks) = Default::default();
        let mut new =
            Self { shared, id: connect::ANY_CONTROLLER, max_transfer_bytes: 0, commands_sent, tasks };
        let identity = identity(&options, nqn)?;
        let key = options.key.map(|configured| host_key(&configured, options.host_nqn, nqn));
        let dial = async || match &key {
            Some(key) => weir_tls::psk::call(dial().await?, key).await,
            None => dial().await,
        };
        let admin = Queue::new(dial().await?, ADMIN_ENTRIES, MAX_ADMIN_DATA_BYTES);
        new.id = new.add_queue(host, admin, &identity, options).await?.result as u16;

        let shared = new.shared.clone();
        let configure = Command::new(opcode::FABRICS, fabrics::SET_PROPERTY.into())
            .with_word(11, property::CONFIGURATION);
        shared.ask(configure.with_word(12, property::ENABLED | ENTRY_SIZES), 0).await?;
        let page = shared.identify(identify::CONTROLLER, 0).await?;
        new.max_transfer_bytes = match page[identify::MDTS] {
            power @ 1..32 => ((PAGE_BYTES as u64) << power).min(MAX_TRANSFER_BYTES.into()),
            _ => MAX_TRANSFER_BYTES.into(),
        };
        let capsule_bytes = (16 * page.u32_at(identify::IOCCSZ) as usize).saturating_sub(COMMAND_BYTES);
        if options.has_multipath {
            new.path_state().await?;
        }
        let wanted = options.queues.max(1) - 1;
        let granted =
            shared.set_feature(feature::QUEUE_COUNT, u32::from(wanted) * 0x1_0001).await?.result as u16;
        for _ in 0..=wanted.min(granted) {
            let queue =
                Queue::new(dial().await?, MAX_QUEUE_ENTRIES, capsule_bytes.min(options.max_capsule_bytes));
            new.add_queue(host, queue, &identity, options).await?;
        }
        shared.set_feature(feature::EVENTS, NAMESPACE_CHANGED.bit | PATH_CHANGED.bit).await?;
        shared.learn_size().await?;
        if new.size_bytes() == 0 {
            return Err(HostError::Failed(Status::INVALID_NAMESPACE));
        }
        if options.asks_for_events {
            new.ask_for_events(host);
        }
        new.run(host, shared.keep_alive(host.clone(), options.keep_alive));
        Ok(new)
    }

    pub fn ask_for_events(&self, host: &Host) {
        self.run(host, self.shared.clone().follow_events());
    }

    async fn add_queue(
        &self,
        host: &Host,
        queue: Queue,
        identity: &[u8],
        options: Options,
    ) -> Result<Reply, HostError> {
        let (queue, number) = (Rc::new(queue), self.shared.queues.borrow().len() as u32);
        self.shared.queues.borrow_mut().push(queue.clone());
        let (writing, reading, mut inbox) = (queue.clone(), queue.clone(), Inbox::new(queue.stream.clone()));
        self.run_for_queue(host, number, async move {
            writing.outbox.pump(&*writing.stream).await?;
            Err(HostError::closed())
        });
        queue.greet(&mut inbox, options.digests).await?;
        self.run_for_queue(host, number, async move {
            loop {
                reading.receive(&mut inbox).await?;
            }
        });
        let mut data = identity.to_vec();
        data.set(connect::CONTROLLER, self.id.to_le_bytes());
        let connect = Command::new(opcode::FABRICS, fabrics::CONNECT.into())
            .with_word(10, number << 16)
            .with_word(11, u32::from(queue.entries) - 1)
            .with_word(12, if number == 0 { options.keep_alive.as_millis() as u32 } else { 0 });
        let reply = queue.send(connect, data.into(), 0).await?;
        if self.is_closed() { Err(HostError::closed()) } else { Ok(reply) }
    }

    /// Runs work whose end tears the controller down.
    fn run(&self, host: &Host, work: impl Future<Output = Result<Infallible, HostError>> + 'static) {
        self.run_for_queue(host, 0, work)
    }

    fn run_for_queue(
        &self,
        host: &Host,
        number: u32,
        work: impl Future<Output = Result<Infallible, HostError>> + 'static,
    ) {
        let shared = self.shared.clone();
        self.tasks.borrow_mut().push(host.spawn_scoped(async move {
            let Err(error) = work.await;
            if number == 0 || !shared.is_shutting_down.get() {
                shared.fail(&error);
            }
        }));
    }

    /// Says that it will not come back, as `nvme disconnect` does, and closes the queues.
    pub async fn shut_down(&self) -> Result<(), HostError> {
        const NORMAL_SHUTDOWN: u32 = 1 << 14;
        let command = Command::new(opcode::FABRICS, fabrics::SET_PROPERTY.into())
            .with_word(11, property::CONFIGURATION)
            .with_word(12, property::ENABLED | ENTRY_SIZES | NORMAL_SHUTDOWN);
        self.shared.is_shutting_down.set(true);
        let answer = self.shared.ask(command, 0).await;
        self.close();
        answer.map(drop)
    }

    pub fn id(&self) -> u16 {
        self.id
    }

    /// It rises when the controller reports that the namespace has grown.
    pub fn size_bytes(&self) -> u64 {
        self.shared.size_bytes.get()
    }

    /// Asks for the size again, as a host's scan does.
    pub async fn rescan(&self) -> Result<u64, HostError> {
        self.shared.learn_size().await.map(|()| self.size_bytes())
    }

    pub fn max_transfer_bytes(&self) -> u64 {
        self.max_transfer_bytes
    }

    pub async fn path_state(&self) -> Result<PathState, HostError> {
        const BYTES: u32 = 64;
        let command =
            Command::new(opcode::GET_LOG, 0).with_word(10, u32::from(log::PATHS) | (BYTES / 4 - 1) << 16);
        Ok(match self.shared.ask(command, BYTES).await?.data[log::PATH_STATE] {
            1 => PathState::Optimized,
            2 => PathState::NonOptimized,
            _ => PathState::Inaccessible,
        })
    }

    pub fn read(&self, offset: u64, bytes: u32) -> impl Future<Output = Result<Bytes, HostError>> + use<> {
        self.send(over(opcode::READ, offset, bytes, 0), Bytes::new(), bytes)
    }

    pub fn write(&self, offset: u64, data: Bytes) -> impl Future<Output = Result<(), HostError>> + use<> {
        self.send(over(opcode::WRITE, offset, data.len() as u32, 0), data, 0).map_ok(drop)
    }

    pub fn zero(
        &self,
        offset: u64,
        bytes: u32,
        keep_allocated: bool,
    ) -> impl Future<Output = Result<(), HostError>> + use<> {
        let flags = if keep_allocated { 0 } else { ZEROES_MAY_DEALLOCATE };
        self.send(over(opcode::WRITE_ZEROES, offset, bytes, flags), Bytes::new(), 0).map_ok(drop)
    }

    /// Deallocates up to 256 ranges, each of which is an offset and a length.
    pub fn trim(&self, ranges: &[(u64, u32)]) -> impl Future<Output = Result<(), HostError>> + use<> {
        let mut list = vec![0; ranges.len() * DATASET_RANGE_BYTES];
        for (entry, &(offset, bytes)) in list.chunks_mut(DATASET_RANGE_BYTES).zip(ranges) {
            entry.set(4, (sectors_in(bytes.into()) as u32).to_le_bytes());
            entry.set(8, sectors_in(offset).to_le_bytes());
        }
        let command =
            Command::new(opcode::MANAGE_DATASET, THE_NAMESPACE).with_word(10, ranges.len() as u32 - 1);
        self.send(command.with_word(11, DATASET_DEALLOCATE), list.into(), 0).map_ok(drop)
    }

    /// Sends any command on an I/O queue, which either has data `to_send` or expects `bytes_to_receive`.
    pub fn send(
        &self,
        command: Command,
        to_send: Bytes,
        bytes_to_receive: u32,
    ) -> impl Future<Output = Result<Bytes, HostError>> + use<> {
        let (queues, nth) = (self.shared.queues.borrow(), self.commands_sent.get());
        self.commands_sent.set(nth + 1);
        queues[1 + nth % (queues.len() - 1)]
            .send(command, to_send, bytes_to_receive)
            .map_ok(|reply| reply.data)
    }

    /// Gives up every command that is outstanding.
    pub fn close(&self) {
        self.shared.fail(&HostError::closed());
    }

    pub fn is_closed(&self) -> bool {
        self.shared.is_closed.get()
    }
}

impl Drop for Controller {
    fn drop(&mut self) {
        self.close();
    }
}

impl Shared {
    fn ask(&self, command: Command, bytes: u32) -> impl Future<Output = Result<Reply, HostError>> + use<> {
        self.queues.borrow()[0].send(command, Bytes::new(), bytes)
    }

    async fn identify(&self, what: u8, namespace: u32) -> Result<Bytes, HostError> {
        let command = Command::new(opcode::IDENTIFY, namespace).with_word(10, what.into());
        Ok(self.ask(command, PAGE_BYTES as u32).await?.data)
    }

    async fn set_feature(&self, feature: u8, value: u32) -> Result<Reply, HostError> {
        self.ask(Command::new(opcode::SET_FEATURE, 0).with_word(10, feature.into()).with_word(11, value), 0)
            .await
    }

    async fn learn_size(&self) -> Result<(), HostError> {
        let sectors = self.identify(identify::NAMESPACE, THE_NAMESPACE).await?.u64_at(0);
        self.size_bytes.set(sectors.saturating_mul(SECTOR_BYTES));
        Ok(())
    }

    async fn follow_events(self: Rc<Self>) -> Result<Infallible, HostError> {
        loop {
            if self.ask(Command::new(opcode::REQUEST_EVENT, 0), 0).await?.result as u32
                == NAMESPACE_CHANGED.result
            {
                match self.learn_size().await {
                    // Another notice follows.
                    Err(HostError::Failed(status)) if status.may_be_retried() => {}
                    outcome => outcome?,
                }
            }
        }
    }

    async fn keep_alive(self: Rc<Self>, host: Host, limit: Duration) -> Result<Infallible, HostError> {
        loop {
            host.sleep(limit / 2).await;
            let answer = host.timeout(limit, self.ask(Command::new(opcode::KEEP_ALIVE, 0), 0)).await;
            answer.map_err(|_| HostError::Disconnected("a keep-alive was not answered".into()))??;
        }
    }

    fn fail(&self, error: &HostError) {
        self.is_closed.set(true);
        self.queues.borrow().iter().for_each(|queue| queue.fail(error));
    }
}

/// Returns the data of a Connect command.
fn identity(options: &Options, nqn: &str) -> Result<Vec<u8>, HostError> {
    if nqn.len() >= connect::NQN_BYTES {
        return Err(HostError::Failed(Status::INVALID_CONNECTION));
    }
    let (id, mut data) = (uuid::Uuid::from_u128(options.host_id), vec![0; connect::BYTES]);
    data.set(connect::HOST_ID, id);
    data.set(connect::SUBSYSTEM_NQN, nqn);
    data.set(connect::HOST_NQN, options.host_nqn);
    Ok(data)
}

fn sectors_in(bytes: u64) -> u64 {
    assert!(bytes.is_multiple_of(SECTOR_BYTES), "NVMe deals in whole sectors");
    bytes / SECTOR_BYTES
}

/// Returns a command for one range.
fn over(opcode: u8, offset: u64, bytes: u32, flags: u32) -> Command {
    assert!((1..=MAX_ZEROED_BYTES).contains(&bytes), "a command cannot cover {bytes} bytes");
    let command = Command::new(opcode, THE_NAMESPACE).with_words(10, sectors_in(offset));
    command.with_word(12, flags | (sectors_in(bytes.into()) as u32 - 1))
}
