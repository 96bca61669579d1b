//! Real [buckets](weir_host::bucket): S3, a folder, or a web server.
//!
//! It may touch the network and files, on threads of its own, and sees no key but S3's.

mod folder;
mod patience;
mod running;
mod transport;

use std::ops::Range;
use std::rc::Rc;
use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use futures::{TryStreamExt, future};
use object_store::aws::{AmazonS3Builder, AwsCredential};
use object_store::client::{HttpError, HttpErrorKind};
use object_store::http::HttpBuilder;
use object_store::path::Path;
use object_store::prefix::PrefixStore;
use object_store::{
    ClientOptions, Error, GetOptions, ObjectMeta, ObjectStore, ObjectStoreExt, PutMode, RetryConfig,
    RetryError, StaticCredentialProvider,
};
use tokio::runtime::{Builder, Handle, Runtime};
use weir_host::bucket::{AccessKey, Address, Bucket, BucketError, Object, OpenBucket, Part, Pending};

use crate::folder::Folders;
use crate::patience::{Patience, Silence};
use crate::running::Running;
use crate::transport::Transport;

const THREADS: usize = 2;
/// Folders that hang keep their threads, and must leave some for the others.
const MOST_WAITING_THREADS: usize = 4096;
/// A request may stand still for this long at a server that answers others.
pub const REQUEST_TIMEOUT: Duration = Duration::from_secs(120);
/// After these a shipment says why it is held up, and is tried again from where it was.
const RETRIES: usize = 5;

/// Starts the threads that all buckets share. A request that stands still for `timeout` is made again.
pub fn opener(timeout: Duration) -> std::io::Result<OpenBucket> {
    let mut builder = Builder::new_multi_thread();
    builder.worker_threads(THREADS).max_blocking_threads(MOST_WAITING_THREADS);
    let runtime = builder.thread_name("buckets").enable_all().build()?;
    // A runtime must not be dropped within another, and a process needs this one until it ends.
    let runtime: &Runtime = Box::leak(Box::new(runtime));
    let folders = Folders::new(runtime.handle().clone(), Patience { timeout });
    Ok(Rc::new(move |address| {
        if let Address::Folder(path) = address {
            return Ok(Rc::new(folders.at(path)));
        }
        let (store, is_s3) =
            (open(address, timeout).map_err(explain)?, matches!(address, Address::S3 { .. }));
        Ok(Rc::new(Store { store, is_s3, threads: runtime.handle().clone() }))
    }))
}

fn open(address: &Address, timeout: Duration) -> Result<Arc<dyn ObjectStore>, Error> {
    let transport = |url: &str| {
        let unusable = |why: reqwest::Error| Error::Generic { store: "HTTP", source: why.into() };
        Transport::to(url, matches!(address, Address::Web(_)), Patience { timeout }).map_err(unusable)
    };
    let options = |url: &str| ClientOptions::new().with_allow_http(url.starts_with("http://"));
    let retry = RetryConfig { max_retries: RETRIES, retry_timeout: 2 * timeout, ..Default::default() };
    let (bucket, prefix, endpoint, region, AccessKey { id, secret }) = match address {
        Address::Folder(_) => return Err(Error::NotSupported { source: "a folder has no server".into() }),
        Address::Web(url) => {
            let builder =
                HttpBuilder::new().with_url(url).with_retry(retry).with_client_options(options(url));
            return Ok(Arc::new(builder.with_http_connector(transport(url)?).build()?));
        }
        Address::S3 { bucket, prefix, endpoint, region, access } => {
            (bucket, prefix, endpoint, region, access)
        }
    };
    // Without credentials of its own, the builder would ask the machine's metadata service for some.
    let credential =
        AwsCredential { key_id: id.clone(), secret_key: String::from_utf8_lossy(secret).into(), token: None };
    let mut builder = AmazonS3Builder::new()
        .with_credentials(Arc::new(StaticCredentialProvider::new(credential)))
        .with_bucket_name(bucket)
        .with_region(region)
        .with_disable_bulk_delete(true)
        .with_client_options(options(endpoint.as_deref().unwrap_or_default()))
        .with_http_connector(transport(endpoint.as_deref().unwrap_or_default())?)
        .with_retry(retry);
    if let Some(endpoint) = endpoint {
        builder = builder.with_endpoint(endpoint);
    }
    Ok(Arc::new(PrefixStore::new(builder.build()?, Path::parse(prefix)?)))
}

fn causes(error: &Error) -> impl Iterator<Item = &(dyn std::error::Error + 'static)> {
    std::iter::successors(Some(error as &dyn std::error::Error), |it| it.source())
}

/// The library's own message often leaves out the first cause.
fn explain(error: Error) -> BucketError {
    let said = error.to_string();
    let cause = causes(&error).last().map(ToString::to_string).filter(|cause| !said.contains(cause));
    let said = cause.map_or(said.clone(), |cause| format!("{said}: {cause}"));
    let said = in_plain_words(&said.split_whitespace().collect::<Vec<_>>().join(" "));
    let request = causes(&error).find_map(|it| it.downcast_ref::<RetryError>());
    let transport = causes(&error).find_map(|it| it.downcast_ref::<HttpError>()).map(HttpError::kind);
    match (request.map(|it| it.status().map(|status| status.as_u16())), transport) {
        (Some(Some(400 | 403 | 405 | 500 | 501 | 507)), _) => BucketError::Refused(said),
        // A server that finds rot while it sends can only break off its answer, and does so at every try.
        (None, Some(kind)) if kind != HttpErrorKind::Timeout => BucketError::Refused(said),
        _ => BucketError::Unavailable(said),
    }
}

