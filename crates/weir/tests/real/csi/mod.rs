//! The CSI driver, called as Kubernetes calls it. `scripts/try-csi` has Kubernetes itself make the calls.

mod controller;
mod node;
mod pods;

use std::collections::BTreeMap;
use std::fmt::Debug;
use std::fs::File;
use std::os::unix::net::UnixStream;
use std::process::{Child, Command};
use std::sync::LazyLock;
use std::thread;

use tokio::runtime::{Builder, Runtime};
use tonic::transport::{Channel, Endpoint};
use tonic::{Code, Response, Status};
use weir_csi::spec::controller_client::ControllerClient;
use weir_csi::spec::volume_capability::AccessType;
use weir_csi::spec::{self, content_source};
use weir_csi::spec::{AccessMode, CapacityRange, ContentSource, Mode, NewVolume, Subject, VolumeCapability};

use crate::support::{Cluster, TEST_TIMEOUT, eventually, spec, succeed, weir};

const MIB: i64 = 1 << 20;

type Context = BTreeMap<String, String>;

static RUNTIME: LazyLock<Runtime> =
    LazyLock::new(|| Builder::new_multi_thread().worker_threads(1).enable_all().build().unwrap());

fn start() -> Cluster {
    with_credentials(Cluster::start(&usual_spec()))
}

fn usual_spec() -> String {
    spec("tls = true\napi_servers = 2\ngateways = 2\nnvme = true", &[1024; 4])
}

fn with_credentials(cluster: Cluster) -> Cluster {
    let mut issue = cluster.command("ca issue platform kubernetes --ca");
    succeed(issue.arg(cluster.path("cluster/tls/ca")).arg("--out").arg(cluster.path("kubernetes")));
    cluster
}

fn channel_to(uri: String) -> Channel {
    let _entered = RUNTIME.enter();
    Endpoint::from_shared(uri).unwrap().timeout(TEST_TIMEOUT).connect_lazy()
}

/// Repeats a call for as long as the answer is no verdict, as Kubernetes does.
fn settle<T>(mut call: impl AsyncFnMut() -> Result<Response<T>, Status>) -> Result<T, Status> {
    let mut last = None;
    eventually("the call has a verdict", || {
        let answer = last.insert(RUNTIME.block_on(call()).map(Response::into_inner));
        let unsettled =
            answer.as_ref().err().filter(|why| matches!(why.code(), Code::Unavailable | Code::Aborted));
        unsettled.inspect(|why| eprintln!("repeating after {why}")).is_none()
    });
    last.unwrap()
}

/// Runs `work` for each number below `count`, all at the same time.
fn at_once<T: Send>(count: usize, work: impl Fn(usize) -> T + Sync) -> Vec<T> {
    thread::scope(|scope| {
        let work = &work;
        let all = Vec::from_iter((0..count).map(|nth| scope.spawn(move || work(nth))));
        all.into_iter().map(|it| it.join().unwrap()).collect()
    })
}

#[track_caller]
fn is_refused<T: Debug>(outcome: Result<T, Status>, code: Code, words: &str) {
    let why = outcome.unwrap_err();
    assert!(why.code() == code && why.message().contains(words), "{why}");
}

fn files(kind: &str) -> VolumeCapability {
    let options = spec::MountOptions { fs_type: kind.into(), mount_flags: vec!["noatime".into()] };
    VolumeCapability { access_type: Some(AccessType::Mount(options)), ..block(Mode::SingleNodeMultiWriter) }
}

fn block(mode: Mode) -> VolumeCapability {
    VolumeCapability {
        access_type: Some(AccessType::Block(spec::Nothing {})),
        access_mode: Some(AccessMode { mode: mode.into() }),
    }
}

fn at_least(mib: i64) -> Option<CapacityRange> {
    Some(CapacityRange { required_bytes: mib * MIB, limit_bytes: 0 })
}

fn new(name: &str, mib: i64, capability: &VolumeCapability) -> NewVolume {
    NewVolume {
        name: name.into(),
        capacity_range: at_least(mib),
        volume_capabilities: vec![capability.clone()],
        ..NewVolume::default()
    }
}

