//! Whatever becomes of the directory's store or of a cell's, a name leads to one volume, and quotas hold.

use std::collections::BTreeMap;
use std::pin::pin;
use std::rc::Rc;
use std::time::Duration;

use weir_commands::admin::{DismissObjection, GetStatus, ListVolumes};
use weir_commands::directory::{ChangeVolumes, FindCell, GetVolumeList, MarkForDeletion, Marking};
use weir_commands::names::{ListDeleted, RenameVolume, UndeleteVolume};
use weir_commands::seen::FindBearers;
use weir_commands::tenants::{ListQuotas, SetQuota, SetTenant, TenantQuota};
use weir_commands::volumes::{AttachMode, CreateVolumes, DeleteVolumes, GrowVolume};
use weir_core::CellId;
use weir_core::compat::Gate;
use weir_metastore::{MemoryStore, Overwrite, Replica};
use weir_nbd::Client;
use weir_nvme::host::HostError;
use weir_sim::Machine::{self, Controller, Directory, Gateway};
use weir_sim::{Cluster, Shape};
use weir_wire::control::ListNames;
use weir_wire::{Controllers, ErrorCode};
use weir_world::Process;

use crate::metadata::recovery::label_on;
use crate::writers::nvme;
use crate::{SECOND, copies};

/// The directory's store comes after those of the cells.
const DIRECTORY: usize = 2;

fn two_cells() -> Cluster {
    Cluster::new(1, Shape { cells: 2, gateways: 1, ..Shape::roomy(8) })
}

fn creation(cluster: &Cluster, name: &str, cell: u16) -> CreateVolumes {
    CreateVolumes {
        request: cluster.world.host().random(),
        names: vec![name.into()],
        size_bytes: 4096,
        policy: copies(2),
        shared: false,
        tenant: Some("blue".into()),
        cell: Some(CellId(cell)),
        stays_uncompressed: Default::default(),
        flash: Default::default(),
        filled_by: Default::default(),
    }
}

/// Returns whether the directory has created the volume. It may refuse, or give no answer.
pub fn create_at(cluster: &Cluster, directory: Machine, name: &str, cell: u16) -> bool {
    let (directory, call) = (client_of(cluster, directory), creation(cluster, name, cell));
    cluster.world.try_block_on(30 * SECOND, directory.call(&call)) == Some(Ok(()))
}

pub fn create(cluster: &Cluster, name: &str, cell: u16) -> bool {
    create_at(cluster, Directory(0), name, cell)
}

pub fn client_of(cluster: &Cluster, directory: Machine) -> Rc<Controllers> {
    Rc::new(Controllers::new(&cluster.world.host(), &[directory.address()]))
}

/// The command goes on while the world runs, and nobody hears its answer.
fn begin_deletion(cluster: &Cluster, names: &[&str], force: bool) {
    let call = DeleteVolumes {
        names: names.iter().map(|&name| name.into()).collect(),
        force,
        seen: Default::default(),
    };
    let directory = client_of(cluster, Directory(0));
    cluster.world.host().spawn(async move { drop(directory.try_once(&call, 15 * SECOND).await) });
}

pub fn volumes_named(cluster: &Cluster, name: &str) -> usize {
    cluster.volumes().iter().filter(|volume| volume.info.name == name).count()
}

/// Returns whether the gateway opens the volume, or None if the client is left to wait.
pub fn opens(cluster: &Cluster, name: &str) -> Option<bool> {
    let (host, address) = (cluster.world.host(), Gateway(0).nbd_address());
    cluster
        .world
        .try_block_on(30 * SECOND, Client::connect(&host, &address, name))
        .map(|client| client.is_ok())
}

/// Starts a directory process that is given these cells, in this order.
pub fn start_directory(cluster: &Cluster, machine: Machine, store: &MemoryStore, cells: &[usize]) -> Process {
    let process = cluster.world.start(&machine.to_string());
    let cells = cells.iter().map(|&cell| vec![Controller(cell).address()]).collect();
    let config = weir_directory::Config { listen: machine.address(), advertise: machine.address(), cells };
    let running = weir_directory::run(process.host(), config, store.connect(&process.host(), process.name()));
    process.spawn(async move { drop(running.await) });
    process
}

/// For a while the directory is given these cells, and the gateway starts meanwhile.
fn start_gateway_while_the_cells_are(cluster: &Cluster, cells: &[usize]) {
    [Directory(0), Gateway(0)].into_iter().for_each(|machine| cluster.process(machine).crash());
    let directory = start_directory(cluster, Directory(0), &cluster.stores[DIRECTORY], cells);
    cluster.ensure_running(Gateway(0));
    cluster.world.run_for(10 * SECOND);
    directory.crash();
    cluster.heal();
}

#[test]
fn a_directory_that_has_gone_back_in_time_deletes_no_volume() {
    let cluster = two_cells();
    assert!(create(&cluster, "db", 1));
    cluster.process(Controller(1)).crash();
    begin_deletion(&cluster, &["db"], true);
    cluster.world.run_for(20 * SECOND);
    let old = cluster.stores[DIRECTORY].image();
    cluster.heal();
    cluster.wait_until("the deletion", || volumes_named(&cluster, "db") == 0);
    cluster.wait_until("the name to be free", || create(&cluster, "db", 1));

    cluster.process(Directory(0)).crash();
    cluster.stores[DIRECTORY].replace(old);
    cluster.heal();
    cluster.world.run_for(30 * SECOND);
    assert_eq!(volumes_named(&cluster, "db"), 1, "volumes that are left");
}

#[test]
fn a_directory_that_has_gone_back_in_time_gives_no_name_out_twice() {
    let cluster = two_cells();
    assert!(create(&cluster, "first", 0));
    cluster.world.run_for(10 * SECOND);
    let old = cluster.stores[DIRECTORY].image();
    assert!(create(&cluster, "db", 1));

    [Controller(1), Directory(0)].into_iter().for_each(|machine| cluster.process(machine).crash());
    cluster.stores[DIRECTORY].replace(old);
    cluster.ensure_running(Directory(0));
    create(&cluster, "db", 0);
    cluster.heal();
    cluster.world.run_for(30 * SECOND);
    assert_eq!(volumes_named(&cluster, "db"), 1, "volumes of one name");
}

