//! Two clusters with one mirror, and a VM that writes to its disks in turn.

use std::cell::{Cell, RefCell};
use std::time::Duration;

use futures::future::join;
use rand::seq::IndexedRandom;
use weir_admin::Result;
use weir_admin::mirrors::NewMirror;
use weir_commands::copies::Remote;
use weir_commands::mirrors::{MirrorChange, MirrorId, MirrorReport, Wish};
use weir_host::Host;
use weir_wire::ErrorCode;

use crate::backups::{Contents, Disk, Site};
use crate::{Cluster, Machine, Shape};

pub const EAST: usize = 0;
pub const WEST: usize = 1;
const BETWEEN_LOOKS: Duration = Duration::from_millis(50);
const READ_WITHIN: Duration = Duration::from_secs(30);

/// What all the disks hold at one instant.
pub type State = Vec<Contents>;

pub struct Pair {
    pub sites: [Site; 2],
    pub disks: Vec<Disk>,
    pub id: MirrorId,
    /// Where the VM runs.
    pub primary: Cell<usize>,
    /// Every state that its disks have had, with the time at which the next write was acknowledged.
    states: RefCell<Vec<(State, Option<Duration>)>>,
}

impl Pair {
    pub const RPO: Duration = Duration::from_secs(6);

    /// Both know the other as the remote `other`.
    pub fn sites(seed: u64, shapes: [Shape; 2]) -> [Site; 2] {
        let [east, west] = shapes;
        let east = Cluster::new(seed, east);
        east.world.adjust(|it| it.knows_time_of_day = true);
        let west = east.further_site("west", west);
        let sites = [east, west].map(Site::without_target);
        for (site, other, prefix) in [(EAST, WEST, "west/"), (WEST, EAST, "/")] {
            let remote = Self::remote(&sites[other].cluster.shape, prefix);
            sites[site].cluster.wait("a remote", sites[site].client.add_remote(remote)).expect("it answers");
        }
        sites
    }

    pub fn remote(shape: &Shape, prefix: &str) -> Remote {
        Remote {
            name: "other".into(),
            addresses: shape.front_addresses().iter().map(|it| [prefix, it].concat()).collect(),
            gateways: (0..shape.gateways)
                .map(|it| [prefix, &Machine::Gateway(it).nbd_address()].concat())
                .collect(),
            cluster_name: None,
            credentials: None,
        }
    }

    pub fn order(names: Vec<String>) -> NewMirror {
        NewMirror {
            names,
            remote: "other".into(),
            rpo_seconds: Self::RPO.as_secs() as u32,
            policy: None,
            flash: None,
            cell: None,
        }
    }

    /// The disks are in the east. Their first copy has been started.
    pub fn new(sites: [Site; 2], disks: Vec<Disk>) -> Self {
        let (west, order) = (&sites[WEST], Self::order(disks.iter().map(|it| it.name.clone()).collect()));
        let create = west.surely(async |request| west.client.create_mirror(request, order.clone()).await);
        let id = west.cluster.wait("a mirror", create).expect("the names are free").id;
        let pair = Self { sites, disks, id, primary: EAST.into(), states: RefCell::default() };
        pair.note_state();
        pair
    }

    pub fn standby(&self) -> usize {
        1 - self.primary.get()
    }

    pub fn host(&self, site: usize) -> &Host {
        self.sites[site].client.host()
    }

    #[track_caller]
    pub fn wait<T>(&self, what: &str, work: impl Future<Output = T>) -> T {
        self.sites[self.standby()].cluster.wait(what, work)
    }

    fn now(&self) -> Duration {
        self.sites[EAST].cluster.world.elapsed()
    }

    pub fn present_state(&self) -> State {
        self.disks.iter().map(|it| it.contents.borrow().clone()).collect()
    }

    /// Call this after each change of a disk, and before the next.
    pub fn note_state(&self) {
        let mut states = self.states.borrow_mut();
        states.last_mut().into_iter().for_each(|(_, until)| *until = Some(self.now()));
        states.push((self.present_state(), None));
    }

    /// Writes single blocks, since a longer write is not atomic.
    pub async fn scribble(&self, writes: usize) {
        let host = self.host(self.primary.get());
        for _ in 0..writes {
            self.disks
                .choose(&mut host.rng())
                .expect("there are some")
                .scribble(host, &mut host.rng(), 1)
                .await;
            self.note_state();
        }
    }

    pub async fn under_load<T>(&self, work: impl Future<Output = T>) -> T {
        let is_done = Cell::new(false);
        let load = async {
            for _ in (0..100).take_while(|_| !is_done.get()) {
                self.scribble(1).await;
                self.host(EAST).sleep(BETWEEN_LOOKS).await;
            }
        };
        join(load, async { (work.await, is_done.set(true)).0 }).await.1
    }

    pub async fn report(&self, site: usize) -> MirrorReport {
        let site = &self.sites[site];
        site.surely(async |_| site.client.mirror(self.id).await).await.expect("the site has the mirror")
    }

    /// Returns once the standby has a state that is no older than this call.
    pub async fn catch_up(&self) {
        let since = self.now();
        loop {
            let asked_after = (self.now() - since).as_secs_f64();
            if self.report(self.standby()).await.lag_seconds.is_some_and(|lag| lag < asked_after * 0.99) {
                return;
            }
            self.host(EAST).sleep(BETWEEN_LOOKS).await;
        }
    }

