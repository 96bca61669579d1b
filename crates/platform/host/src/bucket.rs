//! A store of whole objects, such as an S3 bucket or a folder.

use std::fmt;
use std::ops::Range;
use std::rc::Rc;

use bytes::Bytes;
use futures::future::LocalBoxFuture;
use serde::{Deserialize, Serialize};

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Address {
    /// An absolute path.
    Folder(String),
    /// There is no such address without credentials, so none are ever looked for elsewhere.
    S3 { bucket: String, prefix: String, endpoint: Option<String>, region: String, access: AccessKey },
    /// The URL of a folder on a web server, which is only read.
    Web(String),
}

#[derive(Clone, PartialEq, Eq, Serialize, Deserialize)]
pub struct AccessKey {
    pub id: String,
    pub secret: Vec<u8>,
}

impl fmt::Debug for AccessKey {
    fn fmt(&self, f: &mut fmt::Formatter) -> fmt::Result {
        write!(f, "AccessKey({})", self.id)
    }
}

/// Shows where it is, and no secret.
impl fmt::Display for Address {
    fn fmt(&self, f: &mut fmt::Formatter) -> fmt::Result {
        match self {
            Self::Folder(path) => write!(f, "file://{path}"),
            Self::Web(url) => f.write_str(url),
            Self::S3 { bucket, prefix, endpoint: None, .. } => write!(f, "s3://{bucket}/{prefix}"),
            Self::S3 { bucket, prefix, endpoint: Some(at), .. } => {
                write!(f, "s3://{bucket}/{prefix} at {at}")
            }
        }
    }
}

/// The request has failed. A change may have been made all the same, or may yet be.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
pub enum BucketError {
    /// The bucket is away, slow or busy.
    #[error("{0}")]
    Unavailable(String),
    /// It has answered that it will not or cannot do this, as for an object that has rotted or where nothing may be written.
    #[error("{0}")]
    Refused(String),
}

#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub struct Object {
    pub path: String,
    pub bytes: u64,
}

pub struct Part {
    pub data: Bytes,
    pub object_bytes: u64,
    /// This is likely to change when the object is replaced, and may without that. It is empty if the server gives no such thing.
    pub version: String,
}

pub type Pending<'a, T> = LocalBoxFuture<'a, Result<T, BucketError>>;

/// A change is atomic, and once it has returned it is durable and seen by every later creation. What a read returns is true.
/// But a read may find nothing where there is an object, and a list may lag or lack entries, so neither proves that one is absent.
///
/// All requests of one `Bucket` go to one place, whatever is mounted or unmounted meanwhile.
pub trait Bucket {
    fn get(&self, path: String) -> Pending<'_, Option<Bytes>>;
    /// The part stops short at the object's end. The `range` is not empty.
    fn get_part(&self, path: String, range: Range<u64>) -> Pending<'_, Option<Part>>;
    fn put(&self, path: String, data: Bytes) -> Pending<'_, ()>;
    /// Returns false, and changes nothing, if there is such an object.
    fn create(&self, path: String, data: Bytes) -> Pending<'_, bool>;
    /// Does nothing if there is no such object.
    fn delete(&self, path: String) -> Pending<'_, ()>;
    /// Returns what lies below a folder, in no order.
    fn list(&self, folder: String) -> Pending<'_, Vec<Object>>;
}

/// It never waits. A place that is missing fails the first request.
pub type OpenBucket = Rc<dyn Fn(&Address) -> Result<Rc<dyn Bucket>, BucketError>>;
