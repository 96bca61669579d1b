//! The Debian package, in a clean root: installing, joining, upgrading and purging.
//!
//! systemd does not run there, so units are enabled and not started. `deployed` runs their command lines.

use std::fs;
use std::path::PathBuf;
use std::process::Command;

use tempfile::TempDir;

use crate::support::{refuse, succeed, unpacked};

const GUIDE: &str = include_str!("../../../../docs/guide/deploying.md");
/// The names, owners, times and contents of all that a machine stores.
const LIST_DATA: &str =
    "find /srv/weir /var/lib/weir-etcd /dev/disk -printf '%p %u %m %T@\\n' -type f -exec cat {} +";

struct Root(TempDir);

impl Root {
    fn unpack() -> Self {
        let root = Self(tempfile::tempdir_in(env!("CARGO_TARGET_TMPDIR")).unwrap());
        succeed(
            Command::new("tar").arg("-xf").arg(unpacked("clean-root-1.tar")).arg("-C").arg(root.0.path()),
        );
        root
    }

    fn path(&self, inside: &str) -> PathBuf {
        self.0.path().join(inside)
    }

    /// Returns the package's path inside the root.
    fn build_package(&self, version: &str) -> String {
        let mut build = Command::new(concat!(env!("CARGO_MANIFEST_DIR"), "/../../scripts/build-deb"));
        build.env("DPKG_DEB_COMPRESSOR_LEVEL", "0").env("DEB_BUILD_OPTIONS", "noautodbgsym");
        let built = succeed(build.arg(env!("CARGO_BIN_EXE_weir")).arg(self.path("tmp")).arg(version));
        format!("/tmp/{}", built.trim().rsplit('/').next().unwrap())
    }

    /// Its mounts and its network are its own, and end with it.
    fn command(&self, script: &str) -> Command {
        let mut command = Command::new("unshare");
        command.args(["--net", "--pid", "--fork", "--mount-proc", "--wd=/root", "--root"]).arg(self.0.path());
        command.env_clear().env("PATH", "/usr/sbin:/usr/bin");
        command.args(["sh", "-ec", script]);
        command
    }

    #[track_caller]
    fn run(&self, script: &str) -> String {
        succeed(&mut self.command(script))
    }

    /// Writes the `cluster.env` of the guide.
    fn write_settings(&self) {
        let settings = GUIDE.split("<<'END'\n").nth(1).and_then(|rest| rest.split("END\n").next()).unwrap();
        fs::write(self.path("root/cluster.env"), settings).unwrap();
    }

    fn enabled_units(&self) -> String {
        self.run("ls /etc/systemd/system/multi-user.target.wants | sed -n 's/^weir-//p' | xargs")
            .trim()
            .into()
    }
}

