//! A client in either protocol, whose failures are given in the same terms.

use bytes::Bytes;
use futures::future::LocalBoxFuture;
use futures::{FutureExt, TryFutureExt};
use weir_nbd::{ClientError, Errno};
use weir_nvme::Status;
use weir_nvme::host::{Controller, HostError};

use super::Change;

pub enum Client {
    Nbd(weir_nbd::Client),
    Nvme(Controller),
}

#[derive(Debug)]
pub enum Failure {
    AsInNbd(ClientError),
    SentBack,
}

impl From<ClientError> for Failure {
    fn from(error: ClientError) -> Self {
        Self::AsInNbd(error)
    }
}

impl From<HostError> for Failure {
    fn from(error: HostError) -> Self {
        let errno = match error {
            HostError::Failed(Status::PATH_ERROR) => return Self::SentBack,
            HostError::Disconnected(why) => return ClientError::Disconnected(why).into(),
            HostError::Failed(Status::CAPACITY_EXCEEDED) => Errno::NoSpace,
            HostError::Failed(Status::UNREADABLE | Status::INTERNAL_ERROR) => Errno::Io,
            HostError::Failed(_) | HostError::Protocol(_) => Errno::Invalid,
        };
        ClientError::Failed { errno, reason: error.to_string() }.into()
    }
}

impl Client {
    pub fn size_bytes(&self) -> u64 {
        match self {
            Self::Nbd(client) => client.export().size_bytes,
            Self::Nvme(controller) => controller.size_bytes(),
        }
    }

    pub fn read(&self, offset: u64, bytes: u32) -> LocalBoxFuture<'static, Result<Bytes, Failure>> {
        match self {
            Self::Nbd(client) => client.read(offset, bytes).err_into().boxed_local(),
            Self::Nvme(controller) => controller.read(offset, bytes).err_into().boxed_local(),
        }
    }

    /// The `data` is asked for only by a write.
    pub fn change(
        &self,
        change: Change,
        (offset, bytes): (u64, u32),
        data: impl FnOnce() -> Bytes,
    ) -> LocalBoxFuture<'static, Result<(), Failure>> {
        let keep_allocated = change == Change::Zero;
        match (self, change) {
            (Self::Nbd(client), Change::Write) => client.write(offset, data()).err_into().boxed_local(),
            (Self::Nbd(client), Change::Trim) => client.trim(offset, bytes).err_into().boxed_local(),
            (Self::Nbd(client), _) => client.zero(offset, bytes, keep_allocated).err_into().boxed_local(),
            (Self::Nvme(controller), Change::Write) => {
                controller.write(offset, data()).err_into().boxed_local()
            }
            (Self::Nvme(controller), Change::Trim) => {
                controller.trim(&[(offset, bytes)]).err_into().boxed_local()
            }
            (Self::Nvme(controller), _) => {
                controller.zero(offset, bytes, keep_allocated).err_into().boxed_local()
            }
        }
    }
}