/// The library calls every 404 "not found", also a proxy's that has no route, and that for a missing bucket.
fn is_absent(error: &Error, is_s3: bool) -> bool {
    let mut bodies = causes(error).filter_map(|it| it.downcast_ref::<RetryError>()?.body());
    matches!(error, Error::NotFound { .. }) && (!is_s3 || bodies.any(|it| it.contains("NoSuchKey")))
}

/// Puts the cause first for the usual mistakes in an address, and leaves out the rest of an S3 server's document.
fn in_plain_words(said: &str) -> String {
    let element = |name: &str| Some(said.split_once(&format!("<{name}>"))?.1.split_once('<')?.0);
    let request = said.split_once('<').map_or(said, |(request, _)| request).trim_end_matches([':', ' ']);
    match (element("Code"), element("Message")) {
        (Some(code), Some(message)) => format!("the server answers {code}, \"{message}\" ({request})"),
        _ if said.contains("InvalidContentType") => {
            format!("the server does not speak TLS, so its address may need http:// ({said})")
        }
        _ => said.into(),
    }
}

struct Store {
    store: Arc<dyn ObjectStore>,
    is_s3: bool,
    threads: Handle,
}

impl Store {
    fn run<T: Send + 'static, F>(
        &self,
        path: String,
        request: impl FnOnce(Arc<dyn ObjectStore>, Path) -> F,
    ) -> Pending<'_, T>
    where
        F: Future<Output = Result<T, Error>> + Send + 'static,
    {
        let request = Path::parse(path).map(|path| request(self.store.clone(), path));
        Box::pin(async {
            Running(self.threads.spawn(request.map_err(|why| explain(why.into()))?))
                .end()
                .await?
                .map_err(explain)
        })
    }
}

impl Bucket for Store {
    fn get(&self, path: String) -> Pending<'_, Option<Bytes>> {
        let is_s3 = self.is_s3;
        self.run(path, async move |store, path| match store.get(&path).await {
            Err(why) if is_absent(&why, is_s3) => Ok(None),
            found => Ok(Some(found?.bytes().await?)),
        })
    }

    fn get_part(&self, path: String, range: Range<u64>) -> Pending<'_, Option<Part>> {
        let part = |meta: ObjectMeta, data| {
            // The library puts 1970 in place of a missing date.
            let date = Some(meta.last_modified).filter(|it| it.timestamp() != 0).map(|it| it.to_string());
            let version = meta.e_tag.or(date).unwrap_or_default();
            Some(Part { data, object_bytes: meta.size, version })
        };
        let is_s3 = self.is_s3;
        self.run(path, async move |store, path| {
            match store
                .get_opts(&path, GetOptions { range: Some(range.clone().into()), ..Default::default() })
                .await
            {
                Ok(found) => Ok(part(found.meta.clone(), found.bytes().await?)),
                Err(why) if is_absent(&why, is_s3) => Ok(None),
                Err(why) if causes(&why).any(|it| it.is::<Silence>()) => Err(why),
                Err(why) => match store.head(&path).await {
                    Ok(meta) if meta.size <= range.start => Ok(part(meta, Bytes::new())),
                    _ => Err(why),
                },
            }
        })
    }

    fn put(&self, path: String, data: Bytes) -> Pending<'_, ()> {
        self.run(path, async |store, path| store.put(&path, data.into()).await.map(drop))
    }

    fn create(&self, path: String, data: Bytes) -> Pending<'_, bool> {
        self.run(path, async |store, path| {
            match store.put_opts(&path, data.into(), PutMode::Create.into()).await {
                // S3 says the same while another request is creating it, which may yet fail.
                Err(Error::AlreadyExists { .. }) => store.head(&path).await.map(|_| false),
                outcome => outcome.map(|_| true),
            }
        })
    }

    fn delete(&self, path: String) -> Pending<'_, ()> {
        let is_s3 = self.is_s3;
        self.run(path, async move |store, path| match store.delete(&path).await {
            Err(why) if is_absent(&why, is_s3) => Ok(()),
            outcome => outcome,
        })
    }

    fn list(&self, folder: String) -> Pending<'_, Vec<Object>> {
        self.run(folder, async |store, folder| {
            let objects = store
                .list(Some(&folder))
                .and_then(|it| future::ok(Object { path: it.location.into(), bytes: it.size }));
            objects.try_collect().await
        })
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn an_error_of_a_server_begins_with_its_cause() {
        let said = "GET http://s3/b returned 404 Not Found: <?xml version=\"1.0\"?> <Error><Code>NoSuchBucket</Code>\
                    <Message>The bucket does not exist</Message><RequestId>17</RequestId></Error>";
        assert_eq!(
            in_plain_words(said),
            "the server answers NoSuchBucket, \"The bucket does not exist\" (GET http://s3/b returned 404 Not Found)"
        );
        assert!(in_plain_words("corrupt message of type InvalidContentType").contains("need http://"));
        assert_eq!(in_plain_words("a <page> of a proxy"), "a <page> of a proxy");
    }

    #[test]
    fn a_missing_folder_is_named() {
        let folder = opener(REQUEST_TIMEOUT).unwrap()(&Address::Folder("/no/such".into())).unwrap();
        let said = Builder::new_current_thread()
            .build()
            .unwrap()
            .block_on(folder.get("a".into()))
            .unwrap_err()
            .to_string();
        assert!(said.starts_with("the mover cannot open the folder /no/such: No such"), "{said}");
    }
}