#[test]
fn directories_with_different_stores_give_no_name_out_twice() {
    let cluster = two_cells();
    assert!(create(&cluster, "first", 0));
    start_directory(&cluster, Directory(1), &MemoryStore::default(), &[0, 1]);
    cluster.world.run_for(10 * SECOND);
    assert!(create(&cluster, "db", 0));
    create_at(&cluster, Directory(1), "db", 1);
    assert_eq!(volumes_named(&cluster, "db"), 1, "volumes of one name");
    assert!(cluster.status().warnings.iter().any(|warning| warning.message.contains("A second directory")));
}

#[test]
fn a_deletion_that_another_store_makes_the_directory_give_up_does_not_blame_a_snapshot() {
    let cluster = two_cells();
    assert!(create(&cluster, "db", 1));
    cluster.partition(Directory(0), Controller(1));
    let second = start_directory(&cluster, Directory(1), &MemoryStore::default(), &[0, 1]);
    cluster.world.run_for(10 * SECOND);
    second.crash();
    cluster.world.run_for(10 * SECOND);
    let deletion = DeleteVolumes { names: vec!["db".into()], force: true, seen: Default::default() };
    let directory = client_of(&cluster, Directory(0));
    let mut answer = pin!(directory.try_once(&deletion, 15 * SECOND));
    assert!(cluster.world.try_block_on(SECOND, &mut answer).is_none());
    cluster.heal();
    let refusal = cluster.wait("an answer", answer).unwrap().unwrap_err();
    assert_eq!(refusal.code, ErrorCode::VolumeChanged, "{refusal}");
}

#[test]
fn directories_with_different_stores_that_take_turns_give_no_name_out_twice() {
    let cluster = two_cells();
    assert!(create(&cluster, "first", 0));
    cluster.process(Directory(0)).pause();
    let second = start_directory(&cluster, Directory(1), &MemoryStore::default(), &[0, 1]);
    cluster.wait_until("the second to be obeyed", || create_at(&cluster, Directory(1), "db", 0));
    second.crash();
    cluster.process(Directory(0)).resume();
    cluster.wait_until("the first to be obeyed", || {
        create(&cluster, "db", 1);
        create(&cluster, "last", 1)
    });
    assert_eq!(volumes_named(&cluster, "db"), 1, "volumes of one name");
}

/// Only the version of the store can tell, since the volume is the very one that the deletion was recorded for.
#[test]
fn a_directory_that_has_gone_back_in_time_does_not_repeat_a_deletion_that_was_called_off() {
    let cluster = two_cells();
    let volume = cluster.create_volume("db", 8, copies(2), false);
    let snapshot = cluster.snapshot(&volume, "s");
    cluster.process(Controller(cluster.report_on(&volume).info.id.cell.0.into())).crash();
    begin_deletion(&cluster, &["db"], true);
    cluster.world.run_for(20 * SECOND);
    let old = cluster.stores[DIRECTORY].image();
    cluster.heal();
    cluster.world.run_for(20 * SECOND);
    cluster.delete_snapshot(&snapshot);

    cluster.process(Directory(0)).crash();
    cluster.stores[DIRECTORY].replace(old);
    cluster.heal();
    cluster.world.run_for(30 * SECOND);
    assert_eq!(volumes_named(&cluster, "db"), 1, "volumes that are left");
}

/// Restores cell 0 from a backup that was taken just before `change`.
fn restore_from_before(cluster: &Cluster, change: impl FnOnce()) {
    cluster.stop_gateway(0);
    let backup = cluster.stores[0].image();
    change();
    cluster.process(Controller(0)).crash();
    cluster.stores[0].replace(backup);
    cluster.restore_store_from_itself();
    cluster.heal();
    cluster.world.run_for(15 * SECOND);
}

#[test]
fn a_restored_cell_does_not_bring_back_a_name_that_another_cell_has_taken() {
    let cluster = two_cells();
    assert!(create(&cluster, "db", 0));
    restore_from_before(&cluster, || {
        begin_deletion(&cluster, &["db"], true);
        cluster.wait_until("the name to be free", || create(&cluster, "db", 1));
    });
    cluster.world.run_for(600 * SECOND);
    assert_eq!(volumes_named(&cluster, "db"), 1, "volumes of one name");
    let cell_of = |name| cluster.ask_front(&FindCell { name: String::from(name) });
    assert_eq!(["db", "db.restored-1"].map(cell_of), [Some(CellId(1)), Some(CellId(0))]);
    assert_eq!(["db", "db.restored-1"].map(|name| opens(&cluster, name)), [Some(true); 2]);
}

/// The pauses come `before` and `after` the restore.
fn check_a_restored_name_is_found(before: Option<Duration>, after: Option<Duration>) {
    let cluster = two_cells();
    assert!(create(&cluster, "db", 0));
    cluster.stop_gateway(0);
    let backup = cluster.stores[0].image();
    let rename = RenameVolume {
        request: 1,
        from: "db".into(),
        to: "new".into(),
        seen: Default::default(),
        force: Default::default(),
    };
    cluster.ask_front(&rename).unwrap();
    before.into_iter().for_each(|time| cluster.world.run_for(time));
    cluster.process(Controller(0)).crash();
    cluster.stores[0].replace(backup);
    cluster.restore_store_from_itself();
    after.into_iter().for_each(|time| cluster.world.run_for(time));
    cluster.heal();
    assert_eq!(cluster.ask_cell(0, &ListVolumes)[0].info.name, "db");
    assert_eq!(cluster.ask_front(&FindCell { name: "db".into() }), Some(CellId(0)));
}

#[test]
fn a_name_that_a_restored_cell_lists_is_not_denied() {
    (0..4).for_each(|delay| check_a_restored_name_is_found(None, Some(3 * SECOND + delay * SECOND / 4)));
}

/// The cell is back before the directory has called it again.
#[test]
fn a_name_that_a_restored_cell_lists_is_not_denied_by_a_directory_that_has_not_noticed_the_restore() {
    (0..8).for_each(|delay| check_a_restored_name_is_found(Some(3 * SECOND + delay * SECOND / 8), None));
}

fn warns_of(cluster: &Cluster, cell: usize, words: &str) -> bool {
    cluster.ask_cell(cell, &GetStatus).warnings.iter().any(|warning| warning.message.contains(words))
}

