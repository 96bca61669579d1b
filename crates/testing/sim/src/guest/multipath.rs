//! A client with paths through several gateways, as multipath has: it takes the next whenever a request is overdue.

use std::cell::Cell;
use std::rc::Rc;
use std::time::Duration;

use futures::FutureExt;
use futures::future::try_join_all;
use rand::Rng;
use weir_host::{Host, Instant, Task};

use super::{Change, Connection, Outcome, Volume, registers};
use crate::Cluster;

const DEPTH: usize = 128;
const BETWEEN_REQUESTS: Duration = Duration::from_millis(20);
const BETWEEN_PATHS: Duration = Duration::from_millis(10);

/// It reads and writes single blocks at random, until it is dropped. After a stall it catches up.
pub struct MultipathClient {
    vm: Rc<Vm>,
    _task: Task,
}

struct Vm {
    host: Host,
    volume: Rc<Volume>,
    timeout: Duration,
    written_at: Cell<Instant>,
    next_due: Cell<Instant>,
}

impl Cluster {
    pub fn multipath_client(
        &self,
        volume: &Rc<Volume>,
        gateways: &[usize],
        timeout: Duration,
    ) -> MultipathClient {
        let host = self.world.host();
        let vm = Rc::new(Vm {
            volume: volume.clone(),
            timeout,
            written_at: host.now().into(),
            next_due: host.now().into(),
            host,
        });
        let paths = Vec::from(gateways).into_iter().cycle();
        MultipathClient { _task: vm.host.spawn_scoped(vm.clone().run(paths)), vm }
    }
}

impl MultipathClient {
    /// Returns the time since one of its writes was last acknowledged.
    pub fn stalled_for(&self) -> Duration {
        self.vm.host.now() - self.vm.written_at.get()
    }
}

impl Vm {
    async fn run(self: Rc<Self>, paths: impl Iterator<Item = usize>) {
        let mut streams = [None; DEPTH];
        for gateway in paths {
            tracing::info!(volume = self.volume.name, gateway, "a client takes another path");
            let opening = Connection::open(&self.host, &self.volume, gateway);
            if let Ok(Some(connection)) = self.host.timeout(self.timeout, opening).await {
                let _ = try_join_all(streams.iter_mut().map(|stream| self.keep_asking(&connection, stream)))
                    .await;
            }
            self.host.sleep(BETWEEN_PATHS).await;
        }
    }

    /// Fails once the path is to be given up. `unanswered` is then sent again on the next.
    async fn keep_asking(
        &self,
        connection: &Connection,
        unanswered: &mut Option<(u32, bool)>,
    ) -> Result<(), ()> {
        let mut rng = self.host.rng();
        loop {
            if unanswered.is_none() {
                self.host.sleep_until(self.next_due.replace(self.next_due.get() + BETWEEN_REQUESTS)).await;
            }
            let (block, writes) =
                *unanswered.get_or_insert_with(|| (rng.random_range(0..self.volume.blocks), rng.random()));
            let registers = registers::of_blocks(block..block + 1);
            let request = match writes {
                true => connection.change(Change::Write, registers).left_future(),
                false => connection.read(registers).right_future(),
            };
            match self.host.timeout(self.timeout, request).await {
                Ok(Outcome::Done) if writes => self.written_at.set(self.host.now()),
                Ok(Outcome::Done | Outcome::NoSpace) => {}
                Ok(Outcome::Disconnected | Outcome::NotPermitted | Outcome::SentBack) | Err(_) => {
                    return Err(());
                }
            }
            *unanswered = None;
        }
    }
}
