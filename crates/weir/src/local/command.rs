//! The command line of each member: just what an operator would type to start it by hand.

use std::ffi::OsStr;
use std::process::Command;
use std::time::Duration;

use anyhow::{Context, Result};
use weir_core::Labels;

use super::manifest::Manifest;
use super::member::{Member, Role};
use super::start_barrier;
use crate::store::Location;

/// Returns the member's command, which waits at the start barrier.
pub fn of(member: Member, manifest: &Manifest) -> Result<Command> {
    let mut line =
        Line(start_barrier::command(std::env::current_exe().context("cannot find the weir binary")?));
    match member.role {
        Role::Etcd => line.etcd(member, manifest),
        Role::Controller => line.controller(member, manifest),
        Role::Directory => line.directory(member, manifest),
        Role::Node => line.node(member, manifest),
        Role::Gateway => line.gateway(member, manifest),
        Role::Api => line.api(member, manifest),
        Role::Mover => line.mover(member, manifest),
    }
    if member.role != Role::Etcd {
        line.flags("cluster-name", manifest.name()?);
    }
    Ok(line.0)
}

struct Line(Command);

impl Line {
    fn etcd(&mut self, member: Member, manifest: &Manifest) {
        let scheme = if manifest.spec.tls { "https" } else { "http" };
        let client_url = format!("{scheme}://{}", manifest.addresses(member).listen);
        let peer_url = |member| manifest.addresses(member).second.map(|peer| format!("{scheme}://{peer}"));
        let members = manifest.members_in(manifest.cell_of(member), Role::Etcd);
        let peers: Vec<_> = members.filter_map(|peer| Some(format!("{peer}={}", peer_url(peer)?))).collect();
        // etcd refuses to start if its environment repeats one of its flags.
        self.0.env_clear().envs(std::env::var_os("PATH").map(|path| ("PATH", path)));
        self.0.arg("etcd");
        self.flags("credentials", manifest.credentials(member));
        self.0.arg("--");
        self.flag("name", member.to_string());
        self.flags("data-dir", manifest.directory(member));
        self.flag("listen-client-urls", &client_url);
        self.flag("advertise-client-urls", &client_url);
        self.flags("listen-peer-urls", peer_url(member));
        self.flags("initial-advertise-peer-urls", peer_url(member));
        self.flag("initial-cluster", peers.join(","));
    }

    fn controller(&mut self, member: Member, manifest: &Manifest) {
        let spec = &manifest.spec;
        let text = |duration: Duration| humantime::format_duration(duration).to_string();
        self.role("controller", member, manifest);
        self.store(manifest.store(member));
        self.flags(
            "cell",
            manifest.cell_of(member).filter(|_| spec.cells.get() > 1).map(|cell| cell.to_string()),
        );
        self.flag("state-dir", manifest.root().join(format!("state/{member}")));
        self.flags("rebuild-after", spec.rebuild_after.map(text));
        self.flags("after-blackout", spec.after_blackout.map(|it| it.name()));
        self.flags("encode-after", spec.encode_after.map(text));
        self.flags("failure-domain", spec.failure_domain.map(|level| level.name()));
        // A local cluster is small and for trials, so it gives the room of a deleted volume back at once.
        self.flags("keep-deleted", Some(text(spec.keep_deleted.unwrap_or_default())));
    }

    fn directory(&mut self, member: Member, manifest: &Manifest) {
        self.role("directory", member, manifest);
        self.store(manifest.store(member));
        self.flags("controllers", manifest.controllers_by_cell().iter().map(|cell| cell.join(",")));
    }

    fn store(&mut self, location: Location) {
        match location {
            Location::Embedded(directory) => self.flag("dir", directory),
            Location::Etcd { members, .. } => self.flag("etcd", members.join(",")),
        }
    }

    fn node(&mut self, member: Member, manifest: &Manifest) {
        let node = manifest.spec.nodes().nth(member.index).expect("members come from the spec");
        self.role("node", member, manifest);
        self.joining(node.labels(), member, manifest);
        self.flags("dir", manifest.directory(member));
        self.flag("capacity", node.capacity.0.to_string());
        self.flag("flash", node.flash.0.to_string());
        self.flags("spindles", node.spindles.map(|spindles| spindles.to_string()));
        self.flags("flash-iops", node.flash_iops.map(|iops| iops.to_string()));
        self.flags("flash-bandwidth", node.flash_bandwidth.map(|bytes| bytes.0.to_string()));
        self.0.args(manifest.spec.throttle.then_some("--throttle"));
    }

    fn gateway(&mut self, member: Member, manifest: &Manifest) {
        let gateway = manifest.spec.gateways().nth(member.index).expect("members come from the spec");
        self.role("gateway", member, manifest);
        self.joining(gateway.labels(), member, manifest);
        self.flags("nbd", manifest.nbd(member).map(|address| address.to_string()));
        self.flags("nbd", manifest.nbd_socket(member));
        self.flags("nvme", manifest.nvme(member).map(|address| address.to_string()));
        self.flags("nvme-from", manifest.nvme(member).map(|_| "127.0.0.0/8"));
        self.flag("lock-file", manifest.root().join(format!("run/{member}.lock")));
        self.flags("threads", manifest.spec.gateway_threads.as_ref());
    }

    fn api(&mut self, member: Member, manifest: &Manifest) {
        self.role("api", member, manifest);
        self.joining(Labels::default(), member, manifest);
    }

    /// It takes no calls, so its one address is for HTTP.
    fn mover(&mut self, member: Member, manifest: &Manifest) {
        let gateways = manifest.nbd_addresses();
        let (gateway, nbd) = &gateways[member.index % gateways.len()];
        self.named("mover", member, manifest);
        self.joining(Labels::default(), member, manifest);
        self.flag("gateway", gateway);
        self.flag("nbd", nbd);
    }

    fn role(&mut self, subcommand: &str, member: Member, manifest: &Manifest) {
        self.named(subcommand, member, manifest);
        self.flag("listen", manifest.addresses(member).listen.to_string());
    }

    fn named(&mut self, subcommand: &str, member: Member, manifest: &Manifest) {
        self.0.arg(subcommand).env_remove("WEIR_CREDENTIALS").env_remove("WEIR_KEEP_REVOCATIONS_IN");
        self.flags("credentials", manifest.credentials(member));
        self.flag("name", member.to_string());
        self.flags("http", manifest.addresses(member).http.map(|address| address.to_string()));
    }

    fn joining(&mut self, labels: Labels, member: Member, manifest: &Manifest) {
        match (manifest.cell_of(member), manifest.directory_addresses()) {
            (None, Some(directory)) => self.flag("directory", directory.join(",")),
            (cell, _) => {
                self.flag("controllers", manifest.controller_addresses(cell.unwrap_or_default()).join(","))
            }
        }
        self.flags("machine", labels.machine);
        self.flags("rack", labels.rack);
    }

    fn flag(&mut self, name: &str, value: impl AsRef<OsStr>) {
        self.0.arg(format!("--{name}")).arg(value);
    }

    fn flags(&mut self, name: &str, values: impl IntoIterator<Item: AsRef<OsStr>>) {
        values.into_iter().for_each(|value| self.flag(name, value));
    }
}
