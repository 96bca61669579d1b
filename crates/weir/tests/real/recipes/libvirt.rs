//! Stands in for libvirt: it answers a recipe's `virsh` by giving a real QEMU the commands that libvirt would.
//!
//! It has one guest with one disk. Of the guest's description it keeps only that disk's.

use std::fs;
use std::io::{BufRead, BufReader, Write};
use std::os::fd::OwnedFd;
use std::os::unix::net::UnixStream;

use serde_json::{Value, json};

use super::{DEPLOY, Site};
use crate::guest::{Machine, make_initramfs};
use crate::support::eventually;

/// Sends its arguments to the test, and gets back an exit code.
const VIRSH: &str = r#"exec 9<&0 </dev/null
virsh() { echo "$*" >&9; read -r code <&9; cat ~/virsh.out; return $code; }
"#;

pub struct Libvirt<'a> {
    site: &'a Site,
    pub guest: Machine,
    /// The gateway of the hypervisor that has the guest.
    pub hypervisor: String,
    disk_xml: String,
    /// Whether a migration fails once its target has opened the disk.
    pub fails_migrations: bool,
    commands_given: usize,
}

impl<'a> Libvirt<'a> {
    /// Starts a guest at g0 whose disk is this export, or else the file `old.raw`.
    pub fn start(site: &'a Site, export: Option<&str>) -> Self {
        make_initramfs(&site.path("initramfs"));
        site.run("cd weir; for h in h1 h2; do weir ca issue hypervisor $h --ca ca --out $h; done");
        let template = fs::read_to_string(format!("{DEPLOY}/libvirt/disk.xml")).unwrap();
        let disk_xml = template.replace(export_in(&template), export.unwrap_or_default());
        let source = match export {
            Some(_) => source_of(site, "g0", &disk_xml),
            None => json!({ "driver": "file", "filename": site.path("old.raw") }),
        };
        let guest = start_qemu(site, "first", "g0", &source, &[]);
        let hypervisor = "g0".into();
        let libvirt = Self { site, guest, hypervisor, disk_xml, fails_migrations: false, commands_given: 0 };
        libvirt.await_writes();
        libvirt
    }

    #[track_caller]
    pub fn await_writes(&self) {
        let written = self.guest.files_written();
        eventually("the guest writes", || self.guest.files_written() >= written + 3);
    }

    /// Runs a recipe, and returns whether it succeeded.
    pub fn follow(&mut self, script: &str) -> bool {
        let (mut ours, theirs) = UnixStream::pair().unwrap();
        let mut shell =
            self.site.command(&format!("{VIRSH}{script}")).stdin(OwnedFd::from(theirs)).spawn().unwrap();
        for line in BufReader::new(ours.try_clone().unwrap()).lines().map(Result::unwrap) {
            let printed = self.virsh(&line.split(' ').collect::<Vec<_>>());
            fs::write(self.site.path("virsh.out"), printed.as_deref().unwrap_or_default()).unwrap();
            writeln!(ours, "{}", u8::from(printed.is_none())).unwrap();
        }
        shell.wait().unwrap().success()
    }

    pub fn disk_bytes(&mut self) -> u64 {
        self.guest.execute("query-block", json!({}))[0]["inserted"]["image"]["virtual-size"].as_u64().unwrap()
    }

    /// Returns what the command prints, unless it fails.
    fn virsh(&mut self, words: &[&str]) -> Option<String> {
        let ["-c", connection, command, "web", rest @ ..] = words else { panic!("virsh {words:?}") };
        assert_eq!(host_in(connection), self.hypervisor);
        self.commands_given += 1;
        let site = self.site;
        let file = |flag| {
            let name = rest[rest.iter().position(|&word| word == flag).unwrap() + 1];
            fs::read_to_string(site.path(name)).unwrap()
        };
        match (*command, rest) {
            ("dumpxml", _) => return Some(self.disk_xml.clone()),
            ("domblkinfo", ["vda"]) => return Some(format!("Capacity:       {}\n", self.disk_bytes())),
            ("blockresize", ["vda", size]) => {
                let size: u64 = size.strip_suffix('B').unwrap().parse().unwrap();
                self.guest.attempt("block_resize", json!({ "device": "vda", "size": size })).ok()?;
            }
            ("blockcopy", ["vda", .., "--wait", "--pivot"]) => self.copy_disk(file("--xml")),
            ("migrate", [target, "--live", ..]) => {
                assert_eq!(file("--xml"), file("--persistent-xml"));
                self.migrate(host_in(target), file("--xml"))?;
            }
            _ => panic!("virsh {words:?}"),
        }
        Some(String::new())
    }

