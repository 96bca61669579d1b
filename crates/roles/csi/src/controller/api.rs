//! A client of the HTTP API. It repeats a request at each server in turn, which the guards of [`super::seen`] make safe.
//!
//! Each change has the tag of the answer before it, so that Weir refuses it if it arrives after a later one. Streams with TLS
//! belong to the host's thread, so a task there carries each request, and closes its connection if the call is dropped.

use std::io;
use std::pin::pin;
use std::sync::atomic::AtomicUsize;
use std::sync::atomic::Ordering::Relaxed;
use std::time::{Duration, Instant};

use bytes::Bytes;
use futures::future::{Either, select};
use http_body_util::{BodyExt, Full};
use hyper::header::{CONTENT_TYPE, ETAG, HOST, HeaderValue, IF_MATCH};
use hyper::{Method, Request, Response};
use serde::Deserialize;
use serde::de::{DeserializeOwned, IgnoredAny};
use serde_json::Value;
use tokio::sync::{mpsc, oneshot};
use tonic::{Code, Status};
use weir_core::Role;
use weir_host::Host;
use weir_host::tls::host_name;
use weir_http::Transport;

use crate::server::Result;

const CONNECT_WITHIN: Duration = Duration::from_secs(5);
/// This outlasts a failover, and the wait for a dead gateway's lease.
const ANSWER_WITHIN: Duration = Duration::from_secs(40);
const REPEAT_FOR: Duration = Duration::from_secs(50);
const BETWEEN_ROUNDS: Duration = Duration::from_millis(200);
const MAX_WAITING: usize = 64;
/// Under this key, a status has Weir's own code.
const CODE: &str = "weir-code";

pub struct Api {
    servers: Vec<String>,
    preferred: AtomicUsize,
    carrier: mpsc::Sender<Errand>,
}

struct Errand {
    server: String,
    request: Request<Full<Bytes>>,
    done: oneshot::Sender<io::Result<Response<Bytes>>>,
}

impl Api {
    pub fn start(host: &Host, servers: Vec<String>) -> Self {
        let (carrier, mut errands) = mpsc::channel(MAX_WAITING);
        let own = host.clone();
        host.spawn(async move {
            while let Some(Errand { server, request, mut done }) = errands.recv().await {
                let host = own.clone();
                own.spawn(async move {
                    let answer =
                        match select(pin!(done.closed()), pin!(exchange(&host, &server, request))).await {
                            Either::Left(_) => return,
                            Either::Right((answer, _)) => answer,
                        };
                    drop(done.send(answer));
                });
            }
        });
        Self { servers, preferred: AtomicUsize::new(0), carrier }
    }

    pub fn session(&self) -> Session<'_> {
        Session { api: self, tag: None }
    }
}

async fn exchange(host: &Host, server: &str, request: Request<Full<Bytes>>) -> io::Result<Response<Bytes>> {
    let tls = host.tls().expect("the controller plugin has credentials");
    let connect = async { tls.call(host.connect(server).await?, Role::Api).await };
    let stream = host.timeout(CONNECT_WITHIN, connect).await.map_err(|_| io::ErrorKind::TimedOut)??;
    let ask = async {
        let (mut sender, connection) = hyper::client::conn::http1::handshake(Transport::new(stream)).await?;
        let _connection = host.spawn_scoped(async { drop(connection.await) });
        let (head, body) = sender.send_request(request).await?.into_parts();
        Ok(Response::from_parts(head, body.collect().await?.to_bytes()))
    };
    host.timeout(ANSWER_WITHIN, ask).await.map_err(|_| io::ErrorKind::TimedOut)?.map_err(
        |why: hyper::Error| {
            let cause = std::error::Error::source(&why).and_then(|it| it.downcast_ref::<io::Error>());
            cause.map_or_else(
                || io::Error::other(why.to_string()),
                |it| io::Error::new(it.kind(), it.to_string()),
            )
        },
    )
}

/// The requests of one call, one after another. A path is what follows `/v1/`, and must have only plain names in it.
pub struct Session<'a> {
    api: &'a Api,
    tag: Option<HeaderValue>,
}

