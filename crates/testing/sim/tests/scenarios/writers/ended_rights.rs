//! Every way to end a right, against every kind of client, with its gateways cut off from the controller and without.
//!
//! The clients of a former tenant and a revocation need credentials, so the real tests of `security` have those.

use std::rc::Rc;

use futures::FutureExt;
use futures::future::join_all;
use weir_commands::admin::{EvictClients, Fence, ListClients};
use weir_commands::guarded::{DetachOthers, RemoveVolumes};
use weir_commands::names::UndeleteVolume;
use weir_commands::tenants::SetTenant;
use weir_commands::volumes::{AttachMode, AttachmentChange, CapVolume, ChangeAttachments, DeleteVolumes};
use weir_core::compat::Gate;
use weir_rpc::Call;
use weir_sim::Machine::{Controller, Gateway, Node};
use weir_sim::{Cluster, Shape, Uri, Volume};
use weir_wire::ErrorCode;
use weir_wire::types::Outcome;
use weir_wire::types::usage::Caps;
use weir_wire::types::writers::Whom;

use super::nvme::{attach, patient, unchecked};
use crate::{SECOND, copies, plain_client};

const BLOCK: u32 = 4096;
const BLOCKS: u32 = 64;
const WRITES_PER_SECOND: u32 = 2;
const QUEUED: u8 = 7;

#[derive(Clone, Copy, Debug, PartialEq)]
enum Ending {
    Detach,
    DetachOfOneSharer,
    ForcedAttach,
    FirstWriteOfTarget,
    Completion,
    DetachOfOthers,
    Eviction,
    EvictionOfAll,
    Deletion,
    DeletionByDirectory,
    Purge,
    NewTenant,
}

#[derive(Clone, Copy, Debug, PartialEq)]
enum Kind {
    PlainUri,
    AttachedOverNbd,
    AttachedOverNvme,
}

#[derive(Clone, Copy, Debug, PartialEq)]
enum Sharing {
    Alone,
    Shared,
    /// The client's gateway passes its writes on to g1.
    Forwarded,
}

const ANY_SHARING: [Sharing; 3] = [Sharing::Alone, Sharing::Shared, Sharing::Forwarded];

impl Sharing {
    /// Also returns the client that keeps the volume at g1, if there is one.
    fn create(self, cluster: &Cluster) -> (Rc<Volume>, Option<weir_nbd::Client>) {
        let volume = cluster.create_volume("disk", BLOCKS, copies(3), self != Self::Alone);
        assert_eq!(cluster.report_on(&volume).info.id.cell.0, 0);
        let other = (self == Self::Forwarded).then(|| plain_client(cluster, 1, "disk"));
        other.iter().for_each(|it| drop(cluster.wait("a read", it.read(0, BLOCK)).unwrap()));
        (volume, other)
    }
}

const ATTACHED: [Kind; 2] = [Kind::AttachedOverNbd, Kind::AttachedOverNvme];
const ALL: [Kind; 3] = [Kind::PlainUri, Kind::AttachedOverNbd, Kind::AttachedOverNvme];

enum Client {
    Nbd(weir_nbd::Client),
    Nvme(weir_nvme::host::Controller),
}

impl Client {
    fn over_nvme(cluster: &Cluster, uri: &Uri) -> Self {
        Self::Nvme(unchecked(cluster, uri.gateway, &uri.nqn(), patient()).unwrap())
    }

    fn at_g0(cluster: &Cluster, volume: &Rc<Volume>, kind: Kind) -> Self {
        let (orchestrator, mode) = (cluster.orchestrator_of(volume), AttachMode::Exclusive);
        match kind {
            Kind::PlainUri => Self::Nbd(plain_client(cluster, 0, "disk")),
            Kind::AttachedOverNbd => {
                let uri = cluster.wait("an attachment", orchestrator.attach(0, mode)).unwrap();
                Self::Nbd(plain_client(cluster, 0, &uri.export))
            }
            Kind::AttachedOverNvme => Self::over_nvme(cluster, &attach(cluster, volume, &[0, 1], mode)[0]),
        }
    }

    async fn reads(&self) -> bool {
        match self {
            Self::Nbd(client) => client.read(0, BLOCK).await.is_ok(),
            Self::Nvme(path) => path.read(0, BLOCK).await.is_ok(),
        }
    }

