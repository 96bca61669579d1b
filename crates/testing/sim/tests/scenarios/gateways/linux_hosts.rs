//! NVMe hosts with the defaults of Linux, which gives a command 30 s, and without multipath five more tries.

use std::cell::Cell;
use std::rc::Rc;
use std::time::Duration;

use bytes::Bytes;
use futures::FutureExt;
use futures::future::{Either, join, join_all, select, try_join_all};
use rand::Rng;
use weir_commands::volumes::{AttachMode, CapVolume};
use weir_nvme::Status;
use weir_nvme::host::{Controller, HostError, Options};
use weir_nvme::target::PathState;
use weir_sim::Machine::{self, Gateway};
use weir_sim::{Cluster, Uri, Volume};
use weir_wire::types::usage::Caps;

use crate::SECOND;
use crate::writers::nvme::{attach, attached, grow, unchecked};

const KIB: u32 = 1024;
const RECONNECT_DELAY: Duration = SECOND;

fn connect(cluster: &Cluster, uri: &Uri, options: Options) -> Controller {
    unchecked(cluster, uri.gateway, &uri.nqn(), options).unwrap()
}

fn filled(byte: u8, bytes: u32) -> Bytes {
    vec![byte; bytes as usize].into()
}

fn cap(cluster: &Cluster, ops_per_second: u64) {
    let caps = Caps { ops_per_second: ops_per_second.try_into().ok(), ..Caps::default() };
    cluster.ask(&CapVolume { name: "disk".into(), caps, seen: Default::default() }).unwrap();
}

/// Sends a command until it succeeds. Returns its result, and how often it was sent back.
async fn insist<T, F: Future<Output = Result<T, HostError>>>(
    cluster: &Cluster,
    send: impl Fn() -> F,
) -> (T, usize) {
    let mut retries = 0;
    loop {
        match cluster.world.host().timeout(30 * SECOND, send()).await.expect("Linux would tear the path down")
        {
            Err(HostError::Failed(Status::PATH_ERROR)) => retries += 1,
            outcome => return (outcome.unwrap(), retries),
        }
    }
}

/// A path that is connected again once it has been closed, as by Linux with `--reconnect-delay=1`.
struct Reconnecting<'a> {
    cluster: &'a Cluster,
    uri: Uri,
    options: Options,
    controller: futures::lock::Mutex<Rc<Controller>>,
    /// Without multipath, Linux asks for no event until the commands that it has had to repeat have ended.
    repeated: Cell<usize>,
    owes_request_for_event: Cell<bool>,
}

impl<'a> Reconnecting<'a> {
    fn new(cluster: &'a Cluster, uri: &Uri, options: Options) -> Self {
        Self {
            cluster,
            uri: uri.clone(),
            options,
            controller: Rc::new(connect(cluster, uri, options)).into(),
            repeated: Cell::new(0),
            owes_request_for_event: Cell::new(false),
        }
    }

    async fn live(&self) -> Rc<Controller> {
        let (host, mut controller) = (self.cluster.world.host(), self.controller.lock().await);
        while controller.is_closed() {
            host.sleep(RECONNECT_DELAY).await;
            let options = Options { asks_for_events: self.options.has_multipath, ..self.options };
            let address = Gateway(self.uri.gateway).nvme_address();
            if let Ok(new) = Controller::connect(&host, &address, &self.uri.nqn(), options).await {
                self.owes_request_for_event.set(!options.asks_for_events);
                *controller = new.into();
            }
        }
        controller.clone()
    }

    /// Sends a command until it succeeds. Returns its result, and how often it was sent again.
    async fn insist<T, F: Future<Output = Result<T, HostError>>>(
        &self,
        send: impl Fn(&Controller) -> F,
    ) -> (T, usize) {
        let mut retries = 0;
        loop {
            let controller = self.live().await;
            let answer = self.cluster.world.host().timeout(30 * SECOND, send(&controller)).await;
            match answer.expect("Linux would tear the path down") {
                Err(HostError::Failed(Status::PATH_ERROR) | HostError::Disconnected(_)) => {
                    self.repeated.update(|count| count + usize::from(retries == 0));
                    retries += 1;
                }
                outcome => {
                    self.repeated.update(|count| count - usize::from(retries > 0));
                    if self.repeated.get() == 0 && self.owes_request_for_event.take() {
                        controller.ask_for_events(&self.cluster.world.host());
                    }
                    return (outcome.unwrap(), retries);
                }
            }
        }
    }