#[test]
fn a_restored_cell_serves_no_name_until_the_directory_has_heard_every_cell() {
    let cluster = two_cells();
    assert!(create(&cluster, "db", 0));
    let backup = cluster.stores[0].image();
    begin_deletion(&cluster, &["db"], true);
    cluster.wait_until("the name to be free", || create(&cluster, "db", 1));
    cluster.stop_gateway(0);
    [Controller(0), Controller(1), Directory(0)].into_iter().for_each(|it| cluster.process(it).crash());
    cluster.stores[0].replace(backup);
    cluster.restore_store_from_itself();
    // This directory meets the restored volume first, and knows of no other.
    cluster.stores[DIRECTORY].replace(Default::default());
    [Controller(0), Directory(0), Gateway(0)].into_iter().for_each(|it| cluster.ensure_running(it));
    assert_eq!(opens(&cluster, "db"), None);
    assert!(warns_of(&cluster, 0, "has been restored"));

    cluster.heal();
    cluster.wait_until("the old volume to be renamed", || volumes_named(&cluster, "db") == 1);
    assert_eq!(cluster.ask_cell(1, &ListVolumes)[0].info.name, "db");
    assert_eq!(opens(&cluster, "db"), Some(true));
}

#[test]
fn a_name_that_two_restored_cells_have_leads_to_neither_until_one_volume_has_been_renamed() {
    for (first, loses_directory) in [(0, false), (1, false), (0, true), (1, true)] {
        let cluster = two_cells();
        assert!(create(&cluster, "db", 0));
        let backup = cluster.stores[0].image();
        let rename = |request, to: &str| {
            cluster.ask_front(&RenameVolume {
                request,
                from: "db".into(),
                to: to.into(),
                seen: Default::default(),
                force: Default::default(),
            })
        };
        rename(1, "retired").unwrap();
        cluster.wait_until("the name to be free", || create(&cluster, "db", 1));
        cluster.stop_gateway(0);
        [Controller(0), Controller(1), Directory(0)].into_iter().for_each(|it| cluster.process(it).crash());
        cluster.stores[0].replace(backup);
        (0..2).for_each(|cell| cluster.restore_cell_from_itself(cell));
        if loses_directory {
            cluster.stores[DIRECTORY].replace(Default::default());
        }
        [Controller(first), Directory(0)].into_iter().for_each(|it| cluster.ensure_running(it));
        cluster.world.run_for(15 * SECOND);
        cluster.heal();
        assert_eq!(opens(&cluster, "db"), None, "whether a volume is opened");
        assert!((0..2).all(|cell| warns_of(&cluster, cell, "such as 'db'")));

        rename(2, "other").unwrap();
        assert_eq!(["db", "other"].map(|name| opens(&cluster, name)), [Some(true); 2]);
    }
}

/// Gives both cells a volume `db` behind the directory's back, as release 0.1.0 could.
fn two_cells_that_share_a_name() -> Cluster {
    let cluster = give_both_cells_a_name(two_cells());
    cluster.heal();
    cluster
}

/// Leaves the directory down.
fn give_both_cells_a_name(cluster: Cluster) -> Cluster {
    assert!(create(&cluster, "db", 0));
    cluster.process(Directory(0)).crash();
    let list = GetVolumeList { cell: CellId(1), directory: Default::default(), since: Default::default() };
    let permit = cluster.ask_cell(1, &list).unwrap().permit;
    let create = vec![creation(&cluster, "db", 1)];
    cluster.ask_cell(1, &ChangeVolumes { create, ..ChangeVolumes::empty(permit) }).unwrap();
    cluster
}

#[test]
fn neither_of_two_volumes_that_share_a_name_is_served_once_one_cell_says_so() {
    let cluster = two_cells_that_share_a_name();
    cluster.wait_until("a cell to say so", || (0..2).any(|cell| warns_of(&cluster, cell, "such as 'db'")));
    cluster.process(Directory(0)).crash();
    assert_eq!(opens(&cluster, "db"), None, "whether the volume is opened");
}

#[test]
fn neither_of_two_volumes_that_share_a_name_is_served_before_a_directory_has_checked_them() {
    let cluster = two_cells();
    assert!(create(&cluster, "own", 0));
    let cluster = give_both_cells_a_name(cluster);
    (0..2).for_each(|cell| stand_alone(&cluster, cell, || cluster.world.run_for(15 * SECOND)));
    let opened = || ["db", "own"].map(|name| opens(&cluster, name));
    assert_eq!(opened(), [None, Some(true)], "without a directory");
    cluster.process(Controller(1)).crash();
    assert_eq!(opens(&cluster, "db"), None, "with nobody to tell of the other volume");
    cluster.heal();
    assert_eq!(opened(), [None, Some(true)], "with everything up");
    cluster.process(Controller(1)).crash();
    assert_eq!(opened(), [None, Some(true)], "while the other cell is down");

    cluster.heal();
    cluster.world.run_for(10 * SECOND);
    let rename = RenameVolume {
        request: 1,
        from: "db".into(),
        to: "other".into(),
        seen: Default::default(),
        force: Default::default(),
    };
    cluster.ask_front(&rename).unwrap();
    assert_eq!(["db", "other"].map(|name| opens(&cluster, name)), [Some(true); 2]);
}

#[test]
fn neither_of_two_volumes_that_share_a_name_is_served_until_one_has_been_renamed() {
    let cluster = two_cells_that_share_a_name();
    cluster
        .wait_until("both cells to say so", || (0..2).all(|cell| warns_of(&cluster, cell, "such as 'db'")));
    cluster.process(Directory(0)).crash();
    assert_eq!(opens(&cluster, "db"), None);

    cluster.heal();
    let rename = RenameVolume {
        request: 1,
        from: "db".into(),
        to: "other".into(),
        seen: Default::default(),
        force: Default::default(),
    };
    cluster.ask_front(&rename).unwrap();
    assert_eq!(["db", "other"].map(|name| opens(&cluster, name)), [Some(true); 2]);
    assert!(!(0..2).any(|cell| warns_of(&cluster, cell, "such as")));
}

#[test]
fn a_volume_that_is_created_after_a_restore_is_a_new_one() {
    let cluster = two_cells();
    assert!(create(&cluster, "db", 0));
    let old = cluster.volumes()[0].info.id;
    restore_from_before(&cluster, || {
        cluster
            .ask_front(&RenameVolume {
                request: 1,
                from: "db".into(),
                to: "db-old".into(),
                seen: Default::default(),
                force: Default::default(),
            })
            .unwrap();
    });
    let is_created = create(&cluster, "db", 0);
    let is_old = cluster.volumes().iter().any(|volume| volume.info.name == "db" && volume.info.id == old);
    assert!(!(is_created && is_old), "an old volume is handed out as new");
}

