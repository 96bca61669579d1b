//! NVMe hosts with several paths. A write that a host gave up on must not land on what it wrote next over another.

use std::ops::Deref;
use std::rc::Rc;

use bytes::Bytes;
use futures::FutureExt;
use futures::future::join_all;
use weir_commands::admin::EvictClients;
use weir_commands::volumes::{AttachMode, CapVolume, GrowVolume};
use weir_core::Policy;
use weir_nvme::host::{Controller, HostError, Options};
use weir_nvme::target::PathState;
use weir_nvme::{Command, Digests, Status};
use weir_sim::Machine::{self, Gateway};
use weir_sim::{Cluster, Guest, Outcome, Shape, Uri, Volume};
use weir_wire::types::usage::Caps;
use weir_wire::types::writers::Whom;

use crate::{MILLISECOND, SECOND};

const BLOCKS: u32 = 64;
const BLOCK: u32 = 4096;

/// Returns a volume, and the paths of an attachment through two of three gateways.
pub fn attached(seed: u64, shared: bool) -> (Cluster, Rc<Volume>, Vec<Uri>) {
    let cluster = Cluster::new(seed, Shape { gateways: 3, ..Shape::roomy(4) });
    let volume = cluster.create_volume("disk", BLOCKS, Policy::new(3, None).unwrap(), shared);
    let uris = attach(&cluster, &volume, &[0, 1], AttachMode::Exclusive);
    (cluster, volume, uris)
}

pub fn attach(cluster: &Cluster, volume: &Rc<Volume>, gateways: &[usize], mode: AttachMode) -> Vec<Uri> {
    cluster.wait("an attachment", cluster.orchestrator_of(volume).attach_over_nvme(gateways, mode)).unwrap()
}

/// Its keep-alives are so rare that no test here depends on them.
pub fn patient() -> Options {
    Options { keep_alive: 600 * SECOND, ..Options::default() }
}

/// One of a host's paths, which it connects again once that has been closed.
struct Path<'a> {
    guest: Guest<'a>,
    connect: Box<dyn Fn() -> Guest<'a> + 'a>,
}

impl<'a> Deref for Path<'a> {
    type Target = Guest<'a>;

    fn deref(&self) -> &Guest<'a> {
        &self.guest
    }
}

fn path<'a>(cluster: &'a Cluster, volume: &Rc<Volume>, uri: &Uri) -> Path<'a> {
    let (volume, uri) = (volume.clone(), uri.clone());
    let connect = Box::new(move || cluster.connect_over_nvme(&volume, &uri, patient()).unwrap());
    Path { guest: connect(), connect }
}

fn both<'a>(cluster: &'a Cluster, volume: &Rc<Volume>, uris: &[Uri]) -> [Path<'a>; 2] {
    [0, 1].map(|nth| path(cluster, volume, &uris[nth]))
}

pub fn unchecked(
    cluster: &Cluster,
    gateway: usize,
    nqn: &str,
    options: Options,
) -> Result<Controller, HostError> {
    let (host, address) = (cluster.world.host(), Gateway(gateway).nvme_address());
    cluster.wait("a controller", Controller::connect(&host, &address, nqn, options))
}

pub fn shut_down(cluster: &Cluster, path: Controller) {
    cluster.wait("a shutdown", path.shut_down()).unwrap();
}

/// That is the first step of `weir volume evict --all`.
pub fn give_up_absent_hosts(cluster: &Cluster, volume: &Volume) {
    let volumes = vec![cluster.report_on(volume).info.id];
    cluster.ask(&EvictClients { volumes, whom: Whom::Connections(Vec::new()) });
}

/// Returns whether the host had to connect again.
fn write_insistently(path: &mut Path, block: u32) -> bool {
    let outcome = path.try_write(block..block + 1);
    if outcome != Outcome::Done {
        assert_eq!(outcome, Outcome::Disconnected);
        path.guest = (path.connect)();
        path.write(block..block + 1);
    }
    outcome != Outcome::Done
}

