//! The system calls that send and receive, which any thread may make.

use std::io::IoSlice;
use std::os::fd::OwnedFd;

use bytes::BytesMut;
use rustix::io::Errno;
use rustix::net::{RecvFlags, SendAncillaryBuffer, SendFlags};

pub type Sent = Result<usize, Errno>;

pub fn receive_into_room(
    fd: &OwnedFd,
    into: &mut BytesMut,
    most_bytes: usize,
) -> Result<(usize, usize), Errno> {
    let room = most_bytes.min(into.capacity() - into.len());
    let (_, received) = rustix::net::recv(fd, &mut into.spare_capacity_mut()[..room], RecvFlags::empty())?;
    // SAFETY: the kernel has written `received` bytes to the start of the spare capacity.
    unsafe { into.set_len(into.len() + received) };
    Ok((received, room))
}

pub fn send(fd: &OwnedFd, parts: &[IoSlice<'_>]) -> Sent {
    rustix::net::sendmsg(fd, parts, &mut SendAncillaryBuffer::default(), SendFlags::NOSIGNAL)
}
