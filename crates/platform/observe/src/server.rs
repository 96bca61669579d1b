//! The HTTP thread, and the bounds on what its clients can take.

use std::collections::VecDeque;
use std::io;
use std::time::Duration;

use axum::Router;
use hyper::server::conn::http1;
use hyper_util::rt::TokioIo;
use hyper_util::service::TowerToHyperService;
use tokio::net::{TcpListener, TcpStream};
use tokio::task::JoinHandle;

/// A connection beyond this many closes the oldest. An honest request is over in moments, so idle connections cannot
/// lock it out.
const MAX_CONNECTIONS: usize = 64;
/// A connection carries one request, and gets this long to send it and to read the answer.
const CONNECTION_LASTS: Duration = Duration::from_secs(10);
const MAX_REQUEST_BYTES: usize = 16 << 10;
const ACCEPT_RETRY: Duration = Duration::from_millis(100);

pub fn spawn(listener: std::net::TcpListener, router: Router) -> io::Result<()> {
    let runtime = tokio::runtime::Builder::new_current_thread().enable_all().build()?;
    listener.set_nonblocking(true)?;
    let listener = {
        let _registering = runtime.enter();
        TcpListener::from_std(listener)?
    };
    let thread = std::thread::Builder::new().name("http".into());
    thread.spawn(move || runtime.block_on(accept(listener, router))).map(drop)
}

async fn accept(listener: TcpListener, router: Router) {
    let mut connections = VecDeque::<JoinHandle<()>>::new();
    let (outage, began) = (weir_host::Outage::default(), std::time::Instant::now());
    let now = || weir_host::Instant::default() + began.elapsed();
    loop {
        match listener.accept().await {
            Ok((stream, _)) => {
                outage.note_success(now());
                connections.retain(|connection| !connection.is_finished());
                if connections.len() >= MAX_CONNECTIONS {
                    connections.pop_front().inspect(JoinHandle::abort);
                }
                connections.push_back(tokio::spawn(serve(stream, router.clone())));
                // This lets the new connection be served before a flood behind it is accepted.
                tokio::task::yield_now().await;
            }
            Err(error) => {
                outage.note_failure(now(), "cannot accept an HTTP client", error);
                tokio::time::sleep(ACCEPT_RETRY).await;
            }
        }
    }
}

async fn serve(stream: TcpStream, router: Router) {
    let mut http = http1::Builder::new();
    http.keep_alive(false).max_buf_size(MAX_REQUEST_BYTES);
    let exchange = http.serve_connection(TokioIo::new(stream), TowerToHyperService::new(router));
    if let Ok(Err(error)) = tokio::time::timeout(CONNECTION_LASTS, exchange).await {
        tracing::debug!(%error, "dropping an HTTP client");
    }
}
