//! The thread on which the node's jobs fetch, check and decode other nodes' pieces.
//!
//! It has its own links to those nodes. So a client's call waits neither for a job's arithmetic nor behind its bytes.

use std::cell::{Cell, OnceCell};
use std::ops::Range;
use std::rc::Rc;

use bytes::Bytes;
use weir_core::StoreId;
use weir_host::{Host, Remote};
use weir_jobs::Jobs;
use weir_wire::node::{JobError, NodeError, Read, Source};

pub struct Worker {
    host: Host,
    /// These fetch what a client is waiting for.
    here: Jobs,
    /// A node that has had no job has no such thread.
    thread: OnceCell<Remote<Jobs>>,
    cell: Cell<Option<StoreId>>,
}

impl Worker {
    pub fn new(host: &Host) -> Self {
        Self { host: host.clone(), here: Jobs::new(host), thread: OnceCell::new(), cell: Cell::new(None) }
    }

    /// From now on, jobs call only nodes of the cell that has this store.
    pub fn keep_to_cell_of(&self, store: StoreId) {
        self.cell.set(Some(store));
        self.here.keep_to_cell_of(store);
    }

    /// Runs a job, which ends if its outcome is no longer awaited.
    pub async fn run<T: Send + 'static, F: Future<Output = Result<T, JobError>> + 'static>(
        &self,
        job: impl FnOnce(Rc<Jobs>) -> F + Send + 'static,
    ) -> Result<T, JobError> {
        let cell = self.cell.get();
        let running = self.thread.get_or_init(|| self.start()).call_scoped(move |jobs| {
            cell.into_iter().for_each(|store| jobs.keep_to_cell_of(store));
            job(jobs)
        });
        running.await.unwrap_or(Err(NodeError::Busy.into()))
    }

    /// See [`Jobs::read_spans`].
    pub async fn read_spans(
        &self,
        source: &Source,
        read: &Read,
        spans: &[Range<u32>],
    ) -> Result<Vec<Bytes>, JobError> {
        let is_awaited_by_client = read.count > 0;
        if is_awaited_by_client || spans.is_empty() {
            return self.here.read_spans(source, read, spans).await;
        }
        let (source, read, spans) = (source.clone(), *read, spans.to_vec());
        self.run(async move |jobs| jobs.read_spans(&source, &read, &spans).await).await
    }

    /// Notes the nodes that may relay a client's fetch.
    pub fn use_relays(&self, source: &Source) {
        self.here.use_relays(source);
    }

    fn start(&self) -> Remote<Jobs> {
        let started = self.host.start_thread("jobs", |host| {
            host.work_in_background();
            Rc::new(Jobs::new(host))
        });
        started.unwrap_or_else(|error| {
            tracing::warn!(%error, "cannot start a thread for jobs, so they will delay clients");
            self.host.share(Rc::new(self.here.clone()))
        })
    }
}