/// Each of these arrives by itself, once the I/O queue lets it go.
fn leave_writes(guest: &Guest, blocks: impl IntoIterator<Item = u32>) {
    guest.lags()[1].hold();
    blocks.into_iter().for_each(|block| guest.leave_write(block..block + 1));
}

fn read_back_later(cluster: &Cluster, volume: &Rc<Volume>) {
    cluster.world.run_for(20 * SECOND);
    cluster.read_back(volume, 2);
}

#[test]
fn a_host_changes_paths_at_the_cost_of_one_new_connection_and_status_does_not_warn() {
    for shared in [false, true] {
        let (cluster, volume, uris) = attached(0, shared);
        let mut paths = both(&cluster, &volume, &uris);
        write_insistently(&mut paths[0], 0);
        for nth in [1, 0, 1, 0, 1, 0] {
            assert_eq!([0, 1].map(|block| write_insistently(&mut paths[nth], block)), [true, false]);
            paths.iter().for_each(|path| path.verify(0..2));
        }
        cluster.world.run_for(5 * SECOND);
        assert!(!format!("{:?}", cluster.status().warnings).contains("disk"));
    }
}

#[test]
fn a_host_that_keeps_writing_through_a_standby_goes_back_to_its_preferred_path_at_the_first_try() {
    for (seed, shared) in (0..4).map(|seed| (seed, seed % 2 == 1)) {
        let (cluster, volume, uris) = attached(seed, shared);
        let standby = path(&cluster, &volume, &uris[1]);
        standby.write(0..1);
        let mut preferred = path(&cluster, &volume, &uris[0]);
        // Linux has not turned to the new path yet.
        standby.try_write(0..1);
        assert!(!write_insistently(&mut preferred, 1), "seed {seed}");
    }
}

/// The second write would land if the first made the gateway let the path write again.
#[test]
fn writes_that_were_held_up_on_a_path_that_was_given_up_do_not_land() {
    for (seed, shared) in (0..8).map(|seed| (seed, seed % 2 == 1)) {
        let (cluster, volume, uris) = attached(seed, shared);
        let [mut first, mut second] = both(&cluster, &volume, &uris);
        // In half of the runs it is the standby that is given up, at its first writes.
        write_insistently(if seed < 4 { &mut first } else { &mut second }, 9);
        let lags = first.lags().to_vec();
        leave_writes(&first, 0..4);
        lags[0].hold();
        drop(first);
        (0..4).for_each(|block| _ = write_insistently(&mut second, block));
        for _ in 0..4 {
            lags[1].let_one_go();
            cluster.world.run_for(SECOND);
        }
        second.verify(0..4);
        read_back_later(&cluster, &volume);
    }
}

/// The volume is held for it, but only for a while.
#[test]
fn writes_that_a_host_gave_up_while_it_was_connecting_again_do_not_land() {
    for (seed, is_first_connection) in (0..4).flat_map(|seed| [(seed, true), (seed, false)]) {
        let (cluster, volume, uris) = attached(seed, true);
        let options = Options { has_multipath: false, asks_for_events: false, ..patient() };
        if !is_first_connection {
            drop(cluster.connect_over_nvme(&volume, &uris[0], options));
            cluster.world.run_for(SECOND);
        }
        let first = cluster.connect_over_nvme(&volume, &uris[0], options).unwrap();
        let others = attach(&cluster, &volume, &[1], AttachMode::Exclusive);
        let mut neighbour = path(&cluster, &volume, &others[0]);
        let lags = first.lags().to_vec();
        leave_writes(&first, [0, 0, 1, 2]);
        lags[0].hold();
        drop(first);
        (0..3).for_each(|block| _ = write_insistently(&mut neighbour, block));
        for _ in 0..4 {
            lags[1].let_one_go();
            cluster.world.run_for(SECOND);
        }
        neighbour.verify(0..3);
        read_back_later(&cluster, &volume);
    }
}