    async fn write(&self, offset: u64, data: Bytes) -> usize {
        self.insist(|it| it.write(offset, data.clone())).await.1
    }

    async fn read(&self, offset: u64, bytes: u32) -> Bytes {
        self.insist(|it| it.read(offset, bytes)).await.0
    }
}

/// Connects a host to an attachment of its own of a shared volume.
fn sharer<'a>(
    cluster: &'a Cluster,
    volume: &Rc<Volume>,
    gateway: usize,
    options: Options,
) -> Reconnecting<'a> {
    Reconnecting::new(cluster, &attach(cluster, volume, &[gateway], AttachMode::Exclusive)[0], options)
}

#[track_caller]
fn within<T>(cluster: &Cluster, limit: Duration, work: impl Future<Output = T>) -> T {
    cluster.world.try_block_on(limit, work).expect("there is no answer in time")
}

#[test]
fn under_a_cap_a_large_read_gets_its_turn_beside_a_queue_of_small_ones() {
    let (cluster, _, uris) = attached(0, false);
    cap(&cluster, 200);
    let path = connect(&cluster, &uris[0], Options { queues: 2, ..Options::default() });
    let small_reads = |count| Vec::from_iter((0..count).map(|_| path.read(0, 64 * KIB)));
    let (_before, large, _after) = (small_reads(101), path.read(0, 256 * KIB), small_reads(8000));
    within(&cluster, 5 * SECOND, large).unwrap();
}

#[test]
fn a_command_that_a_growth_has_made_valid_while_it_waited_can_be_sent_back() {
    let (cluster, _, uris) = attached(0, false);
    grow(&cluster, 512);
    let path = connect(&cluster, &uris[0], Options { queues: 1, ..Options::default() });
    cluster.wait("a write", insist(&cluster, || path.write(0, filled(1, 4 * KIB))));
    let caps = Caps::new(None, u64::from(256 * KIB).try_into().ok());
    cluster.ask(&CapVolume { name: "disk".into(), caps, seen: Default::default() }).unwrap();
    cluster.world.run_for(2 * SECOND);
    let _filling_the_room = path.write(0, filled(0, 2048 * KIB));
    cluster.world.run_for(SECOND);
    let past_the_end = path.zero(2 << 20, 8192 * KIB, true);
    cluster.world.run_for(SECOND);
    grow(&cluster, 4096);
    assert_eq!(within(&cluster, 30 * SECOND, past_the_end), Err(HostError::Failed(Status::PATH_ERROR)));
    let read = within(&cluster, 120 * SECOND, insist(&cluster, || path.read(0, 4 * KIB))).0;
    assert_eq!(read, filled(0, 4 * KIB));
}

/// After this, only a controller can let the paths that are connected by now write.
fn write_through_standby(cluster: &Cluster, uris: &[Uri]) -> Controller {
    let standby = connect(cluster, &uris[1], Options::default());
    cluster.wait("a write", insist(cluster, || standby.write(0, filled(9, 4 * KIB))));
    standby
}

/// The second case has more than the session has room for.
#[test]
fn reads_go_on_without_controllers_however_long_writes_wait() {
    for (seed, (writes, bytes)) in (0..).zip([(1, 4 * KIB), (500, 256 * KIB)]) {
        let (cluster, _, uris) = attached(seed, false);
        let path = Reconnecting::new(&cluster, &uris[0], Options { queues: 4, ..Options::default() });
        let read = || within(&cluster, 40 * SECOND, path.read(0, 4 * KIB));
        let _standby = write_through_standby(&cluster, &uris);
        read();
        cluster.world.run_for(10 * SECOND);
        cluster.shape.controllers_of(0).for_each(|it| cluster.process(it).crash());
        let data = filled(7, bytes);
        let mut written = join_all((0..writes).map(|_| path.write(0, data.clone()))).boxed_local();
        let reads = async {
            for _ in 0..100 {
                cluster.world.host().sleep(SECOND).await;
                path.read(0, 4 * KIB).await;
            }
        };
        let first = within(&cluster, 140 * SECOND, select(reads.boxed_local(), &mut written));
        assert!(matches!(first, Either::Left(_)), "the writes did not wait");
        cluster.heal();
        within(&cluster, 60 * SECOND, written);
        assert_eq!(read(), filled(7, 4 * KIB));
    }
}