impl Session<'_> {
    pub async fn get<T: DeserializeOwned>(&mut self, path: &str) -> Result<T> {
        self.call(Method::GET, path, Bytes::new()).await
    }

    pub async fn put<T: DeserializeOwned>(&mut self, path: &str, body: Option<Value>) -> Result<T> {
        self.call(Method::PUT, path, body.map_or_else(Bytes::new, |it| it.to_string().into())).await
    }

    pub async fn delete(&mut self, path: &str) -> Result<()> {
        self.call(Method::DELETE, path, Bytes::new()).await.map(|IgnoredAny| ())
    }

    async fn call<T: DeserializeOwned>(&mut self, method: Method, path: &str, body: Bytes) -> Result<T> {
        let Api { servers, preferred, .. } = self.api;
        let (began, mut nth, mut tries, mut rejections) = (Instant::now(), preferred.load(Relaxed), 0, 0);
        loop {
            let failure = match self.send(&servers[nth], &method, path, &body).await {
                Ok(Ok(answer)) => {
                    preferred.store(nth, Relaxed);
                    return Ok(answer);
                }
                Ok(Err(refusal)) if refusal.needs_newer_tag() && began.elapsed() < REPEAT_FOR => continue,
                // With `rejected`, it is that server which the cluster does not accept.
                Ok(Err(refusal)) if refusal.retry || refusal.code == "rejected" => refusal.into(),
                Ok(Err(refusal)) => {
                    preferred.store(nth, Relaxed);
                    return Err(refusal.into());
                }
                Err(why) if why.kind() == io::ErrorKind::PermissionDenied => {
                    rejections += 1;
                    Status::unavailable(format!(
                        "the credentials and Weir's API at {} do not fit: {why}",
                        servers[nth]
                    ))
                }
                Err(why) => {
                    Status::unavailable(format!("Weir's API at {} gives no answer: {why}", servers[nth]))
                }
            };
            (nth, tries) = ((nth + 1) % servers.len(), tries + 1);
            if tries >= servers.len() {
                if rejections == tries || began.elapsed() >= REPEAT_FOR {
                    return Err(failure);
                }
                tokio::time::sleep(BETWEEN_ROUNDS).await;
            }
        }
    }

    async fn send<T: DeserializeOwned>(
        &mut self,
        server: &str,
        method: &Method,
        path: &str,
        body: &Bytes,
    ) -> io::Result<std::result::Result<T, Refusal>> {
        let mut request = Request::builder().method(method).uri(format!("/v1/{path}"));
        request = request.header(HOST, host_name(Role::Api)).header(CONTENT_TYPE, "application/json");
        if let Some(tag) = self.tag.as_ref().filter(|_| !method.is_safe()) {
            request = request.header(IF_MATCH, tag);
        }
        let request = request.body(Full::new(body.clone())).map_err(io::Error::other)?;
        let (done, answer) = oneshot::channel();
        drop(self.api.carrier.send(Errand { server: server.into(), request, done }).await);
        let answer = answer.await.map_err(io::Error::other)??;
        self.tag = answer.headers().get(ETAG).cloned().or(self.tag.take());
        let body = if answer.body().is_empty() { b"null" } else { &answer.body()[..] };
        Ok(match answer.status().is_success() {
            true => Ok(serde_json::from_slice(body)?),
            false => Err(serde_json::from_slice::<Refused>(body)?.error),
        })
    }
}

#[derive(Deserialize)]
struct Refused {
    error: Refusal,
}

#[derive(Deserialize)]
struct Refusal {
    code: String,
    class: String,
    message: String,
    retry: bool,
    may_have_changed: bool,
}

impl Refusal {
    fn needs_newer_tag(&self) -> bool {
        matches!(&*self.code, "precondition_required" | "precondition_failed")
    }
}

impl From<Refusal> for Status {
    fn from(refusal: Refusal) -> Self {
        // Kubernetes takes all but the first two to mean that nothing has been made, and may then forget the name.
        let code = match (&*refusal.class, &*refusal.code) {
            ("unavailable" | "uncertain", _) | (_, "rejected") => Code::Unavailable,
            _ if refusal.may_have_changed || refusal.needs_newer_tag() => Code::Aborted,
            (_, "no_such_gateway") => Code::Unavailable,
            (_, "name_taken") => Code::AlreadyExists,
            (_, "invalid_size" | "cannot_shrink") => Code::OutOfRange,
            (_, "forbidden") => Code::PermissionDenied,
            ("invalid", _) => Code::InvalidArgument,
            ("not_found", _) => Code::NotFound,
            ("no_room", _) => Code::ResourceExhausted,
            ("conflict", _) => Code::FailedPrecondition,
            _ => Code::Aborted,
        };
        let mut status = Status::new(code, refusal.message);
        if let Ok(code) = refusal.code.parse() {
            status.metadata_mut().insert(CODE, code);
        }
        status
    }
}

/// Whether Weir has refused with one of these codes.
pub fn is(why: &Status, codes: &[&str]) -> bool {
    why.metadata().get(CODE).is_some_and(|code| codes.iter().any(|it| code == it))
}

/// Takes it for no error that a volume or a snapshot is not there.
pub fn if_any<T>(outcome: Result<T>) -> Result<Option<T>> {
    match outcome {
        Err(why) if is(&why, &["no_such_volume", "no_such_snapshot"]) => Ok(None),
        outcome => outcome.map(Some),
    }
}
