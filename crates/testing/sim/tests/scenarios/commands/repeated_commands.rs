//! A command whose answer is lost is repeated. The repeat must leave alone a volume that has been given the name since.

use std::num::NonZeroU64;

use futures::future::join;
use weir_commands::names::{ListDeleted, RenameVolume, UndeleteVolume};
use weir_commands::seen::{Bearer, FindBearers, Seen};
use weir_commands::snapshots::{
    CloneSnapshot, CreateSnapshots, Creation, FindSnapshots, FlattenVolume, RollBack, RollbackTarget,
};
use weir_commands::tenants::SetTenant;
use weir_commands::volumes::{CapVolume, ChangePolicy, CreateVolumes, DeleteVolumes, GrowVolume};
use weir_core::Policy;
use weir_core::compat::{Added, Gate};
use weir_rpc::Link;
use weir_sim::{Cluster, Machine, Shape};
use weir_wire::types::VolumeInfo;
use weir_wire::types::usage::Caps;
use weir_wire::{AdminError, ErrorCode};

use crate::replicated;

fn gate() -> Gate<9> {
    Gate::ALWAYS
}

/// Returns a cluster with the volumes "db" and "restored".
fn two_volumes(cells: usize) -> Cluster {
    let cluster = Cluster::new(1, Shape { cells, ..Shape::roomy(4 * cells) });
    for name in ["db", "restored"] {
        cluster.create_volume(name, 64, Policy::new(3, None).unwrap(), false);
    }
    cluster
}

fn info(cluster: &Cluster, name: &str) -> VolumeInfo {
    cluster.volumes().into_iter().map(|volume| volume.info).find(|info| info.name == name).expect(name)
}

fn see(cluster: &Cluster, name: &str) -> Seen {
    Added::new(gate(), cluster.ask_front(&FindBearers { gate: gate(), names: vec![name.into()] }).unwrap())
}

fn rename(cluster: &Cluster, request: u64, from: &str, to: &str) -> RenameVolume {
    let call = RenameVolume {
        request,
        from: from.into(),
        to: to.into(),
        seen: see(cluster, from),
        force: Default::default(),
    };
    cluster.ask_front(&call).unwrap();
    call
}

#[test]
fn a_repeated_rename_leaves_alone_the_volume_that_has_the_old_name_now() {
    for cluster in [1, 2].map(two_volumes) {
        let restored = info(&cluster, "restored").id;
        let first = rename(&cluster, 1, "db", "old");
        rename(&cluster, 2, "restored", "db");
        assert_eq!(cluster.ask_front(&first), Ok(()), "a repeat finds its own work done");
        rename(&cluster, 3, "old", "archive");

        assert!(cluster.ask_front(&first).is_err());
        assert_eq!(info(&cluster, "db").id, restored);
    }
}

#[test]
fn a_repeated_deletion_leaves_alone_the_volume_that_has_the_name_now() {
    for (cells, force) in [(1, false), (1, true), (2, false), (2, true)] {
        let cluster = two_volumes(cells);
        let restored = info(&cluster, "restored").id;
        let delete = DeleteVolumes { names: vec!["db".into()], force, seen: see(&cluster, "db") };
        cluster.ask_front(&delete).unwrap();
        rename(&cluster, 1, "restored", "db");

        assert!(cluster.ask_front(&delete).is_err());
        assert_eq!(info(&cluster, "db").id, restored);
    }
}

#[test]
fn a_late_repeat_does_not_give_a_name_again_that_has_been_freed_since() {
    for cells in [1, 2] {
        let keep_deleted = 3600 * crate::SECOND;
        let cluster = Cluster::new(1, Shape { cells, keep_deleted, ..Shape::roomy(4 * cells) });
        let create = CreateVolumes {
            request: 1,
            names: vec!["db".into()],
            size_bytes: 1 << 20,
            policy: Policy::new(3, None).unwrap(),
            shared: false,
            tenant: None,
            cell: None,
            stays_uncompressed: Added::default(),
            flash: Added::default(),
            filled_by: Added::default(),
        };
        cluster.ask_front(&create).unwrap();
        let cell = usize::from(info(&cluster, "db").id.cell.0);
        let (names, seen) = (vec!["db@a".into()], Seen::default());
        let take = CreateSnapshots { request: 2, names, together: false, unix_seconds: 0, seen };
        cluster.wait_until("a snapshot", || cluster.ask_cell(cell, &take) == Ok(Creation::Done));
        let away = rename(&cluster, 3, "db", "old");
        rename(&cluster, 4, "old", "db");
        let (snapshot, names, seen) = ("db@a".into(), vec!["clone".into()], Seen::default());
        let clone = CloneSnapshot {
            request: 5,
            snapshot,
            names,
            shared: false,
            tenant: None,
            seen,
            are_idle: Default::default(),
        };
        let delete = || {
            let call = DeleteVolumes { names: vec!["clone".into()], force: false, seen: Seen::default() };
            cluster.ask_front(&call).unwrap();
        };
        cluster.ask_front(&clone).unwrap();
        delete();
        let volume = cluster.ask_cell(cell, &ListDeleted)[0].info.id;
        let undelete = UndeleteVolume { request: 6, volume, name: "clone".into() };
        cluster.ask_front(&undelete).unwrap();
        delete();
        assert!(cluster.ask_front(&away).is_err(), "the volume is renamed again");
        rename(&cluster, 7, "db", "archive");
        let clone = CloneSnapshot { snapshot: "archive@a".into(), ..clone };

        for _ in 0..2 {
            let answers =
                [cluster.ask_front(&create), cluster.ask_front(&clone), cluster.ask_front(&undelete)];
            assert_eq!(answers.map(|it| it.map_err(|why| why.code)), [Err(ErrorCode::VolumeChanged); 3]);
            assert_eq!(Vec::from_iter(cluster.volumes().into_iter().map(|it| it.info.name)), ["archive"]);
            cluster.black_out();
            cluster.heal();
            cluster.world.run_for(20 * crate::SECOND);
        }
        cluster.ask_front(&CreateVolumes { request: 8, ..create }).unwrap();
    }
}