    fn copy_disk(&mut self, disk_xml: String) {
        let (guest, node) = (&mut self.guest, format!("copy{}", self.commands_given));
        let old = guest.execute("query-block", json!({}))[0]["inserted"]["node-name"].take();
        let file = source_of(self.site, &self.hypervisor, &disk_xml);
        guest.execute(
            "blockdev-add",
            json!({ "driver": "raw", "node-name": node, "discard": "unmap", "file": file }),
        );
        guest.execute("blockdev-mirror", json!({ "device": "vda", "target": node, "sync": "full" }));
        eventually("the copy is whole", || guest.execute("query-block-jobs", json!({}))[0]["ready"] == true);
        guest.execute("block-job-complete", json!({ "device": "vda" }));
        eventually("the job has ended", || guest.execute("query-block-jobs", json!({})) == json!([]));
        assert_eq!(guest.execute("query-block", json!({}))[0]["inserted"]["node-name"], node);
        // The disk that QEMU was started with closes by itself.
        if old.as_str().unwrap().starts_with("copy") {
            guest.execute("blockdev-del", json!({ "node-name": old }));
        }
        self.disk_xml = disk_xml;
    }

    fn migrate(&mut self, hypervisor: &str, disk_xml: String) -> Option<()> {
        let name = format!("target{}", self.commands_given);
        let channel = format!("unix:{}", self.site.path(&name).display());
        let source = source_of(self.site, hypervisor, &disk_xml);
        let target = start_qemu(self.site, &name, hypervisor, &source, &["-incoming", &channel]);
        if self.fails_migrations {
            return None;
        }
        self.guest.execute("migrate-set-parameters", json!({ "downtime-limit": 60_000 }));
        self.guest.execute("migrate", json!({ "uri": channel }));
        eventually("the guest has left", || {
            self.guest.execute("query-migrate", json!({}))["status"] == "completed"
        });
        (self.guest, self.hypervisor, self.disk_xml) = (target, hypervisor.into(), disk_xml);
        eventually("the guest runs", || self.guest.state() == "running");
        Some(())
    }
}

fn host_in(connection: &str) -> &str {
    connection.strip_prefix("qemu+ssh://").unwrap().strip_suffix("/system").unwrap()
}

fn export_in(disk_xml: &str) -> &str {
    disk_xml.split_once("protocol='nbd' name='").unwrap().1.split_once('\'').unwrap().0
}

fn source_of(site: &Site, hypervisor: &str, disk_xml: &str) -> Value {
    let (host, port) = site.nbd(hypervisor);
    json!({
        "driver": "nbd",
        "server": { "type": "inet", "host": host, "port": port },
        "export": export_in(disk_xml),
        "tls-creds": "tls",
        "reconnect-delay": 120,
    })
}

/// QEMU has only its hypervisor's key.
fn start_qemu(site: &Site, name: &str, hypervisor: &str, source: &Value, flags: &[&str]) -> Machine {
    let key = site.path("weir").join(hypervisor);
    let tls = format!("tls-creds-x509,id=tls,endpoint=client,dir={}", key.display());
    let file = json!({ "file": source }).to_string().replace(',', ",,");
    let drive = format!("file=json:{file},id=vda,format=raw,if=virtio,discard=unmap,werror=stop,rerror=stop");
    let flags = [&["-object", &tls], flags].concat();
    Machine::start(&site.cluster, name, &drive, &site.path("initramfs"), 64, &flags)
}