#[test]
fn writes_in_the_sockets_of_a_frozen_gateway_do_not_land_when_it_wakes() {
    for (seed, shared) in (0..4).map(|seed| (seed, seed % 2 == 1)) {
        let (cluster, volume, uris) = attached(seed, shared);
        let [mut first, mut second] = both(&cluster, &volume, &uris);
        write_insistently(&mut first, 9);
        cluster.process(Gateway(0)).pause();
        (0..4).for_each(|block| first.leave_write(block..block + 1));
        first.lags().iter().for_each(|lag| lag.hold());
        drop(first);
        (0..4).for_each(|block| _ = write_insistently(&mut second, block));
        cluster.process(Gateway(0)).resume();
        read_back_later(&cluster, &volume);
    }
}

/// Its host would otherwise wait for half a minute, since keep-alives are still answered.
#[test]
fn a_gateway_that_is_cut_off_from_its_cell_sends_its_host_on_unless_it_is_the_last() {
    let (cluster, volume, uris) = attached(0, false);
    let [mut first, mut second] = both(&cluster, &volume, &uris);
    let cut_off = |gateway: &str| {
        let controllers = (0..cluster.shape.controllers).map(Machine::Controller);
        for other in controllers.chain((0..4).map(Machine::Node)).chain((0..3).map(Gateway)) {
            cluster.world.partition(gateway, &other.to_string());
        }
    };
    write_insistently(&mut first, 0);
    cut_off("g0");
    assert_eq!(cluster.world.try_block_on(9 * SECOND, first.begin_write(0..1)), Some(Outcome::Disconnected));
    drop(first);
    write_insistently(&mut second, 0);
    cut_off("g1");
    assert_eq!(cluster.world.try_block_on(30 * SECOND, second.begin_write(0..1)), None);
}

#[test]
fn the_target_of_a_migration_takes_over_and_its_source_is_refused_for_good() {
    let (cluster, volume, uris) = attached(0, false);
    let [mut source, _] = both(&cluster, &volume, &uris);
    let [mut target, _] = both(&cluster, &volume, &attach(&cluster, &volume, &[2, 1], AttachMode::Migrate));
    write_insistently(&mut source, 0);
    write_insistently(&mut target, 0);
    assert_eq!(source.try_write(0..1), Outcome::Disconnected);
    assert!(cluster.connect_over_nvme(&volume, &uris[0], patient()).is_none());
    target.verify(0..1);
}

#[test]
fn a_host_that_only_reads_is_disconnected_on_every_path_however_its_attachment_has_ended() {
    for mode in [None, Some(AttachMode::Force), Some(AttachMode::Migrate)] {
        let (cluster, volume, uris) = attached(0, false);
        let mut paths = both(&cluster, &volume, &uris);
        [0, 1, 0].into_iter().for_each(|nth| _ = write_insistently(&mut paths[nth], 0));
        match mode {
            None => cluster.wait("a detach", cluster.orchestrator_of(&volume).detach()).unwrap(),
            Some(mode) => {
                let [mut next, _] = both(&cluster, &volume, &attach(&cluster, &volume, &[2, 1], mode));
                write_insistently(&mut next, 0);
            }
        }
        cluster.world.run_for(2 * SECOND);
        for path in &paths {
            assert!(cluster.wait("an answer", path.controller().read(0, BLOCK)).is_err(), "{mode:?}");
        }
    }
}