    /// An NVMe host tries a write again that has been sent back.
    async fn writes(&self, block: u32, byte: u8) -> bool {
        let (offset, data) = (u64::from(block * BLOCK), || vec![byte; BLOCK as usize].into());
        match self {
            Self::Nbd(client) => client.write(offset, data()).await.is_ok(),
            Self::Nvme(path) => {
                path.write(offset, data()).await.is_ok() || path.write(offset, data()).await.is_ok()
            }
        }
    }
}

fn until_fenced(cluster: &Cluster, call: impl Call<Reply = Outcome<Fence>>) {
    cluster.wait_until("the fence", || cluster.ask(&call).unwrap() == Fence::Complete);
}

impl Ending {
    fn is_migration(self) -> bool {
        matches!(self, Self::FirstWriteOfTarget | Self::Completion | Self::DetachOfOthers)
    }

    fn is_eviction(self) -> bool {
        matches!(self, Self::Eviction | Self::EvictionOfAll)
    }

    fn is_deletion(self) -> bool {
        matches!(self, Self::Deletion | Self::DeletionByDirectory | Self::Purge)
    }

    fn shape(self) -> Shape {
        let cells = 1 + usize::from(self == Self::DeletionByDirectory);
        Shape { gateways: 3, cells, ..Shape::roomy(4 * cells) }
    }

    /// Returns what ends the right. That returns once the end has been confirmed.
    fn prepare(self, cluster: &Cluster, volume: &Rc<Volume>) -> impl FnOnce() {
        let target =
            self.is_migration().then(|| attach(cluster, volume, &[2], AttachMode::Migrate).remove(0));
        let report = cluster.report_on(volume);
        let (id, revision) = (report.info.id, report.attachments.revision);
        let volumes = vec![id];
        let listed = cluster.ask(&ListClients { volumes: volumes.clone() }).clients;
        let deletion = DeleteVolumes { names: vec!["disk".into()], force: true, seen: Default::default() };
        move || match self {
            Self::Detach => cluster.wait("a detach", cluster.orchestrator_of(volume).detach()).unwrap(),
            Self::ForcedAttach => drop(attach(cluster, volume, &[2], AttachMode::Force)),
            Self::FirstWriteOfTarget => {
                assert!(cluster.wait("a write", Client::over_nvme(cluster, &target.unwrap()).writes(0, 2)))
            }
            Self::DetachOfOneSharer => {
                let change = AttachmentChange::DetachOne(Gate::ALWAYS, report.attachments.sharers()[0].id);
                until_fenced(cluster, ChangeAttachments { volume: id, revision, change });
            }
            Self::Completion => {
                let change =
                    AttachmentChange::CompleteMigration(Gate::early(), report.attachments.successors[0].id);
                until_fenced(cluster, ChangeAttachments { volume: id, revision, change });
            }
            Self::DetachOfOthers => {
                let kept = report.attachments.successors[0].id;
                until_fenced(cluster, DetachOthers { gate: Gate::early(), volume: id, revision, kept });
            }
            Self::Eviction | Self::EvictionOfAll => {
                if self == Self::EvictionOfAll {
                    cluster.ask(&EvictClients { volumes: vec![id], whom: Whom::Connections(Vec::new()) });
                }
                let whom = Whom::Connections(listed.iter().filter_map(|(_, it)| it.fencing_token).collect());
                let call = EvictClients { volumes, whom };
                cluster.wait_until("the eviction", || cluster.ask(&call) == Default::default());
            }
            Self::DeletionByDirectory => {
                // A repeat of the call finds its work done.
                let outcome = cluster.ask_front(&deletion).map_err(|why| why.code);
                assert!(matches!(outcome, Ok(()) | Err(ErrorCode::NoSuchVolume)), "{outcome:?}");
            }
            Self::Deletion => cluster.ask(&deletion).unwrap(),
            Self::Purge => cluster.ask(&RemoveVolumes { purge: true, ..deletion.into() }).unwrap(),
            Self::NewTenant => {
                let gift =
                    SetTenant { name: "disk".into(), tenant: Some("blue".into()), seen: Default::default() };
                cluster.ask(&gift).unwrap()
            }
        }
    }

