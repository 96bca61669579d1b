//! Clients that never give up on a request, and that nothing in these seeds may disconnect.

use std::cell::Cell;
use std::pin::pin;
use std::rc::Rc;
use std::time::Duration;

use futures::future::select;
use rand::Rng;
use rand::rngs::SmallRng;
use weir_commands::volumes::AttachMode;
use weir_host::{Host, Instant, Signal, Task};

use crate::guest::{Connection, registers, requests};
use crate::random_choices::RandomChoices;
use crate::{Cluster, Outcome, Volume};

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(super) enum Request {
    Read,
    Write,
}

/// It has one request of each kind under way at most. Dropping it hangs up.
pub(super) struct Connected {
    client: Rc<Client>,
    tasks: Vec<(Request, Task)>,
}

struct Client {
    host: Host,
    volume: Rc<Volume>,
    gateway: usize,
    connection: Connection,
    /// For each kind of request, when the one was sent that is under way, and the last that has been answered.
    waiting_since: [Cell<Option<Instant>>; 2],
    last_answered: [Cell<Option<Instant>>; 2],
    wakes: Cell<u32>,
    woken: Signal,
}

impl Connected {
    pub fn new(
        cluster: &Cluster,
        volume: &Rc<Volume>,
        gateway: usize,
        writes: bool,
        rng: &mut SmallRng,
    ) -> Self {
        let (host, orchestrator) = (cluster.world.host(), cluster.orchestrator_of(volume));
        volume.needs_attachment.update(|needs| needs || (writes && rng.random()));
        let open = async {
            if !writes || !volume.needs_attachment.get() {
                return Connection::open(&host, volume, gateway).await;
            }
            let uri = orchestrator.attach_over_nvme(&[gateway], AttachMode::Force).await?.remove(0);
            if rng.random() {
                return Connection::open_at(&host, volume, &uri).await;
            }
            tracing::info!(volume.name, "the guest is an NVMe host");
            loop {
                match Connection::open_over_nvme(&host, volume, &uri, Default::default()).await.ok()? {
                    None => host.sleep(Duration::from_secs(1)).await,
                    opened => return opened,
                }
            }
        };
        let connection = cluster.wait("a handshake", open).expect("a healthy cell takes a client");
        let (waiting_since, last_answered, wakes, woken) = Default::default();
        let client = Rc::new(Client {
            host,
            volume: volume.clone(),
            gateway,
            connection,
            waiting_since,
            last_answered,
            wakes,
            woken,
        });
        let start = |request| {
            let rest = Duration::from_secs(if request == Request::Write {
                rng.one_of([1, 4])
            } else {
                rng.one_of([1, 1000])
            });
            (request, client.host.spawn_scoped(client.clone().keep_asking(request, rest)))
        };
        let tasks = [Request::Read].into_iter().chain(writes.then_some(Request::Write)).map(start).collect();
        Self { client, tasks }
    }

    pub fn volume(&self) -> &Volume {
        &self.client.volume
    }

    pub fn gateway(&self) -> usize {
        self.client.gateway
    }

    pub fn uses(&self, volume: &Volume) -> bool {
        self.volume().name == volume.name
    }

    pub fn writes(&self, volume: &Volume) -> bool {
        self.uses(volume) && self.kinds_of_request().any(|it| it == Request::Write)
    }

    pub fn kinds_of_request(&self) -> impl Iterator<Item = Request> {
        self.tasks.iter().map(|&(request, _)| request)
    }

    pub fn waiting_since(&self, request: Request) -> Option<Instant> {
        self.client.waiting_since[request as usize].get()
    }

    /// Returns when the last such request was sent that has been answered.
    pub fn last_answered(&self, request: Request) -> Option<Instant> {
        self.client.last_answered[request as usize].get()
    }

    /// Ends its rest.
    pub fn wake(&self) {
        self.client.wakes.update(|wakes| wakes + 1);
        self.client.woken.raise();
    }

    pub async fn rewrite(&self) {
        for blocks in requests(0..self.volume().blocks) {
            self.client.ask(Request::Write, blocks).await;
        }
    }
}

impl Client {
    async fn keep_asking(self: Rc<Self>, request: Request, rest: Duration) {
        let (rng, waiting_since) = (&mut self.host.rng(), &self.waiting_since[request as usize]);
        let most_blocks = if request == Request::Read { 32 } else { 4 };
        loop {
            let wakes = self.wakes.get();
            let is_woken = || self.wakes.get() > wakes;
            select(self.host.sleep(rest.mul_f64(rng.random())), pin!(self.woken.until(is_woken))).await;
            for _ in 0..if is_woken() { 4 } else { 1 } {
                let first = rng.random_range(0..self.volume.blocks);
                waiting_since.set(Some(self.host.now()));
                self.ask(request, first..self.volume.blocks.min(first + rng.random_range(1..=most_blocks)))
                    .await;
                waiting_since.set(None);
            }
        }
    }

    async fn ask(&self, request: Request, blocks: std::ops::Range<u32>) {
        let (sent, registers) = (self.host.now(), registers::of_blocks(blocks));
        let outcome = match request {
            // A host repeats a read that is sent back, and the wait goes on counting.
            Request::Read => loop {
                match self.connection.read(registers.clone()).await {
                    Outcome::SentBack => {}
                    outcome => break outcome,
                }
            },
            Request::Write => self.connection.write_until_taken(registers).await,
        };
        let (name, gateway, now) = (&self.volume.name, self.gateway, self.host.now());
        assert_eq!(outcome, Outcome::Done, "a {request:?} of {name} at g{gateway} has failed at {now:?}");
        self.last_answered[request as usize].update(|last| last.max(Some(sent)));
    }
}
