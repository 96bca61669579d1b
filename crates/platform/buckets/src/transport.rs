//! Carries the requests of `object_store` with [patience](crate::patience). Its own transport can limit only a request's age,
//! or its wait for an answer, and both include the time of an upload.

use std::convert::Infallible;
use std::error::Error;
use std::io::{self, ErrorKind};
use std::time::Duration;

use bytes::Bytes;
use futures::future::BoxFuture;
use futures::{StreamExt, TryStreamExt, stream};
use http_body_util::{BodyExt, StreamBody};
use hyper::body::Frame;
use hyper::header::CONTENT_LENGTH;
use object_store::ClientOptions;
use object_store::client::{
    HttpClient, HttpConnector, HttpError, HttpErrorKind, HttpRequest, HttpResponse, HttpResponseBody,
    HttpService,
};

use crate::patience::{Moved, Patience, Silence};

const CONNECTED_WITHIN: Duration = Duration::from_secs(5);
/// An upload is handed to the connection in pieces, which shows that it moves.
const PIECE_BYTES: usize = 64 << 10;

#[derive(Clone, Debug)]
pub struct Transport {
    client: reqwest::Client,
    patience: Patience,
}

impl Transport {
    /// To load the machine's authorities takes a while, so a plain server gets them only if it `may_redirect` to one with TLS.
    pub fn to(url: &str, may_redirect: bool, patience: Patience) -> reqwest::Result<Self> {
        let is_plain = url.starts_with("http://");
        // The patience takes the place of the kernel's own limit on a peer that reads nothing.
        let builder = || {
            let builder = reqwest::Client::builder().user_agent("weir").http1_only().https_only(!is_plain);
            builder.connect_timeout(CONNECTED_WITHIN).tcp_user_timeout(None)
        };
        let without_authorities = || builder().tls_certs_only([]).build();
        let client = match (is_plain, may_redirect) {
            (false, _) => builder().build(),
            (true, true) => builder().build().or_else(|_| without_authorities()),
            (true, false) => without_authorities(),
        };
        Ok(Self { client: client?, patience })
    }

    async fn send(&self, request: HttpRequest) -> Result<HttpResponse, HttpError> {
        let ((mut head, body), moved) = (request.into_parts(), Moved::default());
        let body = match body.content_length() {
            // Only a body that is all there can be sent again after a redirect.
            ..=PIECE_BYTES => body.collect().await?.to_bytes().into(),
            bytes => {
                head.headers.insert(CONTENT_LENGTH, bytes.into());
                in_pieces(body.into_data_stream().try_collect().await?, moved.clone())
            }
        };
        let request = reqwest::Request::try_from(hyper::Request::from_parts(head, body)).map_err(error_of)?;
        let url = request.url().clone();
        let probe = async || self.client.head(url.clone()).send().await.is_ok();
        let answer = self.patience.bear_with(self.client.execute(request), &moved, probe).await;
        // The library makes a request again after a timeout, but not after an error of an unknown kind.
        let kind_of = |it: &Silence| {
            if it.is_only_this_request { HttpErrorKind::Timeout } else { HttpErrorKind::Unknown }
        };
        let answer = answer.map_err(|why| HttpError::new(kind_of(&why), why))?.map_err(error_of)?;
        let (head, body) = hyper::Response::from(answer).into_parts();
        Ok(HttpResponse::from_parts(head, unless_silent(body, self.patience.with_silence())))
    }
}

fn in_pieces(parts: Vec<Bytes>, moved: Moved) -> reqwest::Body {
    let cut = |part: &Bytes| Vec::from_iter(part.chunks(PIECE_BYTES).map(|it| part.slice_ref(it)));
    let pieces = stream::iter(Vec::from_iter(parts.iter().flat_map(cut)));
    reqwest::Body::wrap_stream(pieces.inspect(move |it| moved.add(it.len())).map(Ok::<_, Infallible>))
}

fn unless_silent(body: reqwest::Body, after: Duration) -> HttpResponseBody {
    let next = move |mut body: reqwest::Body| async move {
        let silence =
            |_| HttpError::new(HttpErrorKind::Timeout, Silence { after, is_only_this_request: true });
        let frame: Option<Frame<Bytes>> = tokio::time::timeout(after, body.frame())
            .await
            .map_err(silence)?
            .transpose()
            .map_err(error_of)?;
        Ok(frame.map(|it| (it, body)))
    };
    HttpResponseBody::new(StreamBody::new(stream::try_unfold(body, next)))
}

/// The kind tells the library whether the request may have had an effect.
fn error_of(error: reqwest::Error) -> HttpError {
    let causes = || std::iter::successors(Some(&error as &(dyn Error + 'static)), |&it| it.source());
    let is_unanswered =
        |it: &hyper::Error| it.is_closed() || it.is_incomplete_message() || it.is_body_write_aborted();
    let kind = match causes().find_map(|it| it.downcast_ref::<io::Error>()).map(io::Error::kind) {
        _ if error.is_builder() => HttpErrorKind::InvalidRequest,
        _ if error.is_timeout() => HttpErrorKind::Timeout,
        _ if error.is_connect() => HttpErrorKind::Connect,
        _ if causes().filter_map(|it| it.downcast_ref()).any(is_unanswered) => HttpErrorKind::Request,
        Some(
            ErrorKind::ConnectionAborted
            | ErrorKind::ConnectionReset
            | ErrorKind::BrokenPipe
            | ErrorKind::UnexpectedEof,
        ) => HttpErrorKind::Interrupted,
        _ => HttpErrorKind::Unknown,
    };
    HttpError::new(kind, error.without_url())
}

impl HttpService for Transport {
    fn call<'a: 'b, 'b>(&'a self, request: HttpRequest) -> BoxFuture<'b, Result<HttpResponse, HttpError>> {
        Box::pin(self.send(request))
    }
}

impl HttpConnector for Transport {
    fn connect(&self, _: &ClientOptions) -> object_store::Result<HttpClient> {
        Ok(HttpClient::new(self.clone()))
    }
}
