//! Tests that each I/O engine keeps the same promises, on a disk and in memory.

use std::os::unix::fs::MetadataExt;
use std::path::Path;

use futures::future::try_join_all;
use weir_host::device::PAGE_BYTES;

use super::*;

const SIZE: u64 = 64 << 20;

fn with_each_engine(test: impl AsyncFn(Rc<dyn Devices>, &Path)) {
    for root in [std::env::temp_dir(), "/dev/shm".into()] {
        for engine in [IoEngine::Uring, IoEngine::ThreadPool] {
            let scratch = tempfile::tempdir_in(&root).unwrap();
            crate::run(async |_| test(devices(engine), scratch.path()).await).unwrap();
        }
    }
}

async fn create(devices: &dyn Devices, scratch: &Path) -> io::Result<Rc<dyn BlockDevice>> {
    devices.open(scratch.join("made/on/demand").to_str().unwrap(), Some(SIZE)).await
}

fn page(byte: u8) -> Bytes {
    let mut page = aligned_buffer(PAGE_BYTES);
    page.resize(PAGE_BYTES, byte);
    page.freeze()
}

async fn read(device: &dyn BlockDevice, offset: u64, bytes: usize) -> io::Result<BytesMut> {
    device.read_into(offset, bytes, aligned_buffer(bytes)).await
}

#[test]
fn parts_land_in_order_whatever_their_number_and_alignment() {
    with_each_engine(async |devices, scratch| {
        let device = create(&*devices, scratch).await.unwrap();
        let aligned: Vec<_> = (0..3000).map(|part| page(part as u8)).collect();
        let ragged: Vec<_> = (0..PAGE_BYTES).map(|part| Bytes::from(vec![part as u8; 3])).collect();
        for (parts, durability) in [(aligned, Durability::AtNextSync), (ragged, Durability::OnCompletion)] {
            let whole = parts.concat();
            device.write(8192, parts, durability).await.unwrap();
            device.sync().await.unwrap();
            assert_eq!(read(&*device, 8192, whole.len()).await.unwrap(), whole);
            assert_eq!(device.read(8192 + 4000, 4112).await.unwrap(), whole[4000..][..4112]);
        }
    });
}

#[test]
fn more_requests_than_the_ring_holds_all_complete_even_if_their_futures_are_dropped() {
    with_each_engine(async |devices, scratch| {
        let device = create(&*devices, scratch).await.unwrap();
        let offsets = || (0..2000).map(|number| (number as u8, number * PAGE_BYTES as u64));
        let writes =
            offsets().map(|(byte, offset)| device.write(offset, vec![page(byte)], Durability::AtNextSync));
        try_join_all(writes).await.unwrap();
        offsets().for_each(|(_, offset)| drop(device.read(offset, PAGE_BYTES)));
        let pages =
            try_join_all(offsets().map(|(_, offset)| read(&*device, offset, PAGE_BYTES))).await.unwrap();
        assert!(offsets().zip(pages).all(|((byte, _), found)| found == page(byte)));
    });
}

#[test]
fn reads_that_other_threads_make_get_their_own_bytes_and_leave_the_device_free() {
    with_each_engine(async |devices, scratch| {
        let device = create(&*devices, scratch).await.unwrap();
        let pages = Vec::from_iter((0..1000).map(|number| page(number as u8)));
        let whole = pages.concat();
        device.write(0, pages, Durability::AtNextSync).await.unwrap();
        let shared = device.share().unwrap();
        let read_all = async |_| {
            let offsets = || (0..whole.len() - 4112).step_by(4112);
            let found = try_join_all(offsets().map(|offset| shared.read(offset as u64, 4112))).await.unwrap();
            assert!(offsets().zip(found).all(|(offset, found)| found == whole[offset..][..4112]));
        };
        std::thread::scope(|scope| (0..2).for_each(|_| _ = scope.spawn(|| crate::run(read_all).unwrap())));
        drop((device, shared));
        create(&*devices, scratch).await.unwrap();
    });
}

#[test]
fn a_file_takes_space_only_as_it_is_written_and_is_sized_by_its_length() {
    with_each_engine(async |devices, scratch| {
        let device = create(&*devices, scratch).await.unwrap();
        let path = scratch.join("made/on/demand");
        let used_bytes = || std::fs::metadata(&path).unwrap().blocks() * 512;
        device.write(1 << 20, vec![page(1); 256], Durability::OnCompletion).await.unwrap();
        assert!((1 << 20..2 << 20).contains(&used_bytes()));
        device.discard(1 << 20, 1 << 20).await.unwrap();
        assert!(used_bytes() < 1 << 20);
        drop(device);
        assert_eq!(devices.open(path.to_str().unwrap(), None).await.unwrap().size_bytes(), SIZE);
    });
}

