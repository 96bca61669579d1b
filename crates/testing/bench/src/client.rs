//! One connection in either protocol. NVMe's errors are given in the terms of NBD.

use bytes::Bytes;
use weir_host::Host;
use weir_nbd::{ClientError, Errno, ExportInfo};
use weir_nvme::host::{Controller, HostError, MAX_ZEROED_BYTES, Options};
use weir_nvme::{MAX_IO_QUEUES, MAX_QUEUE_ENTRIES, Status};

use crate::target::Target;

pub enum Client {
    Nbd(weir_nbd::Client),
    Nvme(Controller),
}

impl Client {
    /// NVMe gets as few queues as hold `depth` commands.
    pub async fn connect(
        host: &Host,
        address: &str,
        target: &Target,
        depth: usize,
    ) -> Result<Self, ClientError> {
        if !target.is_nvme() {
            return weir_nbd::Client::connect(host, address, &target.export).await.map(Self::Nbd);
        }
        let queues = depth.div_ceil(usize::from(MAX_QUEUE_ENTRIES) - 1).min(MAX_IO_QUEUES.into()) as u16;
        match Controller::connect(
            host,
            address,
            &target.export,
            Options { queues, key: target.key, ..Options::default() },
        )
        .await
        {
            Ok(controller) => Ok(Self::Nvme(controller)),
            Err(HostError::Failed(status)) if !status.may_be_retried() => {
                Err(ClientError::Refused(status.to_string()))
            }
            Err(HostError::Disconnected(why)) => Err(ClientError::Disconnected(why)),
            Err(other) => Err(ClientError::Disconnected(other.to_string())),
        }
    }

    pub fn export(&self) -> ExportInfo {
        match self {
            Self::Nbd(client) => client.export(),
            Self::Nvme(controller) => ExportInfo {
                size_bytes: controller.size_bytes(),
                is_read_only: false,
                offers_multi_conn: false,
            },
        }
    }

    pub async fn read(&self, offset: u64, bytes: u32) -> Result<Bytes, ClientError> {
        match self {
            Self::Nvme(controller) if u64::from(bytes) > controller.max_transfer_bytes() => Err(too_long()),
            Self::Nbd(client) => client.read(offset, bytes).await,
            Self::Nvme(controller) => repeated(|| controller.read(offset, bytes)).await,
        }
    }

    pub async fn write(&self, offset: u64, data: &Bytes) -> Result<(), ClientError> {
        match self {
            Self::Nvme(controller) if data.len() as u64 > controller.max_transfer_bytes() => Err(too_long()),
            Self::Nbd(client) => client.write(offset, data.clone()).await,
            Self::Nvme(controller) => repeated(|| controller.write(offset, data.clone())).await,
        }
    }

    /// Makes a range read as zeros.
    pub async fn clear(&self, offset: u64, bytes: u32) -> Result<(), ClientError> {
        match self {
            Self::Nbd(client) => client.zero(offset, bytes, false).await,
            Self::Nvme(controller) => {
                for done in (0..bytes).step_by(MAX_ZEROED_BYTES as usize) {
                    let (offset, bytes) = (offset + u64::from(done), MAX_ZEROED_BYTES.min(bytes - done));
                    repeated(|| controller.zero(offset, bytes, false)).await?;
                }
                Ok(())
            }
        }
    }

    /// Returns how much at the start of a range is known to hold no data. Over NVMe that must be read.
    pub async fn blank_bytes(&self, offset: u64, bytes: u32) -> Result<u32, ClientError> {
        match self {
            Self::Nbd(client) => {
                let spans = client.status(offset, bytes).await?;
                Ok(spans.first().filter(|span| !span.allocated).map_or(0, |span| span.bytes))
            }
            Self::Nvme(controller) => {
                let most = controller.max_transfer_bytes() as u32;
                let data = self.read(offset, bytes.min(most)).await?;
                Ok(if data.iter().all(|&byte| byte == 0) { data.len() as u32 } else { 0 })
            }
        }
    }

    pub fn close(&self) {
        match self {
            Self::Nbd(client) => client.close(),
            Self::Nvme(controller) => controller.close(),
        }
    }

    pub fn is_closed(&self) -> bool {
        match self {
            Self::Nbd(client) => client.is_closed(),
            Self::Nvme(controller) => controller.is_closed(),
        }
    }
}

fn too_long() -> ClientError {
    ClientError::Refused("a request is longer than one NVMe command may be".into())
}

/// Sends a command again for as long as the controller asks for that.
async fn repeated<T, F: Future<Output = Result<T, HostError>>>(
    send: impl Fn() -> F,
) -> Result<T, ClientError> {
    loop {
        return match send().await {
            Ok(answer) => Ok(answer),
            Err(HostError::Failed(Status::PATH_ERROR)) => continue,
            Err(HostError::Failed(status)) => {
                let errno = if status == Status::CAPACITY_EXCEEDED { Errno::NoSpace } else { Errno::Io };
                Err(ClientError::Failed { errno, reason: status.to_string() })
            }
            Err(HostError::Disconnected(why)) => Err(ClientError::Disconnected(why)),
            Err(HostError::Protocol(_)) => Err(ClientError::Protocol("it is not NVMe/TCP")),
        };
    }
}
