//! What both plugins do alike: listen on a Unix socket, say who they are, and log their calls.

use std::os::unix::fs::FileTypeExt;
use std::path::Path;
use std::{fs, io};

use tokio::net::UnixListener;
use tonic::service::Routes;
use tonic::transport::Server;
use tonic::{Request, Response, Status};

use crate::spec::identity_server::{Identity, IdentityServer};
use crate::spec::plugin_capability::{Expansion, Service, Type};
use crate::spec::{
    Capabilities, Capability, Feature, Nothing, PluginCapabilities, PluginCapability, PluginInfo,
};

const DRIVER: &str = "csi.weir";

pub type Result<T> = std::result::Result<T, Status>;
pub type Reply<T> = Result<Response<T>>;

/// Serves until the socket fails. A call is dropped once its caller hangs up or its deadline passes.
pub async fn serve(socket: &Path, routes: Routes) -> io::Result<()> {
    if fs::symlink_metadata(socket).is_ok_and(|it| it.file_type().is_socket()) {
        fs::remove_file(socket)?;
    }
    let listener = UnixListener::bind(socket)?;
    let callers =
        futures::stream::poll_fn(move |cx| listener.poll_accept(cx).map(|it| Some(it.map(|it| it.0))));
    let server = Server::builder().add_routes(routes.add_service(IdentityServer::new(Driver)));
    tokio::spawn(server.serve_with_incoming(callers)).await?.map_err(io::Error::other)
}

/// Logs how a change has ended.
pub fn logged<T>(call: &str, subject: &str, outcome: Result<T>) -> Reply<T> {
    match &outcome {
        Ok(_) => tracing::info!(call, subject, "done"),
        Err(why) => tracing::warn!(call, subject, code = ?why.code(), why = why.message(), "failed"),
    }
    outcome.map(Response::new)
}

pub fn required<'a>(field: &str, text: &'a str) -> Result<&'a str> {
    if text.is_empty() { Err(Status::invalid_argument(format!("the {field} is missing"))) } else { Ok(text) }
}

pub fn capabilities(all: impl IntoIterator<Item = impl Into<i32>>) -> Reply<Capabilities> {
    let each = all.into_iter().map(|it| Capability { rpc: Some(Feature { r#type: it.into() }) });
    Ok(Response::new(Capabilities { capabilities: each.collect() }))
}

struct Driver;

#[tonic::async_trait]
impl Identity for Driver {
    async fn get_plugin_info(&self, _: Request<Nothing>) -> Reply<PluginInfo> {
        Ok(Response::new(PluginInfo {
            name: DRIVER.into(),
            vendor_version: env!("CARGO_PKG_VERSION").into(),
        }))
    }

    async fn get_plugin_capabilities(&self, _: Request<Nothing>) -> Reply<PluginCapabilities> {
        let all = [
            Type::Service(Feature { r#type: Service::Controller.into() }),
            Type::Service(Feature { r#type: Service::Topology.into() }),
            Type::VolumeExpansion(Feature { r#type: Expansion::Online.into() }),
        ];
        let capabilities = all.map(|it| PluginCapability { r#type: Some(it) }).into();
        Ok(Response::new(PluginCapabilities { capabilities }))
    }

    /// A plugin that fails this is restarted, which would not bring an absent cluster back. So it does not ask the cluster.
    async fn probe(&self, _: Request<Nothing>) -> Reply<Nothing> {
        Ok(Response::new(Nothing {}))
    }
}
