//! A folder as a bucket.
//!
//! It is opened once, and everything is done below that descriptor, so nothing goes beneath a share that is unmounted meanwhile.
//! Any call may hang, so each is made on a thread of its own, and one folder can keep only a few of those.

use std::cell::RefCell;
use std::collections::BTreeMap;
use std::fs::{self, File};
use std::io::{self, ErrorKind, Read, Seek, SeekFrom, Write};
use std::ops::Range;
use std::os::fd::AsRawFd;
use std::os::unix::fs::MetadataExt;
use std::path::{Path, PathBuf};
use std::sync::{Arc, OnceLock, Weak};
use std::time::{Duration, UNIX_EPOCH};

use bytes::Bytes;
use tokio::runtime::Handle;
use tokio::sync::Semaphore;
use weir_host::bucket::{Bucket, BucketError, Object, Part, Pending};

use crate::running::Running;

const THREADS_PER_FOLDER: usize = 32;
/// A file that is being written has this and a number after its name.
const UNFINISHED: char = '#';

pub struct Folders {
    threads: Handle,
    timeout: Duration,
    turns: RefCell<BTreeMap<String, Weak<Semaphore>>>,
}

impl Folders {
    pub fn new(threads: Handle, timeout: Duration) -> Self {
        Self { threads, timeout, turns: RefCell::default() }
    }

    pub fn at(&self, path: &str) -> Folder {
        let mut all = self.turns.borrow_mut();
        all.retain(|_, it| it.strong_count() > 0);
        let turns = all.get(path).and_then(Weak::upgrade);
        let turns = turns.unwrap_or_else(|| Arc::new(Semaphore::new(THREADS_PER_FOLDER)));
        all.insert(path.into(), Arc::downgrade(&turns));
        let root = Arc::new(Root { path: path.into(), opened: OnceLock::new() });
        Folder { root, turns, threads: self.threads.clone(), timeout: self.timeout }
    }
}

pub struct Folder {
    root: Arc<Root>,
    turns: Arc<Semaphore>,
    threads: Handle,
    timeout: Duration,
}

struct Root {
    path: String,
    opened: OnceLock<File>,
}

impl Root {
    /// Gives `call` a path that leads to the folder which was opened first.
    fn run<T>(&self, name: &str, call: impl FnOnce(&Path, &Path) -> io::Result<T>) -> Result<T, BucketError> {
        let open = || {
            let folder = match self.opened.get() {
                Some(folder) => folder,
                None => {
                    File::open(Path::new(&self.path).join(".")).map(|it| self.opened.get_or_init(|| it))?
                }
            };
            let root = PathBuf::from(format!("/proc/self/fd/{}", folder.as_raw_fd()));
            // Some network file systems count no links at all.
            let opened = folder.metadata()?;
            match opened.nlink() == 0 && fs::metadata(&self.path)?.ino() != opened.ino() {
                true => Err(io::Error::other("it has been replaced")),
                false => Ok(root),
            }
        };
        let root = open().map_err(|why| {
            BucketError::Unavailable(format!("the mover cannot open the folder {}: {why}", self.path))
        })?;
        if name.split('/').any(|part| ["", ".", ".."].contains(&part)) {
            return Err(BucketError::Refused(format!("{name:?} is not the name of an object")));
        }
        call(&root, &root.join(name)).map_err(|why| {
            let said = format!("{}: {why}", Path::new(&self.path).join(name).display());
            if is_lasting(&why) { BucketError::Refused(said) } else { BucketError::Unavailable(said) }
        })
    }
}

/// File systems report rot with the first three.
fn is_lasting(error: &io::Error) -> bool {
    use libc::{EACCES, EBADMSG, EDQUOT, EIO, ENOSPC, EPERM, EROFS, EUCLEAN};
    matches!(error.raw_os_error(), Some(EIO | EBADMSG | EUCLEAN | EACCES | EPERM | EROFS | ENOSPC | EDQUOT))
}

impl Folder {
    fn run<T: Send + 'static>(
        &self,
        name: String,
        call: impl FnOnce(&Path, &Path) -> io::Result<T> + Send + 'static,
    ) -> Pending<'_, T> {
        let (root, turns, timeout) = (self.root.clone(), self.turns.clone(), self.timeout);
        let request = async move {
            let turn = turns.acquire_owned().await;
            Running(tokio::task::spawn_blocking(move || (root.run(&name, call), turn).0)).end().await?
        };
        Box::pin(async move {
            let limited =
                Running(self.threads.spawn(async move { tokio::time::timeout(timeout, request).await }));
            limited.end().await?.unwrap_or_else(|_| {
                let (path, seconds) = (&self.root.path, timeout.as_secs());
                Err(BucketError::Unavailable(format!("the folder {path} has given no answer in {seconds} s")))
            })
        })
    }
}

