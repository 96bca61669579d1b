//! What a node does with disks that are not what it expects.

use weir_core::checksum;
use weir_core::compat::{UnknownFormat, VERSION};
use weir_device::LocalDisks;
use weir_node::{DiskError, StartError};
use weir_wire::types::disk::{DiskAction, DiskState, Tier};
use weir_world::Drive;

use crate::disks::{command, state_of};
use crate::rig::*;

/// Starts the node, which must refuse and leave its drives as they are.
pub fn refusal(rig: &Rig) -> DiskError {
    rig.process.crash();
    let contents = || rig.drives("").iter().map(|drive| drive.read(0, 1 << 19)).collect::<Vec<_>>();
    let (process, before) = (rig.world.start("node"), contents());
    let outcome =
        rig.world.block_on(weir_node::run(process.host(), rig.config.clone(), process.attach(&rig.drives)));
    assert!(contents() == before, "a drive was changed");
    process.crash();
    match outcome {
        Err(StartError::Disk(error)) => error,
        Err(other) => panic!("{other}"),
    }
}

fn emptied() -> Rig {
    let rig = Rig::small(1);
    rig.process.crash();
    rig.drives.wipe();
    rig
}

#[test]
fn disks_of_an_earlier_format_are_refused_even_if_others_may_be_formatted() {
    let mut rig = emptied();
    let mut label = [b"WEIRNODE".as_slice(), &3u32.to_le_bytes(), &[0; 496]].concat();
    label.extend(checksum(&label).to_le_bytes());
    rig.drives("").iter().for_each(|drive| drive.overwrite(0, &label.repeat(8)));
    rig.config.format_foreign = true;
    assert_eq!(refusal(&rig), DiskError::OtherFormat { path: "slow/spindle-0".into(), format: 3 });
}

/// Gives the next version to the last frame that the drive has, as if a later release had written it.
fn forge_later_frame(drive: &Drive) {
    const PAGE: usize = 4096;
    let bytes = drive.read(0, drive.size_bytes() as usize);
    // Only flash has a secret.
    let mark = if bytes[37..45] == [0; 8] { &bytes[20..28] } else { &bytes[37..45] };
    let at = bytes.chunks(PAGE).rposition(|page| page.starts_with(mark)).unwrap() * PAGE;
    let mut frame = bytes[at..at + PAGE].to_vec();
    let header_bytes = u32::from_le_bytes(frame[8..12].try_into().unwrap()) as usize;
    frame[48] = VERSION + 1;
    let header_checksum = checksum(&frame[48..48 + header_bytes]);
    frame[12..16].copy_from_slice(&header_checksum.to_le_bytes());
    let prefix_checksum = checksum(&frame[..20]);
    frame[20..24].copy_from_slice(&prefix_checksum.to_le_bytes());
    drive.overwrite(at as u64, &frame);
}

#[test]
fn one_frame_from_a_later_release_is_not_taken_for_damage_and_stops_the_start() {
    for tier in ["flash", "slow"] {
        let mut rig = Rig::small(1);
        rig.append(1, 10, 0..10).unwrap();
        rig.process.crash();
        forge_later_frame(&rig.drives(tier)[0]);
        rig.config.format_foreign = true;
        let error = refusal(&rig);
        let later = UnknownFormat::Later(VERSION + 1);
        assert!(matches!(error, DiskError::LaterRelease { why, .. } if why == later), "{error}");
    }
}

#[test]
fn a_new_node_formats_a_disk_that_holds_something_else_only_if_it_is_told_to() {
    let mut rig = emptied();
    rig.drives("slow")[1].overwrite(0x10040, b"_BHRfS_M");
    assert_eq!(refusal(&rig), DiskError::Foreign { path: "slow/spindle-1".into() });
    rig.config.format_foreign = true;
    rig.restart();
    rig.assert_is_empty();
}

#[test]
fn a_node_runs_without_a_disk_that_has_been_swapped_for_another_nodes_and_leaves_it_alone() {
    let (mut rig, other) = (Rig::small(1), Rig::small(2));
    rig.process.crash();
    let swapped: Drive = rig.drives("slow").remove(2);
    swapped.restore(&other.drives("slow")[2].image());
    let before = swapped.read(0, 1 << 20);
    rig.restart();
    (0..6).for_each(|piece| rig.put(piece, 10).unwrap());
    let disks = rig.next_heartbeat().disks.each;
    let state = &disks.iter().find(|disk| disk.path == "slow/spindle-2").unwrap().state;
    assert!(matches!(state, DiskState::Failed(why) if why.contains("another node")), "{state:?}");
    assert!(swapped.read(0, 1 << 20) == before);
}

#[test]
fn a_disk_that_has_shrunk_is_refused_and_one_that_has_grown_is_used_as_before() {
    let mut rig = Rig::small(1);
    (0..3).for_each(|piece| rig.put(piece, 1).unwrap());
    let (usable_bytes, spindle) = (rig.next_heartbeat().profile.usable_bytes, rig.drives("slow").remove(0));
    rig.process.crash();
    rig.drives.insert("slow/spindle-0", spindle.size_bytes() / 2).restore(&spindle.image());
    rig.restart();
    assert!(
        matches!(state_of(&rig, "slow/spindle-0"), DiskState::Failed(why) if why.contains("has fewer now"))
    );
    assert!(rig.drives("slow")[0].image() == spindle.image());
    rig.process.crash();

    rig.drives.insert("slow/spindle-0", spindle.size_bytes() * 2).restore(&spindle.image());
    rig.restart();
    assert_eq!(rig.next_heartbeat().profile.usable_bytes, usable_bytes);
    (0..3).for_each(|piece| rig.read(piece, 0..1).unwrap());
}