#[test]
fn the_package_is_installed_joined_upgraded_and_purged_and_the_data_stays() {
    let root = Root::unpack();
    let [old, new] = ["0.1.0", "0.1.1"].map(|version| root.build_package(version));
    succeed(Command::new("lintian").args(["--fail-on", "error,warning"]).arg(root.path(&old[1..])));

    root.run(&format!("apt-get install -y {old}"));
    assert_eq!(root.enabled_units(), "", "nothing runs until the machine joins");
    root.run("cd /usr/share; ls man/man1/weir-snapshot-create.1.gz bash-completion/completions/weir");
    let check_links = concat!(env!("CARGO_MANIFEST_DIR"), "/../../scripts/check-links");
    assert!(root.path("usr/share/doc/weir/README.md").exists());
    succeed(Command::new(check_links).arg(root.path("usr/share/doc/weir")));

    root.write_settings();
    root.run("weir ca create ca; weir ca bundle s1 etcd controller node gateway --ca ca; weir ca bundle s2 node --ca ca");
    assert_eq!(root.run("stat -c %a s1.bundle"), "600\n");
    root.run("weir ca list --ca ca | grep gateway | grep localhost | grep -F 127.0.0.1");
    // The device's number is one that is set aside for local use, so no disk has it.
    root.run("mkdir -p /srv/weir/flash /dev/disk/by-id; mknod /dev/sdx b 240 0; ln -s ../../sdx /dev/disk/by-id/wwn-1");
    let join = "weir join s1.bundle --slow-disk /dev/disk/by-id/wwn-1 --flash-disk /srv/weir/flash";
    for (mistake, error_message) in [
        ("weir ca bundle s3 directory --ca ca", "lacks DIRECTORY_FLAGS"),
        ("weir join cluster.env", "is not a bundle"),
        ("weir join s1.bundle", "needs --slow-disk"),
        (&join.replace("s1.bundle", ""), "no node has joined"),
        (&join.replace("wwn-1", "wwn-2"), "cannot find"),
        (&join.replace("/srv/weir/flash", "/dev/disk/by-id/wwn-1"), "is given twice"),
        (&join.replace("/srv/weir/flash", "/srv/weir/../../etc"), "neither a block device nor"),
    ] {
        assert!(refuse(&mut root.command(mistake)).contains(error_message), "{mistake}");
        assert!(!root.path("etc/weir").exists(), "{mistake} has changed something");
    }

    root.run(join);
    let units = "controller.service etcd.service gateway-ready.service gateway.service node.service";
    assert_eq!(root.enabled_units(), units);
    let owners = root.run("stat -L -c '%U %a' /etc/weir/node/client-key.pem /etc/weir/etcd/client-key.pem");
    assert_eq!(owners, "weir-node 600\nweir-etcd 600\n");
    assert_eq!(root.run("stat -c %U /dev/sdx /srv/weir/flash"), "weir-node\nweir-node\n");
    root.run("grep -q 'SYMLINK==\"disk/by-id/wwn-1\", OWNER=\"weir-node\"' /etc/udev/rules.d/90-weir.rules");
    root.run("systemd-analyze verify --man=no /lib/systemd/system/weir-*.service");
    assert!(refuse(&mut root.command("weir join s2.bundle")).contains("has joined with s1"));
    assert_eq!(root.run("grep RACK /etc/weir/machine.env"), "RACK=\n");

    // A new disk takes no bundle.
    root.run("mkdir /srv/weir/new");
    root.run(&join.replace("s1.bundle", "").replace("wwn-1", "wwn-1,/srv/weir/new"));
    assert_eq!(root.run("stat -c %U /srv/weir/new"), "weir-node\n");
    root.run("grep -q 'SLOW_DISKS=.*wwn-1,/srv/weir/new' /etc/weir/machine.env");

    // Joining again renews the credentials, and keeps the disks and what an operator has added.
    let (machine, key) = ("sort /etc/weir/machine.env", "cat /etc/weir/node/client-key.pem");
    root.run("echo STORE_STATE=existing >> /etc/weir/machine.env");
    let before = [machine, key].map(|script| root.run(script));
    let again = "weir ca bundle s1 etcd controller node gateway --ca ca; weir join s1.bundle";
    assert!(!root.run(again).contains("restarted"));
    assert!(root.run(machine) == before[0] && root.run(key) != before[1]);
    root.run("echo WEIR_LOG=debug >> cluster.env");
    assert!(root.run(again).contains("only when it is restarted"));

    root.run("install -d -o weir-etcd /var/lib/weir-etcd; echo 1 > /var/lib/weir-etcd/db; echo 2 > /srv/weir/flash/disk");
    let (data, configuration) = (root.run(LIST_DATA), root.run("grep -r . /etc/weir | sort"));
    root.run(&format!("apt-get install -y {new}"));
    assert_eq!(root.run("dpkg-query -W -f '${Version}' weir"), "0.1.1");
    assert_eq!(root.enabled_units(), units);
    assert_eq!(root.run("grep -r . /etc/weir | sort"), configuration);

    root.run("apt-get purge -y weir");
    assert_eq!(root.enabled_units(), "");
    root.run("for gone in /etc/weir /usr/bin/weir /etc/udev/rules.d/90-weir.rules; do test ! -e $gone; done");
    assert_eq!(root.run(LIST_DATA), data);

    root.run(&format!("apt-get install -y {new}; {join}"));
    assert_eq!((root.enabled_units(), root.run(LIST_DATA)), (units.into(), data));
}