/// Seed 410002556 of `--outages` has such a read. Its gateway has yet to learn who owns the volume.
#[test]
fn a_read_that_waits_for_a_controller_is_sent_back_in_time_and_then_answered() {
    let (cluster, _, uris) = attached(0, false);
    cluster.world.run_for(10 * SECOND);
    let path = connect(&cluster, &uris[0], Options::default());
    let _standby = write_through_standby(&cluster, &uris);
    cluster.shape.controllers_of(0).for_each(|it| cluster.process(it).crash());
    let mut read = insist(&cluster, || path.read(0, 4 * KIB)).boxed_local();
    assert!(cluster.world.try_block_on(40 * SECOND, &mut read).is_none(), "the read did not wait");
    cluster.heal();
    let (data, retries) = within(&cluster, 60 * SECOND, read);
    assert_eq!(data, filled(9, 4 * KIB));
    assert!(retries > 0, "the read was not sent back");
}

// P64: each time that it was sent back would use up one of its five retries.
#[test]
#[should_panic(expected = "Linux would tear the path down")]
fn a_waiting_write_does_not_cost_a_host_without_multipath_its_path() {
    let (cluster, _, uris) = attached(0, false);
    let path = connect(&cluster, &uris[0], Options { has_multipath: false, ..Options::default() });
    let _standby = write_through_standby(&cluster, &uris);
    cluster.world.run_for(10 * SECOND);
    cluster.shape.controllers_of(0).for_each(|it| cluster.process(it).crash());
    cluster.wait("a write", insist(&cluster, || path.write(0, filled(7, 4 * KIB))));
}

#[test]
fn a_write_that_has_been_sent_back_does_not_land_on_later_ones_of_either_path() {
    for (seed, nth) in (0..8).map(|seed| (seed, seed as usize % 2)) {
        let (cluster, _, uris) = attached(seed, seed >= 4);
        let paths = [0, 1].map(|nth| Reconnecting::new(&cluster, &uris[nth], Options::default()));
        let _standby = write_through_standby(&cluster, &uris);
        cluster.wait("a read", paths[0].read(0, 4 * KIB));
        cluster.world.run_for(10 * SECOND);
        crate::cut_off(&cluster, Gateway(0));
        cluster.shape.controllers_of(0).for_each(|it| cluster.process(it).pause());
        let first =
            within(&cluster, 30 * SECOND, async { paths[0].live().await.write(0, filled(1, 4 * KIB)).await });
        assert_eq!(first, Err(HostError::Failed(Status::PATH_ERROR)));
        let later = async {
            for byte in [1, 2] {
                paths[nth].write(0, filled(byte, 4 * KIB)).await;
            }
        };
        match nth {
            0 => cluster.heal(),
            _ => cluster.shape.controllers_of(0).for_each(|it| cluster.process(it).resume()),
        }
        cluster.wait("later writes", later);
        cluster.heal();
        cluster.world.run_for(20 * SECOND);
        assert_eq!(cluster.wait("a read", paths[nth].read(0, 4 * KIB)), filled(2, 4 * KIB));
    }
}

#[test]
fn no_command_times_out_behind_a_backlog_that_a_cap_takes_minutes_to_serve() {
    for max_capsule_bytes in [8 << 10, usize::MAX] {
        let (cluster, _, uris) = attached(0, false);
        cap(&cluster, 4);
        let path =
            connect(&cluster, &uris[0], Options { queues: 4, max_capsule_bytes, ..Options::default() });
        let data = filled(7, 128 * KIB);
        let writes = (0..500).map(|_| insist(&cluster, || path.write(0, data.clone())));
        within(&cluster, 150 * SECOND, join_all(writes));
    }
}

#[test]
fn reads_end_although_the_line_at_a_cap_is_longer_than_a_command_may_wait() {
    for (hosts, ops_per_second) in [(1, 4), (8, 36), (8, 16)] {
        let (cluster, volume, _) = attached(0, true);
        grow(&cluster, 128);
        let connect_at = |it| {
            connect(
                &cluster,
                &attach(&cluster, &volume, &[it % 2], AttachMode::Exclusive)[0],
                Options::default(),
            )
        };
        let paths = Vec::from_iter((0..hosts).map(connect_at));
        cap(&cluster, ops_per_second);
        let job = async |nth: usize| {
            for _ in 0..4 {
                insist(&cluster, || paths[nth % hosts].read((nth / hosts * 4096) as u64, 4 * KIB)).await;
            }
        };
        let one_round = SECOND * 128 * hosts as u32 / ops_per_second as u32;
        within(&cluster, 6 * one_round, join_all((0..128 * hosts).map(&job)));
    }
}

