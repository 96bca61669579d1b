//! Commands that name the revisions which their caller has seen.

use std::pin::pin;

use weir_admin::Named;
use weir_commands::guarded::Revisions;

use super::desk::{Command, Desk};
use crate::SECOND;

fn as_seen_now(desk: &Desk, volume: &Named) -> Named {
    let seen = desk.cluster.wait("the volume", desk.client.volume(volume)).unwrap();
    let (attachments, settings) = (Some(seen.attachments_revision), Some(seen.settings_revision));
    Named { revisions: Revisions { attachments, settings }, ..volume.clone() }
}

#[test]
fn a_growth_or_a_snapshot_that_is_held_up_does_not_land_after_a_change_that_calls_it_off() {
    for desk in [1, 2].map(Desk::new) {
        for command in [Command::Grow, Command::Snapshot] {
            for later in [Command::Detach, Command::CapOperations] {
                for nth in 0.. {
                    let volume = desk.new_volume();
                    let guarded = as_seen_now(&desk, &volume);
                    let mut held = pin!(command.settle(&desk.client, &guarded));
                    if !desk.interrupt(nth, held.as_mut()) {
                        desk.take_result(&volume);
                        break;
                    }
                    desk.settle(later, &volume).unwrap();
                    let called_off = desk.result(&volume);
                    let _either_way = desk.cluster.wait("the rest of the command", held);
                    assert_eq!(desk.take_result(&volume), called_off, "{command:?}, call {nth}, {later:?}");
                }
            }
        }
    }
}

#[test]
fn a_detach_calls_off_a_snapshot_that_waits_for_its_gateway() {
    let desk = Desk::new(1);
    let volume = desk.new_volume();
    let guarded = as_seen_now(&desk, &volume);
    let gateways =
        || (0..desk.cluster.shape.gateways).map(|nth| desk.cluster.process(weir_sim::Machine::Gateway(nth)));
    gateways().for_each(|it| it.pause());
    let mut held = pin!(Command::Snapshot.settle(&desk.client, &guarded));
    assert!(desk.cluster.wait("a second", desk.client.host().timeout(SECOND, held.as_mut())).is_err());
    desk.cluster.wait("a detach", desk.client.end_attachment(&volume, "none", None, false)).unwrap();
    let called_off = desk.result(&volume);
    gateways().for_each(|it| it.resume());
    assert!(desk.cluster.wait("the rest of the command", held).is_err());
    desk.cluster.world.run_for(10 * SECOND);
    assert_eq!(desk.result(&volume), called_off);
    desk.settle(Command::Snapshot, &as_seen_now(&desk, &volume)).unwrap();
}

#[test]
fn a_growth_and_a_snapshot_can_be_repeated_with_the_same_guards() {
    for desk in [1, 2].map(Desk::new) {
        for command in [Command::Grow, Command::Snapshot] {
            let volume = desk.new_volume();
            let guarded = as_seen_now(&desk, &volume);
            assert_eq!([(); 2].map(|()| desk.settle(command, &guarded)), [Ok(()), Ok(())], "{command:?}");
        }
    }
}

fn give_a_snapshot_up_before(later: Command) {
    let desk = Desk::new(1);
    let volume = desk.new_volume();
    let gateways =
        || (0..desk.cluster.shape.gateways).map(|nth| desk.cluster.process(weir_sim::Machine::Gateway(nth)));
    gateways().for_each(|it| it.pause());
    let given_up = desk.client.host().timeout(SECOND / 5, Command::Snapshot.settle(&desk.client, &volume));
    assert!(desk.cluster.wait("a moment", given_up).is_err());
    desk.settle(later, &volume).unwrap();
    let called_off = desk.result(&volume);
    gateways().for_each(|it| it.resume());
    desk.cluster.world.run_for(10 * SECOND);
    assert_eq!(desk.result(&volume), called_off, "the snapshot has been taken");
}

#[test]
fn a_snapshot_that_was_given_up_is_not_begun_again_after_a_change_has_cancelled_it() {
    [Command::CapOperations, Command::Policy].into_iter().for_each(give_a_snapshot_up_before);
}

#[test]
fn a_snapshot_that_was_given_up_is_not_taken_after_any_other_change() {
    use Command::*;
    [Reserve, Grow, Migrate, ForceAttach, Detach, Create].into_iter().for_each(give_a_snapshot_up_before);
}
