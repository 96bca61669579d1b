//! Whole commands: interrupted at each of their waits, held up, and two at once.

use std::pin::pin;

use futures::future::join;
use weir_admin::volumes::Delete;
use weir_admin::{Client, Named};
use weir_commands::admin::DescribeVolume;
use weir_commands::turns::{Preface, Stamp};
use weir_commands::volumes::{AttachMode, DeleteVolumes};
use weir_core::CellId;
use weir_rpc::Link;
use weir_sim::{Cluster, Machine, Shape};
use weir_wire::{AdminError, ErrorCode};

use super::desk::{COMMANDS, Command, Desk, attaching, creation};
use crate::{MILLISECOND, SECOND, copies};

#[test]
fn a_command_that_is_interrupted_at_any_of_its_calls_is_finished_by_its_repeat() {
    let mut wrong = Vec::new();
    for (cells, command) in [1, 2].into_iter().flat_map(|cells| COMMANDS.map(|it| (cells, it))) {
        let desk = Desk::new(cells);
        let (_, expected) = desk.in_turn(&[command]);
        for nth in 0.. {
            let volume = desk.new_volume();
            let was_interrupted = desk.interrupt(nth, command.give(&desk.client, &volume));
            let outcome = desk.settle(command, &volume);
            desk.cluster.world.run_for(SECOND);
            let result = desk.take_result(&volume);
            if outcome.is_err() || result != expected {
                wrong.push(format!("{command:?} in {cells} cells, at wait {nth}: {outcome:?} {result:?}"));
            }
            if !was_interrupted {
                assert!(nth > 1);
                break;
            }
        }
    }
    assert!(wrong.is_empty(), "{}", wrong.join("\n"));
}

#[test]
fn two_commands_at_once_end_as_they_would_in_one_order_or_the_other() {
    let mut wrong = Vec::new();
    for desk in [1, 2].map(Desk::new) {
        for (one, other) in
            (0..COMMANDS.len()).flat_map(|nth| COMMANDS[..nth].iter().map(move |&it| (it, COMMANDS[nth])))
        {
            let (forwards, mut backwards) = (desk.in_turn(&[one, other]), desk.in_turn(&[other, one]));
            backwards.0.reverse();
            let volume = desk.new_volume();
            let both = join(one.settle(&desk.client, &volume), other.settle(&desk.client, &volume));
            let outcomes = desk.cluster.wait("two commands", both);
            let mut result = desk.take_result(&volume);
            // The controller deletes this later.
            result.retain(|line| !line.contains("-renamed@cloning-"));
            let explains = |(were_done, expected): (Vec<bool>, Vec<String>)| {
                let is_told = |(outcome, was_done): (&Result<(), AdminError>, bool)| {
                    outcome
                        .as_ref()
                        .map_or_else(|why| !was_done || why.class.may_have_changed(), |()| was_done)
                };
                result == expected && [&outcomes.0, &outcomes.1].into_iter().zip(were_done).all(is_told)
            };
            if !explains(forwards) && !explains(backwards) {
                wrong.push(format!(
                    "{one:?} and {other:?} in {} cells: {outcomes:?} {result:?}",
                    desk.cluster.shape.cells
                ));
            }
        }
    }
    assert!(wrong.is_empty(), "{}", wrong.join("\n"));
}

#[test]
fn a_deletion_with_a_purge_in_several_cells_does_all_or_nothing() {
    for (force, directory_crashes) in [(false, false), (false, true), (true, false), (true, true)] {
        let desk = Desk::new(2);
        for nth in 0.. {
            let create = |cell| desk.client.ensure_volume(creation(format!("v{cell}"), Some(CellId(cell))));
            let volumes = [0, 1].map(|cell| desk.cluster.wait("a volume", create(cell)).unwrap().it.named());
            let delete = Delete { volumes: volumes.to_vec(), force, purge: true };
            if !desk.interrupt(nth, desk.client.delete_volumes(delete)) {
                break;
            }
            if directory_crashes {
                desk.cluster.world.partition("d0", "c1");
                desk.cluster.world.run_for(2 * SECOND);
                desk.cluster.restart(Machine::Directory(0));
                desk.cluster.heal();
                desk.cluster.world.run_for(5 * SECOND);
            }
            desk.cluster.world.run_for(SECOND);
            let left = desk.take_result(&volumes[0]);
            assert!(left.len() != 1 && !left.concat().contains("is kept"), "it has stopped halfway");
        }
    }
}