#[test]
fn long_zeroings_end_under_a_cap_that_has_time_for_only_one_at_once() {
    let (cluster, _, uris) = attached(0, false);
    grow(&cluster, 2048);
    let path = connect(&cluster, &uris[0], Options::default());
    let caps = Caps::new(None, u64::from(280 * KIB).try_into().ok());
    cluster.ask(&CapVolume { name: "disk".into(), caps, seen: Default::default() }).unwrap();
    let job = async |offset| {
        for _ in 0..3 {
            insist(&cluster, || path.zero(offset, 4096 * KIB, true)).await;
        }
    };
    within(&cluster, 150 * SECOND, join(job(0), job(4 << 20)));
}

#[test]
fn a_discard_of_many_ranges_ends_while_reads_keep_a_cap_busy() {
    let (cluster, _, uris) = attached(0, false);
    cap(&cluster, 500);
    let path = connect(&cluster, &uris[0], Options::default());
    let reads = join_all((0..64).map(async |_| {
        loop {
            insist(&cluster, || path.read(0, 4 * KIB)).await;
        }
    }));
    let discard = insist(&cluster, || path.trim(&[(0, 4 * KIB); 256]));
    within(&cluster, 60 * SECOND, select(reads, discard.boxed_local()));
}

#[test]
fn a_contended_write_gets_its_turn_although_its_repeat_lies_behind_capped_reads() {
    let (cluster, volume, _) = attached(0, true);
    grow(&cluster, 512);
    let options = Options { queues: 1, ..Options::default() };
    let [busy, reader] = [0, 0].map(|it| sharer(&cluster, &volume, it, options));
    let write = async |path: &Reconnecting| path.write(0, filled(1, 4 * KIB)).await;
    cluster.wait("a write", write(&busy));
    let caps = Caps::new(None, u64::from(4096 * KIB).try_into().ok());
    cluster.ask(&CapVolume { name: "disk".into(), caps, seen: Default::default() }).unwrap();
    let keep_busy = async |nth| {
        loop {
            match nth {
                0 => _ = write(&busy).await,
                _ => _ = reader.read(1 << 20, 1024 * KIB).await,
            }
        }
    };
    let mut load = join_all((0..25).map(&keep_busy));
    cluster.world.try_block_on(5 * SECOND, &mut load);
    within(&cluster, 60 * SECOND, select(load, write(&reader).boxed_local()));
}

#[test]
fn later_reads_do_not_keep_passing_those_that_are_held_for_a_cap() {
    check_no_read_starves(None);
}

#[test]
fn a_read_that_its_host_repeats_late_gets_its_turn_at_a_cap() {
    check_no_read_starves(Some(127));
}

#[test]
fn commands_that_each_need_a_minute_of_their_cap_end_in_that_time_and_no_sooner() {
    for (gateway, max_capsule_bytes) in [(0, usize::MAX), (0, 8 << 10), (1, usize::MAX)] {
        let (cluster, volume, uris) = attached(0, true);
        grow(&cluster, 2048);
        let owners = connect(&cluster, &uris[0], Options::default());
        cluster.wait("a read", owners.read(0, 4 * KIB)).unwrap();
        let uri = &attach(&cluster, &volume, &[gateway], AttachMode::Exclusive)[0];
        let path = connect(&cluster, uri, Options { max_capsule_bytes, ..Options::default() });
        let caps = Caps::new(4.try_into().ok(), u64::from(100 * KIB).try_into().ok());
        cluster.ask(&CapVolume { name: "disk".into(), caps, seen: Default::default() }).unwrap();
        cluster.world.run_for(2 * SECOND);
        let (bytes, ranges) = (6000 * KIB, [(7 << 20, 4 * KIB); 240]);
        let commands = [
            insist(&cluster, || path.write(0, filled(7, bytes))).map(drop).boxed_local(),
            insist(&cluster, || path.read(0, bytes))
                .map(|it| assert!(it.0 == filled(7, bytes)))
                .boxed_local(),
            insist(&cluster, || path.zero(0, bytes, true)).map(drop).boxed_local(),
            insist(&cluster, || path.trim(&ranges)).map(drop).boxed_local(),
        ];
        for mut command in commands {
            assert!(cluster.world.try_block_on(58 * SECOND, &mut command).is_none(), "it has passed the cap");
            within(&cluster, 7 * SECOND, command);
        }
    }
}