#[test]
fn a_machine_that_joins_as_a_server_of_the_api_serves_it_under_its_own_name() {
    let root = Root::unpack();
    root.run(&format!("apt-get install -y {}", root.build_package("0.1.0")));
    root.write_settings();
    let manual = include_str!("../../../../docs/guide/api.md");
    let setting = manual.lines().find(|line| line.starts_with("API_FLAGS=")).unwrap();
    root.run(&format!(
        "echo '{setting}' >> cluster.env; weir ca create ca; weir ca issue tenant acme --ca ca --out acme"
    ));
    root.run("weir ca bundle s1 api --ca ca; weir join s1.bundle");
    assert_eq!(root.enabled_units(), "api.service");

    let request = "cd /root/acme; curl -sS --retry 60 --retry-delay 1 --retry-connrefused --resolve s1:7443:127.0.0.1 \
        --cacert ca-cert.pem --cert client-cert.pem --key client-key.pem https://s1:7443/v1/volumes";
    let answer = beside_service(&root, "api", request);
    assert!(answer.contains("tenant 'acme' may not use the API"), "{answer}");
}

#[test]
fn a_machine_that_joins_as_a_mover_runs_one_under_its_own_name() {
    let root = Root::unpack();
    root.run(&format!("apt-get install -y {}", root.build_package("0.1.0")));
    root.write_settings();
    let manual = include_str!("../../../../docs/guide/backups.md");
    let setting = manual.lines().find(|line| line.starts_with("MOVER_FLAGS=")).unwrap();
    root.run(&format!("echo '{setting}' >> cluster.env; weir ca create ca"));
    root.run("weir ca bundle b1 mover --ca ca; weir join b1.bundle");
    assert_eq!(root.enabled_units(), "mover.service");

    let request = "curl -sS --retry 60 --retry-delay 1 --retry-connrefused http://127.0.0.1:7484/metrics";
    let metrics = beside_service(&root, "mover", request);
    assert!(metrics.contains(r#"role="mover",name="b1""#), "{metrics}");
}

/// Starts a service as its unit does, in a network of its own, and returns what `request` prints there.
fn beside_service(root: &Root, service: &str, request: &str) -> String {
    let script = format!(
        r#"set -a; . /etc/weir/cluster.env; . /etc/weir/machine.env
        chroot --userspec weir-{service} / sh -c "$(sed -n 's/^ExecStart=//p' /lib/systemd/system/weir-{service}.service)" 2>/tmp/log &
        {request}"#
    );
    // The root has no `ip`, so its network is made ready from outside.
    let mut command = Command::new("unshare");
    command.args([
        "--net",
        "--pid",
        "--fork",
        "sh",
        "-ec",
        r#"ip link set lo up; exec chroot "$0" sh -ec "$1""#,
    ]);
    succeed(command.env_clear().env("PATH", "/usr/sbin:/usr/bin").arg(root.0.path()).arg(script))
}

#[test]
fn a_machine_that_joins_under_a_strict_umask_can_start_its_roles() {
    let root = Root::unpack();
    root.run(&format!("apt-get install -y {}", root.build_package("0.1.0")));
    root.write_settings();
    root.run("weir ca create ca; weir ca bundle h1 gateway --ca ca; umask 077; weir join h1.bundle");
    let read = "chroot --userspec weir-gateway / sh -c 'test -r /etc/weir/gateway/client-key.pem; echo $?'";
    let outcome = root.run(read);
    assert_eq!(root.run(&format!("chmod 755 /etc/weir; {read}")), "0\n");
    assert_eq!(outcome, "0\n", "the gateway cannot read its key");
}

#[test]
fn a_package_whose_units_have_no_watchdog_still_lets_running_roles_be_heard() {
    let root = Root::unpack();
    let [old, new] = ["0.2.0", "0.3.1"].map(|version| root.build_package(version));
    root.run(&format!("apt-get install -y {new}"));
    let watched = root.run("cd /lib/systemd/system; grep -l ^WatchdogSec weir-* | grep -v -e api -e mover");
    root.run(&format!("mkdir -p /run/systemd/system; dpkg -i {old}"));
    let heard = root.run("cd /run/systemd/system; grep -rlx NotifyAccess=main | sed 's,.d/.*,,' | sort");
    assert_eq!(heard, watched);
}
