//! Who may write, and what the commands refuse.

use weir_commands::admin::ListClients;
use weir_commands::mirrors::MirrorChange::{self, Demote, End, Force};
use weir_commands::mirrors::{Founding, Letter, MirrorId, Part, Wish};
use weir_commands::names::UndeleteVolume;
use weir_commands::recovery::AcceptLoss;
use weir_commands::volumes::{AttachmentChange, ChangeAttachments};
use weir_core::compat::Gate;
use weir_sim::Machine::{Controller, Gateway, Mover};
use weir_sim::backups::Site;
use weir_sim::mirrors::{EAST, Pair, WEST};
use weir_sim::{Cluster, Shape};
use weir_wire::ErrorCode::{self, MirrorConflict, RemoteUnavailable};
use weir_wire::WarningCode;

use super::{MIB, check_is_exact, mirrored, new_pair, shape, try_change, write};
use crate::metadata::restores::{back_up, restore};
use crate::{SECOND, plain_client};

pub const PROMOTE: MirrorChange = MirrorChange::Wish(Wish::Promote);
pub const FAIL_BACK: MirrorChange = MirrorChange::Wish(Wish::FailBack);

fn open_sites(pair: &Pair) -> [bool; 2] {
    [EAST, WEST].map(|site| pair.wait("a client", pair.takes_clients(site)))
}

fn create(pair: &Pair, names: &[&str]) -> Result<(), ErrorCode> {
    let (client, order) =
        (&pair.sites[WEST].client, Pair::order(names.iter().map(|&it| it.into()).collect()));
    pair.wait("a mirror", client.create_mirror(&client.new_request(), order))
        .map(drop)
        .map_err(|why| why.code)
}

pub fn accept_losses(pair: &Pair, site: usize) {
    let cluster = &pair.sites[site].cluster;
    cluster.wait_until("status to advise", || cluster.status().warns(WarningCode::LossAwaitsAcceptance));
    for volume in cluster.volumes() {
        cluster.ask(&AcceptLoss { gate: Gate::ALWAYS, request: 1, volume: volume.info.id }).unwrap();
    }
}

#[test]
fn a_promotion_is_refused_beside_a_primary_or_a_silent_site_and_does_not_happen_later() {
    let pair = mirrored();
    assert_eq!(try_change(&pair, WEST, PROMOTE), Err(MirrorConflict));
    assert_eq!(try_change(&pair, EAST, FAIL_BACK), Err(MirrorConflict));
    assert_eq!(open_sites(&pair), [true, false]);
    try_change(&pair, EAST, Demote).unwrap();
    pair.sites[EAST].cluster.process(Controller(0)).crash();
    assert_eq!(try_change(&pair, WEST, PROMOTE), Err(RemoteUnavailable));
    pair.sites[EAST].cluster.heal();
    pair.sites[EAST].cluster.world.run_for(30 * SECOND);
    assert_eq!(open_sites(&pair), [false, false]);
}

#[test]
fn nothing_is_promoted_before_the_first_copy_is_whole() {
    let pair = new_pair();
    pair.sites[WEST].cluster.process(Mover(0)).crash();
    assert_eq!(try_change(&pair, WEST, Force), Err(MirrorConflict));
    try_change(&pair, WEST, End).unwrap();
    assert!(!pair.wait("a client", pair.takes_clients(WEST)));
    assert!(pair.sites[WEST].cluster.status().warns(WarningCode::RestoreFailed));
}

#[test]
fn a_demotion_stops_a_guest_that_is_connected_and_can_be_taken_back() {
    let pair = mirrored();
    let guests = [0, 1].map(|gateway| plain_client(&pair.sites[EAST].cluster, gateway, "b"));
    pair.wait("a write", guests[0].write(0, pair.wait("a read", guests[0].read(0, 4096)).unwrap())).unwrap();
    try_change(&pair, EAST, Demote).unwrap();
    for guest in &guests {
        assert!(pair.wait("a write", guest.write(0, vec![1; 4096].into())).is_err());
    }
    check_is_exact(&pair);
    try_change(&pair, EAST, PROMOTE).unwrap();
    pair.disks.iter().for_each(|it| it.disconnect());
    write(&pair, &pair.disks[1], 0, 4096);
    assert_eq!(try_change(&pair, WEST, PROMOTE), Err(MirrorConflict));
    pair.wait("a switchover", pair.switch_over());
}

