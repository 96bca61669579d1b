//! Tells a host where its volume ends.
//!
//! Linux gives a disk the size that any path has told last, so a path that has missed a growth would shrink it. No lease shows
//! that it has not: another path may have been told a moment ago, and recorders extend a lease without any news. So each answer
//! rests on a lookup that has begun after the question.

use std::cell::RefCell;
use std::time::Duration;

use futures::channel::oneshot;
use weir_host::{Host, Signal};
use weir_nvme::target::{Admin, Replies};
use weir_nvme::{Command, Kind, Violation};

/// A host's scans ask one at a time.
const MAX_COMMANDS: usize = 256;
/// A question may wait for two lookups. After 60 s Linux would reset the path, which it cannot connect again in an outage.
const LOOKED_UP_WITHIN: Duration = Duration::from_secs(10);
const AFTER_FAILURE: Duration = Duration::from_secs(1);

#[derive(Default)]
pub struct SizeQuestions {
    commands: RefCell<Vec<Command>>,
    /// These are from I/O queues, whose requests have reached past the end.
    checks: RefCell<Vec<oneshot::Sender<u64>>>,
    asked: Signal,
}

impl SizeQuestions {
    pub fn add_command(&self, command: Command) -> Result<(), Violation> {
        if self.commands.borrow().len() >= MAX_COMMANDS {
            return Err(Violation::OutOfSequence(Kind::Command));
        }
        self.commands.borrow_mut().push(command);
        self.asked.raise();
        Ok(())
    }

    pub fn add_check(&self, answer: oneshot::Sender<u64>) {
        self.checks.borrow_mut().push(answer);
        self.asked.raise();
    }

    /// A host whose question has failed is told to ask again once there is an answer. This never returns.
    pub async fn answer(
        &self,
        host: &Host,
        admin: &RefCell<Admin>,
        replies: &Replies,
        look_up: impl AsyncFn() -> Option<u64>,
    ) {
        let mut owes_notice = false;
        loop {
            let is_asked = || !self.commands.borrow().is_empty() || !self.checks.borrow().is_empty();
            self.asked.until(|| owes_notice || is_asked()).await;
            let (commands, checks) = (self.commands.take(), self.checks.take());
            let Ok(Some(size_bytes)) = host.timeout(LOOKED_UP_WITHIN, Box::pin(look_up())).await else {
                commands.iter().for_each(|command| Admin::put_off(command, replies));
                owes_notice |= !commands.is_empty();
                host.sleep(AFTER_FAILURE).await;
                continue;
            };
            let mut admin = admin.borrow_mut();
            admin.grow_to(size_bytes, replies);
            if std::mem::take(&mut owes_notice) {
                admin.ask_for_scan(replies);
            }
            commands.iter().for_each(|command| admin.execute(command, replies));
            checks.into_iter().for_each(|answer| _ = answer.send(size_bytes));
        }
    }
}
