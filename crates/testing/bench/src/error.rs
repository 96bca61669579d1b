//! Why a run could not be made.

use std::io;

use weir_core::size::Size;
use weir_nbd::ClientError;

#[derive(Debug, thiserror::Error)]
pub enum BenchError {
    #[error(
        "'{0}' is not a volume's name, nbd://HOST[:PORT]/NAME, nbd+unix:///NAME?socket=PATH or nvme://HOST[:PORT]/NQN[?key-file=PATH]"
    )]
    BadTarget(String),
    #[error("cannot take a key from {file}: {why}")]
    BadKey { file: String, why: String },
    #[error("{0} is listed twice: for more connections to one volume, use --connections")]
    Repeated(String),
    #[error("no gateway is known for {0}: give its NBD URI, or --via")]
    NoGateway(String),
    #[error("{volume}: {error}")]
    Volume { volume: String, error: ClientError },
    #[error("{0} holds data, which the benchmark would destroy: use an empty volume, or pass --overwrite")]
    HoldsData(String),
    #[error("{volume} leaves each connection {room}, too little for a request of {request}")]
    TooSmall { volume: String, room: Size, request: Size },
    #[error("{count} blocks were read back wrong; the first: {first}")]
    WrongReads { count: u64, first: String },
    #[error("{count} requests failed; the first: {first}")]
    FailedRequests { count: u64, first: String },
    #[error("{0} needs TLS: give --credentials")]
    NoCredentials(String),
    #[error(transparent)]
    Credentials(#[from] weir_tls::CredentialsError),
    #[error(transparent)]
    Io(#[from] io::Error),
}
