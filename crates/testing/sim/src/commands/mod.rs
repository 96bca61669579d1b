//! Operators and platforms that give their commands through `weir-admin`, as users do, while the nemesis is at work.
//! Whatever such a command has confirmed must hold, and whoever opens a name must get just what has that name.

mod lifecycle;
mod onlookers;
mod operator;
mod tuner;

use std::cell::Cell;
use std::rc::Rc;

use futures::channel::oneshot;
use futures::future::join_all;
use rand::rngs::SmallRng;

use self::lifecycle::Disk;
pub(crate) use self::operator::{Operator, change_policy};
pub(crate) use self::tuner::random_flash_class;
use crate::random_choices::RandomChoices;
use crate::{Cluster, Volume};

pub struct CommandLoad {
    operator: Operator,
    is_stopping: Rc<Cell<bool>>,
    tasks: Vec<oneshot::Receiver<()>>,
}

impl CommandLoad {
    /// The `volumes` under load are capped, grown and given reservations. Other volumes come and go beside them.
    pub fn start(cluster: &Cluster, volumes: &[Rc<Volume>], rng: &mut SmallRng) -> Self {
        let mut load = Self { operator: cluster.operator(), is_stopping: Rc::default(), tasks: Vec::new() };
        for volume in volumes {
            load.spawn(tuner::tune(load.operator.clone(), volume.clone(), load.is_stopping.clone()));
        }
        for _ in 0..rng.one_of([2, 4, 8]) {
            load.spawn(Disk::keep_busy(load.operator.clone(), volumes[0].policy, load.is_stopping.clone()));
        }
        load
    }

    fn spawn(&mut self, work: impl Future<Output = ()> + 'static) {
        let (end, ended) = oneshot::channel();
        self.operator.host.spawn(async move {
            work.await;
            drop(end)
        });
        self.tasks.push(ended);
    }

    /// Ends the commands that are under way, and checks them all once more. Returns how many were confirmed.
    pub fn finish(self, cluster: &Cluster) -> u32 {
        // A node that was restarting when the faults ended may still be draining a disk.
        cluster.resume_all();
        self.is_stopping.set(true);
        cluster.timeline.ask_for_commands();
        cluster.wait("the commands to end", join_all(self.tasks));
        cluster.wait("the leftovers to be deleted", lifecycle::delete_leftovers(&self.operator));
        self.operator.confirmations()
    }
}
