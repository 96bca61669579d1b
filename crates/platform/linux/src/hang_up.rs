//! Tells every peer at once that this process is about to end.
//!
//! Linux frees a dying process's memory before it closes its sockets. That takes tens of milliseconds, or far longer
//! for a large process, and all the while its peers wait for answers as if it were frozen.

/// Shuts down the process's sockets to others, except its standard streams. It is only an early warning, so errors are
/// ignored.
pub fn hang_up_everywhere() {
    let entries = std::fs::read_dir("/proc/self/fd").into_iter().flatten().flatten();
    let descriptors = entries.filter_map(|entry| entry.file_name().to_str()?.parse::<i32>().ok());
    for descriptor in descriptors.filter(|&descriptor| descriptor > libc::STDERR_FILENO) {
        if !leads_to_this_process(descriptor) {
            // SAFETY: the call takes no pointer and closes nothing. It fails on a descriptor that is not an open socket.
            unsafe { libc::shutdown(descriptor, libc::SHUT_RDWR) };
        }
    }
}

/// Tokio hears of signals through such a pair of sockets, and panics if it is shut down.
fn leads_to_this_process(descriptor: i32) -> bool {
    let (mut peer, mut bytes) =
        (libc::ucred { pid: 0, uid: 0, gid: 0 }, size_of::<libc::ucred>() as libc::socklen_t);
    // SAFETY: both pointers are valid for the length of the call, and `bytes` is the size of what the first points at.
    let outcome = unsafe {
        libc::getsockopt(descriptor, libc::SOL_SOCKET, libc::SO_PEERCRED, (&raw mut peer).cast(), &mut bytes)
    };
    outcome == 0 && peer.pid as u32 == std::process::id()
}