#[test]
fn every_command_of_four_full_queues_ends_in_its_turn_under_a_cap_that_takes_minutes_for_them() {
    let (cluster, _, uris) = attached(0, false);
    grow(&cluster, 4096);
    let path = connect(&cluster, &uris[0], Options { queues: 4, ..Options::default() });
    cap(&cluster, 10);
    let (host, done) = (cluster.world.host(), Cell::new(0));
    let job = async |nth: u64| {
        loop {
            let command = insist(&cluster, || async {
                host.sleep(SECOND / 20 * u32::from(nth.is_multiple_of(7))).await;
                match nth % 2 {
                    0 => path.read(nth * 16384, 16 * KIB).await.map(drop),
                    _ => path.write(nth * 16384, filled(1, 16 * KIB)).await,
                }
            });
            host.timeout(200 * SECOND, command).await.expect("a command starves");
            done.update(|count| count + 1);
        }
    };
    cluster.world.try_block_on(400 * SECOND, join_all((0..1000).map(&job)));
    assert!(
        (3600..4100).contains(&done.get()),
        "the cap allows 4,000 commands, and {} have ended",
        done.get()
    );
}

fn check_no_read_starves(late_job: Option<u64>) {
    let (cluster, _, uris) = attached(0, false);
    grow(&cluster, 128);
    let path = connect(&cluster, &uris[0], Options::default());
    cap(&cluster, 4);
    let job = async |nth: u64| {
        loop {
            let read = insist(&cluster, || async {
                if late_job == Some(nth) {
                    cluster.world.host().sleep(SECOND / 20).await;
                }
                path.read(nth * 4096, 4 * KIB).await
            });
            cluster.world.host().timeout(120 * SECOND, read).await.expect("a read starves");
        }
    };
    cluster.world.try_block_on(300 * SECOND, join_all((0..128).map(&job)));
}

#[test]
fn reads_go_on_beside_a_discard_that_is_too_long_for_its_cap() {
    let (cluster, _, uris) = attached(0, false);
    cap(&cluster, 8);
    let path = connect(&cluster, &uris[0], Options::default());
    let discard = insist(&cluster, || path.trim(&[(0, 4 * KIB); 256]));
    let reads = async {
        for _ in 0..10 {
            assert_eq!(insist(&cluster, || path.read(0, 4 * KIB)).await.1, 0);
        }
    };
    within(&cluster, 120 * SECOND, select(reads.boxed_local(), discard.boxed_local()));
}

#[test]
fn discards_of_many_ranges_end_one_after_another_under_a_cap() {
    let (cluster, _, uris) = attached(0, false);
    cap(&cluster, 100);
    let path = connect(&cluster, &uris[0], Options::default());
    let discards = (0..24).map(|_| insist(&cluster, || path.trim(&[(0, 4 * KIB); 255])));
    within(&cluster, 80 * SECOND, join_all(discards));
}

#[test]
fn hosts_that_overwrite_each_others_blocks_all_get_their_writes_done() {
    for seed in 0..8 {
        let (cluster, volume, _) = attached(seed, true);
        let options = Options { has_multipath: seed < 4, ..Options::default() };
        let hosts = [0, 1].map(|it| sharer(&cluster, &volume, it, options));
        let job = async |path: &Reconnecting<'_>| {
            let mut rng = cluster.world.host().rng();
            for nth in 0..40 {
                let offset = u64::from(rng.random_range(0..64) * 4 * KIB);
                let retries = match nth % 8 {
                    0 => path.insist(|it| it.trim(&[(offset, 4 * KIB)])).await.1,
                    _ => path.write(offset, filled(nth, 4 * KIB)).await,
                };
                assert!(
                    options.has_multipath || retries <= 1,
                    "only the closed path may cost a retry, in seed {seed}"
                );
            }
        };
        cluster.wait("the writes", join_all(hosts.iter().cycle().take(32).map(job)));
    }
}

/// Returns the attachment of a host without multipath whose connection has just been lost.
fn lost_path(cluster: &Cluster, volume: &Rc<Volume>) -> Uri {
    let uri = attach(cluster, volume, &[0], AttachMode::Exclusive).remove(0);
    drop(connect(cluster, &uri, Options { has_multipath: false, ..Options::default() }));
    cluster.world.run_for(SECOND);
    uri
}

