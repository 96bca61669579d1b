//! Ends the TCP connections of another process, which goes on running and listening.

use std::process::Child;
use std::{fs, io};

use rustix::io::Errno;
use rustix::net::{AddressFamily, Shutdown, shutdown, sockopt};
use rustix::process::{PTracer, Pid, PidfdFlags, PidfdGetfdFlags, pidfd_getfd, pidfd_open, set_ptracer};

/// Lets a child end this process's connections, which Yama would forbid. That outlasts `exec`.
pub fn open_to(child: &Child) {
    let _unless_there_is_no_yama = set_ptracer(PTracer::ProcessID(Pid::from_child(child)));
}

/// Returns how many there were.
pub fn end_all(pid: u32) -> io::Result<usize> {
    let process = pidfd_open(Pid::from_raw(pid as i32).ok_or(Errno::SRCH)?, PidfdFlags::empty())?;
    let mut ended = 0;
    for entry in fs::read_dir(format!("/proc/{pid}/fd"))? {
        let Ok(number) = entry?.file_name().to_string_lossy().parse() else { continue };
        let file = match pidfd_getfd(&process, number, PidfdGetfdFlags::empty()) {
            // It has been closed meanwhile.
            Err(Errno::BADF) => continue,
            file => file?,
        };
        // Its log may be a Unix socket.
        let is_network =
            matches!(sockopt::socket_domain(&file), Ok(AddressFamily::INET | AddressFamily::INET6));
        if is_network && !sockopt::socket_acceptconn(&file)? {
            match shutdown(&file, Shutdown::Both) {
                Ok(()) => ended += 1,
                Err(Errno::NOTCONN) => {}
                Err(error) => return Err(error.into()),
            }
        }
    }
    Ok(ended)
}
