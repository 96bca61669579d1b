//! Whole commands, as the command line and the API give them.

use std::future::poll_fn;
use std::num::NonZeroU64;
use std::pin::pin;
use std::rc::Rc;
use std::task::Poll;

use weir_admin::ensure::WantedClone;
use weir_admin::volumes::{Attach, Create};
use weir_admin::{Client, Named};
use weir_commands::tenants::CapsChange;
use weir_commands::turns::{Stamp, Subjects};
use weir_commands::volumes::AttachMode;
use weir_core::CellId;
use weir_core::compat::{Added, Gate};
use weir_sim::{Cluster, Machine, Shape};
use weir_wire::AdminError;
use weir_wire::types::writers::MadeFor;

use crate::{MILLISECOND, SECOND, copies};

pub const MIB: u64 = 1 << 20;

#[derive(Clone, Copy, Debug, PartialEq)]
pub enum Command {
    Create,
    Clone,
    Snapshot,
    Grow,
    CapOperations,
    CapBandwidth,
    Policy,
    Reserve,
    Tenant,
    Rename,
    Migrate,
    ForceAttach,
    Detach,
    Delete,
    Purge,
}

pub const COMMANDS: [Command; 15] = {
    use Command::*;
    [
        Create,
        Clone,
        Snapshot,
        Grow,
        CapOperations,
        CapBandwidth,
        Policy,
        Reserve,
        Tenant,
        Rename,
        Migrate,
        ForceAttach,
        Detach,
        Delete,
        Purge,
    ]
};

pub fn creation(name: String, cell: Option<CellId>) -> Create {
    Create {
        names: vec![name],
        size_bytes: MIB,
        policy: copies(3),
        shared: false,
        tenant: None,
        cell,
        compresses: true,
        flash: Default::default(),
    }
}

pub fn attaching(volume: &Named, key: &str, mode: AttachMode) -> Attach {
    Attach {
        volume: volume.clone(),
        gateways: vec!["g0".into()],
        address: Some(Machine::Gateway(0).nbd_address()),
        mode,
        accepts_late_writes: false,
        nvme_tls: false,
        nvme_password: false,
        host: Default::default(),
        made_for: Added::new(Gate::early(), MadeFor { key: Some(key.into()), hypervisor: None }),
        revision: None,
    }
}

impl Command {
    pub async fn give(self, client: &Client, volume: &Named) -> Result<(), AdminError> {
        client.changing(Box::pin(self.carry_out(client, volume))).await
    }

    /// Gives it as an API server does, for a caller whose hang-up never arrives.
    pub async fn request(self, client: &Rc<Client>, volume: &Named, tag: Stamp) -> Result<(), AdminError> {
        let command = Box::pin(self.carry_out(client, volume));
        client.in_turn(tag, self.subjects(&volume.name), || true, command).await.outcome
    }

    pub fn subjects(self, volume: &str) -> Subjects {
        let named = |end: &str| Some(format!("{volume}{end}"));
        match self {
            Self::Create => Subjects { name: named("-new"), ..Subjects::default() },
            Self::Clone => Subjects { name: named("-clone"), source: named(""), new_name: None },
            Self::Snapshot => Subjects { name: named("@now"), ..Subjects::default() },
            Self::Rename => Subjects { name: named(""), new_name: named("-renamed"), source: None },
            _ => Subjects { name: named(""), ..Subjects::default() },
        }
    }

    /// Whatever it makes has a name that begins with the volume's.
    pub async fn carry_out(self, client: &Client, volume: &Named) -> Result<(), AdminError> {
        let (name, seven) = (&volume.name, Some(NonZeroU64::new(7 * MIB)));
        let cap = async |change| client.cap_volume(volume, change).await.map(drop);
        let attach = async |key, mode| client.ensure_attachment(attaching(volume, key, mode)).await.map(drop);
        match self {
            Self::Create => client.ensure_volume(creation(format!("{name}-new"), None)).await.map(drop),
            Self::Clone => {
                let (name, source) = (format!("{name}-clone"), name.clone());
                let wanted = WantedClone {
                    name,
                    source,
                    size_bytes: Some(4 * MIB),
                    shared: false,
                    tenant: None,
                    is_idle: false,
                };
                client.ensure_clone(wanted, 0).await.map(drop)
            }
            Self::Snapshot => client.ensure_snapshot(volume, "now", 0).await.map(drop),
            Self::Grow => client.grow_volume(volume, 2 * MIB).await.map(drop),
            Self::CapOperations => cap(CapsChange { ops_per_second: seven, ..Default::default() }).await,
            Self::CapBandwidth => cap(CapsChange { bytes_per_second: seven, ..Default::default() }).await,
            Self::Policy => client.change_policy(volume, Some(2), Some("none"), None).await.map(drop),
            Self::Reserve => client.reserve_space(volume, 4096).await.map(drop),
            Self::Tenant => client.set_tenant(volume, Some("blue".into())).await.map(drop),
            Self::Rename => {
                let request = weir_admin::RequestId(name.clone());
                client.rename_volume(&request, volume, &format!("{name}-renamed"), true).await.map(drop)
            }
            Self::Migrate => attach("target", AttachMode::Migrate).await,
            Self::ForceAttach => attach("forced", AttachMode::Force).await,
            Self::Detach => client.end_attachment(volume, "first", None, false).await,
            Self::Delete | Self::Purge => {
                client.ensure_deleted(volume, true, true, self == Self::Purge).await
            }
        }
    }

