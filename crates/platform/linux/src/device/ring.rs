//! The io_uring of one loop.
//!
//! A task drives it. That task runs after the others that were ready, so one system call submits all that they
//! pushed and collects all that has completed. An eventfd wakes it when there are completions.

use std::cell::{Cell, RefCell};
use std::future::poll_fn;
use std::io;
use std::os::fd::AsRawFd;
use std::rc::{Rc, Weak};
use std::sync::Arc;
use std::task::{Context, Poll, Waker};

use bytes::BytesMut;
use io_uring::types::{Fd, FsyncFlags};
use io_uring::{EnterFlags, IoUring, Probe, SubmissionQueue, opcode};
use rustix::event::{EventfdFlags, eventfd};
use slab::Slab;
use weir_host::device::{Transfer, TransferQueue};

use super::huge_pages::ReadBuffers;
use super::open::OpenDevice;
use super::request::{Call, Request};
use crate::event_loop::EventLoop;

/// Requests beyond this many wait in `unsubmitted` for the next system call.
const SUBMISSION_ENTRIES: u32 = 128;
/// The kernel keeps any completions beyond this many until there is room.
const COMPLETION_ENTRIES: u32 = 512;
/// This many requests are submitted without waiting for the other tasks, so that the disks work while those run.
const SUBMIT_EARLY_AT: usize = 8;

// A ring's task keeps it for as long as its loop lasts. One that the kernel has refused is not asked for again.
thread_local!(static OF_THIS_LOOP: RefCell<Result<Weak<Ring>, String>> = const { RefCell::new(Ok(Weak::new())) });

pub struct Ring {
    uring: RefCell<IoUring>,
    operations: RefCell<Slab<Operation>>,
    /// The keys of the operations whose next call is not in the ring yet.
    unsubmitted: RefCell<Vec<usize>>,
    driver: Cell<Option<Waker>>,
    pub read_buffers: ReadBuffers,
}

/// A request in flight. It owns all the memory that the kernel may touch, until the kernel says that it has finished.
struct Operation {
    device: Arc<OpenDevice>,
    request: Request,
    call: Option<Call>,
    resubmissions: u32,
    stage: Stage,
}

enum Stage {
    InFlight(Option<Waker>),
    /// It is in flight, and nobody wants its outcome.
    Abandoned,
    Finished(io::Result<()>),
}

impl Ring {
    pub fn of_this_loop() -> Result<Rc<Self>, String> {
        OF_THIS_LOOP.with_borrow_mut(|known| {
            if let Some(ring) = known.as_ref().map_err(String::clone)?.upgrade() {
                return Ok(ring);
            }
            let started = Self::start().map_err(|error| error.to_string());
            *known = started.as_ref().map(Rc::downgrade).map_err(String::clone);
            started
        })
    }

    fn start() -> io::Result<Rc<Self>> {
        let uring = new_uring()?;
        let completed = eventfd(0, EventfdFlags::NONBLOCK | EventfdFlags::CLOEXEC)?;
        uring.submitter().register_eventfd(completed.as_raw_fd())?;
        let (uring, operations) = (RefCell::new(uring), RefCell::default());
        let ring = Rc::new(Self {
            uring,
            operations,
            unsubmitted: RefCell::default(),
            driver: Cell::new(None),
            read_buffers: ReadBuffers::default(),
        });

        let events = EventLoop::current()?;
        let (completed, driven) = (events.poller.watch(completed.into())?, ring.clone());
        events.spawn(Box::pin(poll_fn(move |cx| {
            driven.driver.set(Some(cx.waker().clone()));
            // Each signal of the eventfd is an edge for the poller, so its count is never read.
            completed.note_empty();
            let _ = completed.poll_input(cx);
            if driven.drive() {
                completed.yield_to_others(cx);
            }
            Poll::Pending
        })));
        Ok(ring)
    }

    pub fn push(self: &Rc<Self>, device: Arc<OpenDevice>, request: Request) -> Transfer {
        let key = self.operations.borrow_mut().insert(Operation {
            device,
            request,
            call: None,
            resubmissions: 0,
            stage: Stage::InFlight(None),
        });
        self.unsubmitted.borrow_mut().push(key);
        if self.unsubmitted.borrow().len() == SUBMIT_EARLY_AT {
            self.drive();
        }
        self.driver.take().into_iter().for_each(Waker::wake);
        Transfer::in_queue(self.clone(), key)
    }

