//! Telling every peer at once that this process is about to end.
//!
//! Linux frees a dying process's memory before it closes its sockets. That takes tens of milliseconds, or far longer
//! for a large process, and all the while its peers wait for answers as if it were frozen.

/// Shuts down every socket of the process but its standard streams. It is only an early warning, so errors are ignored.
pub fn hang_up_everywhere() {
    let entries = std::fs::read_dir("/proc/self/fd").into_iter().flatten().flatten();
    let descriptors = entries.filter_map(|entry| entry.file_name().to_str()?.parse::<i32>().ok());
    for descriptor in descriptors.filter(|&descriptor| descriptor > libc::STDERR_FILENO) {
        // SAFETY: the call takes no pointer and closes nothing. It fails on a descriptor that is not an open socket.
        unsafe { libc::shutdown(descriptor, libc::SHUT_RDWR) };
    }
}
