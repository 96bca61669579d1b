//! Asks one cell's leader for work, again and again. Each answer lists all that the mover is to be doing.

use std::cell::{Cell, RefCell};
use std::collections::BTreeMap;
use std::convert::Infallible;
use std::pin::pin;
use std::rc::Rc;

use futures::future::{Either, select};
use weir_admin::Client;
use weir_commands::shipments::{Assignment, ClaimShipments, Found, Orders, Report, Setback, Work};
use weir_core::compat::Gate;
use weir_host::{Signal, Task};
use weir_wire::{AdminError, ErrorCode};

use crate::job::Job;
use crate::mover::{BETWEEN_TRIES, Mover, Result};
use crate::pace::Pace;
use crate::shipment;

/// A task and what it has come to. Dropping it stops the task.
struct Running<T> {
    outcome: Rc<RefCell<Option<T>>>,
    _task: Task,
}

#[derive(Default)]
struct Desk {
    /// It tells this cell's lanes from those of the others.
    number: u64,
    shipments: BTreeMap<u64, (Rc<Job>, Running<Result<()>>)>,
    inquiries: BTreeMap<u64, Running<std::result::Result<Found, AdminError>>>,
    pace: Pace,
    /// Without a leader it cannot know whether guests need the spindles, or whether its work is still wanted. So it goes on only
    /// with hydrations, which guests are waiting for.
    without_leader: Orders,
    /// Whether a task has ended since the last call was made.
    has_news: Rc<(Cell<bool>, Signal)>,
}

pub async fn serve(mover: &Rc<Mover>, cell: &Client) -> Infallible {
    let (mut desk, mut trouble, mut is_answered) =
        (Desk { number: mover.host.random(), ..Desk::default() }, None, false);
    loop {
        let (call, has_news) = (desk.call(mover), desk.has_news.clone());
        has_news.0.set(false);
        let answer = match select(pin!(cell.ask(&call)), pin!(has_news.1.until(|| has_news.0.get()))).await {
            Either::Left((answer, _)) => answer.flatten(),
            Either::Right(_) => continue,
        };
        let was_answered = std::mem::replace(&mut is_answered, answer.is_ok());
        mover.answering_cells.update(|count| count + usize::from(is_answered) - usize::from(was_answered));
        let new_trouble: Option<ErrorCode> = answer.as_ref().err().map(|why| why.code);
        if let (Err(why), true) = (&answer, std::mem::replace(&mut trouble, new_trouble) != new_trouble) {
            tracing::warn!(%why, "a cell gives no work");
        }
        desk.follow(mover, answer.ok());
        if !is_answered {
            mover.host.sleep(BETWEEN_TRIES).await;
        }
    }
}

impl Desk {
    fn call(&self, mover: &Mover) -> ClaimShipments {
        let all = self.shipments.iter().map(|(&lease, (job, running))| (lease, &job.progress, running));
        let reports = all.map(|(lease, progress, running)| Report {
            lease,
            done_bytes: progress.done_bytes.get(),
            saved_bytes: progress.saved_bytes.get().min(progress.first_gap.get().unwrap_or(u64::MAX)),
            fault: progress.fault.borrow().clone(),
            contents: progress.contents.borrow().clone(),
            read_bytes: progress.read_bytes.get(),
            end: running.outcome.borrow().clone(),
        });
        ClaimShipments {
            gate: Gate::early(),
            name: mover.config.name.clone(),
            gateway: if mover.gateway_trouble.borrow().is_none() {
                mover.config.gateway.clone()
            } else {
                String::new()
            },
            reports: reports.collect(),
            findings: self
                .inquiries
                .iter()
                .map(|(&number, it)| (number, it.outcome.borrow().clone()))
                .collect(),
        }
    }

    fn follow(&mut self, mover: &Rc<Mover>, orders: Option<Orders>) {
        let has_leader = orders.is_some();
        let Orders { assignments, inquiries, spindles } =
            orders.unwrap_or_else(|| self.without_leader.clone());
        self.pace.set(spindles);
        let hydrations =
            assignments.iter().filter(|it| matches!(it.work, Work::Hydrate(_))).cloned().collect();
        self.without_leader = Orders { assignments: hydrations, inquiries: Vec::new(), spindles };
        mover.shipments.update(|count| count + assignments.len() as u64 - self.shipments.len() as u64);
        let (mut shipments, mut open) =
            (std::mem::take(&mut self.shipments), std::mem::take(&mut self.inquiries));
        for Assignment { lease, work } in assignments {
            // Without a leader, nobody would have one that has failed tried again.
            let stays = |(_, it): &(_, Running<_>)| {
                has_leader || !matches!(*it.outcome.borrow(), Some(Err(Setback::Passing(_))))
            };
            let earlier = shipments.remove(&lease);
            let last_owner = earlier.as_ref().and_then(|(job, _)| job.last_owner.borrow().clone());
            let running = earlier.filter(stays).unwrap_or_else(|| {
                let job = Rc::new(Job::new(mover, self.number, self.pace.for_another_shipment(), &work));
                job.last_owner.replace(last_owner);
                (job.clone(), self.start(mover, shipment::carry_out(job, work)))
            });
            self.shipments.insert(lease, running);
        }
        for (number, question) in inquiries {
            let start = || Some(self.start(mover, shipment::answer(mover.clone(), question?)));
            let running = open.remove(&number).or_else(start);
            self.inquiries.extend(running.map(|it| (number, it)));
        }
    }

    fn start<T: 'static>(&self, mover: &Mover, work: impl Future<Output = T> + 'static) -> Running<T> {
        let outcome = Rc::new(RefCell::new(None));
        let (slot, has_news) = (outcome.clone(), self.has_news.clone());
        let _task = mover.host.spawn_scoped(async move {
            slot.replace(Some(work.await));
            has_news.0.set(true);
            has_news.1.raise();
        });
        Running { outcome, _task }
    }
}
