//! Real files.
//!
//! Handing work to another thread costs more than most reads and writes, so whatever memory can serve is done
//! on the spot. Syncs, reads that must wait for the device and large transfers go to tokio's blocking pool,
//! whose threads start on demand and end when idle.

use std::fs::{self, OpenOptions};
use std::io::{self, IoSlice};
use std::os::fd::AsRawFd;
use std::path::{Path, PathBuf};
use std::rc::Rc;
use std::sync::Arc;

use bytes::{Bytes, BytesMut};
use futures::future::LocalBoxFuture;
use rustix::fs::{Advice, FallocateFlags};
use rustix::io::Errno;
use smallvec::SmallVec;
use weir_host::disk::{BULK_READ_BYTES, Directory, File, Write};

/// A larger write would hold up the event loop for longer than a hand-off takes.
const MAX_INLINE_WRITE_BYTES: usize = 256 << 10;
/// A drain that waited for a thread to read each MiB would fall behind the appends on a busy machine.
const MAX_INLINE_READ_BYTES: usize = 3 << 19;
/// A disk writes this much more in the time that one more request takes.
const MAX_BRIDGED_BYTES: u64 = 40 << 10;
/// Linux takes no more in one call.
const MAX_PARTS: usize = 1024;

/// The directory at `path`, which is made when its first file is opened.
pub fn directory(path: impl AsRef<Path>) -> Rc<dyn Directory> {
    Rc::new(RealDirectory(path.as_ref().into()))
}

struct RealDirectory(PathBuf);

impl Directory for RealDirectory {
    fn open(&self, name: &str) -> io::Result<Rc<dyn File>> {
        let path = self.0.join(name);
        match open_durably(&path) {
            Ok(file) => Ok(Rc::new(file)),
            Err(error) => Err(io::Error::new(error.kind(), format!("{}: {error}", path.display()))),
        }
    }
}

fn open_durably(path: &Path) -> io::Result<RealFile> {
    let path = std::path::absolute(path)?;
    let missing = path.ancestors().take_while(|step| !step.exists()).count();
    if let Some(parent) = path.parent() {
        fs::create_dir_all(parent)?;
    }
    let file = OpenOptions::new().read(true).write(true).create(true).truncate(false).open(&path)?;
    for parent in path.ancestors().skip(1).take(missing) {
        fs::File::open(parent)?.sync_all()?;
    }
    // Callers ask for exactly what they need, and reading ahead into holes fills memory with zeros.
    rustix::fs::fadvise(&file, 0, None, Advice::Random)?;
    let in_memory = rustix::fs::fstatfs(&file)?.f_type == libc::TMPFS_MAGIC;
    Ok(RealFile { file: Arc::new(file), in_memory })
}

struct RealFile {
    file: Arc<fs::File>,
    /// On tmpfs nothing waits for a device, and there is nothing to sync.
    in_memory: bool,
}

impl RealFile {
    async fn hand_off<T: Send + 'static>(
        &self,
        work: impl FnOnce(&fs::File) -> io::Result<T> + Send + 'static,
    ) -> io::Result<T> {
        let file = self.file.clone();
        tokio::task::spawn_blocking(move || work(&file)).await?
    }
}