#[test]
fn no_attach_is_confirmed_while_a_forced_deletion_has_yet_to_reach_the_cell() {
    let Desk { cluster, client } = Desk::new(2);
    let made = cluster.wait("a volume", client.ensure_volume(creation("v".into(), Some(CellId(1)))));
    let volume = made.unwrap().it.named();
    cluster.world.partition("d0", "c1");
    let delete = Delete { volumes: vec![volume.clone()], force: true, purge: false };
    assert!(cluster.world.try_block_on(3 * SECOND, client.delete_volumes(delete)).is_none());
    let attached = cluster.wait("an answer", Command::ForceAttach.give(&client, &volume));
    assert_eq!(attached.map_err(|why| why.code), Err(ErrorCode::Busy));
    cluster.heal();
    let attached = cluster.wait("an answer", Command::ForceAttach.settle(&client, &volume));
    assert_eq!(attached.map_err(|why| why.code), Err(ErrorCode::NoSuchVolume));
}

/// Another client gives the `late` command, and the network holds up one of its calls until it has given up and the `later` work
/// is done. Returns the waits at which that changes the result.
fn harm_done_by(late: Command, later: impl Fn(&Desk, &Named)) -> Vec<usize> {
    let (desk, mut harmful) = (Desk::new(1), Vec::new());
    let (world, volume) = (&desk.cluster.world, desk.new_volume());
    later(&desk, &volume);
    let (expected, far) = (desk.take_result(&volume), world.start("far"));
    for nth in 0.. {
        let (volume, client) =
            (desk.new_volume(), Client::at(&far.host(), &desk.cluster.shape.front_addresses()));
        let mut command = Box::pin(late.give(&client, &volume));
        if !desk.interrupt(nth, &mut command) {
            break;
        }
        world.partition_one_way("far", "c0");
        world.try_block_on(SECOND / 10, command);
        later(&desk, &volume);
        world.heal();
        world.run_for(5 * SECOND);
        harmful.extend((desk.take_result(&volume) != expected).then_some(nth));
    }
    harmful
}

#[test]
fn a_change_of_a_setting_that_is_held_up_undoes_no_later_one() {
    let put_back = |Desk { cluster, client }: &Desk, volume: &Named| {
        cluster.wait("a policy", client.change_policy(volume, Some(3), Some("none"), None)).unwrap();
        cluster.wait("a reservation", client.reserve_space(volume, 0)).unwrap();
        cluster.wait("a tenant", client.set_tenant(volume, None)).unwrap();
    };
    let detach_and_put_back = |desk: &Desk, volume: &Named| {
        desk.settle(Command::Detach, volume).unwrap();
        put_back(desk, volume);
    };
    let harm = [Command::Policy, Command::Reserve, Command::Tenant]
        .map(|late| harm_done_by(late, detach_and_put_back));
    assert!(harm.iter().all(Vec::is_empty), "{harm:?}");
}

#[test]
fn a_forced_deletion_without_a_revision_that_is_held_up_spares_a_volume_that_has_been_attached_since() {
    let attach = |desk: &Desk, volume: &Named| {
        if desk.settle(Command::ForceAttach, volume).is_ok() {
            desk.cluster.world.heal();
            desk.cluster.world.run_for(5 * SECOND);
            assert!(!desk.cluster.volumes().is_empty(), "it has landed");
        }
    };
    harm_done_by(Command::Delete, attach);
}