    /// Repeats it until its outcome is known.
    pub async fn change(&self, site: usize, change: MirrorChange) -> Result<()> {
        let site = &self.sites[site];
        site.surely(async |_| site.client.change_mirror(self.id, change, None).await).await
    }

    async fn read(&self, site: usize, names: impl Iterator<Item = &String>) -> Option<State> {
        let (host, mut state) = (self.host(site), Vec::new());
        for name in names {
            state.push(host.timeout(READ_WITHIN, Contents::of(host, name)).await.ok()?.ok()?);
        }
        Some(state)
    }

    pub async fn read_surely(&self, site: usize, names: &[String]) -> State {
        loop {
            match self.read(site, names.iter()).await {
                Some(state) => return state,
                None => self.host(site).sleep(BETWEEN_LOOKS).await,
            }
        }
    }

    pub async fn read_volumes(&self, site: usize) -> State {
        self.read_surely(site, &Vec::from_iter(self.disks.iter().map(|it| it.name.clone()))).await
    }

    pub async fn takes_clients(&self, site: usize) -> bool {
        let (host, address) = (self.host(site), Machine::Gateway(0).nbd_address());
        let opened = host
            .timeout(Duration::from_secs(2), weir_nbd::Client::connect(host, &address, &self.disks[0].name));
        matches!(opened.await, Ok(Ok(_)))
    }

    /// The state must have been the VM's at one instant, and no longer ago than the lag has said at the time `asked_at`.
    fn check_state(&self, state: &State, report: &MirrorReport, asked_at: Duration) {
        let states = self.states.borrow();
        let (_, until) =
            states.iter().rfind(|it| it.0 == *state).expect("the standby has a state that never was");
        let lag = Duration::from_secs_f64(report.lag_seconds.expect("a state has arrived"));
        let age = until.map_or(Duration::ZERO, |until| asked_at.saturating_sub(until));
        // A leader that dies takes some of the cell's clock along, and the time of day makes up for that only in whole seconds.
        assert!(age <= lag + Duration::from_millis(2200), "a state that is {age:?} old has a lag of {lag:?}");
    }

    /// Reads the standby's newest snapshots, as a drill would, and returns them.
    pub async fn drill(&self) -> State {
        loop {
            let (asked_at, report) = (self.now(), self.report(self.standby()).await);
            let names = report.volumes.iter().map(|it| it.snapshot.as_ref().expect("a state has arrived"));
            if let Some(state) = self.read(self.standby(), names).await {
                self.check_state(&state, &report, asked_at);
                return state;
            }
        }
    }

    fn move_vm(&self) {
        self.disks.iter().for_each(Disk::disconnect);
        self.primary.set(self.standby());
    }

    /// The VM stays connected to the old site until the end, and nothing may be lost.
    pub async fn switch_over(&self) {
        self.change(self.primary.get(), MirrorChange::Demote).await.expect("a demotion succeeds");
        assert!(!self.takes_clients(self.primary.get()).await, "a demoted site takes clients");
        self.grant(self.standby(), Wish::Promote).await;
        assert!(!self.takes_clients(self.primary.get()).await, "both sites take clients");
        self.move_vm();
        assert!(
            self.read_volumes(self.primary.get()).await == self.present_state(),
            "a switchover has lost a write"
        );
    }

    /// A fault may fail the round that a promotion waits for, and the operator then asks again.
    async fn grant(&self, site: usize, wish: Wish) {
        for _ in 0..3 {
            match self.change(site, MirrorChange::Wish(wish)).await {
                Err(why)
                    if matches!(why.code, ErrorCode::MirrorConflict)
                        && why.message.contains("no snapshot") => {}
                outcome => return outcome.unwrap_or_else(|why| panic!("{wish:?} is refused: {why}")),
            }
        }
        panic!("{wish:?} fails again and again")
    }

    /// Returns what the old site has.
    pub async fn fail_over(&self) -> State {
        let (unsent, asked_at, report) =
            (self.present_state(), self.now(), self.report(self.standby()).await);
        self.change(self.standby(), MirrorChange::Force).await.expect("a state has arrived");
        self.move_vm();
        let state = self.read_volumes(self.primary.get()).await;
        self.check_state(&state, &report, asked_at);
        self.disks.iter().zip(state).for_each(|(disk, contents)| _ = disk.contents.replace(contents));
        self.note_state();
        unsent
    }

    pub async fn snapshots(&self, site: usize) -> Vec<String> {
        let (site, list) =
            (&self.sites[site], weir_commands::snapshots::ListSnapshots { volumes: Vec::new() });
        let all =
            site.surely(async |_| site.client.ask_all(&list).await).await.expect("it is worth retrying");
        all.into_iter().flat_map(|it| it.expect("it names no volume")).map(|it| it.info.name).collect()
    }

    pub async fn fail_back(&self, unsent: &State) {
        let (site, before) = (self.standby(), self.snapshots(self.standby()).await);
        self.grant(site, Wish::FailBack).await;
        assert!(!self.takes_clients(site).await, "the old site takes clients after its failback");
        self.catch_up().await;
        let mut kept = self.snapshots(site).await;
        kept.retain(|it| it.contains("@unsent-") && !before.contains(it));
        kept.sort();
        assert!(self.read_surely(site, &kept).await == *unsent, "a failback has not kept what was unsent");
    }
}
