//! One request to a device, which may take several system calls because each may do only a part.

use std::collections::VecDeque;
use std::fs::File;
use std::io;
use std::ops::Range;
use std::os::fd::AsRawFd;

use bytes::{Buf, Bytes, BytesMut};
use smallvec::SmallVec;
use weir_host::device::{Durability, trim};

use super::huge_pages::ReadBuffers;

/// Linux accepts no more buffers than this in one system call.
const MAX_PARTS: usize = 1024;
/// Linux passes EAGAIN on to io_uring's caller if it cannot issue a request again itself, as in an interrupt. That says
/// nothing about the disk, so the call is made again. A disk that answers nothing else has failed.
pub const MAX_RESUBMISSIONS: u32 = 32;

pub enum Request {
    /// `into` holds what has been read so far.
    Read {
        offset: u64,
        bytes: usize,
        into: BytesMut,
        wanted: Wanted,
        /// A file that has been cut short reads as zeros beyond its end. A block device that has shrunk is broken.
        is_file: bool,
    },
    /// `offset` and `parts` describe what is left. No part is empty.
    Write {
        offset: u64,
        parts: VecDeque<Bytes>,
        durability: Durability,
    },
    Sync,
}

/// Which of the bytes that a request reads are returned.
pub enum Wanted {
    All,
    Part(Range<usize>),
    /// The buffer is one of the [`ReadBuffers`], and goes back to them.
    CopyOf(Range<usize>),
}

/// The system call that continues a request. It points into the request's buffers, which do not move when the
/// request does.
pub enum Call {
    Read { offset: u64, room: libc::iovec },
    Write { offset: u64, parts: SmallVec<[libc::iovec; 1]>, flags: libc::c_int },
    Sync,
}

impl Request {
    pub fn remaining_bytes(&self) -> usize {
        match self {
            Self::Read { bytes, into, .. } => bytes - into.len(),
            Self::Write { parts, .. } => parts.iter().map(Bytes::len).sum(),
            Self::Sync => 0,
        }
    }

    pub fn into_bytes(self) -> BytesMut {
        match self {
            Self::Read { into, wanted: Wanted::All, .. } => into,
            Self::Read { into, wanted: Wanted::Part(part) | Wanted::CopyOf(part), .. } => {
                trim(into, part.start, part.len())
            }
            _ => BytesMut::new(),
        }
    }

    /// Does the same, and gives back a buffer that has been lent.
    pub fn into_bytes_from(self, buffers: &ReadBuffers) -> BytesMut {
        let Self::Read { into, wanted: Wanted::CopyOf(part), .. } = self else { return self.into_bytes() };
        let copy = BytesMut::from(&into[part]);
        buffers.give_back(into);
        copy
    }

    pub fn next_call(&mut self) -> Call {
        match self {
            Self::Read { offset, bytes, into, .. } => {
                let filled = into.len();
                let room = &mut into.spare_capacity_mut()[..*bytes - filled];
                let room = libc::iovec { iov_base: room.as_mut_ptr().cast(), iov_len: room.len() };
                Call::Read { offset: *offset + filled as u64, room }
            }
            Self::Write { offset, parts, durability } => {
                let vector = |part: &Bytes| libc::iovec {
                    iov_base: part.as_ptr().cast_mut().cast(),
                    iov_len: part.len(),
                };
                let flags = if *durability == Durability::OnCompletion { libc::RWF_DSYNC } else { 0 };
                Call::Write {
                    offset: *offset,
                    parts: parts.iter().take(MAX_PARTS).map(vector).collect(),
                    flags,
                }
            }
            Self::Sync => Call::Sync,
        }
    }

    /// Takes the result of the call that [`Request::next_call`] described, and says whether the request is done.
    /// The caller keeps `resubmissions` with the request, beginning at zero.
    ///
    /// # Safety
    ///
    /// For a read, the kernel must have filled as many bytes as `result` says.
    pub unsafe fn advance(&mut self, result: io::Result<usize>, resubmissions: &mut u32) -> io::Result<bool> {
        let mut done_bytes = match result {
            Err(error) if error.kind() == io::ErrorKind::Interrupted => return Ok(false),
            // A sync that has failed may have dropped writes, which a second would not report.
            Err(error)
                if error.kind() == io::ErrorKind::WouldBlock
                    && !matches!(self, Self::Sync)
                    && *resubmissions < MAX_RESUBMISSIONS =>
            {
                *resubmissions += 1;
                return Ok(false);
            }
            result => result?,
        };
        match self {
            Self::Read { bytes, into, is_file: true, .. } if done_bytes == 0 => into.resize(*bytes, 0),
            Self::Read { .. } if done_bytes == 0 => return Err(io::Error::other("the device has shrunk")),
            // SAFETY: the caller promises that these bytes, at the start of the spare capacity, are initialised.
            Self::Read { into, .. } => unsafe { into.set_len(into.len() + done_bytes) },
            Self::Write { parts, .. } if done_bytes == 0 && !parts.is_empty() => {
                return Err(io::ErrorKind::WriteZero.into());
            }
            Self::Write { offset, parts, .. } => {
                *offset += done_bytes as u64;
                while let Some(part) = parts.pop_front_if(|part| part.len() <= done_bytes) {
                    done_bytes -= part.len();
                }
                parts.iter_mut().take(1).for_each(|part| part.advance(done_bytes));
            }
            Self::Sync => {}
        }
        Ok(self.remaining_bytes() == 0)
    }

    /// Does the whole request on this thread.
    pub fn perform(mut self, file: &File) -> io::Result<Self> {
        let (fd, mut resubmissions) = (file.as_raw_fd(), 0);
        loop {
            // SAFETY: the call points into buffers that `self` owns, and that nothing else uses meanwhile.
            let status = unsafe {
                match self.next_call() {
                    Call::Read { offset, room } => libc::pread(fd, room.iov_base, room.iov_len, offset as _),
                    Call::Write { offset, parts, flags } => {
                        libc::pwritev2(fd, parts.as_ptr(), parts.len() as _, offset as _, flags)
                    }
                    Call::Sync => libc::fdatasync(fd) as _,
                }
            };
            let result = usize::try_from(status).map_err(|_| io::Error::last_os_error());
            // SAFETY: that is the kernel's own result for the call.
            if unsafe { self.advance(result, &mut resubmissions) }? {
                return Ok(self);
            }
        }
    }
}