fn unless_absent<T>(outcome: io::Result<T>) -> io::Result<Option<T>> {
    match outcome {
        Err(why) if why.kind() == ErrorKind::NotFound => Ok(None),
        outcome => outcome.map(Some),
    }
}

fn sync_folders_of(root: &Path, path: &Path) -> io::Result<()> {
    path.ancestors()
        .skip(1)
        .take_while(|it| it.starts_with(root))
        .try_for_each(|it| File::open(it)?.sync_all())
}

/// Writes a file beside `path`, which `publish` gives its name once it is durable.
fn write<T>(
    root: &Path,
    path: &Path,
    data: &[u8],
    publish: impl FnOnce(&Path) -> io::Result<T>,
) -> io::Result<T> {
    fs::create_dir_all(path.parent().unwrap_or(root))?;
    let mut number = 0;
    let (mut file, unfinished) = loop {
        number += 1;
        let unfinished = PathBuf::from(format!("{}{UNFINISHED}{number}", path.display()));
        match File::create_new(&unfinished) {
            Err(why) if why.kind() == ErrorKind::AlreadyExists => {}
            outcome => break (outcome?, unfinished),
        }
    };
    let written = file.write_all(data).and_then(|()| file.sync_all());
    drop(file);
    let outcome =
        written.and_then(|()| publish(&unfinished)).inspect_err(|_| _ = fs::remove_file(&unfinished))?;
    sync_folders_of(root, path).map(|()| outcome)
}

/// Only a file that has gone meanwhile is left out. Any other failure fails the list.
fn list(root: &Path, folder: &Path, objects: &mut Vec<Object>) -> io::Result<()> {
    for entry in unless_absent(fs::read_dir(folder))?.into_iter().flatten() {
        let path = entry?.path();
        let name = path.strip_prefix(root).map_err(io::Error::other)?.to_string_lossy().into_owned();
        match unless_absent(fs::metadata(&path))? {
            Some(it) if it.is_dir() => list(root, &path, objects)?,
            Some(it) if !name.contains(UNFINISHED) => objects.push(Object { path: name, bytes: it.len() }),
            _ => {}
        }
    }
    Ok(())
}

impl Bucket for Folder {
    fn get(&self, path: String) -> Pending<'_, Option<Bytes>> {
        self.run(path, |_, path| unless_absent(fs::read(path).map(Bytes::from)))
    }

    fn get_part(&self, path: String, range: Range<u64>) -> Pending<'_, Option<Part>> {
        self.run(path, move |_, path| {
            let Some(mut file) = unless_absent(File::open(path))? else { return Ok(None) };
            let facts = file.metadata()?;
            let wanted = range.end.min(facts.len()).saturating_sub(range.start);
            let mut data = Vec::with_capacity(wanted as usize);
            file.seek(SeekFrom::Start(range.start))?;
            file.take(wanted).read_to_end(&mut data)?;
            let changed = facts.modified()?.duration_since(UNIX_EPOCH).unwrap_or_default().as_micros();
            let version = format!("\"{:x}-{changed:x}-{:x}\"", facts.ino(), facts.len());
            Ok(Some(Part { data: data.into(), object_bytes: facts.len(), version }))
        })
    }

    fn put(&self, path: String, data: Bytes) -> Pending<'_, ()> {
        self.run(path, move |root, path| write(root, path, &data, |unfinished| fs::rename(unfinished, path)))
    }

    fn create(&self, path: String, data: Bytes) -> Pending<'_, bool> {
        self.run(path, move |root, path| {
            write(root, path, &data, |unfinished| {
                let is_new = match fs::hard_link(unfinished, path) {
                    Err(why) if why.kind() == ErrorKind::AlreadyExists => false,
                    outcome => outcome.map(|()| true)?,
                };
                let _it_is_never_listed = fs::remove_file(unfinished);
                Ok(is_new)
            })
        })
    }

    fn delete(&self, path: String) -> Pending<'_, ()> {
        self.run(path, |root, path| match unless_absent(fs::remove_file(path))? {
            Some(()) => File::open(path.parent().unwrap_or(root))?.sync_all(),
            None => Ok(()),
        })
    }

    fn list(&self, folder: String) -> Pending<'_, Vec<Object>> {
        self.run(folder, |root, folder| {
            let mut objects = Vec::new();
            list(root, folder, &mut objects).map(|()| objects)
        })
    }
}