#[test]
fn a_shared_volume_is_demoted_only_without_clients() {
    let sites = Pair::sites(0, [shape(), shape()]);
    let disks = vec![sites[EAST].create_in(None, "a", 8 * MIB, true)];
    let pair = Pair::new(sites, disks);
    pair.wait("the first copy", pair.catch_up());
    pair.wait("writes", pair.scribble(10));
    assert_eq!(try_change(&pair, EAST, Demote), Err(ErrorCode::VolumeInUse));
    pair.disks[0].disconnect();
    pair.sites[EAST].cluster.world.run_for(SECOND);
    pair.wait("a switchover", pair.switch_over());
}

#[test]
fn both_sites_warn_while_both_take_writes() {
    let pair = mirrored();
    let warn = || pair.sites.each_ref().map(|it| it.cluster.status().warns(WarningCode::MirrorNeedsOperator));
    let unsent = pair.wait("a failover", pair.fail_over());
    pair.sites[EAST].cluster.wait_until("the warnings", || warn() == [true; 2]);
    pair.wait("a failback", pair.fail_back(&unsent));
    pair.sites[EAST].cluster.wait_until("the warnings to go", || warn() == [false; 2]);
}

#[test]
fn metadata_from_before_a_switchover_revives_no_primary() {
    let pair = mirrored();
    let east = &pair.sites[EAST].cluster;
    let backup = back_up(east);
    pair.wait("a switchover", pair.switch_over());
    pair.wait("writes", pair.scribble(5));
    restore(east, backup);
    east.heal();
    accept_losses(&pair, EAST);
    east.world.run_for(30 * SECOND);
    assert_eq!(open_sites(&pair), [false, true]);
    assert!(east.status().warning(WarningCode::MirrorNeedsOperator).unwrap().message.contains("failback"));
    assert_eq!(try_change(&pair, EAST, PROMOTE), Err(MirrorConflict));
    pair.wait("a failback", pair.change(EAST, FAIL_BACK)).unwrap();
    check_is_exact(&pair);
}

#[test]
fn a_restored_primary_serves_once_it_has_asked_and_the_standby_keeps_what_that_has_lost() {
    let pair = mirrored();
    let [east, west] = pair.sites.each_ref().map(|it| &it.cluster);
    let backup = back_up(east);
    pair.wait("writes", pair.scribble(5));
    check_is_exact(&pair);
    west.process(Mover(0)).crash();
    let newest = pair.wait("a report", pair.report(WEST)).volumes.into_iter().map(|it| it.snapshot.unwrap());
    let (newest, lost) = (Vec::from_iter(newest), pair.present_state());
    west.process(Controller(0)).crash();
    restore(east, backup);
    east.heal();
    accept_losses(&pair, EAST);
    east.world.run_for(30 * SECOND);
    assert!(!pair.wait("a client", pair.takes_clients(EAST)));

    west.heal();
    east.wait_until("the east to serve", || pair.wait("a report", pair.report(EAST)).part == Part::Primary);
    pair.wait("a round", pair.catch_up());
    assert!(pair.wait("a read", pair.read_surely(WEST, &newest)) == lost);
}

#[test]
fn a_standby_whose_metadata_is_restored_catches_up() {
    let pair = mirrored();
    let west = &pair.sites[WEST].cluster;
    let backup = back_up(west);
    pair.wait("writes", pair.scribble(5));
    check_is_exact(&pair);
    pair.wait("writes", pair.scribble(5));
    restore(west, backup);
    west.heal();
    accept_losses(&pair, WEST);
    west.world.run_for(30 * SECOND);
    check_is_exact(&pair);
    pair.wait("a switchover", pair.switch_over());
}

#[test]
fn a_mirror_that_ends_leaves_two_ordinary_volumes_and_no_snapshot() {
    let pair = mirrored();
    let remove =
        || pair.wait("a removal", pair.sites[WEST].client.remove_remote("other")).map_err(|why| why.code);
    assert_eq!(remove(), Err(ErrorCode::RemoteInUse));
    try_change(&pair, WEST, End).unwrap();
    assert!(pair.wait("a read", pair.read_volumes(WEST)) == pair.present_state());
    for site in [EAST, WEST] {
        let (cluster, client) = (&pair.sites[site].cluster, &pair.sites[site].client);
        assert!(pair.wait("a list", client.list_mirrors()).unwrap().items.is_empty());
        cluster.wait_until("the snapshots to go", || pair.wait("a list", pair.snapshots(site)).is_empty());
    }
    assert_eq!(remove(), Ok(()));
}