#[test]
fn a_host_whose_attachment_has_ended_just_before_the_controllers_fail_stops_reading() {
    for seed in 0..4 {
        let (cluster, volume, uris) = attached(seed, false);
        let [mut first, second] = both(&cluster, &volume, &uris);
        write_insistently(&mut first, 0);
        cluster.world.run_for(10 * SECOND + seed as u32 * 250 * MILLISECOND);
        let [mut next, _] = both(&cluster, &volume, &attach(&cluster, &volume, &[1, 2], AttachMode::Force));
        write_insistently(&mut next, 0);
        cluster.shape.controllers_of(0).for_each(|it| cluster.process(it).lose_power());
        cluster.world.run_for(10 * SECOND);
        next.verify(0..1);
        let read = cluster.world.try_block_on(5 * SECOND, second.controller().read(0, BLOCK));
        assert!(!matches!(read, Some(Ok(_))), "the former host still reads");
    }
}

#[test]
fn only_an_attachment_that_was_made_for_nvme_at_this_gateway_is_served() {
    let (cluster, volume, uris) = attached(0, true);
    let for_nbd = cluster.uri_of_sharer(&volume, 0).nqn();
    for (gateway, nqn) in
        [(2, &*uris[0].nqn()), (0, &for_nbd), (0, "disk"), (0, "nqn.2014-08.org.nvmexpress.discovery")]
    {
        let refusal = unchecked(&cluster, gateway, nqn, patient()).err();
        assert_eq!(refusal, Some(HostError::Failed(Status::INVALID_CONNECTION)), "{nqn} at g{gateway}");
    }
}

#[test]
fn a_host_that_connects_while_no_controller_answers_waits_out_a_failover_and_is_then_told_to_come_back() {
    let (cluster, _, uris) = attached(0, false);
    let controllers = Vec::from_iter((0..cluster.shape.controllers).map(Machine::Controller));
    controllers.iter().for_each(|&controller| cluster.process(controller).pause());
    let (host, address, nqn) = (cluster.world.host(), Gateway(0).nvme_address(), uris[0].nqn());
    let connect = || Controller::connect(&host, &address, &nqn, patient()).boxed_local();
    let mut connecting = connect();
    assert!(cluster.world.try_block_on(11 * SECOND, &mut connecting).is_none());
    let answer = cluster.world.try_block_on(4 * SECOND, connecting).expect("the Connect has had no answer");
    assert!(matches!(answer, Err(HostError::Failed(status)) if status.may_be_retried()));

    let mut connecting = connect();
    assert!(cluster.world.try_block_on(5 * SECOND, &mut connecting).is_none());
    controllers.iter().for_each(|&controller| cluster.process(controller).resume());
    assert!(
        !matches!(cluster.wait("an answer", connecting), Err(HostError::Failed(status)) if !status.may_be_retried())
    );
}

#[test]
fn the_first_gateway_is_preferred_until_it_stops_and_each_has_its_own_numbers() {
    let (cluster, _, uris) = attached(0, false);
    let paths = [0, 1].map(|gateway| unchecked(&cluster, gateway, &uris[0].nqn(), patient()).unwrap());
    let state = |nth: usize| cluster.wait("a log", paths[nth].path_state());
    assert_eq!([state(0), state(1)], [Ok(PathState::Optimized), Ok(PathState::NonOptimized)]);
    assert!(paths[0].id() <= 4096 && paths[1].id() > 4096);
    cluster.ask_gateway_to_stop(0);
    let changed = std::iter::repeat_with(|| state(0)).find(|state| *state != Ok(PathState::Optimized));
    assert_eq!(changed, Some(Ok(PathState::Inaccessible)));
}

pub fn grow(cluster: &Cluster, blocks: u32) {
    let size_bytes = u64::from(blocks * BLOCK);
    cluster.ask(&GrowVolume { name: "disk".into(), size_bytes, seen: Default::default() }).unwrap();
}