    /// Repeats it for as long as the answer says so, as every caller must.
    pub async fn settle(self, client: &Client, volume: &Named) -> Result<(), AdminError> {
        let mut may_have_changed = false;
        loop {
            match self.give(client, volume).await {
                Err(why) if why.class.is_worth_retrying() => may_have_changed |= why.class.may_have_changed(),
                outcome => return outcome.map_err(|why| if may_have_changed { why.in_part() } else { why }),
            }
            client.host().sleep(100 * MILLISECOND).await;
        }
    }
}

pub struct Desk {
    pub cluster: Cluster,
    pub client: Client,
}

impl Desk {
    pub fn new(cells: usize) -> Self {
        let cluster =
            Cluster::new(0, Shape { cells, keep_deleted: 3600 * SECOND, ..Shape::roomy(4 * cells) });
        Self { client: Client::at(&cluster.world.host(), &cluster.shape.front_addresses()), cluster }
    }

    /// Returns the client of another API server.
    pub fn server(&self) -> Rc<Client> {
        let addresses = self.cluster.shape.front_addresses();
        Rc::new(Client::at(&self.cluster.world.host(), &addresses))
    }

    pub fn tag(&self) -> Stamp {
        self.cluster.wait("a tag", self.client.tag(&Subjects::default())).unwrap()
    }

    /// Makes a volume that has an attachment.
    pub fn new_volume(&self) -> Named {
        let name = format!("v{}", self.client.new_request().0);
        let made = self.cluster.wait("a volume", self.client.ensure_volume(creation(name, None))).unwrap();
        let attach = attaching(&made.it.named(), "first", AttachMode::Exclusive);
        self.cluster.wait("an attachment", self.client.ensure_attachment(attach)).unwrap();
        made.it.named()
    }

    pub fn settle(&self, command: Command, volume: &Named) -> Result<(), AdminError> {
        self.cluster.wait("a command", command.settle(&self.client, volume))
    }

    /// Drops a command when it begins to wait for the `nth` time, just as its call has left. Returns whether it came that far.
    pub fn interrupt(&self, nth: usize, command: impl Future) -> bool {
        let (mut command, mut waits) = (pin!(command), 0..nth);
        let until_then = poll_fn(|cx| match command.as_mut().poll(cx) {
            Poll::Pending if waits.next().is_some() => Poll::Pending,
            outcome => Poll::Ready(outcome.is_pending()),
        });
        self.cluster.wait("a part of a command", until_then)
    }

    /// Describes all that has become of a volume, in words that are the same for any other.
    pub fn result(&self, Named { name, .. }: &Named) -> Vec<String> {
        let look = async {
            let (client, mut lines) = (&self.client, Vec::new());
            let snapshots = client.list_snapshots(&[], 0).await?.items;
            lines.extend(snapshots.iter().map(|it| format!("{} of {:?}", it.name, it.tenant)));
            let kept = client.list_deleted(&[]).await?.items;
            lines.extend(kept.iter().map(|it| format!("{} is kept", it.name)));
            for it in client.list_volumes().await?.items {
                let keys = Vec::from_iter(it.attachments().map(|it| &it.key));
                let settings = (it.size_bytes, it.copies, it.caps, it.reserved_bytes, &it.tenant);
                lines.push(format!("{} {settings:?} {keys:?}", it.name));
            }
            Ok::<_, AdminError>(lines)
        };
        self.cluster.wait("the lists", look).unwrap().iter().map(|line| line.replace(name, "disk")).collect()
    }

    /// Does the same, and then clears all away.
    pub fn take_result(&self, volume: &Named) -> Vec<String> {
        let (result, client) = (self.result(volume), &self.client);
        let clear = async {
            client.purge_volumes(&client.list_deleted(&[]).await?.items).await?;
            for it in client.list_volumes().await?.items {
                Command::Purge.settle(client, &it.named()).await?;
            }
            Ok::<_, AdminError>(result)
        };
        self.cluster.wait("an empty cluster", clear).unwrap()
    }

    pub fn in_turn(&self, commands: &[Command]) -> (Vec<bool>, Vec<String>) {
        let volume = self.new_volume();
        (commands.iter().map(|&it| self.settle(it, &volume).is_ok()).collect(), self.take_result(&volume))
    }
}