#[test]
fn the_first_site_ends_a_mirror_alone_and_cannot_harm_the_standby_by_that() {
    let pair = mirrored();
    let west = &pair.sites[WEST].cluster;
    west.process(Controller(0)).crash();
    try_change(&pair, EAST, End).unwrap();
    pair.sites[EAST]
        .cluster
        .wait_until("the snapshots to go", || pair.wait("a list", pair.snapshots(EAST)).is_empty());
    west.heal();
    west.wait_until("a warning", || west.status().warns(WarningCode::MirrorNeedsOperator));
    assert_eq!(open_sites(&pair), [true, false]);
    pair.wait("a failover", pair.fail_over());
}

#[test]
fn a_creation_that_is_refused_leaves_nothing_behind() {
    let pair = mirrored();
    for name in ["c", "d"] {
        pair.sites[EAST].create(name, MIB);
    }
    pair.sites[WEST].create("d", MIB);
    assert_eq!(create(&pair, &["c", "none"]), Err(ErrorCode::NoSuchVolume));
    assert_eq!(create(&pair, &["c", "a"]), Err(MirrorConflict));
    assert_eq!(create(&pair, &["c", "c"]), Err(ErrorCode::InvalidRequest));
    assert_eq!(create(&pair, &["c", "d"]), Err(ErrorCode::NameTaken));
    assert_eq!(create(&pair, &["c"]), Ok(()));
    let named = pair.wait("a list", pair.sites[WEST].client.mirrors_of(&["a".into()]));
    assert_eq!(named.unwrap_err().code, ErrorCode::InvalidRequest);
}

#[test]
fn a_remote_that_leads_to_another_cluster_with_the_same_names_is_never_copied_from() {
    let pair = mirrored();
    let (west, state) = (&pair.sites[WEST], pair.present_state());
    let north = weir_sim::backups::Site::without_target(west.cluster.further_site("north", shape()));
    for name in ["a", "b"] {
        north.scribble(&north.create(name, 8 * MIB), 5);
    }
    let (right, wrong) = (Pair::remote(&shape(), "/"), Pair::remote(&shape(), "north/"));
    let wrong_gateways = weir_commands::copies::Remote { gateways: wrong.gateways.clone(), ..right.clone() };
    for remote in [wrong, wrong_gateways, Pair::remote(&shape(), "west/")] {
        pair.wait("a remote", west.client.add_remote(remote)).unwrap();
        west.cluster.world.run_for(20 * SECOND);
        assert!(pair.wait("a report", pair.report(WEST)).is_overdue);
        assert!(pair.wait("a drill", pair.drill()) == state);
    }
    pair.wait("a remote", west.client.add_remote(right)).unwrap();
    pair.wait("writes", pair.scribble(5));
    check_is_exact(&pair);
}

#[test]
fn a_site_that_has_missed_a_forced_promotion_is_not_told_that_it_has_every_write() {
    for demoted in [EAST, WEST] {
        let pair = mirrored();
        assert_eq!(try_change(&pair, EAST, PROMOTE), Ok(()));
        pair.wait("a failover", pair.fail_over());
        pair.wait("writes", pair.scribble(3));
        try_change(&pair, demoted, Demote).unwrap();
        assert_eq!(try_change(&pair, 1 - demoted, PROMOTE), Err(MirrorConflict));
    }
}

#[test]
fn a_demotion_disconnects_readers_also_at_a_gateway_that_is_cut_off() {
    for is_cut_off in [false, true] {
        let pair = mirrored();
        let east = &pair.sites[EAST].cluster;
        let readers = [0, 1].map(|gateway| plain_client(east, gateway, "b"));
        readers.iter().for_each(|it| drop(pair.wait("a read", it.read(0, 4096)).unwrap()));
        if is_cut_off {
            east.partition(weir_sim::Machine::Gateway(0), Controller(0));
        }
        pair.wait("a demotion", pair.change(EAST, Demote)).unwrap();
        for reader in readers {
            assert!(!matches!(east.world.try_block_on(SECOND, reader.read(0, 4096)), Some(Ok(_))));
        }
    }
}

#[test]
fn a_mirrored_volume_keeps_its_tenant_at_both_sites() {
    let pair = mirrored();
    let call = weir_commands::tenants::SetTenant {
        name: "a".into(),
        tenant: Some("red".into()),
        seen: Default::default(),
    };
    pair.sites.iter().for_each(|it| assert_eq!(it.cluster.ask(&call).unwrap_err().code, MirrorConflict));
}

