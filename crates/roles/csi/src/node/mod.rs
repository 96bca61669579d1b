//! The node plugin. The calls for one volume take turns, each on a thread of its own, so a disk that hangs holds up no other.
//!
//! The kernel keeps the connections and the mounts. So the plugin may be stopped at any moment, and no pod notices.

mod fabric;
mod file_systems;
mod mounts;
mod programs;
mod records;
mod turn;

use std::collections::BTreeMap;
use std::path::{Path, PathBuf};
use std::sync::{Arc, Mutex, Weak};
use std::time::Duration;
use std::{io, thread};

use tokio::sync::{Mutex as Lock, oneshot};
use tonic::service::Routes;
use tonic::{Request, Response, Status};
use weir_core::is_plain_name;

use self::programs::Doing;
use self::records::Records;
use self::turn::Turn;
use crate::access::Access;
use crate::handover::{Handover, NodeId};
use crate::server::{self, Reply, Result, capabilities, logged, required};
use crate::spec::capability::OfNode;
use crate::spec::node_server::{Node, NodeServer};
use crate::spec::{
    Capabilities, NodeGrown, NodeGrowth, NodeInfo, Nothing, Publish, Stage, Stats, Topology, VolumeAt,
};

/// Every node reaches every volume. But Kubernetes publishes capacity only for nodes that have such a label.
const LABEL: &str = "csi.weir/node";
const TEND_EVERY: Duration = Duration::from_secs(3);
const MAX_NAME_BYTES: usize = 128;

/// The directory `state` must outlast the plugin, and a restart of the machine.
pub async fn serve(socket: &Path, node: NodeId, state: &Path) -> io::Result<()> {
    let shared = Arc::new(Shared { node, records: Records::open(state)?, locks: Mutex::default() });
    let tended = shared.clone();
    thread::Builder::new().name("paths".into()).spawn(move || tended.keep_tending())?;
    server::serve(socket, Routes::new(NodeServer::new(Plugin(shared)))).await
}

struct Shared {
    node: NodeId,
    records: Records,
    locks: Mutex<BTreeMap<String, Weak<Lock<()>>>>,
}

impl Shared {
    fn lock_of(&self, volume: &str) -> Arc<Lock<()>> {
        let mut locks = self.locks.lock().expect("nothing panics under it");
        locks.retain(|_, lock| lock.strong_count() > 0);
        let lock = locks.get(volume).and_then(Weak::upgrade).unwrap_or_default();
        locks.insert(volume.into(), Arc::downgrade(&lock));
        lock
    }

    fn turn<'a>(&'a self, volume: &'a str) -> Turn<'a> {
        Turn { node: &self.node, records: &self.records, volume }
    }

    fn keep_tending(&self) {
        loop {
            for volume in self.records.volumes() {
                if let Ok(_held) = self.lock_of(&volume).try_lock_owned()
                    && let Err(why) = self.turn(&volume).tend()
                {
                    tracing::warn!(volume, why = why.message(), "cannot look after a volume");
                }
            }
            thread::sleep(TEND_EVERY);
        }
    }
}

struct Plugin(Arc<Shared>);

impl Plugin {
    /// A call that is dropped while it waits never begins. One that has begun keeps its turn until it has ended.
    async fn in_turn<T: Send + 'static>(
        &self,
        volume: &str,
        work: impl FnOnce(Turn) -> Result<T> + Send + 'static,
    ) -> Result<T> {
        if !is_plain_name(required("volume's identifier", volume)?, MAX_NAME_BYTES) {
            return Err(Status::not_found(format!("there is no volume {volume:?}")));
        }
        let held = self.0.lock_of(volume).lock_owned().await;
        let (shared, volume, (done, outcome)) = (self.0.clone(), volume.to_owned(), oneshot::channel());
        let run = move || drop((done.send(work(shared.turn(&volume))), held));
        thread::Builder::new().name("volume".into()).spawn(run).doing("start a thread")?;
        outcome.await.map_err(|_| Status::internal("the call has met a bug"))?
    }
}

