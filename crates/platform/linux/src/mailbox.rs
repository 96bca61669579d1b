//! Wake-ups that come from other threads.

use std::collections::BTreeMap;
use std::io;
use std::os::fd::OwnedFd;
use std::sync::atomic::{AtomicU32, Ordering};
use std::sync::{Arc, Mutex, MutexGuard, RwLock};

use rustix::event::{EventfdFlags, eventfd};

use crate::tasks::TaskId;

const UNPOISONED: &str = "nothing that holds the lock panics";

/// The mailboxes of the loops that are running in this process.
static MAILBOXES: RwLock<BTreeMap<LoopId, Arc<Slot>>> = RwLock::new(BTreeMap::new());

#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub struct LoopId(pub u32);

pub struct Mailbox {
    pub owner: LoopId,
    slot: Arc<Slot>,
}

struct Slot {
    mail: Mutex<Mail>,
    doorbell: OwnedFd,
}

#[derive(Default)]
struct Mail {
    /// The tasks that other threads have woken. It is bounded by what the loop has asked of other threads.
    woken: Vec<TaskId>,
    /// Whether the loop is waiting and must be woken. One that is working or pausing checks its mailbox by itself.
    wants_doorbell: bool,
}

/// Wakes a task of another loop. It does nothing if that loop has ended.
pub fn post(to: LoopId, task: TaskId) {
    let Some(slot) = MAILBOXES.read().expect(UNPOISONED).get(&to).cloned() else { return };
    let mut mail = slot.mail();
    mail.woken.push(task);
    if std::mem::take(&mut mail.wants_doorbell) {
        drop(mail);
        // Each write is an edge for the poller, so the count is never read. It would take ages to overflow.
        let _ = rustix::io::write(&slot.doorbell, &1u64.to_ne_bytes());
    }
}

impl Slot {
    fn mail(&self) -> MutexGuard<'_, Mail> {
        self.mail.lock().expect(UNPOISONED)
    }
}

impl Mailbox {
    pub fn new() -> io::Result<Self> {
        static NEXT: AtomicU32 = AtomicU32::new(0);
        let doorbell = eventfd(0, EventfdFlags::NONBLOCK | EventfdFlags::CLOEXEC)?;
        let (owner, slot) = (
            LoopId(NEXT.fetch_add(1, Ordering::Relaxed)),
            Arc::new(Slot { mail: Mutex::default(), doorbell }),
        );
        MAILBOXES.write().expect(UNPOISONED).insert(owner, slot.clone());
        Ok(Self { owner, slot })
    }

    pub fn doorbell(&self) -> &OwnedFd {
        &self.slot.doorbell
    }

    /// Asks for the doorbell to be rung at the next post. Returns false if there is mail already.
    pub fn prepare_to_wait(&self) -> bool {
        let mut mail = self.slot.mail();
        mail.wants_doorbell = mail.woken.is_empty();
        mail.wants_doorbell
    }

    pub fn collect(&self, wake: impl FnMut(TaskId)) {
        let mut mail = self.slot.mail();
        mail.wants_doorbell = false;
        mail.woken.drain(..).for_each(wake);
    }
}

impl Drop for Mailbox {
    fn drop(&mut self) {
        MAILBOXES.write().expect(UNPOISONED).remove(&self.owner);
    }
}