#[test]
fn a_creation_that_its_cell_refuses_holds_up_no_other_change() {
    let cluster = two_cells();
    assert!(create(&cluster, "db", 0));
    cluster.process(Directory(0)).crash();
    let permit = cluster
        .ask(&GetVolumeList { cell: CellId(0), directory: Default::default(), since: Default::default() })
        .unwrap()
        .permit;
    let too_wide = CreateVolumes { policy: copies(3), ..creation(&cluster, "wide", 0) };
    cluster.destroy(0);
    cluster.forget(0);
    let create = vec![too_wide, creation(&cluster, "narrow", 0)];
    let rename = vec![RenameVolume {
        request: 1,
        from: "db".into(),
        to: "b".into(),
        seen: Default::default(),
        force: Default::default(),
    }];
    let refusal = cluster.ask(&ChangeVolumes { create, rename, ..ChangeVolumes::empty(permit) }).unwrap_err();
    assert_eq!(refusal.code, ErrorCode::TooFewFailureDomains, "{refusal}");
    assert_eq!(cluster.ask(&ListNames), ["b", "narrow"]);
}

#[test]
fn a_creation_that_its_cell_refuses_does_not_stop_the_time_of_deleted_volumes() {
    let cluster = Cluster::new(1, Shape { cells: 2, keep_deleted: 60 * SECOND, ..Shape::roomy(8) });
    assert!(create(&cluster, "old", 1) && create(&cluster, "kept", 0));
    let wide = CreateVolumes { policy: copies(3), ..creation(&cluster, "wide", 0) };
    let directory = client_of(&cluster, Directory(0));
    cluster.world.host().spawn(async move { drop(directory.try_once(&wide, SECOND).await) });
    let has_name = |bytes: &[u8]| bytes.windows(4).any(|it| it == b"wide");
    cluster.wait("the creation to be recorded", async {
        while !cluster.stores[DIRECTORY]
            .image()
            .iter()
            .any(|(key, it)| has_name(key.as_ref()) || has_name(it))
        {
            cluster.world.host().sleep(Duration::from_micros(20)).await;
        }
    });
    cluster.process(Directory(0)).crash();
    cluster.destroy(0);
    cluster.forget(0);
    cluster.ensure_running(Directory(0));
    cluster.world.run_for(20 * SECOND);
    let kept = cluster.ask_cell(0, &ListVolumes)[0].info.id;
    begin_deletion(&cluster, &["old", "kept"], false);
    cluster.world.run_for(20 * SECOND);
    assert_eq!(cluster.ask_cell(1, &ListDeleted).len(), 1);
    let undelete = UndeleteVolume { request: 1, volume: kept, name: "kept".into() };
    cluster.ask_front(&undelete).unwrap();
    cluster.world.run_for(60 * SECOND);
    assert_eq!(cluster.ask_cell(0, &ListNames), ["kept"]);
    assert_eq!(cluster.ask_cell(1, &ListDeleted).len(), 0, "volumes that have outlived their time");
}

pub fn quota_of(volumes: u64) -> SetQuota {
    SetQuota { tenant: "blue".into(), quota: TenantQuota::new(Some(volumes), None) }
}

#[test]
fn a_quota_outlives_the_store_of_the_directory() {
    let cluster = two_cells();
    cluster.ask_front(&quota_of(1)).unwrap();
    assert!(create(&cluster, "first", 0) && !create(&cluster, "second", 0));
    cluster.process(Directory(0)).crash();
    cluster.stores[DIRECTORY].replace(Default::default());
    cluster.heal();
    cluster.world.run_for(10 * SECOND);
    assert!(!create(&cluster, "second", 0), "the quota has been lifted");
}

#[test]
fn a_quota_does_not_go_back_with_the_store_of_the_directory() {
    let cluster = two_cells();
    cluster.ask_front(&quota_of(10)).unwrap();
    let old = cluster.stores[DIRECTORY].image();
    cluster.ask_front(&quota_of(1)).unwrap();
    cluster.process(Directory(0)).crash();
    cluster.stores[DIRECTORY].replace(old);
    cluster.heal();
    assert_eq!(cluster.ask_front(&ListQuotas)["blue"], quota_of(1).quota);
}

#[test]
fn a_volume_that_grows_while_it_is_given_to_a_tenant_keeps_to_the_quota() {
    let cluster = two_cells();
    let quota = TenantQuota::new(None, Some(1 << 20));
    cluster.ask_front(&SetQuota { tenant: "blue".into(), quota }).unwrap();
    for nth in 0..40 {
        let name = format!("disk-{nth}");
        cluster.ask_front(&CreateVolumes { tenant: None, ..creation(&cluster, &name, 0) }).unwrap();
        let grow = GrowVolume { name: name.clone(), size_bytes: 1 << 30, seen: Default::default() };
        let give = SetTenant { name, tenant: Some("blue".into()), seen: Default::default() };
        let (directory, host) = (client_of(&cluster, Directory(0)), cluster.world.host());
        let grown = async {
            host.sleep(Duration::from_micros(250 * nth)).await;
            directory.call(&grow).await
        };
        let (grown, given) = cluster.wait("both", futures::future::join(grown, directory.call(&give)));
        assert_ne!(grown.is_ok(), given.is_ok(), "just one must succeed: {grown:?}, {given:?}");
    }
}

/// The network holds the call back until another volume has been given the room.
#[test]
fn a_growth_that_the_directory_has_given_up_on_exceeds_no_quota() {
    for nth in 0..40 {
        let cluster = two_cells();
        cluster.world.adjust(|conditions| conditions.retransmissions_back_off = true);
        let quota = TenantQuota::new(None, Some(3 << 20));
        cluster.ask_front(&SetQuota { tenant: "blue".into(), quota }).unwrap();
        assert!(create(&cluster, "a", 0) && create(&cluster, "b", 1));
        let grow =
            |name: &str| GrowVolume { name: name.into(), size_bytes: 2 << 20, seen: Default::default() };
        let (directory, late) = (client_of(&cluster, Directory(0)), grow("a"));
        cluster.world.host().spawn(async move { drop(directory.try_once(&late, 15 * SECOND).await) });
        cluster.world.run_for(Duration::from_micros(150 * nth));
        cluster.partition(Directory(0), Controller(0));
        cluster.world.run_for(15 * SECOND);
        let (directory, next) = (client_of(&cluster, Directory(0)), grow("b"));
        cluster.world.host().spawn(async move { drop(directory.try_once(&next, 15 * SECOND).await) });
        cluster.world.heal();
        cluster.world.run_for(30 * SECOND);
        let held: u64 = cluster.volumes().iter().map(|volume| volume.info.size_bytes).sum();
        assert!(held <= 3 << 20, "the quota has been exceeded");
    }
}