#[test]
fn the_old_writes_of_hosts_that_connect_again_end_beside_a_busy_neighbour_before_they_ask_for_events() {
    for seed in 0..8 {
        let (cluster, volume, _) = attached(seed, true);
        let (host, options) = (cluster.world.host(), Options { has_multipath: false, ..Options::default() });
        let neighbour = sharer(&cluster, &volume, seed as usize % 2, Options::default());
        let overwrite = || neighbour.write(0, filled(1, 256 * KIB));
        cluster.wait("a write", overwrite());
        let come_back = async |uri: Uri| {
            let options = Options { queues: 4, asks_for_events: false, ..options };
            let path = Controller::connect(&host, &Gateway(0).nvme_address(), &uri.nqn(), options).await?;
            host.sleep(SECOND / 10).await;
            try_join_all((0..64).map(|nth| path.write((nth * 4 * KIB).into(), filled(2, 4 * KIB)))).await?;
            path.ask_for_events(&host);
            host.sleep(SECOND).await;
            path.read(0, 4 * KIB).await
        };
        let hosts = try_join_all([(); 2].map(|()| lost_path(&cluster, &volume)).map(&come_back));
        let keep_busy = async {
            loop {
                let began = host.now();
                let retries = host
                    .timeout(SECOND + RECONNECT_DELAY, overwrite())
                    .await
                    .expect("the volume is held for too long");
                assert!(retries > 0 || host.now() - began <= SECOND, "the volume is held for too long");
            }
        };
        within(&cluster, 5 * SECOND, select(hosts, keep_busy.boxed_local())).factor_first().0.unwrap();
    }
}

#[test]
fn thirty_slow_hosts_without_multipath_connect_again_together_to_a_shared_volume() {
    let (cluster, volume, _) = attached(0, true);
    let host = cluster.world.host();
    let options = Options { has_multipath: false, asks_for_events: false, ..Options::default() };
    let uris = [(); 30].map(|()| lost_path(&cluster, &volume));
    let come_back = async |uri: Uri| {
        let path = Controller::connect(&host, &Gateway(0).nvme_address(), &uri.nqn(), options).await?;
        host.sleep(SECOND / 4).await;
        path.write(0, filled(2, 4 * KIB)).await?;
        path.ask_for_events(&host);
        path.read(0, 4 * KIB).await
    };
    within(&cluster, 60 * SECOND, try_join_all(uris.map(&come_back))).expect("a host has been dropped");
}

#[test]
fn thirty_hosts_without_multipath_that_have_connected_together_write_one_block_of_a_shared_volume() {
    let (cluster, volume, _) = attached(0, true);
    let hosts = [0; 30]
        .map(|it| sharer(&cluster, &volume, it, Options { has_multipath: false, ..Options::default() }));
    let retries =
        within(&cluster, 60 * SECOND, join_all(hosts.iter().map(|it| it.write(0, filled(2, 4 * KIB)))));
    assert!(retries.iter().all(|&it| it <= 1), "only the closed path may cost a retry: {retries:?}");
}

// The conflict closes its path, and only a controller gives a fencing token.
#[test]
#[should_panic(expected = "the overwrite waits")]
fn hosts_of_a_shared_volume_overwrite_each_others_blocks_without_controllers() {
    let (cluster, volume, _) = attached(0, true);
    let hosts = [0, 0].map(|it| sharer(&cluster, &volume, it, Options::default()));
    let can_write = |host: usize, block: u32| {
        let write = hosts[host].write((block * 4 * KIB).into(), filled(1, 4 * KIB));
        cluster.world.try_block_on(60 * SECOND, write).is_some()
    };
    (0..4).for_each(|nth| assert!(can_write(nth % 2, nth as u32 % 2)));
    cluster.world.run_for(20 * SECOND);
    cluster.shape.controllers_of(0).for_each(|it| cluster.process(it).crash());
    assert!(can_write(0, 0) && can_write(1, 1));
    assert!(can_write(0, 1), "the overwrite waits");
}