#[test]
fn every_path_sees_a_volume_grow_even_if_the_controller_fails_before_it_has_told_the_gateway() {
    let (cluster, _, uris) = attached(0, false);
    let paths = [0, 1].map(|gateway| unchecked(&cluster, gateway, &uris[0].nqn(), patient()).unwrap());
    let all_have = |blocks: u32| paths.iter().all(|path| path.size_bytes() == u64::from(blocks * BLOCK));
    let read_last =
        |blocks: u32| cluster.wait("a read", paths[1].read(u64::from((blocks - 1) * BLOCK), BLOCK));
    assert_eq!(read_last(2 * BLOCKS), Err(HostError::Failed(Status::OUT_OF_RANGE)));
    grow(&cluster, 2 * BLOCKS);
    cluster.wait_until("both paths have grown", || all_have(2 * BLOCKS));

    cluster.world.isolate("g1");
    grow(&cluster, 3 * BLOCKS);
    (0..cluster.shape.controllers).for_each(|controller| cluster.restart(Machine::Controller(controller)));
    cluster.world.reset_connections("c0");
    cluster.world.heal();
    cluster.wait_until("both paths have grown again", || all_have(3 * BLOCKS));
    assert_eq!(read_last(3 * BLOCKS), Ok(vec![0; BLOCK as usize].into()));
}

/// The cap also leaves the session little room, so commands wait in front of data that has been asked for.
#[test]
fn keep_alives_are_answered_while_every_queue_is_full_and_waits_for_a_cap() {
    for max_capsule_bytes in [0, 8 << 10, usize::MAX] {
        let (cluster, _, uris) = attached(0, false);
        let caps = Caps { ops_per_second: 100.try_into().ok(), ..Caps::default() };
        cluster.ask(&CapVolume { name: "disk".into(), caps, seen: Default::default() }).unwrap();
        let options =
            Options { queues: 4, max_capsule_bytes, keep_alive: 500 * MILLISECOND, ..Options::default() };
        let path = unchecked(&cluster, 0, &uris[0].nqn(), options).unwrap();
        let writes =
            (0..1200).map(|nth| path.write(0, vec![7; [1, 1, 4, 32, 1][nth % 5] * BLOCK as usize].into()));
        assert!(cluster.wait("the writes", join_all(writes)).iter().all(Result::is_ok));
    }
}

#[test]
fn a_host_that_stops_sending_keep_alives_is_no_longer_a_client() {
    let (cluster, volume, uris) = attached(0, false);
    let path = cluster.connect_over_nvme(&volume, &uris[0], Options::default()).unwrap();
    let volumes =
        vec![cluster.ask(&weir_commands::admin::DescribeVolume { name: "disk".into() }).unwrap().info.id];
    let clients =
        || cluster.ask(&weir_commands::admin::ListClients { volumes: volumes.clone() }).clients.len();
    cluster.world.run_for(60 * SECOND);
    assert_eq!(clients(), 1);
    path.lags().iter().for_each(|lag| lag.hold());
    cluster.wait_until("it has been dropped", || clients() == 0);
}

#[test]
fn sectors_are_written_zeroed_and_discarded_with_every_way_of_sending_data() {
    let (cluster, _, uris) = attached(0, false);
    for (byte, max_capsule_bytes) in (1..=8).zip([0, usize::MAX].into_iter().cycle()) {
        let digests = Digests { header: byte & 2 != 0, data: byte & 4 != 0 };
        let path =
            unchecked(&cluster, 0, &uris[0].nqn(), Options { digests, max_capsule_bytes, ..patient() })
                .unwrap();
        let mut expected = vec![byte; 200 << 10];
        cluster.wait("a write", path.write(512, expected.clone().into())).unwrap();
        cluster.wait("a trim", path.trim(&[(1024, 512), (8192, 0), (16384, 9216)])).unwrap();
        cluster.wait("zeros", path.zero(65536, 1024, byte > 4)).unwrap();
        for (offset, bytes) in [(1024, 512), (16384, 9216), (65536, 1024)] {
            expected[offset - 512..][..bytes].fill(0);
        }
        assert_eq!(cluster.wait("a read", path.read(512, 200 << 10)).unwrap(), expected);
    }
}

