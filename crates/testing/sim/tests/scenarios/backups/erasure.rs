//! Once a volume's backups have been deleted, no other backup keeps what it has written.

use weir_sim::backups::{Disk, Made, Site};
use weir_sim::{Cluster, Shape};

use super::{MIB, back_up, stored_bytes, write};
use crate::SECOND;

/// Its data is a mebibyte in each of two sections.
fn template_in(site: &Site) -> Disk {
    let template = site.create("golden", 32 * MIB);
    [0, 16 * MIB].into_iter().for_each(|offset| write(site, &template, offset, MIB));
    template
}

fn shape() -> Shape {
    Shape { movers: 1, ..Shape::roomy(5) }
}

#[track_caller]
fn check_leaves_only(site: &Site, deleted: &[Made], kept: &Made, bytes: u64) {
    deleted.iter().for_each(|it| site.cluster.wait("a deletion", site.delete(it)));
    let stored = stored_bytes(site) as u64;
    assert!(stored < bytes + MIB / 4, "the bucket keeps {stored} bytes for a backup of {bytes}");
    site.check(kept);
}

#[test]
fn a_clone_s_backup_shares_its_template_s_data_but_none_of_a_sibling_s() {
    let site = Site::new(0, shape());
    let clones = site.clones_of(&template_in(&site), &["leaves", "stays"]);
    write(&site, &clones[0], 4 * MIB, MIB);
    write(&site, &clones[1], 20 * MIB, 4096);
    let [left, kept] = [0, 1].map(|nth| back_up(&site, &clones[nth]));
    assert!((stored_bytes(&site) as u64) < 4 * MIB + MIB / 4, "the second section is stored twice");
    check_leaves_only(&site, &[left], &kept, 2 * MIB);
}

#[test]
fn a_clone_s_backup_keeps_nothing_that_its_template_has_written_since_or_covered() {
    let site = Site::new(0, shape());
    let template = template_in(&site);
    let older = back_up(&site, &template);
    site.cluster
        .wait("a trim", template.write(site.client.host(), 0..MIB, vec![0; MIB as usize].into(), true));
    let clones = site.clones_of(&template, &["stays"]);
    write(&site, &template, 20 * MIB, MIB);
    let (newer, kept) = (back_up(&site, &template), back_up(&site, &clones[0]));
    check_leaves_only(&site, &[older, newer], &kept, MIB);
}

#[test]
fn a_volume_s_backup_keeps_nothing_of_a_namesake_s() {
    let site = Site::new(0, shape());
    let (Site { cluster, client }, first) = (&site, template_in(&site));
    let left = back_up(&site, &first);
    first.disconnect();
    cluster.world.run_for(SECOND);
    cluster
        .wait("a rename", client.rename_volume(&client.new_request(), &"golden".into(), "old", true))
        .unwrap();
    let kept = back_up(&site, &site.create("golden", 32 * MIB));
    check_leaves_only(&site, &[left], &kept, 0);
}

#[test]
fn the_first_backup_after_an_upgrade_lets_go_of_what_a_clone_s_older_ones_have_covered() {
    let site = Site::without_target(Cluster::at_last_version(0, shape()));
    site.cluster.wait("a target", site.client.add_target(Site::target())).unwrap();
    let clone = site.clones_of(&template_in(&site), &["stays"]).remove(0);
    let mut older = vec![back_up(&site, &clone)];
    write(&site, &clone, 0, MIB);
    older.push(back_up(&site, &clone));
    site.cluster.finish_upgrade();
    check_leaves_only(&site, &older, &back_up(&site, &clone), 2 * MIB);
}

#[test]
fn the_backup_of_a_volume_with_a_new_tenant_keeps_nothing_that_has_been_wiped() {
    let site = Site::new(0, shape());
    let disk = template_in(&site);
    let left = back_up(&site, &disk);
    site.cluster.wait("a trim", disk.write(site.client.host(), 0..MIB, vec![0; MIB as usize].into(), true));
    disk.disconnect();
    site.cluster.wait("a tenant", site.client.set_tenant(&"golden".into(), Some("next".into()))).unwrap();
    check_leaves_only(&site, &[left], &back_up(&site, &disk), MIB);
}
