//! `weir volume attach` and `weir volume detach` give a volume to a VM, and take it back.

use std::net::IpAddr;

use anyhow::Result;
use weir_admin::Client;
use weir_admin::volumes::{self, Ending};
use weir_commands::volumes::AttachMode;
use weir_core::compat::Added;
use weir_wire::types::nvme_hosts::NvmeHost;
use weir_wire::types::writers::{AttachmentId, MadeFor};

use super::volume_name;
use crate::terminal::{Output, print_error};

#[derive(clap::Args)]
pub struct Attach {
    #[arg(value_parser = volume_name)]
    name: String,
    /// The gateway on the VM's hypervisor. Repeat it to give a host with NVMe multipath others to fail over to
    #[arg(long, value_name = "NAME", required = true)]
    gateway: Vec<String>,
    // It lets a VM move with no I/O error, a gain that has not been measured. It is off because a second attachment
    // is otherwise a mistake, which would end the first. Turn it on for the target of a live migration. See
    // journal/one-writer.md.
    /// Prepare a live migration: the present attachment ends at the first write of the new one
    #[arg(long, conflicts_with = "force")]
    migrate: bool,
    // It frees a volume whose VM cannot be reached, a gain that has not been measured. It is off because that VM
    // loses its disk if it is still running. Turn it on once its hypervisor is known to be dead. See
    // journal/one-writer.md.
    /// End the present attachment now, even if its VM is still running
    #[arg(long)]
    force: bool,
    // With it two clients wrote the same blocks 1,000 times in 1.5 to 1.7 s instead of about 10 s. It is off because
    // a write that was given up on can then replace an acknowledged one. Turn it on only for a client that cannot
    // connect again. See journal/bugs/late-write-on-shared-volume.md.
    /// Never make the target of a migration, or a VM of a shared volume, connect again because another has written. A write that it gives up on may then replace that one's
    #[arg(long)]
    accept_late_writes: bool,
    /// Where NBD clients reach the first gateway, as HOST:PORT or a socket's path [default: what the gateway says]
    #[arg(long)]
    address: Option<String>,
    /// The name in the credentials of the hypervisor that may open it [default: the first gateway's]
    #[arg(long, value_name = "NAME")]
    hypervisor: Option<String>,
    // It keeps out the other hosts of a trusted network, and encrypts the data on its way. It is off because OpenStack cannot use a
    // key, nor can Linux before 6.7. Turn it on for any host that can. See journal/nvme-tls.md.
    /// Serve it over NVMe/TCP only with TLS, and a key of its own [default: only if a gateway has no --nvme-from]
    #[arg(long)]
    nvme_tls: bool,
    /// The NQN of the NVMe host that it is for, as in /etc/nvme/hostnqn [default: that of the first host to connect]
    #[arg(long, value_name = "NQN")]
    host_nqn: Option<String>,
    /// That host's identifier, as in /etc/nvme/hostid [default: that of the first host to connect]
    #[arg(long, value_name = "UUID")]
    host_id: Option<String>,
    /// An address from which that host connects. Repeat it for each [default: only the first from which it connects]
    #[arg(long, value_name = "IP")]
    host_address: Vec<IpAddr>,
}

#[derive(clap::Args)]
pub struct Detach {
    #[arg(value_parser = volume_name)]
    name: String,
    /// The latest migration has failed: end its target's attachment. Refused unless its source is connected and its target is unused
    #[arg(long, conflicts_with = "complete_migration")]
    abort_migration: bool,
    /// The latest migration has succeeded: end its source's attachment. Refused unless its target is connected
    #[arg(long)]
    complete_migration: bool,
    /// The migration that is meant. By itself, end only this attachment of a shared volume or a migration, whoever uses
    /// it. Give its URI or NQN, or the token with which these end
    #[arg(long, value_name = "URI", value_parser = attachment_id)]
    attachment: Option<AttachmentId>,
}

fn attachment_id(uri: &str) -> Result<AttachmentId, &'static str> {
    let path = uri.split_once('?').map_or(uri, |(path, _)| path);
    let id = path.rsplit_once(['/', ':']).map_or(path, |(_, id)| id);
    id.parse().ok().filter(|_| id.len() == 16).ok_or("it names no attachment. `weir volume show` lists them")
}

impl Attach {
    pub async fn run(self, client: &Client, output: Output) -> Result<()> {
        let mode = match (self.migrate, self.force) {
            (true, _) => AttachMode::Migrate,
            (_, true) => AttachMode::Force,
            _ => AttachMode::Exclusive,
        };
        let made_for = match self.hypervisor {
            None => Added::default(),
            hypervisor => Added::always(MadeFor { key: None, hypervisor }),
        };
        let attach = volumes::Attach {
            made_for,
            volume: self.name.into(),
            gateways: self.gateway,
            address: self.address,
            mode,
            accepts_late_writes: self.accept_late_writes,
            nvme_tls: self.nvme_tls,
            nvme_password: false,
            host: NvmeHost::named(self.host_nqn, self.host_id.as_deref(), &self.host_address)?,
            revision: None,
        };
        let attached = client.attach(&client.new_request(), attach).await?;
        if self.migrate && !self.accept_late_writes && !output.json {
            print_error("the target connects again at its first write, so give QEMU a `reconnect-delay`");
        }
        if attached.uri.starts_with("nbds") && !output.json {
            print_error(&format!(
                "QEMU takes no nbds URI: give it the export {}, as in /usr/share/doc/weir/docs/guide/recipes.md",
                attached.export
            ));
        }
        for nvme in attached.nvme.iter().filter(|_| !output.json) {
            // Each `nvme connect --tls-key` would revoke the key of the path before it, which could then never connect again.
            if let Some(key) = nvme.tls_key {
                let (key, nqn) = (key.reveal(), &nvme.nqn);
                print_error(&format!(
                    "over NVMe: nvme check-tls-key --insert --identity=1 --subsysnqn={nqn} --keydata={key}"
                ));
            }
            let tls = if nvme.tls_key.is_some() { " --tls" } else { "" };
            for (host, port) in nvme.portals.iter().filter_map(|portal| portal.rsplit_once(':')) {
                let host = host.trim_matches(['[', ']']);
                print_error(&format!(
                    "over NVMe: nvme connect -t tcp -a {host} -s {port} -n {} --ctrl-loss-tmo=-1 --reconnect-delay=1{tls}",
                    nvme.nqn
                ));
            }
        }
        output.show(&attached, || attached.uri.clone())
    }
}

impl Detach {
    pub async fn run(self, client: &Client, output: Output) -> Result<()> {
        let ending = match self.attachment {
            named if self.abort_migration => Ending::AbortMigration(named),
            named if self.complete_migration => Ending::CompleteMigration(named),
            named => named.map_or(Ending::All, Ending::One),
        };
        let name = &self.name;
        let detached = client.detach(volumes::Detach { volume: name.into(), ending, revision: None }).await?;
        output.show(&detached, || match &detached.detached_from[..] {
            [] if self.complete_migration => format!("The migration of {name} is complete."),
            [] => format!("{name} had no such attachment."),
            gateways => format!("Detached {name} from {}.", gateways.join(", ")),
        })
    }
}
