//! What each role may do, at the API and past it, and what the log says of it.

use std::fs;
use std::io::Write;
use std::process::Stdio;

use weir_commands::admin::{DrainNode, ListVolumes};
use weir_commands::guarded::{AttachWithSeed, GrowIfUnchanged, SnapshotIfUnchanged};
use weir_commands::shipments::{ClaimShipments, Work};
use weir_commands::snapshots::{CloneSnapshot, CreateSnapshots, DeleteSnapshots, RollBack, RollbackTarget};
use weir_commands::volumes::{AttachMode, AttachmentChange, ChangeAttachments, DeleteVolumes, GrowVolume};
use weir_core::compat::Gate;
use weir_core::{CellId, Identity, Role, VolumeId};
use weir_host::Host;
use weir_rpc::{Call, Link, LinkError};
use weir_wire::types::writers::Attachment;

use super::{User, export_of, start};
use crate::support::{Cluster, eventually, holding, items, refuse, succeed};

const WRITE: &str = "write 0 4k";
const READ: &str = "read 0 4k";

/// Has volumes `red` and `blue`, of tenants with those names, and a snapshot `@s` of each.
fn with_tenants(cells: usize) -> Cluster {
    let cluster = start(cells, "");
    for tenant in ["red", "blue"] {
        cluster.run(&format!("volume create {tenant} --size 64MiB --tenant {tenant}"));
        cluster.run(&format!("snapshot create {tenant}@s"));
    }
    cluster
}

