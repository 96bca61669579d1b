//! Keeps a gateway's NBD sockets open while it is restarted, as a socket unit does under systemd.
//!
//! QEMU sleeps for a second once it has been refused. So the launcher binds the sockets as soon as the old gateway has
//! let go of them, which is a moment before that disconnects its clients, and passes them to the new one.

use std::net::{SocketAddr, TcpListener};
use std::os::fd::{AsRawFd, OwnedFd, RawFd};
use std::os::unix::net::UnixListener;
use std::os::unix::process::CommandExt;
use std::process::Command;
use std::time::Duration;
use std::{fs, io};

use weir_host::Host;

use super::manifest::Manifest;
use super::member::Member;

const POLL: Duration = Duration::from_millis(1);
/// This is as long as a gateway is given to stop.
const BIND_TIMEOUT: Duration = Duration::from_secs(3);
/// The kernel lowers this to its limit.
const BACKLOG: i32 = i32::MAX;
const FIRST_PASSED: RawFd = 3;

#[derive(Default)]
pub struct HeldSockets {
    address: Option<SocketAddr>,
    sockets: Vec<OwnedFd>,
}

impl HeldSockets {
    /// Waits for a member that is stopping to close its sockets. It holds none if that is no gateway, or if it fails.
    pub async fn take_from(host: &Host, manifest: &Manifest, member: Member) -> Self {
        let Some(address) = manifest.nbd(member) else { return Self::default() };
        let bind = async {
            loop {
                match TcpListener::bind(address) {
                    Ok(listener) => return OwnedFd::from(listener),
                    Err(_) => host.sleep(POLL).await,
                }
            }
        };
        let Ok(tcp) = host.timeout(BIND_TIMEOUT, bind).await else { return Self::default() };
        let unix = manifest.nbd_socket(member).and_then(|path| {
            fs::remove_file(&path).and_then(|()| UnixListener::bind(path)).ok().map(OwnedFd::from)
        });
        let sockets: Vec<_> = [tcp].into_iter().chain(unix).collect();
        sockets.iter().for_each(|socket| _ = rustix::net::listen(socket, BACKLOG));
        Self { address: Some(address), sockets }
    }

    pub fn holds(&self, address: SocketAddr) -> bool {
        self.address == Some(address)
    }

    /// The command must set `LISTEN_PID` to its own process's number.
    pub fn pass_to(self, command: &mut Command) -> io::Result<()> {
        if self.sockets.is_empty() {
            return Ok(());
        }
        // Each is moved clear of the numbers that they are passed under, so that none overwrites another.
        let clear = FIRST_PASSED + self.sockets.len() as RawFd;
        let moved = self.sockets.iter().map(|socket| rustix::io::fcntl_dupfd_cloexec(socket, clear));
        let moved = moved.collect::<Result<Vec<_>, _>>()?;
        command.env("LISTEN_FDS", moved.len().to_string());
        let pass = move || {
            for (socket, number) in moved.iter().zip(FIRST_PASSED..) {
                // SAFETY: the socket is open, and the child needs none of the descriptors that this may replace.
                if unsafe { libc::dup2(socket.as_raw_fd(), number) } < 0 {
                    return Err(io::Error::last_os_error());
                }
            }
            Ok(())
        };
        // SAFETY: between the fork and the exec this only calls `dup2`, which is safe there.
        unsafe { command.pre_exec(pass) };
        Ok(())
    }
}