/// Some of the later commands find nothing to do, and some are decided by a cell while the late one goes to the directory.
#[test]
fn no_command_that_has_been_given_up_lands_after_later_ones() {
    let mut wrong = Vec::new();
    for (cells, late) in [1, 2].into_iter().flat_map(|cells| COMMANDS.map(|it| (cells, it))) {
        let desk = Desk::new(cells);
        let Desk { cluster, client } = &desk;
        let (world, far) = (&cluster.world, cluster.world.start("far"));
        for nth in 0.. {
            let (volume, own) =
                (desk.new_volume(), Client::at(&far.host(), &cluster.shape.front_addresses()));
            let mut command = Box::pin(late.give(&own, &volume));
            if !desk.interrupt(nth, &mut command) {
                break;
            }
            let servers = if cells == 1 { &["c0"][..] } else { &["c0", "c1", "d0"] };
            servers.iter().for_each(|server| world.partition_one_way("far", server));
            world.try_block_on(MILLISECOND, command);
            let named = |end: &str| Named::from(format!("{}{end}", volume.name));
            let later = async {
                match late {
                    Command::Create => client.ensure_deleted(&named("-new"), false, false, false).await,
                    Command::Clone => client.ensure_deleted(&named("-clone"), false, false, false).await,
                    Command::Snapshot => client.ensure_snapshot_deleted(&named("@now"), false).await,
                    _ => {
                        let as_it_is = attaching(&volume, "first", AttachMode::Exclusive);
                        client.ensure_attachment(as_it_is).await.map(drop)
                    }
                }
            };
            let is_confirmed = cluster.wait("a later command", client.changing(later)).is_ok();
            let without_passing =
                |lines: Vec<String>| Vec::from_iter(lines.into_iter().filter(|it| !it.contains("@cloning-")));
            let before = without_passing(desk.result(&volume));
            world.heal();
            world.run_for(2 * SECOND);
            let after = without_passing(desk.take_result(&volume));
            if is_confirmed && after != before {
                wrong.push(format!("{late:?} in {cells} cells, at wait {nth}: {before:?} became {after:?}"));
            }
        }
    }
    assert!(wrong.is_empty(), "{}", wrong.join("\n"));
}

#[test]
fn a_change_that_arrives_much_later_or_in_another_term_does_not_land_even_if_no_other_has_come() {
    for (delay, fails_over) in [(6 * SECOND, false), (SECOND, true), (SECOND, false)] {
        let cluster = Cluster::new(0, Shape::roomy(4));
        cluster.create_volume("disk", 64, copies(3), false);
        let call = DeleteVolumes { names: vec!["disk".into()], force: true, seen: Default::default() };
        let send = |stamp| {
            let link = Link::new(&cluster.world.host(), &Machine::Controller(0).address());
            let answer = cluster.wait("an answer", link.call_with(&call, Preface::Change(stamp).payload()));
            Stamp::given_with(&answer.unwrap().1)
        };
        let stamp = send(None).expect("the first try has been carried out");
        if fails_over {
            cluster.restart(Machine::Controller(0));
        }
        cluster.world.run_for(delay);
        assert_eq!(cluster.volumes().len(), 1);
        send(Some(stamp));
        assert_eq!(cluster.volumes().is_empty(), delay == SECOND && !fails_over);
    }
}

#[test]
fn a_snapshot_that_is_given_up_while_it_is_being_taken_does_not_appear_after_its_deletion() {
    let desk = Desk::new(1);
    let (Desk { cluster, client }, volume) = (&desk, desk.new_volume());
    let gateways = || (0..cluster.shape.gateways).map(|nth| cluster.process(Machine::Gateway(nth)));
    gateways().for_each(|it| it.pause());
    assert!(cluster.world.try_block_on(SECOND / 10, Command::Snapshot.give(client, &volume)).is_none());
    let snapshot = Named::from(format!("{}@now", volume.name));
    let mut deletion = pin!(client.changing(client.ensure_snapshot_deleted(&snapshot, false)));
    let early = cluster.world.try_block_on(SECOND / 10, &mut deletion);
    gateways().for_each(|it| it.resume());
    early.unwrap_or_else(|| cluster.wait("the deletion", deletion)).unwrap();
    cluster.world.run_for(5 * SECOND);
    assert!(!desk.result(&volume).concat().contains("@now"));
}