    /// Submits and collects once, and says whether there is more to do.
    fn drive(&self) -> bool {
        let (mut uring, mut operations) = (self.uring.borrow_mut(), self.operations.borrow_mut());
        let mut unsubmitted = self.unsubmitted.borrow_mut();
        let (submitter, mut submissions, mut completions) = uring.split();

        let count = unsubmitted.len().min(submissions.capacity() - submissions.len());
        for key in unsubmitted.drain(..count) {
            let entry = operations[key].prepare().user_data(key as u64);
            // SAFETY: the operation owns the file and the buffers, and stays in the slab until it has completed.
            unsafe { submissions.push(&entry) }.expect("there is room for this many");
        }
        submissions.sync();
        if must_enter(&submissions) {
            let flags = EnterFlags::GETEVENTS;
            // SAFETY: the call passes no memory.
            let entered =
                unsafe { submitter.enter::<libc::sigset_t>(submissions.len() as u32, 0, flags.bits(), None) };
            // After an error that passes, the entries stay for the next call. After another, none would ever complete.
            if let Err(error) = entered {
                let passes = matches!(
                    error.raw_os_error(),
                    Some(libc::EINTR | libc::EAGAIN | libc::EBUSY | libc::ENOMEM)
                );
                assert!(passes, "io_uring has stopped working ({error}): give --no-io-uring");
            }
            submissions.sync();
        }

        completions.sync();
        for completion in &mut completions {
            let (key, status) = (completion.user_data() as usize, completion.result());
            let result = usize::try_from(status).map_err(|_| io::Error::from_raw_os_error(-status));
            let Operation { request, resubmissions, .. } = &mut operations[key];
            // SAFETY: that is the kernel's own result for the operation's call.
            match unsafe { request.advance(result, resubmissions) } {
                Ok(false) => unsubmitted.push(key),
                outcome => {
                    match std::mem::replace(&mut operations[key].stage, Stage::Finished(outcome.map(drop))) {
                        Stage::InFlight(waker) => waker.into_iter().for_each(Waker::wake),
                        _ => drop(operations.remove(key)),
                    }
                }
            }
        }
        !unsubmitted.is_empty() || must_enter(&submissions)
    }
}

/// Whether the ring needs a system call.
fn must_enter(submissions: &SubmissionQueue<'_>) -> bool {
    submissions.taskrun() || submissions.cq_overflow() || !submissions.is_empty()
}

impl TransferQueue for Ring {
    fn poll(&self, key: usize, cx: &mut Context<'_>) -> Poll<io::Result<BytesMut>> {
        let mut operations = self.operations.borrow_mut();
        if let Stage::InFlight(waker) = &mut operations[key].stage {
            waker.get_or_insert_with(|| cx.waker().clone()).clone_from(cx.waker());
            return Poll::Pending;
        }
        let Operation { request, stage: Stage::Finished(outcome), .. } = operations.remove(key) else {
            unreachable!("nobody polls what has been abandoned")
        };
        Poll::Ready(outcome.map(|()| request.into_bytes_from(&self.read_buffers)))
    }

    fn abandon(&self, key: usize) {
        let mut operations = self.operations.borrow_mut();
        if let Stage::Finished(_) = std::mem::replace(&mut operations[key].stage, Stage::Abandoned) {
            operations.remove(key);
        }
    }
}

impl Drop for Ring {
    fn drop(&mut self) {
        // The kernel may still be using the buffers of these operations.
        self.operations
            .take()
            .into_iter()
            .for_each(|(_, operation)| std::mem::forget((operation.request, operation.call)));
    }
}

impl Operation {
    fn prepare(&mut self) -> io_uring::squeue::Entry {
        let fd = Fd(self.device.file.as_raw_fd());
        match self.call.insert(self.request.next_call()) {
            Call::Read { offset, room } => {
                opcode::Read::new(fd, room.iov_base.cast(), room.iov_len as u32).offset(*offset).build()
            }
            // A single part is stored inline, and would move if the slab grew, so the entry must not point at it.
            Call::Write { offset, parts, flags } if !parts.spilled() => {
                let (start, bytes) =
                    parts.first().map_or((std::ptr::null_mut(), 0), |part| (part.iov_base, part.iov_len));
                opcode::Write::new(fd, start.cast(), bytes as u32).offset(*offset).rw_flags(*flags).build()
            }
            Call::Write { offset, parts, flags } => {
                opcode::Writev::new(fd, parts.as_ptr(), parts.len() as u32)
                    .offset(*offset)
                    .rw_flags(*flags)
                    .build()
            }
            Call::Sync => opcode::Fsync::new(fd).flags(FsyncFlags::DATASYNC).build(),
        }
    }
}

fn new_uring() -> io::Result<IoUring> {
    let mut plain = IoUring::builder();
    plain.setup_cqsize(COMPLETION_ENTRIES);
    // Since Linux 6.1, completions can wait until the loop asks for them, so that they do not interrupt it.
    let mut deferring = plain.clone();
    deferring.setup_single_issuer().setup_defer_taskrun().setup_taskrun_flag();
    let uring = deferring.build(SUBMISSION_ENTRIES).or_else(|_| plain.build(SUBMISSION_ENTRIES))?;

    let mut probe = Probe::new();
    uring.submitter().register_probe(&mut probe)?;
    if !probe.is_supported(opcode::Read::CODE) || !uring.params().is_feature_nodrop() {
        return Err(io::Error::other("this kernel's io_uring is too old"));
    }
    // A filter of system calls may allow a ring, and still refuse to run it.
    // SAFETY: the call passes no memory.
    unsafe { uring.submitter().enter::<libc::sigset_t>(0, 0, EnterFlags::GETEVENTS.bits(), None) }?;
    Ok(uring)
}