#[test]
fn a_cell_lets_a_tenant_s_volume_grow_only_through_the_directory() {
    let cluster = two_cells();
    assert!(create(&cluster, "db", 0));
    let grow = GrowVolume { name: "db".into(), size_bytes: 1 << 30, seen: Default::default() };
    assert_eq!(cluster.ask_cell(0, &grow).unwrap_err().code, ErrorCode::WrongCell);
    cluster.ask_front(&grow).unwrap();
}

/// Runs the cell as a cluster of its own for a while, after which its names count as unchecked. Leaves the directory down.
fn stand_alone(cluster: &Cluster, cell: usize, meanwhile: impl FnOnce()) {
    [Controller(cell), Directory(0)].into_iter().for_each(|machine| cluster.process(machine).crash());
    let name = Controller(cell).to_string();
    let alone = cluster.world.start(&name);
    let config = weir_controller::Config::new(&name, &Controller(cell).address());
    let config = weir_controller::Config { cell: CellId(cell as u16), ..config };
    let running =
        weir_controller::run(alone.host(), config, cluster.stores[cell].connect(&alone.host(), &name));
    alone.spawn(async move { drop(running.await) });
    meanwhile();
    alone.crash();
    cluster.ensure_running(Controller(cell));
}

/// Tenant blue has had a quota of one volume since cell 0 stood alone.
fn two_cells_with_an_old_quota() -> Cluster {
    let cluster = two_cells();
    stand_alone(&cluster, 0, || cluster.ask(&quota_of(1)).unwrap());
    cluster.heal();
    cluster
}

#[test]
fn a_quota_from_before_a_cluster_became_a_cell_holds_in_every_cell() {
    let cluster = two_cells_with_an_old_quota();
    cluster.wait_until("the cell to take a volume", || create(&cluster, "first", 1));
    assert!(!create(&cluster, "second", 1), "the quota has been lifted");
}

#[test]
fn a_quota_from_before_a_cluster_became_a_cell_can_be_raised() {
    let cluster = two_cells_with_an_old_quota();
    cluster.ask_front(&quota_of(10)).unwrap();
    cluster.wait_until("the cell to take a volume", || create(&cluster, "first", 0));
    create(&cluster, "second", 0);
    assert_eq!(cluster.ask(&ListVolumes).len(), 2, "the old quota still applies");
}

#[test]
fn a_gateway_finds_volumes_once_the_order_of_the_cells_has_been_put_right() {
    let cluster = two_cells();
    assert!(create(&cluster, "db", 0));
    start_gateway_while_the_cells_are(&cluster, &[1, 0]);
    cluster.world.run_for(600 * SECOND);
    assert_eq!(opens(&cluster, "db"), Some(true), "whether the volume is opened");
}

#[test]
fn a_gateway_finds_the_volumes_of_a_cell_that_was_added_while_the_directory_is_down() {
    let cluster = two_cells();
    start_gateway_while_the_cells_are(&cluster, &[0]);
    assert!(create(&cluster, "db", 1));
    cluster.world.run_for(600 * SECOND);
    cluster.process(Directory(0)).crash();
    assert_eq!(opens(&cluster, "db"), Some(true), "whether the volume is opened");
}

#[test]
fn an_attachment_in_a_cell_that_has_just_been_added_is_not_refused_for_good() {
    for is_directory_up in [true, false] {
        let cluster = two_cells();
        let volumes = (0..).map(|nth| cluster.create_volume(&format!("v{nth}"), 64, copies(2), false));
        let volume = volumes.take(20).find(|it| cluster.report_on(it).info.id.cell == CellId(1)).unwrap();
        let orchestrator = cluster.orchestrator_in(1, &volume);
        let nqn = cluster
            .wait("an attachment", orchestrator.attach_over_nvme(&[0], AttachMode::Exclusive))
            .unwrap()[0]
            .nqn();
        start_gateway_while_the_cells_are(&cluster, &[0]);
        if !is_directory_up {
            cluster.process(Directory(0)).crash();
        }
        let refusal = nvme::unchecked(&cluster, 0, &nqn, nvme::patient()).err();
        assert!(matches!(refusal, None | Some(HostError::Failed(weir_nvme::Status::BUSY))), "{refusal:?}");
    }
}

#[test]
fn a_directory_that_has_lost_its_store_does_not_deny_the_volumes_of_a_cell_that_is_down() {
    let cluster = two_cells();
    assert!(create(&cluster, "db", 1));
    [Controller(1), Directory(0)].into_iter().for_each(|machine| cluster.process(machine).crash());
    cluster.stores[DIRECTORY].replace(Default::default());
    cluster.ensure_running(Directory(0));
    cluster.world.run_for(10 * SECOND);
    assert_ne!(opens(&cluster, "db"), Some(false), "the volume is denied");
    let gate = Gate::ALWAYS;
    let (directory, call) =
        (client_of(&cluster, Directory(0)), FindBearers { gate, names: vec!["db".into()] });
    let refusal = cluster.wait("an answer", directory.try_once(&call, 15 * SECOND)).unwrap().unwrap_err();
    assert_eq!(refusal.code, ErrorCode::CellUnavailable, "{refusal}");
    assert_eq!(
        cluster.world.try_block_on(15 * SECOND, directory.call(&ListNames)),
        None,
        "the list of names"
    );
}

#[test]
fn a_volume_whose_deletion_has_failed_is_served_while_the_directory_is_down() {
    let cluster = two_cells();
    assert!(create(&cluster, "a", 0) && create(&cluster, "b", 1));
    assert_eq!(opens(&cluster, "a"), Some(true));
    cluster.world.run_for(10 * SECOND);
    cluster.process(Controller(1)).pause();
    begin_deletion(&cluster, &["a", "b"], false);
    cluster.world.run_for(SECOND / 2);
    cluster.process(Directory(0)).crash();
    cluster.process(Controller(1)).resume();
    cluster.world.run_for(600 * SECOND);
    assert_eq!(volumes_named(&cluster, "a"), 1);
    assert_eq!(opens(&cluster, "a"), Some(true), "whether the volume is opened");
}