    fn check_against(self, kinds: &[Kind], sharings: &[Sharing]) {
        for (&kind, &sharing) in kinds.iter().flat_map(|kind| sharings.iter().map(move |it| (kind, it))) {
            for is_cut_off in [false, true] {
                println!("{kind:?}, {sharing:?}, cut off: {is_cut_off}");
                self.check(kind, sharing, is_cut_off);
            }
        }
    }

    /// The client has more writes waiting for a cap than could be done in time, and the controller stops right after the end.
    fn check(self, kind: Kind, sharing: Sharing, is_cut_off: bool) {
        let cluster = Cluster::new(0, self.shape());
        let ((volume, _other), host) = (sharing.create(&cluster), cluster.world.host());
        let caps = Caps { ops_per_second: std::num::NonZero::new(WRITES_PER_SECOND as _), ..Caps::default() };
        cluster.ask(&CapVolume { name: "disk".into(), caps, seen: Default::default() }).unwrap();
        let old = Client::at_g0(&cluster, &volume, kind);
        assert!(cluster.wait("a write", old.writes(0, 1)));
        let end = self.prepare(&cluster, &volume);
        cluster.world.run_for(20 * SECOND);
        assert!(cluster.wait("a read", old.reads()));

        let began = host.now();
        let mut queued = join_all((1..BLOCKS).map(|block| old.writes(block, QUEUED))).boxed_local();
        assert!(cluster.world.try_block_on(SECOND, &mut queued).is_none());
        // Any gateway that reaches the controller would adopt the volume, and so fence its log.
        let gateways = if self.is_migration() { 0..2 } else { 0..3 };
        gateways.filter(|_| is_cut_off).for_each(|it| cluster.partition(Gateway(it), Controller(0)));
        end();
        let allowed = ((host.now() - began + 2 * SECOND) * WRITES_PER_SECOND).as_secs() as usize;
        cluster.process(Controller(0)).pause();
        cluster.world.run_for(40 * SECOND);

        let succeeds =
            |request| cluster.wait("a request", host.timeout(20 * SECOND, request)).unwrap_or(false);
        // Without credentials, anybody may read over NBD.
        let may_read = kind != Kind::AttachedOverNvme && !self.is_eviction() && !self.is_deletion();
        assert!(may_read || !succeeds(old.reads().boxed_local()), "it has read");
        assert!(!succeeds(old.writes(0, 3).boxed_local()), "it has written");
        cluster.process(Controller(0)).resume();
        cluster.heal();
        cluster.world.run_for(20 * SECOND);
        if !self.is_deletion() {
            let data =
                cluster.wait("a read", plain_client(&cluster, 2, "disk").read(0, BLOCKS * BLOCK)).unwrap();
            let landed = data.chunks(BLOCK as usize).filter(|block| block[0] == QUEUED).count();
            assert!(
                (1..=allowed).contains(&landed) && allowed < 40,
                "{landed} have landed, and {allowed} may have"
            );
            assert_ne!(data[0], 3);
        }
    }

    /// The network holds a write that the gateway has sent to the nodes, and delivers it after the end has been confirmed.
    fn lets_a_sent_write_land(self, kind: Kind, sharing: Sharing, trouble: Trouble) -> bool {
        let cluster = Cluster::new(0, Shape { keep_deleted: 3600 * SECOND, ..self.shape() });
        let (volume, _other) = sharing.create(&cluster);
        let (id, old) = (cluster.report_on(&volume).info.id, Client::at_g0(&cluster, &volume, kind));
        assert!(cluster.wait("a write", old.writes(1, 1)));
        let end = self.prepare(&cluster, &volume);
        let owner = Gateway((sharing == Sharing::Forwarded).into());
        (0..cluster.shape.nodes()).for_each(|node| cluster.partition(owner, Node(node)));
        let cut_off = |gateways| (0..gateways).for_each(|it| cluster.partition(Gateway(it), Controller(0)));
        if trouble != Trouble::OnlyNodes {
            cut_off(if self == Self::FirstWriteOfTarget { 2 } else { 3 });
        }
        assert!(cluster.world.try_block_on(SECOND / 10, old.writes(1, QUEUED)).is_none());
        if trouble == Trouble::Failover {
            cluster.restart(Controller(0));
        }
        end();
        cluster.heal();
        cut_off(3);
        cluster.process(Controller(0)).pause();
        cluster.world.run_for(15 * SECOND);
        cluster.process(Controller(0)).resume();
        cluster.heal();
        cluster.world.run_for(15 * SECOND);
        if self.is_deletion() {
            cluster.ask_front(&UndeleteVolume { request: 1, volume: id, name: "disk".into() }).unwrap();
        }
        cluster.wait("a read", plain_client(&cluster, 2, "disk").read(BLOCK.into(), BLOCK)).unwrap()[0] != 1
    }
}