#[test]
fn a_bad_command_gets_an_error_and_changes_nothing() {
    let (cluster, _, uris) = attached(0, false);
    let path = unchecked(&cluster, 0, &uris[0].nqn(), patient()).unwrap();
    let (write, sector) = (Command::new(1, 1), Bytes::from(vec![9; 512]));
    let whole_volume = [&[0; 4][..], &u32::MAX.to_le_bytes(), &[0; 8]].concat();
    for (command, data, expected_bytes, status) in [
        (Command::new(0x55, 1), Bytes::new(), 0, Status::INVALID_OPCODE),
        (Command::new(1, 2), sector.clone(), 0, Status::INVALID_NAMESPACE),
        (write.with_word(12, 1), sector.clone(), 0, Status::INVALID_DATA_LENGTH),
        (write.with_words(10, u64::MAX), sector.clone(), 0, Status::OUT_OF_RANGE),
        (write.with_words(10, u64::from(BLOCKS) * 8), sector.clone(), 0, Status::OUT_OF_RANGE),
        (Command::new(2, 1).with_word(12, 0xffff), Bytes::new(), 32 << 20, Status::INVALID_FIELD),
        (Command::new(9, 1).with_word(11, 4), whole_volume.into(), 0, Status::OUT_OF_RANGE),
    ] {
        assert_eq!(
            cluster.wait("an answer", path.send(command, data, expected_bytes)),
            Err(HostError::Failed(status))
        );
    }
    assert!(cluster.wait("a read", path.read(0, BLOCKS * BLOCK)).unwrap().iter().all(|&byte| byte == 0));
}

#[test]
fn a_host_can_write_to_a_new_size_only_once_that_would_outlast_the_store() {
    let (cluster, volume, uris) = attached(0, false);
    let path = path(&cluster, &volume, &uris[0]);
    path.write(0..1);
    let old_bytes = path.controller().size_bytes();
    let write_beyond = || cluster.wait("a write", path.controller().write(old_bytes, vec![1; 4096].into()));
    (0..cluster.shape.nodes()).for_each(|node| crate::cut_off(&cluster, weir_sim::Machine::Node(node)));
    let grow = GrowVolume { name: "disk".into(), size_bytes: 2 * old_bytes, seen: Default::default() };
    assert!(!matches!(cluster.try_ask(&grow), Some(Ok(_))));
    path.verify(0..1);
    cluster.world.run_for(2 * SECOND);
    assert!(matches!(write_beyond(), Err(HostError::Failed(Status::OUT_OF_RANGE))));
    cluster.heal();
    cluster.wait_until("the new size", || {
        path.verify(0..1);
        write_beyond().is_ok()
    });
}

/// The cap takes up the calls to the recorders, so that none of them gets the growth late.
#[test]
fn a_growth_that_is_not_saved_stays_hidden_after_a_failover() {
    for (seed, is_lost) in (0..6).map(|seed| (seed, seed % 2 == 0)) {
        let cluster = Cluster::new(seed, Shape { rebuild_after: 3600 * SECOND, ..Shape::roomy(7) });
        let volume = crate::replicated(&cluster, 2, BLOCKS);
        let uris = attach(&cluster, &volume, &[0, 1], AttachMode::Exclusive);
        let mut paths = both(&cluster, &volume, &uris);
        write_insistently(&mut paths[0], 0);
        cluster.world.run_for(5 * SECOND);
        let sizes = || paths.each_ref().map(|path| path.controller().size_bytes());
        let (old_bytes, saved) = (sizes()[0], cluster.stores[0].image());
        let cut_off = |nodes| (0..nodes).for_each(|node| crate::cut_off(&cluster, Machine::Node(node)));
        let stop_the_leader = || {
            cluster.world.reset_connections("c0");
            cluster.process(Machine::Controller(0)).lose_power();
        };

        cut_off(7);
        cluster.try_ask(&CapVolume { name: "disk".into(), caps: Caps::default(), seen: Default::default() });
        let grow = GrowVolume { name: "disk".into(), size_bytes: 2 * old_bytes, seen: Default::default() };
        assert_eq!(cluster.try_ask(&grow), None);
        stop_the_leader();
        cluster.heal();
        cut_off(3);
        cluster.world.run_for(10 * SECOND);
        assert_eq!(sizes(), [old_bytes; 2], "seed {seed}");
        let write = paths[0].controller().write(old_bytes, vec![1; 4096].into());
        assert_eq!(cluster.wait("a write", write), Err(HostError::Failed(Status::OUT_OF_RANGE)));

        if is_lost {
            stop_the_leader();
            cluster.stores[0].replace(saved);
        }
        cluster.heal();
        cluster.world.run_for(20 * SECOND);
        let size_bytes = if is_lost { old_bytes } else { 2 * old_bytes };
        assert_eq!((cluster.report_on(&volume).info.size_bytes, sizes()), (size_bytes, [size_bytes; 2]));
    }
}