fn check_writes_in_an_outage_after_a_restart(shared: bool, owner: usize) {
    let (cluster, _, uris) = attached(0, shared);
    cluster.wait("a read", crate::plain_client(&cluster, owner, "disk").read(0, 4 * KIB)).unwrap();
    let path = Reconnecting::new(&cluster, &uris[0], Options::default());
    let _standby = (!shared).then(|| connect(&cluster, &uris[1], Options::default()));
    cluster.wait("a write", path.write(0, filled(1, 4 * KIB)));
    cluster.stop_gateway(owner);
    cluster.world.run_for(20 * SECOND);
    cluster.ensure_running(Gateway(owner));
    cluster.world.run_for(SECOND);
    cluster.wait("a read", path.read(0, 4 * KIB));
    cluster.world.run_for(40 * SECOND);
    cluster.shape.controllers_of(0).for_each(|it| cluster.process(it).crash());
    let write = path.write(0, filled(2, 4 * KIB));
    cluster.world.try_block_on(60 * SECOND, write).expect("the write waits");
}

#[test]
fn a_host_that_has_rested_since_its_gateway_restarted_writes_without_controllers() {
    check_writes_in_an_outage_after_a_restart(false, 0);
}

// The new owner refuses its old write sequence.
#[test]
#[should_panic(expected = "the write waits")]
fn a_host_that_has_rested_since_its_shared_volume_changed_owners_writes_without_controllers() {
    check_writes_in_an_outage_after_a_restart(true, 1);
}

#[test]
fn a_gateway_that_stops_lets_a_host_without_multipath_close_its_io_queues_itself_for_a_while() {
    let (cluster, _, uris) = attached(0, false);
    let (machine, streams) = (cluster.process(Gateway(2)), std::cell::RefCell::new(Vec::new()));
    let (host, options) = (machine.host(), Options { has_multipath: false, ..Options::default() });
    let dial = async || {
        host.connect(&Gateway(0).nvme_address()).await.inspect(|it| streams.borrow_mut().push(it.clone()))
    };
    let _path =
        cluster.wait("a path", Controller::connect_over(&host, dial, &uris[0].nqn(), options)).unwrap();
    machine.pause();
    cluster.ask_gateway_to_stop(0);
    let is_closed = |queue: usize| streams.borrow()[queue].peer_has_closed();
    cluster.world.run_for(SECOND / 2);
    assert_eq!([0, 1].map(is_closed), [true, false]);
    cluster.world.run_for(SECOND);
    assert!(is_closed(1));
}

#[test]
fn a_former_host_that_comes_back_after_its_refusal_is_shown_once_that_its_disk_is_gone() {
    let (cluster, volume, uris) = attached(0, false);
    let _path = connect(&cluster, &uris[0], Options::default());
    cluster.wait("a detach", cluster.orchestrator_of(&volume).detach()).unwrap();
    let (refused, empty) = (Status::INVALID_CONNECTION, Status::INVALID_NAMESPACE);
    for status in [refused, empty, refused] {
        cluster.world.run_for(10 * SECOND);
        let answer = |options| unchecked(&cluster, 0, &uris[0].nqn(), options).err();
        assert_eq!(answer(Options::default()), Some(HostError::Failed(status)));
        assert_eq!(
            answer(Options { host_nqn: "nqn.stranger", ..Options::default() }),
            Some(HostError::Failed(refused))
        );
    }
}

/// A host that has been given up for dead may do that.
#[test]
fn the_target_of_a_migration_takes_the_disk_from_a_source_that_never_stops_writing() {
    let cases = [(0, SECOND), (2, SECOND), (2, 10 * SECOND)];
    for ((gateway, reconnect_delay), tenths) in cases.into_iter().flat_map(|it| [1, 2, 5].map(|n| (it, n))) {
        let (cluster, volume, uris) = attached(0, false);
        let (host, source) = (cluster.world.host(), connect(&cluster, &uris[0], Options::default()));
        let nqn = attach(&cluster, &volume, &[gateway], AttachMode::Migrate)[0].nqn();
        let keep_writing = async { while source.write(0, filled(1, 4 * KIB)).await.is_ok() {} };
        let try_to_write = async || {
            let path = Controller::connect(&host, &Gateway(gateway).nvme_address(), &nqn, Options::default())
                .await?;
            host.sleep(SECOND / 10 * tenths).await;
            path.write(0, filled(2, 4 * KIB)).await
        };
        let take_over = async {
            assert!(try_to_write().await.is_err(), "the source has written since the target connected");
            host.sleep(reconnect_delay).await;
            try_to_write().await.expect("the target starves");
        };
        cluster.wait("the migration", join(keep_writing, take_over));
    }
}

