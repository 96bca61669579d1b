//! Accepts clients, learns who they are, and bounds what each can take.

use std::cell::Cell;
use std::convert::Infallible;
use std::pin::pin;
use std::rc::Rc;
use std::time::Duration;

use axum::Router;
use axum::body::{Body, to_bytes};
use axum::response::{IntoResponse, Response};
use futures::future::select;
use hyper::body::Incoming;
use hyper::header::ETAG;
use hyper::server::conn::http1;
use hyper::service::{Service, service_fn};
use hyper::{Request, StatusCode};
use hyper_util::service::TowerToHyperService;
use weir_core::Identity;
use weir_host::net::{Listener, Stream};
use weir_host::{ConnectionQuota, HandshakeLimiter, Host};
use weir_http::Transport;
use weir_wire::refusal;

use crate::caller::Callers;
use crate::failure::Failure;
use crate::precondition::etag;

const MAX_CONNECTIONS: usize = 8192;
const MAX_CONNECTIONS_PER_CALLER: usize = 512;
const MAX_HEAD_BYTES: usize = 16 << 10;
const MAX_BODY_BYTES: usize = 16 << 10;
const HANDSHAKE_WITHIN: Duration = Duration::from_secs(10);
const BODY_WITHIN: Duration = Duration::from_secs(10);
/// A connection is closed once it has had no whole request under way for this long.
const IDLE_FOR: Duration = Duration::from_secs(60);
const ACCEPT_RETRY: Duration = Duration::from_millis(100);

struct Server {
    host: Host,
    callers: Callers,
    router: TowerToHyperService<Router>,
    handshakes: HandshakeLimiter,
    quota: Rc<ConnectionQuota<Identity, ()>>,
}

/// Serves for ever. `cluster` has the addresses of a cell's controllers or of a directory. Without TLS it serves nobody.
pub async fn serve(host: Host, listener: Box<dyn Listener>, cluster: Vec<String>) -> Infallible {
    let server = Rc::new(Server {
        callers: Callers::new(&host, cluster),
        router: TowerToHyperService::new(crate::document::router()),
        handshakes: HandshakeLimiter::default(),
        quota: ConnectionQuota::new(MAX_CONNECTIONS),
        host: host.clone(),
    });
    loop {
        match listener.accept().await {
            Ok(stream) => host.spawn(server.clone().serve_connection(stream)),
            Err(error) => {
                tracing::warn!(%error, "cannot accept a client");
                host.sleep(ACCEPT_RETRY).await;
            }
        }
    }
}

impl Server {
    async fn identify(&self, stream: Rc<dyn Stream>) -> Option<(Rc<dyn Stream>, Identity)> {
        let (origin, handshake) = (stream.origin(), self.host.tls()?.answer(stream));
        let stream =
            self.handshakes.hold(origin, self.host.timeout(HANDSHAKE_WITHIN, handshake)).await?.ok()?.ok()?;
        stream.peer().cloned().map(|caller| (stream, caller))
    }

    async fn serve_connection(self: Rc<Self>, stream: Rc<dyn Stream>) {
        let Some((stream, caller)) = self.identify(stream).await else { return };
        let _permit = match self.quota.take(caller.clone(), MAX_CONNECTIONS_PER_CALLER) {
            Ok(permit) => permit,
            Err(why) => return tracing::warn!(%caller, %why, "refusing a client"),
        };
        let idle_since = Cell::new(Some(self.host.now()));
        let service = service_fn(|request: Request<Incoming>| async {
            idle_since.set(None);
            let response = self.answer(&caller, &stream, request).await;
            idle_since.set(Some(self.host.now()));
            Ok::<_, Infallible>(response)
        });
        let idle = async {
            while idle_since.get().is_none_or(|since| self.host.now() < since + IDLE_FOR) {
                self.host.sleep_until(idle_since.get().unwrap_or(self.host.now()) + IDLE_FOR).await;
            }
        };
        // With `half_close`, a client that hangs up does not stop its command between two steps.
        let mut http = http1::Builder::new();
        let exchange = http
            .max_buf_size(MAX_HEAD_BYTES)
            .half_close(true)
            .serve_connection(Transport::new(stream.clone()), service);
        select(pin!(exchange), pin!(idle)).await;
    }

    async fn answer(
        &self,
        caller: &Identity,
        stream: &Rc<dyn Stream>,
        request: Request<Incoming>,
    ) -> Response {
        let (method, path) = (request.method().clone(), request.uri().path().to_owned());
        let response = self.pass_on(caller, stream, request).await.into_response();
        // The cluster logs the changes. It never hears of most that are forbidden.
        if response.status() == StatusCode::FORBIDDEN {
            tracing::warn!(target: "weir::changes", caller = caller.to_string(), %method, path, "request forbidden");
        }
        response
    }

    async fn pass_on(
        &self,
        caller: &Identity,
        stream: &Rc<dyn Stream>,
        request: Request<Incoming>,
    ) -> Result<Response, Failure> {
        let (mut head, body) = request.into_parts();
        let Ok(Ok(body)) = self.host.timeout(BODY_WITHIN, to_bytes(Body::new(body), MAX_BODY_BYTES)).await
        else {
            let why = refusal!(
                InvalidRequest,
                "a body has at most {MAX_BODY_BYTES} bytes, and comes within {BODY_WITHIN:?}"
            );
            return Err(why.into());
        };
        let session = self.callers.admit(caller, stream.clone()).await?;
        head.extensions.insert(session.clone());
        let Ok(mut response) = self.router.call(Request::from_parts(head, Body::from(body))).await;
        response.headers_mut().extend(session.tag().map(|tag| (ETAG, etag(tag))));
        Ok(response)
    }
}