/// `source` is a volume or a snapshot.
fn from(source: &str, new: NewVolume) -> NewVolume {
    let kind =
        if source.contains('@') { content_source::Type::Snapshot } else { content_source::Type::Volume };
    NewVolume {
        volume_content_source: Some(ContentSource { r#type: Some(kind(Subject { id: source.into() })) }),
        ..new
    }
}

/// A controller plugin, which is killed when this is dropped.
struct Controller {
    process: Child,
    client: ControllerClient<Channel>,
}

impl Controller {
    /// It tries the `servers` in their order.
    fn start(cluster: &Cluster, servers: [&str; 2]) -> Self {
        Self::start_from(weir(), cluster, servers)
    }

    fn start_from(mut command: Command, cluster: &Cluster, servers: [&str; 2]) -> Self {
        let name = format!("csi-{}", servers.concat());
        let (socket, log) = (cluster.path(&name), cluster.path(&format!("cluster/logs/{name}.log")));
        let addresses = servers.map(|it| cluster.process(it)["address"].as_str().unwrap().to_owned());
        command.args(["csi", "controller", "--api", &addresses.join(","), "--socket"]).arg(&socket);
        command.arg("--credentials").arg(cluster.path("kubernetes")).stderr(File::create(log).unwrap());
        let process = command.spawn().unwrap();
        let plugin = Self {
            process,
            client: ControllerClient::new(channel_to(format!("unix://{}", socket.display()))),
        };
        eventually("the plugin listens", || UnixStream::connect(&socket).is_ok());
        plugin
    }

    fn create(&self, new: &NewVolume) -> Result<spec::Volume, Status> {
        settle(async || self.client.clone().create_volume(new.clone()).await).map(|it| it.volume.unwrap())
    }

    fn delete(&self, id: &str) -> Result<(), Status> {
        settle(async || self.client.clone().delete_volume(Subject { id: id.into() }).await).map(drop)
    }

    fn grow(&self, id: &str, mib: i64) -> Result<i64, Status> {
        let growth = spec::Growth { volume_id: id.into(), capacity_range: at_least(mib) };
        settle(async || self.client.clone().controller_expand_volume(growth.clone()).await)
            .map(|it| it.capacity_bytes / MIB)
    }

    fn attach(&self, id: &str, node: &str, capability: &VolumeCapability) -> Result<Context, Status> {
        let attach = spec::Attach {
            volume_id: id.into(),
            node_id: format!("node/{node}"),
            volume_capability: Some(capability.clone()),
        };
        settle(async || self.client.clone().controller_publish_volume(attach.clone()).await)
            .map(|it| it.publish_context)
    }

    async fn try_to_detach(&self, id: &str, node: &str) -> Result<Response<spec::Nothing>, Status> {
        let node_id = if node.is_empty() { String::new() } else { format!("node/{node}") };
        self.client.clone().controller_unpublish_volume(spec::Detach { volume_id: id.into(), node_id }).await
    }

    fn detach(&self, id: &str, node: &str) -> Result<(), Status> {
        settle(async || self.try_to_detach(id, node).await).map(drop)
    }

    /// Kubernetes repeats this call after any refusal, such as that for a node whose goodbye is still on its way.
    fn detach_at_last(&self, id: &str, node: &str) {
        eventually("the node is detached", || {
            self.detach(id, node).inspect_err(|why| eprintln!("{why}")).is_ok()
        });
    }

    fn snapshot(&self, source: &str, name: &str) -> Result<spec::Snapshot, Status> {
        let new =
            spec::NewSnapshot { source_volume_id: source.into(), name: name.into(), ..Default::default() };
        settle(async || self.client.clone().create_snapshot(new.clone()).await).map(|it| it.snapshot.unwrap())
    }

    fn delete_snapshot(&self, id: &str) -> Result<(), Status> {
        settle(async || self.client.clone().delete_snapshot(Subject { id: id.into() }).await).map(drop)
    }
}

impl Drop for Controller {
    fn drop(&mut self) {
        drop((self.process.kill(), self.process.wait()));
    }
}