#[test]
fn a_client_waits_for_a_volume_that_is_marked_and_its_recorded_deletion_spares_it_once_it_has_been_served() {
    let cluster = two_cells();
    assert!(create(&cluster, "db", 1));
    assert_eq!(opens(&cluster, "db"), Some(true));
    cluster.world.run_for(10 * SECOND);
    cluster.process(Directory(0)).crash();
    let list = GetVolumeList { cell: CellId(1), directory: Default::default(), since: Default::default() };
    let permit = cluster.ask_cell(1, &list).unwrap().permit;
    let marking = MarkForDeletion { permit, names: vec!["db".into()] };
    assert_eq!(cluster.ask_cell(1, &marking), Ok(Marking::Done));
    let number = || cluster.ask_cell(1, &list).unwrap().requests.get().unwrap()[0];
    let (marked, permit) = (number(), cluster.ask_cell(1, &list).unwrap().permit);
    assert_eq!(opens(&cluster, "db"), None, "whether the marked volume is opened");

    cluster.world.run_for(120 * SECOND);
    assert_eq!(opens(&cluster, "db"), Some(true));
    let late = ChangeVolumes { delete: vec!["db".into()], ..ChangeVolumes::empty(permit) };
    assert!(cluster.ask_cell(1, &late).is_err());
    assert_ne!(number(), marked, "the number by which a recorded deletion would find it");
}

#[test]
fn a_gateway_keeps_to_its_cells_while_the_directory_has_them_in_the_wrong_order() {
    let cluster = two_cells();
    assert!(create(&cluster, "a", 0) && create(&cluster, "b", 1));
    assert_eq!(opens(&cluster, "a"), Some(true));
    cluster.process(Directory(0)).crash();
    start_directory(&cluster, Directory(0), &cluster.stores[DIRECTORY], &[1, 0]);
    cluster.world.run_for(100 * SECOND);
    assert_eq!(["a", "b"].map(|name| opens(&cluster, name)), [Some(true); 2]);
}

/// Asserts that cell 0 gets no volume `second`, that the refusal names another cell, and that all is well once that is back.
pub fn assert_creation_waits_for_another_cell(cluster: &Cluster) {
    let (directory, call) = (client_of(cluster, Directory(0)), creation(cluster, "second", 0));
    let refusal =
        cluster.wait("a refusal", directory.try_each(&call, 60 * SECOND)).ok().unwrap().unwrap_err();
    assert!(["cell 1", "cell 2"].iter().any(|cell| refusal.message.contains(cell)), "{refusal}");
    assert_eq!(opens(cluster, "first"), Some(true));
    assert_ne!(opens(cluster, "second"), Some(true));

    cluster.heal();
    assert!(create(cluster, "third", 0));
}

/// Of two cells, the one that answers cannot tell which names the other was given in its absence.
#[test]
fn after_a_failover_of_the_directory_no_name_is_given_until_the_other_of_two_cells_is_back() {
    let cluster = two_cells();
    assert!(create(&cluster, "first", 0));
    cluster.process(Controller(1)).crash();
    cluster.restart(Directory(0));
    cluster.world.run_for(60 * SECOND);
    assert_creation_waits_for_another_cell(&cluster);
}

/// Any name of a restored cell may have gone to the cell that is silent.
#[test]
fn a_restored_cell_opens_no_volume_until_the_directory_has_heard_the_other_and_says_so() {
    let cluster = two_cells();
    assert!(create(&cluster, "db", 0));
    cluster.stop_gateway(0);
    [Controller(0), Controller(1), Directory(0)].into_iter().for_each(|it| cluster.process(it).crash());
    cluster.restore_store_from_itself();
    [Controller(0), Directory(0), Gateway(0)].into_iter().for_each(|it| cluster.ensure_running(it));
    cluster.world.run_for(60 * SECOND);
    assert_eq!(opens(&cluster, "db"), None, "whether the volume is opened");
    assert!(warns_of(&cluster, 0, "directory"), "{:?}", cluster.status().warnings);

    cluster.heal();
    assert_eq!(opens(&cluster, "db"), Some(true));
}

/// The directory belongs to another cluster, whose cells had these addresses and a volume `db` too.
fn start_directory_of_another_cluster(cluster: &Cluster, machine: Machine) -> Rc<Controllers> {
    let (other, store) = (Cluster::new(2, cluster.shape.clone()), MemoryStore::default());
    assert!(create(&other, "db", 1));
    store.replace(other.stores[DIRECTORY].image());
    start_directory(cluster, machine, &store, &[0, 1]);
    cluster.world.run_for(30 * SECOND);
    client_of(cluster, machine)
}

#[test]
fn a_directory_deletes_renames_and_creates_nothing_in_another_cluster_at_its_cells_addresses() {
    let cluster = two_cells();
    assert!(create(&cluster, "db", 1) && create(&cluster, "web", 1));
    cluster.process(Directory(0)).crash();
    let stranger = start_directory_of_another_cluster(&cluster, Directory(1));

    let deletion = DeleteVolumes { names: vec!["db".into()], force: true, seen: Default::default() };
    let deleted = cluster.wait("an answer", stranger.try_once(&deletion, 15 * SECOND)).unwrap();
    let rename = RenameVolume {
        request: 1,
        from: "web".into(),
        to: "b".into(),
        seen: Default::default(),
        force: Default::default(),
    };
    let _refused = cluster.wait("an answer", stranger.try_once(&rename, 15 * SECOND));
    create_at(&cluster, Directory(1), "new", 1);
    assert_eq!(cluster.ask_cell(1, &ListNames), ["db", "web"]);
    assert!(deleted.unwrap_err().message.contains("another cluster"));
}

#[test]
fn a_directory_gives_away_no_volume_of_another_cluster_that_obeys_its_own_directory() {
    let cluster = two_cells();
    assert!(create(&cluster, "db", 1));
    let stranger = start_directory_of_another_cluster(&cluster, Directory(1));
    let call = SetTenant { name: "db".into(), tenant: None, seen: Default::default() };
    let _refused = cluster.wait("an answer", stranger.try_once(&call, 15 * SECOND));
    assert_eq!(cluster.volumes()[0].info.tenant.as_deref(), Some("blue"));
}