fn keep_from_nodes(cluster: &Cluster, gateway: usize) {
    (0..cluster.shape.nodes()).for_each(|node| cluster.partition(Gateway(gateway), Machine::Node(node)));
}

fn is_warned_of(cluster: &Cluster) -> bool {
    format!("{:?}", cluster.status().warnings).contains("reaches no node")
}

#[test]
fn a_gateway_that_reaches_no_node_sends_its_host_on_and_keeps_it_away_until_it_does() {
    for (seed, shared) in (0..4).map(|seed| (seed, seed % 2 == 1)) {
        let (cluster, _, uris) = attached(seed, shared);
        let first = connect(&cluster, &uris[0], Options::default());
        let second = Reconnecting::new(&cluster, &uris[1], Options::default());
        cluster.wait("a write", first.write(0, filled(1, 4 * KIB))).unwrap();
        cluster.world.run_for(10 * SECOND);
        keep_from_nodes(&cluster, 0);
        within(&cluster, 10 * SECOND, async {
            assert!(matches!(first.write(0, filled(2, 4 * KIB)).await, Err(HostError::Disconnected(_))));
            second.write(0, filled(3, 4 * KIB)).await;
        });

        let first = connect(&cluster, &uris[0], Options::default());
        let state = || cluster.wait("a log", first.path_state()).unwrap();
        for _ in 0..40 {
            assert_eq!(state(), PathState::Inaccessible);
            within(&cluster, SECOND, second.write(0, filled(3, 4 * KIB)));
            cluster.world.run_for(SECOND);
        }
        assert!(is_warned_of(&cluster));
        cluster.heal();
        cluster.wait_until("the path is back", || state() == PathState::Optimized && !is_warned_of(&cluster));
        assert_eq!(cluster.wait("a read", first.read(0, 4 * KIB)), Ok(filled(3, 4 * KIB)));
    }
}

/// The owner's own host is idle, so nothing is stuck there.
#[test]
fn an_owner_that_reaches_no_node_gives_a_shared_volume_to_a_gateway_that_does() {
    for seed in 0..4 {
        let (cluster, volume, _) = attached(seed, true);
        let [idle, busy] = [0, 1].map(|it| sharer(&cluster, &volume, it, Options::default()));
        let write = async |path: &Reconnecting| path.write(0, filled(1, 4 * KIB)).await;
        [&idle, &busy].into_iter().for_each(|path| _ = cluster.wait("a write", write(path)));
        cluster.world.run_for(10 * SECOND);
        keep_from_nodes(&cluster, 0);
        within(&cluster, 10 * SECOND, write(&busy));
        within(&cluster, 10 * SECOND, join(write(&idle), write(&busy)));
    }
}

#[test]
fn no_path_is_given_up_while_the_nodes_are_down_for_everybody() {
    let (cluster, _, uris) = attached(0, false);
    let path = connect(&cluster, &uris[0], Options::default());
    let write = || insist(&cluster, || path.write(0, filled(1, 4 * KIB)));
    cluster.wait("a write", write());
    cluster.world.run_for(10 * SECOND);
    let nodes = Vec::from_iter((0..cluster.shape.nodes()).map(|it| cluster.process(Machine::Node(it))));
    nodes.iter().for_each(|node| node.pause());
    let mut written = write().boxed_local();
    assert!(cluster.world.try_block_on(2 * SECOND, &mut written).is_none());
    nodes.iter().for_each(|node| node.resume());
    cluster.wait("the write", written);
    assert_eq!(cluster.wait("a log", path.path_state()), Ok(PathState::Optimized));
}

/// Linux tries again only a path that has once worked, and OpenStack goes on without one that it cannot connect.
#[test]
fn status_names_a_disk_whose_host_has_connected_only_one_of_its_paths() {
    let (cluster, _, uris) = attached(1, false);
    let _only_path = connect(&cluster, &uris[0], Options::default());
    cluster.world.run_for(600 * SECOND);
    let warnings = cluster.status().warnings;
    let is_named = warnings.iter().any(|it| it.is_about(weir_wire::Subject::Volume, "disk"));
    assert!(is_named, "status does not name the disk: {warnings:?}");

    let _other_path = connect(&cluster, &uris[1], Options::default());
    cluster.world.run_for(600 * SECOND);
    assert!(cluster.status().warnings.iter().all(|it| !it.is_about(weir_wire::Subject::Volume, "disk")));
}
