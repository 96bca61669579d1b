//! Moves between cells, through the command line and the API.

use super::{MIB, User, start};
use crate::support::{eventually, refuse};

#[test]
fn a_platform_moves_a_tenant_s_volume_and_an_operator_drains_its_new_cell() {
    let cluster = start(2, "movers = 1");
    cluster.run("volume create disk --size 64MiB --cell 0 --tenant acme");
    cluster.write_pattern("disk", "first", [0..2 * MIB, 40 * MIB..41 * MIB]);
    cluster.run("snapshot create disk@old");
    cluster.write_pattern("disk", "second", [MIB..3 * MIB, 63 * MIB..64 * MIB]);
    let contents = || ["disk", "disk@old"].map(|name| cluster.checksums("g0", name));
    let written = contents();
    let [platform, reader, tenant] =
        ["platform", "reader", "tenant-admin"].map(|role| User::new(&cluster, role, "acme"));
    let id = platform.get("volumes/disk")["lasting_id"].as_str().unwrap().to_owned();
    let to = |cell: u16| format!(r#"PUT volumes/disk/cell?id={id} {{"cell": {cell}}}"#);
    [&reader, &tenant].into_iter().for_each(|user| user.is_refused(403, "forbidden", &to(1)));
    platform.is_refused(404, "no_such_cell", &to(2));
    cluster.run("volume attach disk --gateway g0");
    platform.is_refused(409, "volume_in_use", &to(1));
    cluster.run("volume detach disk");

    cluster.kill(&["m0"]);
    assert_eq!(platform.expect(200, &to(1))["closed_for"], "leaving");
    assert!(refuse(&mut cluster.command("volume attach disk --gateway g0")).contains("is moving"));
    assert!(cluster.run("status").contains("1 volume under way"));
    assert!(platform.expect(200, &to(0))["closed_for"].is_null());
    cluster.ensure_running();
    platform.expect(200, &to(1));
    eventually("the arrival", || tenant.send_with(None, "GET volumes/disk").body["cell"] == 1);
    assert!(contents() == written);
    platform.is_refused(409, "volume_changed", &to(0));

    cluster.run("cell drain 1 --wait");
    assert_eq!(cluster.json("volume show disk")["cell"], 0);
    assert!(contents() == written);
    assert!(
        refuse(&mut cluster.command("volume create more --size 1MiB --cell 1")).contains("being drained")
    );
    cluster.run("cell drain 1 --cancel");
    cluster.run("volume move disk --cell 1 --wait");
}