#[test]
fn no_command_acts_on_a_volume_that_has_been_given_the_name_since_it_looked() {
    for cluster in [1, 2].map(two_volumes) {
        let cell_of = |name| usize::from(info(&cluster, name).id.cell.0);
        for (request, volume) in [(1, "db"), (2, "restored")] {
            let (names, seen) = (vec![format!("{volume}@a")], Seen::default());
            let take = CreateSnapshots { request, names, together: false, unix_seconds: 0, seen };
            cluster
                .wait_until("a snapshot", || cluster.ask_cell(cell_of(volume), &take) == Ok(Creation::Done));
        }
        let snapshot = cluster.ask_cell(cell_of("db"), &FindSnapshots { names: vec!["db@a".into()] });
        let [volume, snapshot] = [info(&cluster, "db").id, snapshot.unwrap()[0].info.id];
        let seen = |id| Added::new(gate(), vec![Bearer::Volume(id)]);
        rename(&cluster, 3, "db", "old");
        rename(&cluster, 4, "restored", "db");

        let (cell, name, tenant) = (cell_of("db"), || "db".to_owned(), || Some("red".to_owned()));
        let caps = Caps::new(NonZeroU64::new(1), None);
        let policy = Policy::new(2, None).unwrap();
        let names = vec!["db@b".into()];
        let take =
            CreateSnapshots { request: 5, names, together: false, unix_seconds: 0, seen: seen(volume) };
        let clone = CloneSnapshot {
            request: 6,
            snapshot: "db@a".into(),
            names: vec!["clone".into()],
            shared: false,
            tenant: tenant(),
            seen: seen(snapshot),
            are_idle: Default::default(),
        };
        let answers = [
            cluster.ask_front(&GrowVolume { name: name(), size_bytes: 1 << 30, seen: seen(volume) }),
            cluster.ask_front(&SetTenant { name: name(), tenant: tenant(), seen: seen(volume) }),
            cluster.ask_front(&clone),
            cluster.ask_cell(cell, &CapVolume { name: name(), caps, seen: seen(volume) }),
            cluster.ask_cell(cell, &ChangePolicy { name: name(), policy, seen: seen(volume) }),
            cluster.ask_cell(cell, &FlattenVolume { name: name(), cancel: false, seen: seen(volume) }),
            cluster.ask_cell(cell, &take).map(drop),
        ];
        let is_refused = |answer: &Result<(), AdminError>| {
            answer.as_ref().is_err_and(|why| why.code == ErrorCode::VolumeChanged)
        };
        assert!(answers.iter().all(is_refused), "{answers:?}");
    }
}

/// Both calls wait for the gateways' lists of clients.
#[test]
fn a_deletion_that_a_rollback_overtakes_is_not_reported_as_done() {
    for seed in 0..8 {
        let cluster = Cluster::new(seed, Shape::roomy(4));
        let volume = replicated(&cluster, 3, 8);
        let snapshot = cluster.report_on_snapshot(&cluster.snapshot(&volume, "old"));
        let targets = vec![RollbackTarget { volume: snapshot.volume, snapshot: snapshot.info.id }];
        let deletion =
            DeleteVolumes { names: vec!["disk".into()], force: false, seen: see(&cluster, "disk") };
        let link = Link::new(&cluster.world.host(), &Machine::Controller(0).address());
        let calls = join(link.call(&RollBack { request: 1, targets }), link.call(&deletion));
        let (rolled_back, deleted) = cluster.wait("both answers", calls);
        assert_eq!(rolled_back.unwrap(), Ok(Ok(())));
        assert!(matches!(deleted, Ok(Ok(Err(_)))), "seed {seed}: {deleted:?}");
    }
}