#[test]
fn a_device_that_is_in_use_or_missing_is_refused() {
    let scratch = tempfile::tempdir().unwrap();
    let test = async |_| {
        let devices = devices(IoEngine::ThreadPool);
        let _first = create(&*devices, scratch.path()).await.unwrap();
        let kind = |outcome: io::Result<_>| outcome.err().map(|error| error.kind());
        assert_eq!(kind(create(&*devices, scratch.path()).await), Some(io::ErrorKind::ResourceBusy));
        assert_eq!(kind(devices.open("/dev/no-such-disk", Some(SIZE)).await), Some(io::ErrorKind::NotFound));
        let unmounted = devices.open(scratch.path().to_str().unwrap(), None).await;
        assert!(unmounted.is_err_and(|error| error.to_string().contains("nothing is mounted")));
    };
    crate::run(test).unwrap();
}

#[test]
fn a_device_knows_when_its_path_leads_to_another() {
    with_each_engine(async |devices, scratch| {
        let (device, path) = (create(&*devices, scratch).await.unwrap(), scratch.join("made/on/demand"));
        assert!(!device.is_superseded_at(path.to_str().unwrap()).await.unwrap());
        std::fs::remove_file(&path).unwrap();
        assert!(device.is_superseded_at(path.to_str().unwrap()).await.unwrap());
        std::fs::write(&path, "").unwrap();
        assert!(device.is_superseded_at(path.to_str().unwrap()).await.unwrap());
    });
}

/// A folder that may not be entered is like these, but that cannot be shown to root.
#[test]
fn a_device_knows_when_its_path_can_no_longer_be_followed() {
    with_each_engine(async |devices, scratch| {
        let (device, folder) = (create(&*devices, scratch).await.unwrap(), scratch.join("made/on"));
        let path = folder.join("demand").display().to_string();
        std::fs::rename(&folder, scratch.join("aside")).unwrap();
        std::fs::write(&folder, "").unwrap();
        assert!(device.is_superseded_at(&path).await.unwrap());
        std::fs::remove_file(&folder).unwrap();
        std::os::unix::fs::symlink(&folder, &folder).unwrap();
        assert!(device.is_superseded_at(&path).await.unwrap());
    });
}

#[test]
fn a_write_that_gets_eagain_is_made_again_a_bounded_number_of_times_and_a_sync_never() {
    let after = |mut request: Request, refusals: u32| {
        let mut resubmissions = 0;
        let mut results = (0..refusals).map(|_| Err(io::Error::from_raw_os_error(libc::EAGAIN)));
        // SAFETY: it is no read.
        let mut advance = |result| unsafe { request.advance(result, &mut resubmissions) };
        results.try_for_each(|result| advance(result).map(|is_done| assert!(!is_done))).ok()?;
        advance(Ok(PAGE_BYTES)).ok()
    };
    let write =
        || Request::Write { offset: 0, parts: [page(1)].into(), durability: Durability::OnCompletion };
    assert_eq!(after(write(), request::MAX_RESUBMISSIONS), Some(true));
    assert_eq!(after(write(), request::MAX_RESUBMISSIONS + 1), None);
    assert_eq!(after(Request::Sync, 1), None);
}

#[test]
fn the_sectors_of_a_disk_that_emulates_smaller_ones_are_its_physical_ones() {
    // The temporary folder may be in memory, which has no disk below it.
    let scratch = tempfile::tempdir_in("/var/tmp").unwrap();
    let disk = scratch.path().metadata().unwrap().dev();
    let queue = scratch.path().join(format!("{}:{}/queue", rustix::fs::major(disk), rustix::fs::minor(disk)));
    std::fs::create_dir_all(&queue).unwrap();
    // No write covers more than a page, so no larger sector could be mended.
    for reported in ["4096\n", "16384\n"] {
        std::fs::write(queue.join("physical_block_size"), reported).unwrap();
        let device = open::open_as_described(&scratch.path().join("disk"), Some(SIZE), scratch.path());
        assert_eq!(device.unwrap().sector_bytes, PAGE_BYTES);
    }
}
