//! A node uses only the paths that its flags name, and those that a command has added.

use weir_device::Tier;
use weir_wire::control::rejoin::{Leave, RecordedDisks};
use weir_wire::types::disk::{DiskAction, DiskState};
use weir_world::DriveImage;

use crate::disks::{FLASH, SPINDLE, add, command, state_of, whole_pieces};
use crate::rig::*;

const ADDED: &str = "slow/added";

fn stopped_with_an_added_disk() -> Rig {
    let rig = Rig::small(1);
    add(&rig, ADDED, Tier::Slow, 8 << 20);
    fill_and_stop(&rig);
    rig
}

fn fill_and_stop(rig: &Rig) {
    (0..12).for_each(|piece| rig.put(piece, 10).unwrap());
    let heartbeat = rig.next_heartbeat();
    rig.controller.recorded.replace(Some(RecordedDisks {
        identity: heartbeat.disk,
        list_changes: heartbeat.disks.list_changes.get().copied(),
        paths: heartbeat.disks.each.into_iter().map(|disk| (disk.path, disk.tier)).collect(),
        leave: None,
    }));
    rig.process.crash();
}

fn first_images(rig: &Rig) -> Vec<DriveImage> {
    ["slow", "flash"].iter().flat_map(|prefix| rig.drives(prefix)).map(|drive| drive.image()).collect()
}

fn move_flags(rig: &mut Rig) {
    rig.config.disks.iter_mut().for_each(|disk| disk.path.insert_str(0, "new/"));
}

#[test]
fn a_node_with_new_flags_waits_and_rejoins_without_touching_what_is_at_its_former_paths() {
    let mut rig = stopped_with_an_added_disk();
    rig.drives(SPINDLE)[0].overwrite(0, &[7; 8192]);
    rig.flash().wipe();
    let before = first_images(&rig);
    move_flags(&mut rig);
    rig.start();
    rig.world.run_for(20 * SECOND);
    assert!(rig.controller.last_heartbeat.borrow().is_none(), "it has joined unasked");

    rig.controller.recorded.borrow_mut().as_mut().unwrap().leave = Some(Leave { overwrite: true });
    rig.world.run_for(10 * SECOND);
    assert!(rig.drives("new/").iter().all(|drive| drive.read(0, 8) == b"WEIRNODE"));
    assert!(first_images(&rig) == before);
}

#[test]
fn a_copy_that_lacks_a_disk_leaves_the_originals_alone() {
    for lacked in [SPINDLE, FLASH] {
        let mut rig = stopped_with_an_added_disk();
        for (path, drive) in rig.drives.all().into_iter().filter(|(path, _)| path != lacked) {
            rig.drives.insert(&format!("new/{path}"), drive.size_bytes()).restore(&drive.image());
        }
        let before = first_images(&rig);
        move_flags(&mut rig);
        for _ in 0..2 {
            rig.restart();
            rig.world.run_for(12 * SECOND);
            assert!(first_images(&rig) == before);
            assert!(state_of(&rig, lacked).is_not_named() && state_of(&rig, ADDED).is_not_named());
        }
    }
}

#[test]
fn a_disk_that_is_taken_out_of_the_flags_is_used_again_only_on_command() {
    let mut rig = stopped_with_an_added_disk();
    rig.config.disks.retain(|disk| disk.path != SPINDLE);
    rig.restart();
    assert!(state_of(&rig, SPINDLE).is_not_named());
    assert_eq!(state_of(&rig, ADDED), DiskState::Active);

    command(&rig, SPINDLE, DiskAction::Add { tier: Tier::Slow, file_bytes: None, overwrite: false }).unwrap();
    rig.world.run_for(5 * SECOND);
    rig.restart();
    assert_eq!((state_of(&rig, SPINDLE), whole_pieces(&rig).len()), (DiskState::Active, 12));
}

#[test]
fn an_added_path_that_leads_to_somebody_elses_disk_is_no_longer_the_nodes() {
    let mut rig = stopped_with_an_added_disk();
    rig.drives.insert(ADDED, 8 << 20).overwrite(1024, b"a file system");
    rig.restart();
    assert!(state_of(&rig, ADDED).is_not_named());
}

#[test]
fn resuming_a_withdrawn_disk_takes_it_back_and_formats_nothing_in_its_place() {
    let mut rig = stopped_with_an_added_disk();
    rig.config.disks.retain(|disk| disk.path != SPINDLE);
    rig.restart();
    let hidden = rig.drives.cover(SPINDLE);
    assert!(command(&rig, SPINDLE, DiskAction::Resume).is_err());
    assert_eq!(rig.drives(SPINDLE)[0].used_bytes(), 0);

    rig.drives.uncover(SPINDLE, hidden);
    command(&rig, SPINDLE, DiskAction::Resume).unwrap();
    rig.world.run_for(5 * SECOND);
    rig.restart();
    assert_eq!((state_of(&rig, SPINDLE), whole_pieces(&rig).len()), (DiskState::Active, 12));
}

#[test]
fn a_copy_of_a_node_that_has_only_added_disks_leaves_them_alone() {
    let mut rig = Rig::small(1);
    add(&rig, ADDED, Tier::Slow, 8 << 20);
    for disk in &rig.config.disks {
        command(&rig, &disk.path, DiskAction::Drain).unwrap();
        rig.world.run_for(SECOND);
        command(&rig, &disk.path, DiskAction::Remove).unwrap();
        rig.drives(&disk.path)[0].wipe();
    }
    fill_and_stop(&rig);
    let (before, flags) = (first_images(&rig), rig.config.disks.clone());
    move_flags(&mut rig);
    rig.start();
    rig.world.run_for(20 * SECOND);
    assert!(first_images(&rig) == before, "the copy has written the original's disk");

    rig.config.disks = flags;
    rig.restart();
    assert_eq!(whole_pieces(&rig).len(), 12);
}