#[test]
fn a_standby_is_not_opened_by_an_end_while_the_newest_writes_may_lie_at_a_closed_site() {
    let pair = mirrored();
    let east = &pair.sites[EAST].cluster;
    east.process(Controller(0)).crash();
    assert_eq!(try_change(&pair, WEST, End), Err(RemoteUnavailable));
    east.heal();
    pair.wait("a demotion", pair.change(EAST, Demote)).unwrap();
    assert_eq!(try_change(&pair, WEST, End), Err(MirrorConflict));
    east.world.run_for(30 * SECOND);
    assert_eq!(open_sites(&pair), [false, false]);

    // With the operator's word it is, and the demoted site says how it is opened.
    [Force, End].into_iter().for_each(|change| try_change(&pair, WEST, change).unwrap());
    let warning = || east.status().warning(WarningCode::MirrorNeedsOperator).map(|it| it.message.clone());
    east.wait_until("a warning", || warning().is_some_and(|it| it.contains("`weir mirror end` opens")));
    assert_eq!(open_sites(&pair), [false, true]);
    try_change(&pair, EAST, End).unwrap();
    assert_eq!(open_sites(&pair), [true, true]);
}

#[test]
fn a_volume_that_was_deleted_while_demoted_is_open_when_it_comes_back_after_the_end() {
    let site = Site::without_target(Cluster::new(0, Shape { keep_deleted: 3600 * SECOND, ..shape() }));
    let (Site { client, cluster }, volume) = (&site, site.create("b", MIB));
    // The standby asks for no state, so the volume gets no snapshot.
    let (gate, id, described) = (Gate::early(), MirrorId(7), cluster.volumes().remove(0));
    let founding = Founding {
        store: *described.anchored_in.get().unwrap(),
        volumes: vec![described.info.id],
        tenants: vec![None],
    };
    let letter = Letter {
        gate,
        mirror: id,
        is_from_first: false,
        cell: Default::default(),
        part: Part::Standby,
        rpo_seconds: 60,
        founding: Some(founding),
        has: Vec::new(),
        ask: None,
        shipped_bytes: 0,
    };
    cluster.ask(&letter).unwrap();
    cluster.wait("a demotion", client.change_mirror(id, Demote, None)).unwrap();
    cluster.wait("a deletion", client.ensure_deleted(&"b".into(), false, false, false)).unwrap();
    cluster.wait("the end", client.change_mirror(id, End, None)).unwrap();
    cluster.ask(&UndeleteVolume { request: 1, volume: described.info.id, name: "b".into() }).unwrap();
    assert_eq!(cluster.volumes()[0].closed_for.get(), None);
    site.scribble(&volume, 1);
}

#[test]
fn a_demotion_turns_away_a_client_whose_handshake_is_under_way() {
    let pair = mirrored();
    let east = &pair.sites[EAST].cluster;
    pair.disks[1].disconnect();
    let first = plain_client(east, 1, "b");
    pair.wait("a write", first.write(0, pair.wait("a read", first.read(0, 4096)).unwrap())).unwrap();
    drop(first);
    east.process(Gateway(1)).pause();
    let (host, address) = (pair.host(EAST), Gateway(0).nbd_address());
    let mut handshake = Box::pin(weir_nbd::Client::connect(host, &address, "b"));
    assert!(east.world.try_block_on(SECOND / 2, &mut handshake).is_none(), "it waits for the owner");
    let (demotion, late) = pair.wait("both", futures::future::join(pair.change(EAST, Demote), handshake));
    demotion.unwrap();
    east.heal();
    assert!(
        !late.is_ok_and(|it| matches!(east.world.try_block_on(30 * SECOND, it.read(0, 4096)), Some(Ok(_))))
    );
}

#[test]
fn nobody_is_shown_the_mover_s_attachment_and_no_command_ends_it() {
    let pair = new_pair();
    let west = &pair.sites[WEST].cluster;
    let attachments = |id| west.records_of(0).unwrap().volumes[&id].writers.attachments.clone();
    let volume = west.volumes()[0].info.id;
    let is_served = || !west.ask(&ListClients { volumes: vec![volume] }).clients.is_empty();
    while !is_served() {}
    west.process(Mover(0)).pause();
    let before = attachments(volume);
    let token = before.holder.as_ref().expect("the mover is attached").id;
    assert_eq!(west.volumes()[0].attachments.all().count(), 0);
    let clients = west.ask(&ListClients { volumes: vec![volume] }).clients;
    assert!(clients.iter().all(|(_, it)| it.attachment.get() != Some(&Some(token))), "{clients:?}");
    west.ask(&ChangeAttachments { volume, revision: before.revision, change: AttachmentChange::Detach })
        .unwrap();
    assert_eq!(attachments(volume), before);
    west.heal();
    check_is_exact(&pair);
}