#[test]
fn a_hypervisor_opens_its_own_attachments_of_any_tenant_and_nothing_else() {
    let cluster = with_tenants(1);
    let platform = User::new(&cluster, "platform", "cloud");
    let [h1, h2, g0] = ["h1", "h2", "g0"].map(|name| User::new(&cluster, "hypervisor", name));
    platform.create("other", "");
    let attach = |volume: &str, hypervisor: &str| {
        let body = format!(r#"{{"gateways": ["g0"], "hypervisor": "{hypervisor}"}}"#);
        export_of(&platform.expect(201, &format!("PUT volumes/{volume}/attachments/vm {body}")))
    };
    let (red, blue, other) = (attach("red", "h1"), attach("blue", "h1"), attach("other", "h2"));
    assert!(h1.can(&red, WRITE) && h1.can(&blue, WRITE) && h2.can(&other, WRITE));
    for export in [&*other, "red", "red@s", "other"] {
        assert!(!h1.can(export, READ), "{export}");
    }
    h1.is_refused(403, "forbidden", "DELETE volumes/red?force=true");
    let refusal = refuse(&mut h1.command("volume delete other --force --yes"));
    assert!(refusal.contains("hypervisor 'h1' may make no call here"), "{refusal}");

    platform.expect(204, "DELETE volumes/red/attachments/vm");
    assert!(!h1.can(&red, READ));
    let by_default = cluster.json("volume attach red --gateway g0")["export"].as_str().unwrap().to_owned();
    assert!(g0.can(&by_default, WRITE) && !h1.can(&by_default, READ));
    let named = cluster.json("volume attach red --gateway g0 --force --hypervisor h2")["export"].clone();
    assert!(h2.can(named.as_str().unwrap(), WRITE) && !g0.can(named.as_str().unwrap(), READ));
}

#[test]
fn a_volume_changes_tenant_only_once_its_guest_s_attachment_has_ended() {
    let cluster = with_tenants(1);
    let (platform, red) =
        (User::new(&cluster, "platform", "cloud"), User::new(&cluster, "tenant-admin", "red"));
    let (attach, give) = (
        r#"PUT volumes/red/attachments/vm {"gateways": ["g0"]}"#,
        r#"PUT volumes/red/tenant {"tenant": "blue"}"#,
    );
    red.expect(201, attach);
    platform.is_refused(409, "volume_in_use", give);
    red.expect(204, "DELETE volumes/red/attachments/vm");
    platform.expect(200, give);
    red.is_refused(404, "no_such_volume", attach);
}

#[test]
fn a_hypervisor_that_stays_connected_can_read_no_more_once_its_attachment_has_ended() {
    let cluster = with_tenants(1);
    let (platform, hypervisor) =
        (User::new(&cluster, "platform", "cloud"), User::new(&cluster, "hypervisor", "g0"));
    let mut guests = ["red", "blue"].map(|volume| {
        let line = format!(r#"PUT volumes/{volume}/attachments/vm {{"gateways": ["g0"]}}"#);
        let mut qemu = hypervisor.qemu_io(&export_of(&platform.expect(201, &line)));
        qemu.stdin(Stdio::piped()).stdout(Stdio::null()).spawn().unwrap()
    });
    let clients_of = |volume| items(&platform.get(&format!("volumes/{volume}/clients"))["clients"]).len();
    eventually("both are connected", || ["red", "blue"].map(clients_of) == [1, 1]);
    platform.expect(204, "DELETE volumes/red/attachments/vm");
    eventually("that one is disconnected", || clients_of("red") == 0);
    let reads = guests.each_mut().map(|guest| {
        writeln!(guest.stdin.take().unwrap(), "{READ}").unwrap();
        guest.wait().unwrap().success()
    });
    assert_eq!(reads, [false, true]);
}

#[test]
fn a_tenant_s_admin_manages_its_own_volumes_and_another_s_look_like_none() {
    for cells in [1, 2] {
        let cluster = with_tenants(cells);
        let red = User::new(&cluster, "tenant-admin", "red");
        assert_eq!(red.create("own", "")["tenant"], "red");
        red.expect(201, r#"PUT volumes/copy {"source": "own", "size_bytes": 134217728}"#);
        red.expect(201, r#"PUT volumes/old {"source": "red@s"}"#);
        assert!(red.can(
            &export_of(&red.expect(201, r#"PUT volumes/own/attachments/k {"gateways": ["g0"]}"#)),
            WRITE
        ));
        red.expect(204, "DELETE volumes/own/attachments/k");
        red.expect(204, "DELETE volumes/old");
        let id = red.get("volumes/red")["id"].clone();
        red.expect(200, &format!(r#"POST volumes/red/rollback {{"snapshot": "s", "volume_id": {id}}}"#));
        assert_eq!(red.names("volumes?limit=2"), ["copy", "own", "red"]);
        assert_eq!(red.names("snapshots?limit=2"), ["red@s"]);
        assert_eq!(red.names("tenants?limit=2"), ["red"]);
        assert!(red.names("volumes?tenant=blue").is_empty() && !red.can("blue", READ));

        for line in [
            "GET volumes/blue",
            "PUT volumes/blue/snapshots/t",
            r#"PUT volumes/blue/size {"size_bytes": 134217728}"#,
            r#"PUT volumes/blue/attachments/k {"gateways": ["g0"]}"#,
            r#"PUT volumes/stolen {"source": "blue"}"#,
        ] {
            red.is_refused(404, "no_such_volume", line);
        }
        red.expect(404, r#"PUT volumes/stolen {"source": "blue@s"}"#);
        red.is_refused(409, "name_taken", r#"PUT volumes/blue {"size_bytes": 67108864}"#);
        for line in [
            r#"PUT volumes/new {"size_bytes": 4096, "tenant": "blue"}"#,
            r#"PUT volumes/new {"source": "red@s", "tenant": "blue"}"#,
            r#"PUT volumes/own/tenant {"tenant": null}"#,
            "PUT volumes/own/caps {}",
            "PUT tenants/red/quota {}",
            "PUT tenants/red/caps {}",
            r#"PUT volumes/own/reservation {"reserved_bytes": 4096}"#,
            "GET tenants/blue",
            "GET capacity",
            "DELETE volumes/own?purge=true",
        ] {
            red.is_refused(403, "forbidden", line);
        }
        red.expect(204, "DELETE volumes/blue/snapshots/s");
        red.expect(204, "DELETE volumes/blue?force=true&with_snapshots=true");
        cluster.run("volume show blue");
        assert!(cluster.run("snapshot list").contains("blue@s"));
        assert!(!succeed(&mut red.command("volume list")).contains("blue"));
    }
}

/// Makes one call at a controller or the directory, with no check before it.
fn call<C: Call>(
    user: &User,
    principal: Option<Role>,
    process: &str,
    call: &C,
) -> Result<C::Reply, LinkError> {
    let address = user.cluster.process(process)["address"].as_str().unwrap().to_owned();
    let call = async |host: Host| {
        let host = holding(&host, &user.credentials).in_cluster(user.cluster.name());
        let host = principal
            .into_iter()
            .fold(host, |host, role| host.acting_for(Identity::new(role, "red").unwrap()));
        Link::new(&host, &address).call(call).await
    };
    weir_linux::run(call).unwrap()
}

#[test]
fn controllers_and_the_directory_refuse_what_a_role_may_not_do_whoever_has_checked_it_before() {
    for (cells, decider) in [(1, "c0"), (2, "d0")] {
        let cluster = with_tenants(cells);
        cluster.run("volume create bare --size 64MiB --tenant blue");
        let inventory = || {
            ["volume list", "snapshot list"].map(|line| {
                let all = cluster.json(line);
                Vec::from_iter(
                    all.as_array()
                        .unwrap()
                        .iter()
                        .map(|it| [&it["name"], &it["id"], &it["size_bytes"]].map(Clone::clone)),
                )
            })
        };
        let (at_first, red) = (inventory(), User::new(&cluster, "tenant-admin", "red"));
        let delete = DeleteVolumes { names: vec!["bare".into()], force: true, seen: Default::default() };
        let grow = GrowVolume { name: "blue".into(), size_bytes: 1 << 30, seen: Default::default() };
        let (snapshot, names, tenant) = ("blue@s".into(), vec!["stolen".into()], Some("red".into()));
        let clone = CloneSnapshot {
            request: 1,
            snapshot,
            names,
            shared: false,
            tenant,
            seen: Default::default(),
            are_idle: Default::default(),
        };
        assert!(call(&red, None, decider, &delete).unwrap().unwrap().is_err());
        assert!(call(&red, None, decider, &grow).unwrap().unwrap().is_err());
        let (gate, revisions) = (Gate::early(), Default::default());
        let grow = GrowIfUnchanged { gate, revisions, call: grow };
        assert!(call(&red, None, decider, &grow).unwrap().unwrap().is_err());
        assert!(call(&red, None, decider, &clone).unwrap().unwrap().is_err());

        let listed = cluster.json("snapshot list blue");
        let [snapshot, volume] = ["id", "volume_id"].map(|field| {
            let (cell, serial) = listed[0][field].as_str().unwrap().split_once('.').unwrap();
            VolumeId { cell: CellId(cell.parse().unwrap()), serial: serial.parse().unwrap() }
        });
        let cell = format!("c{}", volume.cell);
        let roll_back = RollBack { request: 1, targets: vec![RollbackTarget { volume, snapshot }] };
        let detach = ChangeAttachments { volume, revision: 0, change: AttachmentChange::Detach };
        let (names, seen) = (vec!["blue@stolen".into()], Default::default());
        let take = CreateSnapshots { request: 1, names, together: false, unix_seconds: 0, seen };
        let take = SnapshotIfUnchanged { gate, revisions, call: take };
        assert!(call(&red, None, &cell, &take).unwrap().unwrap().is_err());
        assert!(call(&red, None, &cell, &roll_back).unwrap().unwrap().is_err());
        assert!(call(&red, None, &cell, &detach).unwrap().unwrap().is_err());
        call(&red, None, &cell, &DeleteSnapshots { snapshots: vec![snapshot], force: true })
            .unwrap()
            .unwrap()
            .unwrap();

        let [platform, reader, backup, api] =
            ["platform", "reader", "backup", "api"].map(|role| User::new(&cluster, role, "x"));
        let drain = DrainNode { name: "n0".into() };
        let is_rejected = |error: Option<LinkError>| matches!(error, Some(LinkError::Rejected(_)));
        for user in [&reader, &backup, &api] {
            assert!(is_rejected(call(user, None, decider, &delete).err()));
        }
        assert!(is_rejected(call(&platform, None, "c0", &drain).err()));
        assert!(is_rejected(call(&reader, Some(Role::Operator), decider, &delete).err()));
        assert!(is_rejected(call(&api, Some(Role::Operator), "c0", &drain).err()));
        assert!(is_rejected(call(&api, Some(Role::Controller), "c0", &ListVolumes).err()));
        assert!(call(&api, Some(Role::TenantAdmin), decider, &delete).unwrap().unwrap().is_err());
        assert_eq!(inventory(), at_first);
    }
}

#[test]
fn backups_read_only_snapshots_and_delete_only_their_own_and_a_reader_sees_no_data_or_token() {
    let cluster = with_tenants(1);
    let [backup, reader] = ["backup", "reader"].map(|role| User::new(&cluster, role, "x"));
    let attached = cluster.json("volume attach red --gateway g0")["export"].as_str().unwrap().to_owned();
    backup.expect(201, "PUT volumes/red/snapshots/backup-1");
    assert!(backup.can("red@backup-1", READ) && backup.can("blue@s", READ));
    assert!(!backup.can("blue", READ) && !backup.can(&attached, WRITE) && !reader.can("blue@s", READ));
    assert!(!backup.can(&attached.replace("red/", "red@s/"), READ));
    for user in [&backup, &reader] {
        for line in [
            "PUT volumes/red/snapshots/other",
            "DELETE volumes/red/snapshots/s",
            "DELETE volumes/red?with_snapshots=true&force=true",
            "DELETE volumes/red/attachments",
            r#"PUT volumes/new {"source": "red"}"#,
        ] {
            user.is_refused(403, "forbidden", line);
        }
        let token = attached.split_once('/').unwrap().1;
        let shown = [user.get("volumes"), user.get("volumes/red")].map(|it| it.to_string());
        let printed =
            ["volume list --json", "volume show red --json"].map(|line| succeed(&mut user.command(line)));
        assert!(shown.iter().chain(&printed).all(|text| text.contains("g0") && !text.contains(token)));
        succeed(&mut user.command("status"));
    }
    reader.is_refused(403, "forbidden", "DELETE volumes/red/snapshots/backup-1");
    backup.expect(204, "DELETE volumes/red/snapshots/backup-1");
    assert_eq!(reader.names("snapshots?limit=9"), ["blue@s", "red@s"]);
}

#[test]
fn every_change_is_logged_with_its_caller_and_no_token_is() {
    for cells in [1, 2] {
        let cluster = with_tenants(cells);
        let user = User::new(&cluster, "platform", "cloud");
        user.create("disk", "");
        let export = export_of(&user.expect(201, r#"PUT volumes/disk/attachments/h1 {"gateways": ["g0"]}"#));
        user.is_refused(409, "volume_in_use", "DELETE volumes/disk");
        user.expect(204, "DELETE volumes/red/snapshots/s");
        cluster.run("volume delete red --yes");
        cluster.run("node maintain n0");
        refuse(cluster.command("volume create --size 1MiB").arg("a\nforged"));

        let logs = fs::read_dir(cluster.path("cluster/logs")).unwrap();
        let log: String = logs.map(|file| fs::read_to_string(file.unwrap().path()).unwrap()).collect();
        for words in [
            &["CreateVolumes", "platform 'cloud'", "api 'a0'", "disk", "67108864"][..],
            &["ChangeAttachments", "platform 'cloud'", "disk", "key h1"],
            &["change refused", "DeleteVolumes", "platform 'cloud'", "volume_in_use"],
            &["DeleteSnapshots", "platform 'cloud'", "red@s"],
            &["DeleteVolumes", "operator 'operator'", "red"],
            &["MaintainNode", "operator 'operator'", "n0"],
        ] {
            assert!(log.lines().any(|line| words.iter().all(|word| line.contains(word))), "{words:?}");
        }
        assert!(!log.contains(export.split_once('/').unwrap().1) && !log.contains("\nforged"));
    }
}

#[test]
fn no_controller_sends_a_reader_an_attachment_s_key_for_nvme() {
    let cluster = start(1, "nvme = true");
    cluster.run("volume create disk --size 4MiB");
    cluster.run("volume attach disk --gateway g0 --nvme-tls");
    for (role, is_hidden) in [("reader", true), ("backup", true), ("platform", false)] {
        let reports = call(&User::new(&cluster, role, role), None, "c0", &ListVolumes).unwrap().unwrap();
        let key = reports[0].attachments.holder.as_ref().unwrap().nvme_key;
        assert_eq!(key.get() == Some(&weir_core::NvmeKey::HIDDEN), is_hidden, "{role}");
    }
}

#[test]
fn an_attachment_s_password_reaches_no_reader_and_no_node() {
    let cluster = start(1, "nvme = true");
    let platform = User::new(&cluster, "platform", "cloud");
    platform.create("plainly-named", "");
    platform.expect(
        201,
        r#"PUT volumes/plainly-named/attachments/h1 {"gateways": ["g0"], "nvme_password": true}"#,
    );
    let [shown, password] = [&User::new(&cluster, "reader", "reader"), &platform].map(|user| {
        let reports = call(user, None, "c0", &ListVolumes).unwrap().unwrap();
        *reports[0].attachments.holder.as_ref().unwrap().nvme_password.get().unwrap()
    });
    assert!(shown == weir_core::NvmePassword::HIDDEN && password != shown);

    cluster.run("down");
    let files = ["n0", "n1", "n2", "n3"]
        .map(|node| crate::security::sealed_copies::files_in(&cluster.directory(node)));
    let mut copies = 0;
    for file in files.concat() {
        let bytes = std::fs::read(&file).unwrap();
        let has = |part: &[u8]| memchr::memmem::find(&bytes, part).is_some();
        assert!(!has(&password.0), "{} has the password", file.display());
        copies += usize::from(has(b"\x0dplainly-named") && has(b"\x02h1"));
    }
    assert!(copies >= 2, "the search does not reach the copies");
}

#[test]
fn a_tenant_s_admin_cannot_give_its_volume_the_token_of_an_attachment_in_another_cell() {
    let cluster = start(2, "");
    let [red, blue] = ["red", "blue"].map(|name| User::new(&cluster, "tenant-admin", name));
    red.create("red", r#", "cell": 0"#);
    let volume = call(&red, None, "c0", &ListVolumes).unwrap().unwrap()[0].info.id;
    blue.create("blue", r#", "cell": 1"#);
    let export = export_of(&blue.expect(201, r#"PUT volumes/blue/attachments/h1 {"gateways": ["g0"]}"#));
    let namesake =
        Attachment::at(export["blue/".len()..].parse().unwrap(), "g0".into(), String::new(), false);
    let attach = ChangeAttachments {
        volume,
        revision: 0,
        change: AttachmentChange::Attach(namesake, AttachMode::Exclusive),
    };
    assert!(call(&red, None, "c0", &attach).unwrap().unwrap().is_err());
    let with_seed = AttachWithSeed { gate: Gate::early(), call: attach, seed: 1 };
    assert!(call(&red, None, "c0", &with_seed).unwrap().unwrap().is_err());
    red.expect(201, r#"PUT volumes/red/attachments/h1 {"gateways": ["g0"]}"#);
}

#[test]
fn a_tenant_is_shown_a_clone_s_origin_only_if_that_is_its_own() {
    let cluster = with_tenants(1);
    let (platform, red) =
        (User::new(&cluster, "platform", "cloud"), User::new(&cluster, "tenant-admin", "red"));
    for source in ["red", "blue"] {
        platform
            .expect(201, &format!(r#"PUT volumes/of-{source} {{"source": "{source}@s", "tenant": "red"}}"#));
        red.expect(201, &format!("PUT volumes/of-{source}/snapshots/own"));
    }
    let origins = |user: &User| {
        ["of-red", "of-blue"].map(|it| user.get(&format!("volumes/{it}"))["origin"].to_string())
    };
    assert_eq!(origins(&platform), [r#""red@s""#, r#""blue@s""#]);
    assert_eq!(origins(&red), [r#""red@s""#, "null"]);
    assert!(!red.get("volumes").to_string().contains("blue@s"));
    platform.expect(204, "DELETE volumes/blue?with_snapshots=true");
    assert_eq!(origins(&red), [r#""red@s""#, "null"]);
}

#[test]
fn a_tenant_s_admin_does_not_pass_its_quota_by_rolling_back() {
    for cells in [1, 2] {
        let cluster = start(cells, "");
        let (cloud, acme) =
            (User::new(&cluster, "platform", "cloud"), User::new(&cluster, "tenant-admin", "acme"));
        let size = |bytes: u64| format!(r#"{{"size_bytes": {bytes}}}"#);
        cloud.expect(200, &format!("PUT tenants/acme/quota {}", size(8192)));
        acme.expect(201, &format!("PUT volumes/disk {}", size(4096)));
        acme.expect(201, "PUT volumes/disk/snapshots/small");
        acme.expect(200, &format!("PUT volumes/disk/size {}", size(8192)));
        acme.expect(201, "PUT volumes/disk/snapshots/large");
        let roll_back = |user: &User, to: &str| {
            let id = &user.get("volumes/disk")["id"];
            user.settle(&format!(r#"POST volumes/disk/rollback {{"snapshot": "{to}", "volume_id": {id}}}"#)).0
        };
        assert_eq!(roll_back(&acme, "small"), 200);
        acme.expect(201, &format!("PUT volumes/other {}", size(4096)));
        assert_ne!(roll_back(&acme, "large"), 200);
        assert_eq!(acme.get("tenants/acme")["size_bytes"], 8192);
        assert_eq!(roll_back(&cloud, "large"), 200);
    }
}

#[test]
fn a_tenant_s_admin_does_not_grow_a_volume_that_is_always_on_flash_by_rolling_back() {
    let cluster = start(1, "");
    let (cloud, acme) =
        (User::new(&cluster, "platform", "cloud"), User::new(&cluster, "tenant-admin", "acme"));
    acme.expect(201, r#"PUT volumes/disk {"size_bytes": 4096}"#);
    acme.expect(201, "PUT volumes/disk/snapshots/small");
    acme.expect(200, r#"PUT volumes/disk/size {"size_bytes": 8192}"#);
    acme.expect(201, "PUT volumes/disk/snapshots/large");
    let roll_back = |user: &User, to: &str| {
        let id = &user.get("volumes/disk")["id"];
        user.settle(&format!(r#"POST volumes/disk/rollback {{"snapshot": "{to}", "volume_id": {id}}}"#)).0
    };
    assert_eq!(roll_back(&acme, "small"), 200);
    cloud.expect(200, r#"PUT volumes/disk/flash {"flash": "always"}"#);
    assert_eq!((roll_back(&acme, "large"), roll_back(&acme, "small")), (403, 200));
    assert_eq!(roll_back(&cloud, "large"), 200);
}

#[test]
fn a_tenant_s_admin_gets_no_setting_at_creation_that_it_may_not_change_later() {
    for cells in [1, 2] {
        let cluster = super::start(cells, "");
        let admin = User::new(&cluster, "tenant-admin", "acme");
        let refusal = |line: &str| crate::support::refuse(&mut admin.command(line));
        for flags in ["--flash always", "--flash never", "--compress off"] {
            let line = format!("volume create a --size 1MiB --tenant acme {flags}");
            assert!(refusal(&line).contains("may not choose"), "{line}");
        }
        admin.create("plain", r#", "tenant": "acme""#);
        cluster.run("volume create fast --size 1MiB --tenant acme --flash always");
        assert!(refusal("volume grow fast --size 2MiB").contains("may not grow"));
        cluster.run("volume grow fast --size 2MiB");
    }
}

#[test]
fn a_closed_volume_admits_nobody_but_its_mover_even_with_the_token() {
    let (east, west) = (start(1, "movers = 1"), start(1, "movers = 1"));
    east.store("disk", 1, "--tenant acme");
    // The first copy cannot end, since it never gets an answer.
    let silent = std::net::TcpListener::bind("127.0.0.1:0").unwrap();
    let (at, gateway) = (east.path("cluster"), silent.local_addr().unwrap());
    west.run(&format!("remote add east --at {} --gateways {gateway}", at.display()));
    west.run("mirror create disk --from east");
    eventually("the first copy begins", || west.json("mirror list")[0]["total_bytes"] != 0);
    west.kill(&["m0"]);

    let (mover, mut export) = (User::new(&west, "mover", "own"), None);
    let (reports, findings) = Default::default();
    let claim =
        ClaimShipments { gate: Gate::early(), name: "own".into(), gateway: "g0".into(), reports, findings };
    eventually("the test is given the copy", || {
        let orders = call(&mover, None, "c0", &claim).unwrap().ok().and_then(Result::ok).unwrap_or_default();
        export = orders
            .assignments
            .into_iter()
            .find_map(|it| if let Work::Copy(copy) = it.work { Some(copy.export) } else { None });
        export.is_some()
    });
    let export = export.unwrap();
    for (role, name) in [
        ("tenant", "acme"),
        ("tenant-admin", "acme"),
        ("platform", "p"),
        ("hypervisor", "own"),
        ("mover", "other"),
    ] {
        assert!(!User::new(&west, role, name).can(&export, READ), "{role}");
    }
    assert!(mover.can(&export, READ));
    assert!(items(&User::new(&west, "operator", "o").get("volumes/disk")["attachments"]).is_empty());
}