fn absolute(field: &str, text: &str) -> Result<PathBuf> {
    let path = PathBuf::from(required(field, text)?);
    if path.is_absolute() && path.file_name().is_some() {
        Ok(path)
    } else {
        Err(Status::invalid_argument(format!("the {field} must be absolute")))
    }
}

#[tonic::async_trait]
impl Node for Plugin {
    async fn node_get_capabilities(&self, _: Request<Nothing>) -> Reply<Capabilities> {
        capabilities([
            OfNode::StageUnstageVolume,
            OfNode::GetVolumeStats,
            OfNode::ExpandVolume,
            OfNode::SingleNodeMultiWriter,
        ])
    }

    async fn node_get_info(&self, _: Request<Nothing>) -> Reply<NodeInfo> {
        let accessible_topology = Some(Topology { segments: [(LABEL.into(), "true".into())].into() });
        Ok(Response::new(NodeInfo { node_id: self.0.node.to_string(), accessible_topology }))
    }

    async fn node_stage_volume(&self, request: Request<Stage>) -> Reply<Nothing> {
        let stage = request.get_ref();
        let (path, access) = (
            absolute("staging path", &stage.staging_target_path)?,
            Access::of(stage.volume_capability.as_ref())?,
        );
        let handover = Handover::from_context(&stage.publish_context)?;
        let staged = self.in_turn(&stage.volume_id, move |turn| turn.stage(handover, path, &access)).await;
        logged("NodeStageVolume", &stage.volume_id, staged.map(|()| Nothing {}))
    }

    async fn node_unstage_volume(&self, request: Request<VolumeAt>) -> Reply<Nothing> {
        let VolumeAt { volume_id, path } = request.get_ref();
        let path = absolute("staging path", path)?;
        let unstaged = self.in_turn(volume_id, move |turn| turn.unstage(&path)).await;
        logged("NodeUnstageVolume", volume_id, unstaged.map(|()| Nothing {}))
    }

    async fn node_publish_volume(&self, request: Request<Publish>) -> Reply<Nothing> {
        let Publish { volume_id, staging_target_path, target_path, volume_capability, readonly } =
            request.into_inner();
        let (path, access) =
            (absolute("target path", &target_path)?, Access::of(volume_capability.as_ref())?);
        let publish = move |turn: Turn| turn.publish(staging_target_path.as_ref(), &path, &access, readonly);
        logged("NodePublishVolume", &volume_id, self.in_turn(&volume_id, publish).await.map(|()| Nothing {}))
    }

    async fn node_unpublish_volume(&self, request: Request<VolumeAt>) -> Reply<Nothing> {
        let VolumeAt { volume_id, path } = request.get_ref();
        let path = absolute("target path", path)?;
        let unpublished = self.in_turn(volume_id, move |turn| turn.unpublish(&path)).await;
        logged("NodeUnpublishVolume", volume_id, unpublished.map(|()| Nothing {}))
    }

    async fn node_get_volume_stats(&self, request: Request<VolumeAt>) -> Reply<Stats> {
        let VolumeAt { volume_id, path } = request.get_ref();
        let path = PathBuf::from(required("volume's path", path)?);
        Ok(Response::new(Stats { usage: self.in_turn(volume_id, move |turn| turn.usage(&path)).await? }))
    }

    async fn node_expand_volume(&self, request: Request<NodeGrowth>) -> Reply<NodeGrown> {
        let NodeGrowth { volume_id, volume_path, capacity_range } = request.get_ref();
        let path = PathBuf::from(required("volume's path", volume_path)?);
        let least_bytes = capacity_range.map_or(0, |it| it.required_bytes.max(0) as u64);
        let grown = self.in_turn(volume_id, move |turn| turn.grow(&path, least_bytes)).await;
        logged("NodeExpandVolume", volume_id, grown.map(|bytes| NodeGrown { capacity_bytes: bytes as i64 }))
    }
}