impl File for RealFile {
    fn read(&self, offset: u64, bytes: usize) -> LocalBoxFuture<'_, io::Result<BytesMut>> {
        Box::pin(async move {
            let mut buffer = BytesMut::with_capacity(bytes);
            if bytes <= MAX_INLINE_READ_BYTES {
                if self.in_memory {
                    return read_rest(&self.file, offset, bytes, &mut buffer).map(|()| buffer);
                }
                // Whatever the page cache holds. An error is left for the blocking read to meet again.
                let _ = read_more(&self.file, offset, bytes, &mut buffer, libc::RWF_NOWAIT);
                if buffer.len() == bytes {
                    return Ok(buffer);
                }
            }
            self.hand_off(move |file| read_rest(file, offset, bytes, &mut buffer).map(|()| buffer)).await
        })
    }

    fn read_each(&self, ranges: Vec<(u64, usize)>) -> LocalBoxFuture<'_, io::Result<BytesMut>> {
        Box::pin(async move {
            let bytes = ranges.iter().map(|&(_, bytes)| bytes).sum();
            let mut all = BytesMut::with_capacity(bytes);
            if bytes <= BULK_READ_BYTES {
                if self.in_memory {
                    return read_each(&self.file, &ranges, all);
                }
                for (offset, bytes) in ranges {
                    all.extend_from_slice(&self.read(offset, bytes).await?);
                }
                return Ok(all);
            }
            self.hand_off(move |file| read_each(file, &ranges, all)).await
        })
    }

    fn write_each(&self, writes: Vec<Write>) -> LocalBoxFuture<'_, io::Result<()>> {
        let bytes: usize = writes.iter().flat_map(|(_, parts)| parts).map(Bytes::len).sum();
        let write = move |file: &fs::File| {
            writes.iter().try_for_each(|(offset, parts)| write_all(file, *offset, parts))
        };
        Box::pin(async move {
            if bytes <= MAX_INLINE_WRITE_BYTES { write(&self.file) } else { self.hand_off(write).await }
        })
    }

    fn write(&self, offset: u64, parts: Vec<Bytes>) -> LocalBoxFuture<'_, io::Result<()>> {
        Box::pin(async move {
            if parts.iter().map(Bytes::len).sum::<usize>() <= MAX_INLINE_WRITE_BYTES {
                return write_all(&self.file, offset, &parts);
            }
            self.hand_off(move |file| write_all(file, offset, &parts)).await
        })
    }

    fn sync(&self) -> LocalBoxFuture<'_, io::Result<()>> {
        self.commit(Vec::new())
    }

    fn commit(&self, writes: Vec<Write>) -> LocalBoxFuture<'_, io::Result<()>> {
        Box::pin(async move {
            if self.in_memory {
                return self.write_each(writes).await;
            }
            self.hand_off(move |file| write_bridged(file, writes).and_then(|()| sync(file))).await
        })
    }

    fn discard(&self, offset: u64, bytes: u64) -> LocalBoxFuture<'_, io::Result<()>> {
        let punch = FallocateFlags::PUNCH_HOLE | FallocateFlags::KEEP_SIZE;
        Box::pin(self.hand_off(move |file| Ok(rustix::fs::fallocate(file, punch, offset, bytes)?)))
    }
}

/// Reads on in the `bytes` at `offset`, of which `into` holds the start. Its room is not zeroed first.
fn read_more(
    file: &fs::File,
    offset: u64,
    bytes: usize,
    into: &mut BytesMut,
    flags: libc::c_int,
) -> io::Result<usize> {
    let filled = into.len();
    let offset = i64::try_from(offset + filled as u64).map_err(io::Error::other)?;
    let room = &mut into.spare_capacity_mut()[..bytes - filled];
    let room = libc::iovec { iov_base: room.as_mut_ptr().cast(), iov_len: room.len() };
    // SAFETY: `room` is memory that `into` owns, and the kernel only writes to it.
    let read = unsafe { libc::preadv2(file.as_raw_fd(), &room, 1, offset, flags) };
    let read = usize::try_from(read).map_err(|_| io::Error::last_os_error())?;
    // SAFETY: the kernel has written `read` bytes to the start of the spare capacity.
    unsafe { into.set_len(filled + read) };
    Ok(read)
}

fn read_rest(file: &fs::File, offset: u64, bytes: usize, into: &mut BytesMut) -> io::Result<()> {
    while into.len() < bytes {
        match read_more(file, offset, bytes, into, 0) {
            Ok(0) => into.resize(bytes, 0),
            Err(error) if error.kind() != io::ErrorKind::Interrupted => return Err(error),
            _ => {}
        }
    }
    Ok(())
}