#[test]
fn disks_may_come_back_at_each_others_paths() {
    let mut rig = Rig::small(1);
    (0..6).for_each(|piece| rig.put(piece, 10).unwrap());
    rig.process.crash();
    let (spindles, mut images) =
        (rig.drives("slow"), rig.drives("slow").iter().map(Drive::image).collect::<Vec<_>>());
    images.rotate_left(1);
    spindles.iter().zip(&images).for_each(|(spindle, image)| spindle.restore(image));
    rig.config.disks.reverse();
    rig.restart();
    (0..6).for_each(|piece| rig.read(piece, 0..10).unwrap());
}

#[test]
fn a_local_node_starts_even_if_its_flash_has_been_copied_over_a_spindle() {
    let mut rig = Rig::small(1);
    rig.process.crash();
    rig.drives("slow")[0].restore(&rig.flash().image());
    let copy = rig.flash().image();
    rig.restart();
    assert!(state_of(&rig, "slow/spindle-0").is_lost() && rig.drives("slow")[0].image() == copy);
    rig.config.format_foreign = true;
    rig.restart();
    let incarnation = rig.incarnation();
    rig.append(1, 10, 0..10).unwrap();
    rig.world.run_for(5 * SECOND);
    assert_eq!(rig.next_heartbeat().incarnation, incarnation);
}

#[test]
fn a_disk_that_is_given_by_two_paths_is_used_once() {
    for format_foreign in [false, true] {
        let mut rig = emptied();
        rig.drives.link("slow/spindle-0", "slow/spindle-2");
        rig.config.format_foreign = format_foreign;
        for round in 0..2 {
            rig.restart();
            let state = state_of(&rig, "slow/spindle-2");
            assert!(matches!(&state, DiskState::Failed(why) if why.contains("the same disk")), "{state:?}");
            (6 * round..6 * round + 6).for_each(|piece| rig.put(piece, 10).unwrap());
            (0..6 * round + 6).for_each(|piece| rig.read(piece, 0..10).unwrap());
        }
    }
}

#[test]
fn a_second_path_to_a_disk_in_service_is_not_added_even_with_leave_to_overwrite() {
    let mut rig = Rig::small(1);
    (0..6).for_each(|piece| rig.put(piece, 10).unwrap());
    rig.drives.link("slow/spindle-0", "slow/second-path");
    for overwrite in [true, false] {
        let addition = DiskAction::Add { tier: Tier::Slow, file_bytes: None, overwrite };
        assert!(command(&rig, "slow/second-path", addition).unwrap_err().contains("the same disk"));
    }
    rig.restart();
    (0..6).for_each(|piece| rig.read(piece, 0..10).unwrap());
}

/// One label of each node is left, so the node may take itself for the other.
#[test]
fn a_swapped_spindle_has_nothing_erased_even_with_leave_to_overwrite() {
    let one_spindle =
        config_of(LocalDisks { capacity_bytes: 8 << 20, spindles: 1, flash_bytes: 2 << 20 }, false);
    let mut elsewhere = one_spindle.clone();
    elsewhere.disks.iter_mut().for_each(|disk| disk.path.push_str("-of-other"));
    let (mut rig, other) = (Rig::new(1, one_spindle), Rig::new(2, elsewhere));
    rig.append(1, 20, 0..10).unwrap();
    rig.process.crash();
    let (spindle, own) = (rig.drives("slow").remove(0), rig.drives("slow")[0].image());
    rig.config.format_foreign = true;
    for image in [other.drives("slow")[0].image(), own] {
        spindle.restore(&image);
        rig.restart();
        rig.process.crash();
    }
    rig.restart();
    rig.read(1, 0..10).unwrap();
}

#[test]
fn disks_that_have_moved_up_to_a_dead_ones_name_serve_and_commands_reach_each_of_them() {
    let mut rig = Rig::small(1);
    rig.process.crash();
    let paths = ["slow/spindle-0", "slow/spindle-1", "slow/spindle-2", "flash/journal"];
    paths.windows(2).for_each(|pair| rig.drives.link(pair[1], pair[0]));
    rig.drives.cover(paths[3]);
    rig.flash().unplug();
    rig.restart();
    rig.append(1, 10, 0..10).unwrap();
    command(&rig, paths[0], DiskAction::Drain).unwrap();
    assert_eq!(state_of(&rig, "slow/spindle-0.former"), DiskState::Missing);
    command(&rig, "slow/spindle-0.former", DiskAction::Remove).unwrap();
    rig.restart();
    let states = Vec::from_iter(rig.next_heartbeat().disks.each.into_iter().map(|disk| disk.state));
    assert_eq!(states, [DiskState::Draining, DiskState::Active, DiskState::Active]);
    rig.read(1, 0..10).unwrap();
}
