//! A store in one redb file, for a cluster on one machine.
//!
//! A thread of its own takes the requests in order, so a sync never holds up the controller's.

use std::fs::{self, File};
use std::ops::Range;
use std::path::{Path, PathBuf};
use std::sync::mpsc::{self, SyncSender};
use std::thread::{self, JoinHandle};

use bytes::Bytes;
use futures::channel::oneshot;
use redb::{
    AccessGuard, Builder, ConcurrencyMode, Database, DatabaseError, ReadableDatabase, ReadableTable,
    TableDefinition,
};
use weir_metastore::store::{Image, Reply, Store, StoreError, Transaction};

const ENTRIES: TableDefinition<&str, &[u8]> = TableDefinition::new("entries");
/// The cache is small, because values are read about once. It is for the pages that lead to them.
const CACHE_BYTES: usize = 16 << 20;
const MAX_WAITING_REQUESTS: usize = 64;

#[derive(Debug, thiserror::Error)]
pub enum OpenError {
    #[error("{0} is in use by another process")]
    InUse(PathBuf),
    #[error("cannot open {0}: {1}")]
    Failed(PathBuf, Box<redb::Error>),
}

/// Dropping it closes the file, after the requests that are waiting.
pub struct EmbeddedStore {
    // The order of these fields matters: the thread ends only when the sender has been dropped.
    requests: SyncSender<Request>,
    _thread: Joined,
}

type Request = Box<dyn FnOnce(&mut Worker) + Send>;

struct Joined(Option<JoinHandle<()>>);

impl Drop for Joined {
    fn drop(&mut self) {
        let _its_panic_was_reported = self.0.take().map(JoinHandle::join);
    }
}

struct Worker {
    path: PathBuf,
    /// This is None after a failure. Opening the file again checks it, and goes back to its last whole commit.
    database: Option<Database>,
}

impl Worker {
    fn with<T>(&mut self, work: impl FnOnce(&Database) -> Result<T, redb::Error>) -> Result<T, redb::Error> {
        let database = self.database.take().map_or_else(|| open(&self.path), Ok)?;
        let done = work(&database)?;
        self.database = Some(database);
        Ok(done)
    }
}

impl EmbeddedStore {
    /// Creates the file and its directory if need be. It blocks while the file is checked.
    pub fn open(path: &Path) -> Result<Self, OpenError> {
        let failed = |error| match error {
            redb::Error::DatabaseAlreadyOpen => OpenError::InUse(path.into()),
            error => OpenError::Failed(path.into(), Box::new(error)),
        };
        let mut worker = Worker { path: path.into(), database: Some(open(path).map_err(failed)?) };
        let (requests, waiting) = mpsc::sync_channel::<Request>(MAX_WAITING_REQUESTS);
        let serve = move || waiting.into_iter().for_each(|request| request(&mut worker));
        let thread = thread::Builder::new().name("metastore".into()).spawn(serve);
        Ok(Self { requests, _thread: Joined(Some(thread.map_err(|error| failed(error.into()))?)) })
    }

    /// Returns all that the file holds at one moment, whether or not a controller is using it. It blocks. To take a
    /// backup, put this in a `MemoryStore`.
    pub fn image(path: &Path) -> Result<Image, OpenError> {
        let read = || match builder().open_read_only(path) {
            // The last process to use the file crashed, and only a writer may repair it.
            Err(DatabaseError::RepairAborted) => read_all(&open(path)?),
            database => read_all(&database?),
        };
        read().map_err(|error| OpenError::Failed(path.into(), Box::new(error)))
    }

    fn ask<T: Send + 'static>(
        &self,
        work: impl FnOnce(&Database) -> Result<T, redb::Error> + Send + 'static,
    ) -> Reply<'_, T> {
        let (answer, answered) = oneshot::channel();
        let sent = self.requests.try_send(Box::new(|worker| drop(answer.send(worker.with(work)))));
        Box::pin(async {
            sent.map_err(|error| StoreError(error.to_string()))?;
            let outcome = answered.await.map_err(|_| StoreError("its thread has ended".into()))?;
            outcome.map_err(|error| StoreError(error.to_string()))
        })
    }
}

impl Store for EmbeddedStore {
    fn get<'a>(&'a self, key: &'a str) -> Reply<'a, Option<Bytes>> {
        let key = key.to_owned();
        self.ask(move |database| {
            let table = database.begin_read()?.open_table(ENTRIES)?;
            Ok(table.get(&*key)?.map(|value| Bytes::copy_from_slice(value.value())))
        })
    }

    fn range<'a>(&'a self, keys: &'a Range<String>, limit: usize) -> Reply<'a, Vec<(String, Bytes)>> {
        let keys = keys.clone();
        self.ask(move |database| {
            let table = database.begin_read()?.open_table(ENTRIES)?;
            table.range(&*keys.start..&*keys.end)?.take(limit).map(to_owned).collect()
        })
    }

    fn commit<'a>(&'a self, transaction: &'a Transaction) -> Reply<'a, bool> {
        let transaction = transaction.clone();
        self.ask(move |database| commit(database, &transaction))
    }

    fn is_shared(&self) -> bool {
        false
    }
}

fn builder() -> Builder {
    let mut builder = Database::builder();
    builder.set_cache_size(CACHE_BYTES).set_concurrency_mode(ConcurrencyMode::SingleWriter);
    builder
}

fn read_all(database: &impl ReadableDatabase) -> Result<Image, redb::Error> {
    let table = database.begin_read()?.open_table(ENTRIES)?;
    table.iter()?.map(to_owned).collect()
}

fn to_owned(
    entry: redb::Result<(AccessGuard<&str>, AccessGuard<&[u8]>)>,
) -> Result<(String, Bytes), redb::Error> {
    let (key, value) = entry?;
    Ok((key.value().into(), Bytes::copy_from_slice(value.value())))
}

fn open(path: &Path) -> Result<Database, redb::Error> {
    let path = std::path::absolute(path)?;
    let directory = path.parent().unwrap_or(&path);
    fs::create_dir_all(directory)?;
    weir_host::private_file::open(&path)?;
    let database = builder().set_check_integrity_on_open(true).create(&path)?;
    // This creates the table, and makes sure that all we can now read is on disk, as are the names that lead to it.
    commit(&database, &Transaction::default())?;
    directory.ancestors().take(2).try_for_each(|directory| File::open(directory)?.sync_all())?;
    Ok(database)
}

fn commit(database: &Database, transaction: &Transaction) -> Result<bool, redb::Error> {
    let mut write = database.begin_write()?;
    // With one phase, a last commit that is damaged later looks torn, and is silently rolled back.
    write.set_two_phase_commit(true);
    let mut table = write.open_table(ENTRIES)?;
    for (key, expected) in &transaction.conditions {
        if table.get(&**key)?.as_ref().map(|value| value.value()) != expected.as_deref() {
            return Ok(false);
        }
    }
    for keys in &transaction.deletes {
        table.retain_in(&*keys.start..&*keys.end, |_, _| false)?;
    }
    for (key, value) in &transaction.puts {
        table.insert(&**key, &**value)?;
    }
    drop(table);
    write.commit()?;
    Ok(true)
}