/// The second gateway does not own the volume, and the lost changes have given it a higher revision than the growth has.
#[test]
fn every_path_learns_of_a_growth_after_changes_that_were_lost_with_the_store() {
    for seed in 0..4 {
        let cluster = Cluster::new(seed, Shape { rebuild_after: 3600 * SECOND, ..Shape::roomy(4) });
        let volume = crate::replicated(&cluster, 2, BLOCKS);
        let mut paths = both(&cluster, &volume, &attach(&cluster, &volume, &[0, 1], AttachMode::Exclusive));
        write_insistently(&mut paths[0], 0);
        cluster.world.run_for(30 * SECOND);
        // An owner that had heard of them would have the leader pass the lost revisions.
        cluster.process(Gateway(0)).pause();
        cluster.world.run_for(SECOND);
        (0..4).for_each(|node| crate::cut_off(&cluster, Machine::Node(node)));
        for _ in 0..3 {
            let cap = CapVolume { name: "disk".into(), caps: Caps::default(), seen: Default::default() };
            assert_eq!(cluster.ask_within(20 * MILLISECOND, &cap), None);
        }
        cluster.world.run_for(2 * SECOND);
        let machines = (0..4).map(Machine::Node).chain([Machine::Controller(0)]);
        machines.for_each(|machine| cluster.process(machine).lose_power());
        cluster.stores[0].replace(Default::default());
        cluster.heal();
        cluster.world.run_for(20 * SECOND);

        let size_bytes = 2 * u64::from(BLOCKS * BLOCK);
        cluster.ask(&GrowVolume { name: "disk".into(), size_bytes, seen: Default::default() }).unwrap();
        cluster.world.run_for(5 * SECOND);
        assert_eq!(paths[1].controller().size_bytes(), size_bytes, "seed {seed}");
    }
}

/// Unlike a recent Linux, this host gives writes up without ending their controller, which goes on answering everything.
#[test]
fn writes_do_not_land_if_their_host_has_repeated_them_elsewhere_and_kept_the_path() {
    for case in 0..8 {
        let [shared, is_standby, has_written] = [1, 2, 4].map(|bit| case & bit != 0);
        let (cluster, volume, uris) = attached(case, shared);
        let mut paths = both(&cluster, &volume, &uris);
        paths.rotate_left(is_standby.into());
        let [mut first, mut second] = paths;
        write_insistently(if has_written { &mut first } else { &mut second }, 9);
        first.lags()[1].hold();
        let given_up = [0, 1].map(|block| {
            let write = first.begin_write(block..block + 1);
            cluster.world.run_for(MILLISECOND);
            write
        });
        (0..2).for_each(|block| _ = write_insistently(&mut second, block));
        for write in given_up {
            first.lags()[1].let_one_go();
            let outcome = cluster.world.try_block_on(5 * SECOND, write);
            assert_ne!(outcome, Some(Outcome::Done), "a late write has landed in case {case}");
        }
        drop(first);
        read_back_later(&cluster, &volume);
    }
}
