//! Requests as an API server passes them on, for callers whose hang-ups never arrive.

use std::rc::Rc;

use futures::future::join_all;
use weir_admin::ensure::WantedClone;
use weir_admin::{Client, Named};
use weir_commands::turns::Subjects;
use weir_commands::volumes::AttachMode;
use weir_sim::Machine;
use weir_wire::{AdminError, ErrorCode};

use super::desk::{COMMANDS, Command, Desk, MIB, attaching};
use crate::SECOND;

fn about(name: &str) -> Subjects {
    Subjects { name: Some(name.into()), ..Subjects::default() }
}

/// Asks for what the `late` command would undo. That often finds nothing to do.
fn contradict(desk: &Desk, late: Command, volume: &Named, through_api: bool) -> Result<(), AdminError> {
    let server = desk.server();
    let subject = Named::from(late.subjects(&volume.name).name.unwrap());
    let later = async {
        match late {
            Command::Create | Command::Clone => server.ensure_deleted(&subject, false, false, false).await,
            Command::Snapshot => server.ensure_snapshot_deleted(&subject, false).await,
            _ => server.ensure_attachment(attaching(volume, "first", AttachMode::Exclusive)).await.map(drop),
        }
    };
    match through_api {
        true => {
            let request = server.in_turn(desk.tag(), about(&subject.name), || true, Box::pin(later));
            desk.cluster.wait("a later request", request).outcome
        }
        false => desk.cluster.wait("a later command", server.changing(later)),
    }
}

/// The server stands still at each of its waits in turn, with its last call held up, and then goes on to the end.
fn stop_each_request_everywhere(cells: usize, through_api: bool) {
    let (mut wrong, mut stopped) = (Vec::new(), 0);
    for late in COMMANDS {
        let desk = Desk::new(cells);
        let (cluster, world) = (&desk.cluster, &desk.cluster.world);
        let far = world.start("far");
        for nth in 0.. {
            let volume = desk.new_volume();
            let server = Rc::new(Client::at(&far.host(), &cluster.shape.front_addresses()));
            let mut request = Box::pin(late.request(&server, &volume, desk.tag()));
            if !desk.interrupt(nth, &mut request) {
                break;
            }
            let leaders = if cells == 1 { &["c0"][..] } else { &["c0", "c1", "d0"] };
            leaders.iter().for_each(|leader| world.partition_one_way("far", leader));
            let is_confirmed = contradict(&desk, late, &volume, through_api).is_ok();
            let result =
                || Vec::from_iter(desk.result(&volume).into_iter().filter(|it| !it.contains("@cloning-")));
            let before = result();
            world.heal();
            let outcome = cluster.wait("the late request", request);
            stopped += usize::from(outcome.is_err_and(|why| why.code == ErrorCode::PreconditionFailed));
            world.run_for(2 * SECOND);
            let after = result();
            if is_confirmed && after != before {
                wrong.push(format!("{late:?} at wait {nth}: {before:?} became {after:?}"));
            }
            desk.take_result(&volume);
        }
    }
    assert!(wrong.is_empty(), "{}", wrong.join("\n"));
    assert!(stopped > COMMANDS.len());
}

#[test]
fn no_request_lands_after_a_later_request_in_one_cell() {
    stop_each_request_everywhere(1, true);
}

#[test]
fn no_request_lands_after_a_later_request_in_two_cells() {
    stop_each_request_everywhere(2, true);
}

#[test]
fn no_request_lands_after_a_later_command_in_one_cell() {
    stop_each_request_everywhere(1, false);
}

#[test]
fn no_request_lands_after_a_later_command_in_two_cells() {
    stop_each_request_everywhere(2, false);
}

#[test]
fn no_request_outdates_its_own_turn_or_the_tag_of_another_volume() {
    for desk in [1, 2].map(Desk::new) {
        let (server, volumes) = (desk.server(), COMMANDS.map(|_| desk.new_volume()));
        desk.settle(
            Command::Detach,
            &volumes[COMMANDS.iter().position(|&it| it == Command::Tenant).unwrap()],
        )
        .unwrap();
        let tag = desk.tag();
        let requests =
            COMMANDS.iter().zip(&volumes).map(|(command, volume)| command.request(&server, volume, tag));
        assert_eq!(desk.cluster.wait("all requests", join_all(requests)), COMMANDS.map(|_| Ok(())));
    }
}

