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

use crate::patience::{Moved, Patience};
use crate::running::Running;

const THREADS_PER_FOLDER: usize = 32;
/// A file is read and written in pieces, which shows that a slow share is moving.
const PIECE_BYTES: usize = 1 << 20;
/// Once a piece has been stored this quickly, the rest is written at once.
const QUICK: Duration = Duration::from_secs(1);
/// A file that is being written has this and a number after its name.
const UNFINISHED: char = '#';

pub struct Folders {
    threads: Handle,
    patience: Patience,
    turns: RefCell<BTreeMap<String, Weak<Turns>>>,
}

struct Turns {
    threads: Arc<Semaphore>,
    /// It rises with every call that ends.
    ended: Moved,
}

impl Folders {
    pub fn new(threads: Handle, patience: Patience) -> Self {
        Self { threads, patience, turns: RefCell::default() }
    }

    pub fn at(&self, path: &str) -> Folder {
        let mut all = self.turns.borrow_mut();
        all.retain(|_, it| it.strong_count() > 0);
        let turns = all.get(path).and_then(Weak::upgrade);
        let turns = turns.unwrap_or_else(|| {
            Arc::new(Turns { threads: Semaphore::new(THREADS_PER_FOLDER).into(), ended: Moved::default() })
        });
        all.insert(path.into(), Arc::downgrade(&turns));
        let root = Arc::new(Root { path: path.into(), opened: OnceLock::new() });
        Folder { root, turns, threads: self.threads.clone(), patience: self.patience }
    }
}

pub struct Folder {
    root: Arc<Root>,
    turns: Arc<Turns>,
    threads: Handle,
    patience: Patience,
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

impl Turns {
    async fn run<T: Send + 'static>(
        self: Arc<Self>,
        call: impl FnOnce() -> T + Send + 'static,
    ) -> Result<T, BucketError> {
        let turn = self.threads.clone().acquire_owned().await;
        // A call that hangs keeps the folder's turns in being, or each new `Folder` would get more threads.
        Running(tokio::task::spawn_blocking(move || (call(), self.ended.add(1), turn).0)).end().await
    }
}

impl Folder {
    fn run<T: Send + 'static>(
        &self,
        name: String,
        call: impl FnOnce(&Path, &Path, &Moved) -> io::Result<T> + Send + 'static,
    ) -> Pending<'_, T> {
        let (root, turns, patience, moved) =
            (self.root.clone(), self.turns.clone(), self.patience, Moved::default());
        let (its_root, its_moved) = (root.clone(), moved.clone());
        let request =
            turns.clone().run(move || its_root.run(&name, |root, path| call(root, path, &its_moved)));
        // Nothing has such a name, so no cache can answer for the server.
        let probe = move || {
            let (root, turns, ended) = (root.clone(), turns.clone(), turns.ended.bytes());
            let name = format!("{UNFINISHED}{}", UNIX_EPOCH.elapsed().unwrap_or_default().as_nanos());
            async move {
                let look = turns.clone().run(move || root.run(&name, |_, path| path.try_exists()));
                tokio::time::timeout(patience.with_silence() / 3, look).await.is_ok()
                    || turns.ended.bytes() != ended
            }
        };
        Box::pin(async move {
            let limited = self.threads.spawn(async move { patience.bear_with(request, &moved, probe).await });
            let silent = |why| BucketError::Unavailable(format!("the folder {}: {why}", self.root.path));
            Running(limited).end().await?.map_err(silent)??
        })
    }
}

fn read(file: &File, bytes: u64, moved: &Moved) -> io::Result<Bytes> {
    let (mut data, mut rest) = (Vec::with_capacity(bytes as usize), file.take(bytes));
    while let read @ 1.. = (&mut rest).take(PIECE_BYTES as u64).read_to_end(&mut data)? {
        moved.add(read);
    }
    Ok(data.into())
}

#[expect(clippy::disallowed_methods, reason = "a real folder takes real time")]
fn store(file: &mut File, mut data: &[u8], moved: &Moved) -> io::Result<()> {
    let mut is_slow = true;
    while is_slow && data.len() > 2 * PIECE_BYTES {
        let began = std::time::Instant::now();
        file.write_all(&data[..PIECE_BYTES]).and_then(|()| file.sync_data())?;
        moved.add(PIECE_BYTES);
        (data, is_slow) = (&data[PIECE_BYTES..], began.elapsed() > QUICK);
    }
    file.write_all(data).and_then(|()| file.sync_all())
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
    (data, moved): (&[u8], &Moved),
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
    let written = store(&mut file, data, moved);
    drop(file);
    let outcome =
        written.and_then(|()| publish(&unfinished)).inspect_err(|_| _ = fs::remove_file(&unfinished))?;
    sync_folders_of(root, path).map(|()| outcome)
}

/// Only a file that has gone meanwhile is left out. Any other failure fails the list.
fn list(root: &Path, folder: &Path, objects: &mut Vec<Object>, moved: &Moved) -> io::Result<()> {
    for entry in unless_absent(fs::read_dir(folder))?.into_iter().flatten() {
        let path = entry?.path();
        moved.add(1);
        let name = path.strip_prefix(root).map_err(io::Error::other)?.to_string_lossy().into_owned();
        match unless_absent(fs::metadata(&path))? {
            Some(it) if it.is_dir() => list(root, &path, objects, moved)?,
            Some(it) if !name.contains(UNFINISHED) => objects.push(Object { path: name, bytes: it.len() }),
            _ => {}
        }
    }
    Ok(())
}

impl Bucket for Folder {
    fn get(&self, path: String) -> Pending<'_, Option<Bytes>> {
        self.run(path, |_, path, moved| {
            unless_absent(File::open(path))?
                .map(|file| read(&file, file.metadata()?.len(), moved))
                .transpose()
        })
    }

    fn get_part(&self, path: String, range: Range<u64>) -> Pending<'_, Option<Part>> {
        self.run(path, move |_, path, moved| {
            let Some(mut file) = unless_absent(File::open(path))? else { return Ok(None) };
            let facts = file.metadata()?;
            let wanted = range.end.min(facts.len()).saturating_sub(range.start);
            file.seek(SeekFrom::Start(range.start))?;
            let data = read(&file, wanted, moved)?;
            let changed = facts.modified()?.duration_since(UNIX_EPOCH).unwrap_or_default().as_micros();
            let version = format!("\"{:x}-{changed:x}-{:x}\"", facts.ino(), facts.len());
            Ok(Some(Part { data, object_bytes: facts.len(), version }))
        })
    }

    fn put(&self, path: String, data: Bytes) -> Pending<'_, ()> {
        self.run(path, move |root, path, moved| {
            write(root, path, (&data, moved), |unfinished| fs::rename(unfinished, path))
        })
    }

    fn create(&self, path: String, data: Bytes) -> Pending<'_, bool> {
        self.run(path, move |root, path, moved| {
            write(root, path, (&data, moved), |unfinished| {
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
        self.run(path, |root, path, _| match unless_absent(fs::remove_file(path))? {
            Some(()) => File::open(path.parent().unwrap_or(root))?.sync_all(),
            None => Ok(()),
        })
    }

    fn list(&self, folder: String) -> Pending<'_, Vec<Object>> {
        self.run(folder, |root, folder, moved| {
            let mut objects = Vec::new();
            list(root, folder, &mut objects, moved).map(|()| objects)
        })
    }
}