fn read_each(file: &fs::File, ranges: &[(u64, usize)], mut all: BytesMut) -> io::Result<BytesMut> {
    for &(offset, bytes) in ranges {
        let mut room = all.split_off(all.len());
        read_rest(file, offset, bytes, &mut room)?;
        all.unsplit(room);
    }
    Ok(all)
}

fn write_all(file: &fs::File, mut offset: u64, parts: &[Bytes]) -> io::Result<()> {
    let mut slices: SmallVec<[_; 8]> =
        parts.iter().filter(|part| !part.is_empty()).map(|part| IoSlice::new(part)).collect();
    let mut rest = &mut slices[..];
    while !rest.is_empty() {
        match rustix::io::pwritev(file, &rest[..rest.len().min(MAX_PARTS)], offset) {
            Ok(0) => return Err(io::ErrorKind::WriteZero.into()),
            Ok(bytes) => {
                offset += bytes as u64;
                IoSlice::advance_slices(&mut rest, bytes);
            }
            Err(Errno::INTR) => {}
            Err(error) => return Err(error.into()),
        }
    }
    Ok(())
}

/// Fills small gaps between writes with what is there already, so that the device gets one request and not many.
fn write_bridged(file: &fs::File, mut writes: Vec<Write>) -> io::Result<()> {
    writes.sort_by_key(|(offset, _)| *offset);
    let end = |(offset, parts): &Write| offset + parts.iter().map(|part| part.len() as u64).sum::<u64>();
    let are_near = |one: &Write, next: &Write| (end(one)..=end(one) + MAX_BRIDGED_BYTES).contains(&next.0);
    for near in writes.chunk_by(are_near) {
        let mut parts = near[0].1.clone();
        for (one, next) in near.iter().zip(&near[1..]) {
            let gap_bytes = (next.0 - end(one)) as usize;
            let mut gap = BytesMut::with_capacity(gap_bytes);
            read_rest(file, end(one), gap_bytes, &mut gap)?;
            parts.push(gap.freeze());
            parts.extend_from_slice(&next.1);
        }
        write_all(file, near[0].0, &parts)?;
    }
    Ok(())
}

fn sync(file: &fs::File) -> io::Result<()> {
    file.sync_data().inspect_err(|_| {
        // Linux marks the pages that it failed to write as clean. Recovery must see the device, not them.
        let _ = rustix::fs::fadvise(file, 0, None, Advice::DontNeed);
    })
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn parts_land_in_order_and_holes_read_as_zeros() {
        for root in [std::env::temp_dir(), "/dev/shm".into()] {
            let scratch = tempfile::tempdir_in(root).unwrap();
            let story = async |_| {
                let file = directory(scratch.path().join("made/on/demand")).open("file").unwrap();
                let parts: Vec<_> = (0..3000).map(|part| Bytes::from(vec![part as u8; 100])).collect();
                file.commit(vec![(8192, parts.clone())]).await.unwrap();

                let whole = [vec![0; 8192], parts.concat(), vec![0; 50]].concat();
                assert_eq!(file.read(0, whole.len()).await.unwrap(), whole);
                file.commit(vec![(9000, vec![parts[8].slice(8..)]), (8192, vec![parts[0].clone()])])
                    .await
                    .unwrap();
                assert_eq!(file.read(0, whole.len()).await.unwrap(), whole, "what lay between has changed");
                for bytes in [70, whole.len() - 9000] {
                    let each = file.read_each(vec![(9000, bytes), (8150, 200)]).await.unwrap();
                    assert_eq!(each, [&whole[9000..9000 + bytes], &whole[8150..8350]].concat());
                }
                file.discard(8192, 4096).await.unwrap();
                assert_eq!(file.read(8192, 4096).await.unwrap(), vec![0; 4096]);
            };
            crate::run(story).unwrap();
        }
    }
}