#[test]
fn many_clones_of_one_source_are_made_at_once_with_one_tag() {
    for (desk, end) in
        [(1, ""), (1, "@now"), (2, ""), (2, "@now")].map(|(cells, end)| (Desk::new(cells), end))
    {
        let (server, volume) = (desk.server(), desk.new_volume());
        desk.settle(Command::Snapshot, &volume).unwrap();
        let (source, tag) = (format!("{}{end}", volume.name), desk.tag());
        let clone = async |nth| {
            let name = format!("clone-{nth}");
            let subjects = Subjects { source: Some(source.clone()), ..about(&name) };
            let wanted = WantedClone {
                name,
                source: source.clone(),
                size_bytes: Some(2 * MIB),
                shared: false,
                tenant: None,
                is_idle: false,
            };
            server.in_turn(tag, subjects, || true, server.ensure_clone(wanted, 0)).await.outcome.map(drop)
        };
        assert_eq!(desk.cluster.wait("the clones", join_all((0..20).map(clone))), vec![Ok(()); 20]);
        assert_eq!(desk.cluster.wait("a list", desk.client.list_snapshots(&[], 0)).unwrap().items.len(), 1);
    }
}

#[test]
fn of_many_callers_that_change_one_volume_one_wins_each_round() {
    const CALLERS: usize = 12;
    for desk in [1, 2].map(Desk::new) {
        let (server, volume, first_tag) = (desk.server(), desk.new_volume(), desk.tag());
        let take = async |nth| {
            let (mut tag, own) = (first_tag, format!("s{nth}"));
            for _ in 0..2 * CALLERS {
                let subjects = about(&format!("{}@{own}", volume.name));
                let answer =
                    server.in_turn(tag, subjects, || true, server.ensure_snapshot(&volume, &own, 0)).await;
                let Err(why) = answer.outcome else { return true };
                assert!(why.code == ErrorCode::PreconditionFailed && !why.class.may_have_changed(), "{why}");
                tag = answer.tag.unwrap();
            }
            false
        };
        assert_eq!(desk.cluster.wait("the snapshots", join_all((0..CALLERS).map(take))), [true; CALLERS]);
    }
}

#[test]
fn a_tag_that_was_shown_during_a_change_or_in_another_term_is_outdated() {
    let desk = Desk::new(1);
    let (cluster, server, volume) = (&desk.cluster, desk.server(), desk.new_volume());
    let is_outdated = |tag| {
        let outcome = cluster.wait("a request", Command::Grow.request(&server, &volume, tag));
        outcome.is_err_and(|why| why.code == ErrorCode::PreconditionFailed)
    };

    let subjects = about(&volume.name);
    let first = server.in_turn(desk.tag(), subjects.clone(), || true, desk.client.tag(&subjects));
    assert!(is_outdated(cluster.wait("a look", first).outcome.unwrap()));

    let tag = desk.tag();
    cluster.restart(Machine::Controller(0));
    assert!(is_outdated(tag));
    assert!(!is_outdated(desk.tag()));
}

#[test]
fn the_repeat_of_a_snapshot_that_was_given_up_is_cut_anew() {
    let desk = Desk::new(1);
    let (cluster, volume) = (&desk.cluster, desk.new_volume());
    let gateways = || (0..cluster.shape.gateways).map(|nth| cluster.process(Machine::Gateway(nth)));
    gateways().for_each(|it| it.pause());
    assert!(cluster.world.try_block_on(SECOND / 5, Command::Snapshot.give(&desk.client, &volume)).is_none());
    gateways().for_each(|it| it.resume());
    cluster.world.run_for(2 * SECOND);
    assert!(!desk.result(&volume).concat().contains("@now"), "it is listed without a caller");

    desk.settle(Command::Grow, &volume).unwrap();
    let taken = cluster.wait("the repeat", desk.client.ensure_snapshot(&volume, "now", 0)).unwrap();
    assert!(taken.is_new && taken.it.size_bytes == 2 * MIB);
    cluster.world.run_for(15 * SECOND);
    let snapshots = cluster.status().snapshots;
    assert_eq!((snapshots.count, snapshots.hidden), (1, 0));
}