#[test]
fn a_gateway_serves_no_volume_of_another_cluster_at_the_addresses_that_its_directory_gives() {
    let cluster = two_cells();
    assert!(create(&cluster, "db", 1));
    [Gateway(0), Directory(0)].into_iter().for_each(|machine| cluster.process(machine).crash());
    start_directory_of_another_cluster(&cluster, Directory(0));
    cluster.ensure_running(Gateway(0));
    assert_eq!(opens(&cluster, "db"), None, "whether the other cluster's volume is opened");
}

#[test]
fn a_process_with_a_name_neither_leads_nor_copies_nor_overwrites_the_store_of_another_cluster() {
    let (cluster, store) = (two_cells(), MemoryStore::default());
    let start = |name: &str, machine: Machine| {
        let process = cluster.world.start(&machine.to_string());
        let host = process.host().in_cluster(Some(name.into()));
        let replica = Replica::new(&host, store.connect(&host, process.name()), machine.address());
        (host, replica)
    };
    let leads = |replica: &Replica| {
        cluster.world.try_block_on(60 * SECOND, replica.campaign(&mut BTreeMap::new())).is_some()
    };
    let ((their_host, theirs), (our_host, ours)) =
        (start("theirs", Directory(1)), start("ours", Directory(2)));
    assert!(leads(&theirs));
    assert!(!leads(&ours), "the other cluster's store is led");
    assert!(ours.not_ready_reason().unwrap().contains("belongs to cluster 'theirs'"));

    let nameless = cluster.world.start("nameless").host();
    let replica = Replica::new(&nameless, store.connect(&nameless, "nameless"), Directory(3).address());
    assert!(!leads(&replica), "a process without a name leads the store");

    let back_up = |host| cluster.wait("a backup", weir_metastore::backup(host, store.connect(host, "test")));
    assert!(back_up(&our_host).is_err() && back_up(&nameless).is_err());
    let backup = back_up(&their_host).unwrap().unwrap();
    let restore = |host| {
        let (store, backup) = (store.connect(host, "test"), backup.clone());
        cluster.wait(
            "a restore",
            weir_metastore::restore(host, store, backup, Overwrite::Anything, Duration::ZERO),
        )
    };
    assert!(restore(&our_host).is_err() && restore(&their_host).is_ok());
    assert!(!leads(&ours) && leads(&theirs));
}

#[test]
fn a_directory_takes_an_empty_store_for_a_cell_that_is_gone_and_then_the_cell_s_own_again() {
    run_cell_1_on_an_empty_store_for_a_while(two_cells());
}

#[test]
fn a_cell_that_is_gone_is_replaced_under_a_running_gateway_once_its_store_has_been_dismissed() {
    assert!(create(&with_cell_1_replaced(), "other", 0));
}

#[test]
#[should_panic(expected = "a running gateway does not serve the new cell")]
fn a_running_gateway_serves_the_volumes_of_a_cell_that_has_been_replaced() {
    let cluster = with_cell_1_replaced();
    (1..cluster.shape.nodes()).step_by(2).for_each(|node| cluster.destroy(node));
    cluster.heal();
    cluster.wait_until("a volume", || create(&cluster, "new", 1));
    cluster.world.run_for(60 * SECOND);
    let is_served = opens(&cluster, "new") == Some(true);
    cluster.restart(Machine::Gateway(0));
    cluster.wait_until("a restarted gateway to serve it", || opens(&cluster, "new") == Some(true));
    assert!(is_served, "a running gateway does not serve the new cell");
}

fn with_cell_1_replaced() -> Cluster {
    let cluster = two_cells();
    let volumes = ["a", "b"].map(|name| cluster.create_volume(name, 8, copies(2), false));
    let volume = volumes.iter().find(|it| cluster.report_on(it).info.id.cell == CellId(1)).unwrap();
    let guest = cluster.attach(volume, 0);
    guest.write(0..1);
    cluster.world.run_for(10 * SECOND);
    let nodes = (1..cluster.shape.nodes()).step_by(2).map(Machine::Node);
    nodes.chain([Controller(1), Directory(0)]).for_each(|machine| cluster.process(machine).crash());
    cluster.stores[1].replace(Default::default());
    cluster.ensure_running(Controller(1));
    cluster.world.run_for(10 * SECOND);
    cluster.ensure_running(Directory(0));
    assert!(!create(&cluster, "early", 0), "an empty store is believed against a gateway's word");

    let warnings =
        cluster.ask_cell(1, &GetStatus).warnings.iter().map(ToString::to_string).collect::<String>();
    let (_, advice) = warnings.split_once("`weir metadata dismiss ").expect("status shows a way out");
    let name = advice.split('`').next().unwrap().into();
    let gate = Gate::ALWAYS;
    assert_eq!(cluster.ask_cell(1, &DismissObjection { gate, name }), Ok(true));
    cluster.restart(Controller(1));
    cluster.world.run_for(30 * SECOND);
    drop(guest);
    cluster
}

fn run_cell_1_on_an_empty_store_for_a_while(cluster: Cluster) {
    assert!(create(&cluster, "db", 1));
    cluster.stop_gateway(0);
    let nodes = (1..cluster.shape.nodes()).step_by(2).map(Machine::Node);
    nodes.chain([Controller(1)]).for_each(|machine| cluster.process(machine).crash());
    let own = cluster.stores[1].image();
    cluster.stores[1].replace(Default::default());
    cluster.ensure_running(Controller(1));
    cluster.process(Directory(0)).crash();
    cluster.ensure_running(Directory(0));
    cluster.world.run_for(30 * SECOND);
    assert!(!create(&cluster, "db", 0), "the name of a volume that will be back has been given out again");
    let dismissal = DismissObjection { gate: Gate::ALWAYS, name: "former-cell-1".into() };
    assert_eq!(cluster.ask_cell(1, &dismissal), Ok(true));
    cluster.wait_until("a name to be given", || create(&cluster, "other", 0));

    cluster.process(Controller(1)).crash();
    cluster.stores[1].replace(own);
    cluster.heal();
    cluster.wait_until("the cell's names", || cluster.ask_front(&ListNames) == ["db", "other"]);
}

