//! The controller plugin. It stores nothing and takes no lock, so any call may be repeated, or run beside any other, also in
//! another process. Each call looks at the volume, and makes a change that Weir refuses if that look is outdated.

mod absence;
mod api;
mod attachments;
mod names;
mod seen;
mod settings;
mod snapshots;
mod volumes;

use std::io;
use std::path::Path;

use tonic::service::Routes;
use tonic::{Request, Response};
use weir_host::Host;

use self::api::Api;
use self::seen::decide;
use crate::server::{self, Reply, capabilities, logged};
use crate::spec::capability::OfController;
use crate::spec::controller_server::{Controller, ControllerServer};
use crate::spec::{
    Attach, Attached, Capabilities, Capacity, CapacityQuery, CreatedVolume, Detach, Grown, Growth,
    NewSnapshot, NewVolume, Nothing, SnapshotEntry, SnapshotPage, SnapshotQuery, Subject, Validation,
    Verdict,
};

/// The `host` must have credentials, and there must be `servers` of the API. Without `gateways`, nodes are given any.
pub async fn serve(
    host: &Host,
    socket: &Path,
    servers: Vec<String>,
    gateways: Vec<String>,
) -> io::Result<()> {
    let plugin = Plugin { api: Api::start(host, servers), gateways };
    server::serve(socket, Routes::new(ControllerServer::new(plugin))).await
}

struct Plugin {
    api: Api,
    gateways: Vec<String>,
}

#[tonic::async_trait]
impl Controller for Plugin {
    async fn controller_get_capabilities(&self, _: Request<Nothing>) -> Reply<Capabilities> {
        capabilities([
            OfController::CreateDeleteVolume,
            OfController::PublishUnpublishVolume,
            OfController::GetCapacity,
            OfController::CreateDeleteSnapshot,
            OfController::ListSnapshots,
            OfController::CloneVolume,
            OfController::ExpandVolume,
            OfController::SingleNodeMultiWriter,
        ])
    }

    async fn create_volume(&self, request: Request<NewVolume>) -> Reply<CreatedVolume> {
        let new = request.get_ref();
        let volume = decide(|| volumes::create(self.api.session(), new)).await;
        logged("CreateVolume", &new.name, volume.map(|it| CreatedVolume { volume: Some(it) }))
    }

    async fn delete_volume(&self, request: Request<Subject>) -> Reply<Nothing> {
        let id = &request.get_ref().id;
        logged(
            "DeleteVolume",
            id,
            decide(|| volumes::delete(self.api.session(), id)).await.map(|()| Nothing {}),
        )
    }

    async fn validate_volume_capabilities(&self, request: Request<Validation>) -> Reply<Verdict> {
        volumes::validate(self.api.session(), request.into_inner()).await.map(Response::new)
    }

    async fn controller_expand_volume(&self, request: Request<Growth>) -> Reply<Grown> {
        let growth = request.get_ref();
        logged(
            "ControllerExpandVolume",
            &growth.volume_id,
            decide(|| volumes::grow(self.api.session(), growth)).await,
        )
    }

    async fn controller_publish_volume(&self, request: Request<Attach>) -> Reply<Attached> {
        let wanted = request.get_ref();
        let attached = decide(|| attachments::attach(self.api.session(), &self.gateways, wanted)).await;
        logged("ControllerPublishVolume", &wanted.volume_id, attached)
    }

    async fn controller_unpublish_volume(&self, request: Request<Detach>) -> Reply<Nothing> {
        let wanted = request.get_ref();
        let detached = decide(|| attachments::detach(self.api.session(), wanted)).await;
        logged("ControllerUnpublishVolume", &wanted.volume_id, detached.map(|()| Nothing {}))
    }

    async fn get_capacity(&self, request: Request<CapacityQuery>) -> Reply<Capacity> {
        let free_bytes = volumes::free_bytes(self.api.session(), request.get_ref()).await?;
        Ok(Response::new(Capacity { available_capacity: free_bytes as i64 }))
    }

    async fn create_snapshot(&self, request: Request<NewSnapshot>) -> Reply<SnapshotEntry> {
        let new = request.get_ref();
        logged("CreateSnapshot", &new.name, decide(|| snapshots::create(self.api.session(), new)).await)
    }

    async fn delete_snapshot(&self, request: Request<Subject>) -> Reply<Nothing> {
        let id = &request.get_ref().id;
        logged(
            "DeleteSnapshot",
            id,
            decide(|| snapshots::delete(self.api.session(), id)).await.map(|()| Nothing {}),
        )
    }

    async fn list_snapshots(&self, request: Request<SnapshotQuery>) -> Reply<SnapshotPage> {
        snapshots::list(self.api.session(), request.get_ref()).await.map(Response::new)
    }
}
