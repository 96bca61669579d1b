//! Clients that open a name while the command that gives it is still under way, and stay connected through what follows.

use std::rc::Rc;
use std::time::Duration;

use rand::Rng;
use weir_host::Task;

use super::Operator;
use crate::guest::{Connection, registers};
use crate::random_choices::RandomChoices;
use crate::{Outcome, Volume};

const TRIES: u32 = 6;

impl Operator {
    /// The onlooker may be refused or disconnected. What it does read of the first `blocks` must be the volume's.
    pub(super) fn look_on(&self, volume: &Volume, blocks: u32) -> Task {
        let (host, gateway) = (self.host.clone(), self.any_gateway());
        let volume = Rc::new(volume.renamed(&volume.name));
        volume.is_leaving.set(true);
        self.host.spawn_scoped(async move {
            let rng = &mut host.rng();
            let rest = Duration::from_secs(rng.one_of([2, 30]));
            for _ in 0..TRIES {
                host.sleep(Duration::from_secs(1).mul_f64(rng.random())).await;
                let Some(connection) = Connection::open(&host, &volume, gateway).await else { continue };
                loop {
                    host.sleep(rest.mul_f64(rng.random())).await;
                    if connection.read(registers::of_blocks(0..blocks)).await != Outcome::Done {
                        break;
                    }
                }
            }
        })
    }
}