/// What the writer's gateway is cut off from, and what else happens.
#[derive(Clone, Copy, Debug, PartialEq)]
enum Trouble {
    OnlyNodes,
    ControllerToo,
    Failover,
}

fn check_no_sent_write_lands(endings: &[Ending], sharing: Sharing) {
    let mut landed = Vec::new();
    for &ending in endings {
        let needs_attachment = matches!(ending, Ending::Detach | Ending::DetachOfOneSharer);
        for trouble in [Trouble::OnlyNodes, Trouble::ControllerToo, Trouble::Failover] {
            // An owner that lives keeps the write, and so the eviction is not confirmed.
            if !(ending.is_eviction() && trouble == Trouble::OnlyNodes) {
                for &kind in if needs_attachment { &ATTACHED[..] } else { &ALL } {
                    println!("{ending:?}, {kind:?}, {trouble:?}");
                    let has_landed = ending.lets_a_sent_write_land(kind, sharing, trouble);
                    landed.extend(has_landed.then_some((ending, kind, trouble)));
                }
            }
        }
    }
    assert_eq!(landed, []);
}

const OF_ANY_VOLUME: [Ending; 6] = {
    use Ending::*;
    [Detach, Eviction, EvictionOfAll, Deletion, DeletionByDirectory, NewTenant]
};

#[test]
fn a_write_that_is_on_its_way_to_the_nodes_lands_after_no_end() {
    use Ending::*;
    check_no_sent_write_lands(&OF_ANY_VOLUME, Sharing::Alone);
    check_no_sent_write_lands(
        &[ForcedAttach, FirstWriteOfTarget, Completion, DetachOfOthers],
        Sharing::Alone,
    );
}

#[test]
fn a_write_to_a_shared_volume_that_is_on_its_way_to_the_nodes_lands_after_no_end() {
    for sharing in [Sharing::Shared, Sharing::Forwarded] {
        check_no_sent_write_lands(&OF_ANY_VOLUME, sharing);
        check_no_sent_write_lands(&[Ending::DetachOfOneSharer], sharing);
    }
}

#[test]
fn a_detach_holds() {
    Ending::Detach.check_against(&ATTACHED, &ANY_SHARING);
}

#[test]
fn a_forced_attach_holds() {
    Ending::ForcedAttach.check_against(&ALL, &[Sharing::Alone]);
}

#[test]
fn the_first_write_of_a_migration_s_target_holds() {
    Ending::FirstWriteOfTarget.check_against(&ALL, &[Sharing::Alone]);
}

#[test]
fn the_completion_of_a_migration_holds() {
    Ending::Completion.check_against(&ALL, &[Sharing::Alone]);
}

#[test]
fn an_eviction_holds() {
    Ending::Eviction.check_against(&ALL, &ANY_SHARING);
}

#[test]
fn a_forced_deletion_holds() {
    Ending::Deletion.check_against(&ALL, &ANY_SHARING);
}

#[test]
fn a_forced_deletion_with_a_purge_holds() {
    Ending::Purge.check_against(&ALL, &ANY_SHARING);
}

#[test]
fn a_forced_deletion_through_the_directory_holds() {
    Ending::DeletionByDirectory.check_against(&ALL, &ANY_SHARING);
}

#[test]
fn an_eviction_of_all_holds() {
    Ending::EvictionOfAll.check_against(&ALL, &ANY_SHARING);
}

#[test]
fn the_detach_of_one_sharer_holds() {
    Ending::DetachOfOneSharer.check_against(&ATTACHED, &[Sharing::Shared, Sharing::Forwarded]);
}

#[test]
fn the_detach_of_all_other_attachments_holds() {
    Ending::DetachOfOthers.check_against(&ALL, &[Sharing::Alone]);
}