#[test]
fn the_snapshot_of_a_clone_that_nobody_finishes_goes_by_itself() {
    let desk = Desk::new(1);
    let volume = desk.new_volume();
    let names = || {
        let listed = desk.cluster.wait("a list", desk.client.list_snapshots(&[], 0)).unwrap();
        Vec::from_iter(listed.items.into_iter().map(|it| it.name))
    };
    desk.cluster.wait("a snapshot", desk.client.ensure_snapshot(&volume, "cloning-by-hand", 0)).unwrap();
    let own = names();
    for nth in (0..).take_while(|_| names() == own) {
        assert!(desk.interrupt(nth, Command::Clone.give(&desk.client, &volume)));
        desk.cluster.world.run_for(5 * SECOND);
    }
    desk.cluster.world.run_for(300 * SECOND);
    assert_ne!(names(), own);
    desk.cluster.world.run_for(900 * SECOND);
    assert_eq!(names(), own);
}

#[test]
fn a_client_s_first_call_admits_that_a_deposed_leader_may_have_acted() {
    let cluster = Cluster::new(0, Shape { controllers: 2, ..Shape::roomy(4) });
    let host = cluster.world.host();
    cluster.create_volume("disk", 64, copies(3), false);
    let (addresses, call) = (cluster.shape.front_addresses(), DescribeVolume { name: "disk".into() });
    let leads =
        |address: &String| cluster.wait("an answer", Link::new(&host, address).call(&call)).unwrap().is_ok();
    let leader = Machine::Controller(addresses.iter().position(leads).unwrap());
    let deletion = DeleteVolumes { names: vec!["none".into()], force: false, seen: Default::default() };
    let order = async || Client::at(&host, &addresses).order(&deletion).await.unwrap_err();
    assert!(!cluster.wait("a refusal", order()).class.may_have_changed());

    // A client cannot tell this standby from a leader that has acted, and has been deposed before it could answer.
    cluster.world.partition("test", &leader.to_string());
    let mut refusal = pin!(order());
    assert!(cluster.world.try_block_on(3 * SECOND / 2, &mut refusal).is_none());
    cluster.heal();
    assert!(cluster.wait("a refusal", refusal).class.may_have_changed());
}

#[test]
fn a_rename_through_the_directory_does_not_call_off_a_forced_deletion_that_has_begun() {
    let desk = Desk::new(2);
    let Desk { cluster, client } = &desk;
    for is_guarded in [false, true] {
        let volume = desk.new_volume();
        // The snapshot gives it an owner, for which the deletion must wait.
        desk.settle(Command::Snapshot, &volume).unwrap();
        let seen = cluster.wait("a look", client.volume(&volume)).unwrap();
        let mut renamed = volume.clone();
        renamed.revisions.settings = is_guarded.then_some(seen.settings_revision);
        let gateways = || (0..cluster.shape.gateways).map(|nth| cluster.process(Machine::Gateway(nth)));
        gateways().for_each(|it| it.pause());
        let mut deletion = pin!(Command::Purge.give(client, &volume));
        assert!(cluster.world.try_block_on(SECOND / 5, &mut deletion).is_none());
        let mut both = pin!(join(deletion, Command::Rename.give(client, &renamed)));
        let early = cluster.world.try_block_on(SECOND / 2, &mut both);
        gateways().for_each(|it| it.resume());
        let (deletion, rename) = early.unwrap_or_else(|| cluster.wait("both commands", both));
        assert!(deletion.is_ok() && rename.is_err(), "{deletion:?} {rename:?}");
        assert!(desk.result(&volume).is_empty());
    }
}
