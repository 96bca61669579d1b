//! Volumes, snapshots, tenants and capacity.

use std::process::Command;

use serde_json::json;

use super::{MIB, User, start};

#[test]
fn every_change_can_be_repeated_and_a_clone_has_what_its_source_had() {
    for cells in [1, 2] {
        let cluster = start(cells, "");
        let user = User::new(&cluster, "platform", "cloud");
        let twice = |first, line: &str| {
            let (answer, other) = (user.expect(first, line), User { server: "a1", ..user.clone() });
            assert_eq!(
                other.expect(if first == 201 { 200 } else { first }, line)["id"],
                answer["id"],
                "{line}"
            );
            answer
        };
        let disk =
            twice(201, &format!(r#"PUT volumes/disk {{"size_bytes": {}, "tenant": "red"}}"#, 64 * MIB));
        user.is_refused(409, "name_taken", r#"PUT volumes/disk {"size_bytes": 4096, "tenant": "red"}"#);
        assert!(user.can("disk", "write -P 1 0 64k"));
        twice(201, "PUT volumes/disk/snapshots/first");
        assert!(user.can("disk", "write -P 2 0 64k"));
        twice(201, r#"PUT volumes/then {"source": "disk@first"}"#);
        let clone =
            twice(201, &format!(r#"PUT volumes/now {{"source": "disk", "size_bytes": {}}}"#, 128 * MIB));
        assert_eq!((&clone["size_bytes"], &clone["tenant"]), (&json!(128 * MIB), &json!("red")));
        assert!(user.can("then", "read -P 1 0 64k") && user.can("now", "read -P 2 0 64k"));
        user.is_refused(409, "name_taken", r#"PUT volumes/then {"source": "disk"}"#);
        user.is_refused(409, "cannot_shrink", r#"PUT volumes/small {"source": "disk", "size_bytes": 4096}"#);
        assert_eq!(user.names("snapshots?volume=disk"), ["disk@first"]);

        let roll_back =
            format!(r#"POST volumes/disk/rollback {{"snapshot": "first", "volume_id": {}}}"#, disk["id"]);
        user.expect(200, &roll_back);
        assert!(user.can("disk", "read -P 1 0 64k") && user.can("disk", "write -P 3 0 64k"));
        user.expect(200, &roll_back);
        assert!(user.can("disk", "read -P 3 0 64k"), "the repeat has discarded a write");

        twice(200, &format!(r#"PUT volumes/disk/size {{"size_bytes": {}}}"#, 256 * MIB));
        assert!(user.can("disk", "write 255M 4k"));
        assert_eq!(
            twice(200, r#"PUT volumes/disk/caps {"ops_per_second": 500}"#)["caps"]["ops_per_second"],
            500
        );
        assert_eq!(twice(200, r#"PUT volumes/now/policy {"copies": 2.0}"#)["stripe"], "4+1");
        assert_eq!(twice(200, r#"PUT volumes/now/tenant {"tenant": "blue"}"#)["tenant"], "blue");
        assert_eq!(twice(200, r#"PUT tenants/blue/quota {"volumes": 1}"#)["size_bytes"], 128 * MIB);
        assert_eq!(
            twice(200, r#"PUT volumes/disk/reservation {"reserved_bytes": 4096}"#)["reserved_bytes"],
            4096
        );
        let tenant = twice(200, r#"PUT tenants/blue/caps {"ops_per_second": 900, "burst_seconds": 60}"#);
        assert_eq!([&tenant["default_caps"]["burst_seconds"], &tenant["quota"]["volumes"]], [60, 1]);
        user.is_refused(409, "quota_exceeded", r#"PUT volumes/more {"source": "disk", "tenant": "blue"}"#);
        assert_eq!(user.names("snapshots?limit=1"), ["disk@first"]);

        for (from, to) in [("now", "renamed"), ("renamed", "now")] {
            let line = format!(
                r#"POST volumes/{from}/rename {{"name": "{to}", "lasting_id": {}}}"#,
                clone["lasting_id"]
            );
            assert_eq!(twice(200, &line)["name"], to);
        }

        user.is_refused(409, "volume_has_snapshots", "DELETE volumes/disk");
        user.expect(201, r#"PUT volumes/disk/attachments/h1 {"gateways": ["g0"]}"#);
        user.is_refused(409, "volume_in_use", "DELETE volumes/disk?with_snapshots=true");
        user.get("volumes/disk/snapshots/first");
        twice(204, "DELETE volumes/disk/attachments");
        let delete =
            format!("DELETE volumes/disk?with_snapshots=true&id={}", disk["lasting_id"].as_str().unwrap());
        twice(204, &delete);
        user.create("disk", "");
        user.expect(204, &delete);
        assert_eq!(user.names("volumes?limit=2"), ["disk", "now", "then"]);
        assert!(user.can("then", "read -P 1 0 64k"));
    }
}

#[test]
fn pages_have_every_volume_of_every_cell_once_and_capacity_adds_the_cells_up() {
    let cluster = start(2, "");
    let names = Vec::from_iter((0..25).map(|nth| format!("v{nth:02}")));
    for (cell, tenant) in ["red", "blue"].into_iter().enumerate() {
        let here = Vec::from_iter(names.iter().skip(cell).step_by(2).cloned()).join(" ");
        cluster.run(&format!("volume create {here} --size 64MiB --cell {cell} --tenant {tenant}"));
    }
    cluster.run("snapshot create v00@a v01@a v01@b v02@a");
    let user = User::new(&cluster, "reader", "billing");
    for limit in [1, 7, 25, 1000] {
        assert_eq!(user.names(&format!("volumes?limit={limit}")), names);
    }
    assert_eq!(user.names("volumes?limit=5&tenant=blue").len(), 12);
    assert_eq!(user.names("snapshots?limit=3"), ["v00@a", "v01@a", "v01@b", "v02@a"]);
    assert_eq!(user.names("snapshots?limit=1&volume=v01"), ["v01@a", "v01@b"]);
    assert_eq!(user.names("tenants?limit=1"), ["blue", "red"]);

    let capacity = user.get("capacity");
    assert_eq!(capacity["total"]["provisioned_bytes"], 25 * 64 * MIB);
    let free = |space: &serde_json::Value, nth: usize| space["policies"][nth]["free_bytes"].as_u64().unwrap();
    let [one, other] = [0, 1].map(|cell| free(&capacity["cells"][cell]["space"], 1));
    assert!(
        one > 0 && free(&capacity["total"], 1) == one + other && free(&capacity["total"], 0) > one + other
    );
}

#[test]
fn bad_input_gets_a_code_and_a_client_without_a_certificate_gets_nothing() {
    let cluster = start(1, "");
    let user = User::new(&cluster, "platform", "cloud");
    user.create("disk", "");
    let huge = format!(r#"PUT volumes/new {{"source": "{}"}}"#, "a".repeat(20_000));
    for (status, code, line) in [
        (400, "invalid_request", "PUT volumes/new {"),
        (400, "invalid_request", "PUT volumes/new {}"),
        (400, "invalid_request", "PUT volumes/disk/size [134217728]"),
        (400, "invalid_request", "PUT volumes/new"),
        (400, "invalid_request", r#"PUT volumes/new {"size": 4096}"#),
        (400, "invalid_request", r#"PUT volumes/new {"size_bytes": -1}"#),
        (400, "invalid_request", r#"PUT volumes/disk/caps {"ops_per_second": 0}"#),
        (400, "invalid_request", "PUT volumes/disk/tenant {}"),
        (400, "invalid_request", "DELETE volumes/disk?with_snapshot=true"),
        (400, "invalid_request", "DELETE volumes/disk?id=7"),
        (400, "invalid_request", "GET volumes?limit=0"),
        (400, "invalid_request", r#"PUT volumes/disk/attachments/k {"gateways": []}"#),
        (400, "invalid_request", &huge),
        (400, "invalid_size", r#"PUT volumes/new {"size_bytes": 1000}"#),
        (400, "invalid_policy", r#"PUT volumes/new {"size_bytes": 4096, "copies": 7}"#),
        (400, "invalid_name", "GET volumes/a%0Ab"),
        (400, "invalid_name", "DELETE volumes/disk@snapshot"),
        (404, "no_such_volume", "GET volumes/other"),
        (404, "no_such_snapshot", r#"PUT volumes/new {"source": "disk@none"}"#),
        (404, "no_such_gateway", r#"PUT volumes/disk/attachments/k {"gateways": ["g7"]}"#),
        (404, "no_such_attachment", "GET volumes/disk/attachments/k"),
        (404, "no_such_operation", "GET nodes"),
        (405, "no_such_operation", "POST volumes"),
        (409, "cannot_shrink", r#"PUT volumes/disk/size {"size_bytes": 4096}"#),
    ] {
        user.is_refused(status, code, line);
    }
    assert_eq!(user.names("volumes?limit=9"), ["disk"]);
    assert!(user.get("openapi.json")["paths"]["/v1/capacity"].is_object());

    for scheme in ["https", "http"] {
        let url = format!("{scheme}://{}/v1/volumes", cluster.process("a0")["address"].as_str().unwrap());
        let answer = Command::new("curl").args(["-sk", "--noproxy", "*", &url]).output().unwrap();
        assert!(!answer.status.success() && answer.stdout.is_empty(), "{answer:?}");
    }
}

#[test]
fn a_clone_is_not_taken_for_one_of_another_source_that_has_got_the_same_name() {
    for cells in [1, 2] {
        let cluster = start(cells, "");
        let user = User::new(&cluster, "platform", "cloud");
        let create = |name: &str| {
            user.expect(201, &format!(r#"PUT volumes/{name} {{"size_bytes": {MIB}}}"#));
            user.expect(201, &format!("PUT volumes/{name}/snapshots/gold"));
        };
        let clones = [r#"PUT volumes/a {"source": "disk@gold"}"#, r#"PUT volumes/b {"source": "disk"}"#];
        let answers_are = |statuses: [_; 2]| {
            statuses.into_iter().zip(clones).for_each(|(status, line)| drop(user.expect(status, line)))
        };
        ["older", "disk"].into_iter().for_each(create);
        answers_are([201, 201]);
        user.expect(204, "DELETE volumes/disk/snapshots/gold");
        answers_are([200, 200]);
        user.expect(201, "PUT volumes/disk/snapshots/gold");
        answers_are([409, 200]);
        user.expect(204, "DELETE volumes/disk?with_snapshots=true");
        create("disk");
        answers_are([409, 409]);
        user.expect(204, "DELETE volumes/disk?with_snapshots=true");
        cluster.run("volume rename older disk");
        answers_are([409, 409]);
    }
}

#[test]
fn a_clone_is_not_taken_for_one_of_an_older_volume_that_is_brought_back_under_its_source_s_name() {
    let cluster = start(1, "keep_deleted = \"24h\"");
    let user = User::new(&cluster, "platform", "cloud");
    let clones = ["older", "newer"].map(|name| format!(r#"PUT volumes/{name} {{"source": "disk"}}"#));
    let sources = clones.each_ref().map(|line| {
        let source = user.create("disk", "");
        user.expect(201, line);
        user.expect(204, "DELETE volumes/disk");
        source["id"].as_str().unwrap().to_owned()
    });
    cluster.run(&format!("volume undelete disk --id {}", sources[0]));
    user.expect(200, &clones[0]);
    user.is_refused(409, "name_taken", &clones[1]);
}

#[test]
fn a_clone_can_be_repeated_after_its_source_has_been_renamed() {
    let cluster = start(1, "");
    let user = User::new(&cluster, "platform", "cloud");
    user.create("disk", "");
    user.expect(201, r#"PUT volumes/copy {"source": "disk"}"#);
    user.expect(201, "PUT volumes/disk/snapshots/s");
    user.expect(201, r#"PUT volumes/older {"source": "disk@s"}"#);
    cluster.run("volume rename disk other");
    user.expect(200, r#"PUT volumes/copy {"source": "disk"}"#);
    user.expect(200, r#"PUT volumes/older {"source": "disk@s"}"#);
    for wrong in ["dsik", "disk@s"] {
        user.is_refused(409, "name_taken", &format!(r#"PUT volumes/copy {{"source": "{wrong}"}}"#));
    }
}

#[test]
fn capacity_counts_what_a_snapshot_keeps_and_shows_the_cell_that_fills_first() {
    let cluster = start(2, "");
    let user = User::new(&cluster, "platform", "cloud");
    user.create("idle", r#", "cell": 0"#);
    user.create("full", r#", "cell": 1, "compress": false"#);
    user.create("anywhere", r#", "compress": false"#);
    assert!(user.can("full", "write -P 7 0 64M"));
    user.expect(201, "PUT volumes/full/snapshots/nightly");
    crate::support::eventually("the data counts as used", || {
        let capacity = user.get("capacity");
        let policies = &capacity["cells"][1]["space"]["policies"];
        policies[1]["used_bytes"].as_u64() >= Some(64 * MIB) && capacity["tightest"] == *policies
    });
}

#[test]
fn a_deleted_volume_has_no_attachment_to_end_and_a_renamed_one_is_not_taken_for_that() {
    let cluster = start(1, "");
    let user = User::new(&cluster, "platform", "cloud");
    let id = user.create("old", "")["lasting_id"].as_str().unwrap().to_owned();
    user.expect(200, &format!(r#"POST volumes/old/rename {{"name": "new", "lasting_id": "{id}"}}"#));
    user.expect(404, &format!("DELETE volumes/old/attachments/h?id={id}"));
    user.expect(204, "DELETE volumes/new");
    for below in [&format!("/h?id={id}"), "/h", ""] {
        user.expect(204, &format!("DELETE volumes/new/attachments{below}"));
    }
}

#[test]
fn a_rollback_leaves_no_more_reserved_than_the_volume_holds() {
    let cluster = start(1, "");
    let user = User::new(&cluster, "platform", "cloud");
    let id = &user.create("disk", "")["id"];
    user.expect(201, "PUT volumes/disk/snapshots/small");
    user.expect(200, &format!(r#"PUT volumes/disk/size {{"size_bytes": {}}}"#, 80 * MIB));
    user.expect(200, &format!(r#"PUT volumes/disk/reservation {{"reserved_bytes": {}}}"#, 80 * MIB));
    let volume = user
        .expect(200, &format!(r#"POST volumes/disk/rollback {{"snapshot": "small", "volume_id": {id}}}"#));
    assert_eq!(volume["reserved_bytes"], 64 * MIB);
}

#[test]
fn a_clone_that_is_refused_its_size_is_not_left_behind() {
    for cells in [1, 2] {
        let cluster = start(cells, "keep_deleted = \"24h\"");
        let user = User::new(&cluster, "platform", "cloud");
        user.create("disk", r#", "tenant": "acme""#);
        user.expect(200, &format!(r#"PUT tenants/acme/quota {{"size_bytes": {}}}"#, 128 * MIB));
        user.expect(409, &format!(r#"PUT volumes/copy {{"source": "disk", "size_bytes": {}}}"#, 65 * MIB));
        assert_eq!(user.names("volumes?limit=10"), ["disk"]);
        assert_eq!(cluster.json("volume list --deleted"), serde_json::json!([]));
    }
}

#[test]
fn a_number_is_taken_only_if_it_fits_the_document_s_int64() {
    let cluster = start(1, "");
    let user = User::new(&cluster, "platform", "cloud");
    let quota = |volumes: u64| format!(r#"PUT tenants/acme/quota {{"volumes": {volumes}}}"#);
    user.is_refused(400, "invalid_request", &quota(1 << 63));
    user.expect(200, &quota((1 << 63) - 1));
}

#[test]
fn a_rollback_s_trial_is_refused_as_the_rollback_is() {
    let cluster = start(2, "");
    let user = User::new(&cluster, "platform", "cloud");
    let disk = user.create("disk", "");
    user.expect(201, "PUT volumes/disk/snapshots/first");
    let trial = "GET volumes/disk/rollback?snapshot=first";
    let are_refused = |code| {
        user.is_refused(409, code, trial);
        user.is_refused(
            409,
            code,
            &format!(r#"POST volumes/disk/rollback {{"snapshot": "first", "volume_id": {}}}"#, disk["id"]),
        );
    };
    user.expect(204, trial);
    user.is_refused(404, "no_such_snapshot", "GET volumes/disk/rollback?snapshot=second");
    assert_eq!(user.get("volumes/disk")["id"], disk["id"]);

    user.expect(201, r#"PUT volumes/disk/attachments/h1 {"gateways": ["g0"]}"#);
    are_refused("volume_in_use");
    user.is_refused(409, "volume_in_use", &format!("{trial}&leaving=h2"));
    user.expect(204, &format!("{trial}&leaving=h1"));
    user.expect(204, "DELETE volumes/disk/attachments/h1");

    // Without a mover, the move goes no further than closing the volume.
    assert!(user.can("disk", "write -P 1 0 64k"));
    cluster.run(&format!("volume move disk --cell {}", 1 - disk["cell"].as_u64().unwrap()));
    crate::support::eventually("it is closed", || !user.get("volumes/disk")["closed_for"].is_null());
    are_refused("volume_closed");
}