/// Cell 1 has lost its store and all memory of it. Only one of its nodes runs, which is blank.
fn leave_cell_1_one_blank_node(cluster: &Cluster) {
    cluster.world.run_for(30 * SECOND);
    cluster.destroy(1);
    cluster.erase_controllers_disks();
    cluster.black_out();
    cluster.stores[1].replace(Default::default());
    cluster.heal_but_for(&Vec::from_iter((3..cluster.shape.nodes()).step_by(2)));
    cluster.wait_until("the blank node to join", || cluster.ask_cell(1, &GetStatus).nodes.len() == 1);
    cluster.world.run_for(30 * SECOND);
}

#[test]
fn an_erased_cell_that_a_blank_node_has_joined_gives_up_no_name_and_is_recovered() {
    weir_sim::give_word_in_advance();
    let cluster = two_cells();
    assert!(create(&cluster, "a", 0) && create(&cluster, "b", 1));
    leave_cell_1_one_blank_node(&cluster);
    assert_eq!(opens(&cluster, "b"), None, "whether the volume is opened");
    assert_eq!(opens(&cluster, "a"), Some(true));
    cluster.heal();
    cluster.wait_until("the volume to be opened", || opens(&cluster, "b") == Some(true));
    assert_eq!(cluster.ask_front(&ListNames), ["a", "b"]);
}

#[test]
fn an_erased_cell_that_three_blank_nodes_have_joined_gives_up_no_name_and_is_recovered() {
    let cluster = Cluster::new(1, Shape { cells: 2, gateways: 1, ..Shape::roomy(20) });
    assert!(create(&cluster, "a", 0) && create(&cluster, "b", 1));
    cluster.world.run_for(30 * SECOND);
    let (nodes, rank_of) = ((1..20).step_by(2), |node| Some(label_on(&cluster, node)?.rank()));
    let best = nodes.clone().filter_map(rank_of).max();
    let (recorders, blank): (Vec<_>, Vec<_>) = nodes.partition(|&node| rank_of(node) == best);
    blank.iter().for_each(|&node| cluster.destroy(node));
    cluster.black_out();
    cluster.erase_controllers_disks();
    cluster.stores[1].replace(Default::default());
    cluster.heal_but_for(&recorders);
    cluster.wait_until("the blank nodes to join", || cluster.ask_cell(1, &GetStatus).nodes.len() == 3);
    cluster.world.run_for(30 * SECOND);
    assert_eq!(opens(&cluster, "b"), None, "whether the volume is opened");
    assert!(!create(&cluster, "b", 0), "the name has been given out again");
    cluster.heal();
    cluster.wait_until("the volume to be opened", || opens(&cluster, "b") == Some(true));
    assert_eq!(cluster.ask_front(&ListNames), ["a", "b"]);
}

#[test]
fn a_new_cell_holds_up_no_other_while_its_nodes_join_and_takes_volumes_once_it_is_begun() {
    let cluster = Cluster::new(1, Shape { cells: 3, gateways: 1, ..Shape::roomy(12) });
    cluster.world.run_for(10 * SECOND);
    cluster.black_out();
    [2, 5, 8, 11].into_iter().for_each(|node| cluster.destroy(node));
    cluster.erase_controllers_disks();
    cluster.stores[2].replace(Default::default());
    cluster.heal_but_for(&[5, 8, 11]);
    cluster.world.run_for(30 * SECOND);
    assert!(create(&cluster, "a", 0));
    assert_eq!(opens(&cluster, "a"), Some(true));
    cluster.heal();
    cluster.world.run_for(30 * SECOND);
    // A creation that got no answer may yet be carried out, so the same one is repeated.
    let (directory, call) = (client_of(&cluster, Directory(0)), creation(&cluster, "b", 2));
    let is_created = || cluster.world.try_block_on(30 * SECOND, directory.call(&call)) == Some(Ok(()));
    assert!(!is_created(), "an erased store has passed for a new one");
    cluster.begin_cell(2);
    cluster.wait_until("the cell to take a volume", is_created);
    assert_eq!(opens(&cluster, "b"), Some(true));
    assert!(create(&cluster, "c", 2));
}

#[test]
fn a_directory_that_is_told_of_too_few_cells_gives_no_name_and_clears_no_restored_cell() {
    let cluster = two_cells();
    assert!(create(&cluster, "db", 0) && create(&cluster, "taken", 1));
    cluster.world.run_for(10 * SECOND);
    let backup = cluster.stores[0].image();
    begin_deletion(&cluster, &["db"], true);
    cluster.wait_until("the name to be free", || create(&cluster, "db", 1));
    cluster.stop_gateway(0);
    [Controller(0), Directory(0)].into_iter().for_each(|machine| cluster.process(machine).crash());
    cluster.stores[0].replace(backup);
    cluster.restore_store_from_itself();
    start_directory(&cluster, Directory(0), &MemoryStore::default(), &[0]);
    [Controller(0), Gateway(0)].into_iter().for_each(|machine| cluster.ensure_running(machine));
    cluster.world.run_for(30 * SECOND);
    assert_eq!(opens(&cluster, "db"), None, "whether the older volume of that name is opened");
    assert!(!create(&cluster, "taken", 0), "a name is given again");
}

#[test]
fn a_quota_that_another_directory_has_overtaken_is_not_confirmed() {
    let cluster = two_cells();
    cluster.ask_front(&quota_of(5)).unwrap();
    cluster.world.run_for(10 * SECOND);
    (0..2).for_each(|cell| cluster.partition(Directory(0), Controller(cell)));
    let second = start_directory(&cluster, Directory(1), &MemoryStore::default(), &[0, 1]);
    cluster.world.run_for(20 * SECOND);
    cluster.wait("the quota", client_of(&cluster, Directory(1)).call(&quota_of(10))).unwrap();
    second.crash();
    cluster.world.run_for(10 * SECOND);

    let (directory, call) = (client_of(&cluster, Directory(0)), quota_of(1));
    let mut answer = pin!(directory.try_once(&call, 15 * SECOND));
    assert!(cluster.world.try_block_on(SECOND / 10, &mut answer).is_none());
    cluster.heal();
    cluster.wait("an answer", answer).unwrap().or_else(|_| cluster.ask_front(&call)).unwrap();
    assert_eq!(cluster.ask_front(&ListQuotas)["blue"], call.quota, "the quota that was confirmed");
}

again_at_a_word! {
    an_erased_cell_that_a_blank_node_has_joined_gives_up_no_name_and_is_recovered,
}
