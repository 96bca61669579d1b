//! A caller of `weir-admin` that repeats each command until it is confirmed, as the guide to the API says to.

use std::cell::Cell;
use std::pin::pin;
use std::rc::Rc;
use std::time::Duration;

use futures::future::select;
use rand::Rng;
use weir_admin::volumes::Create;
use weir_admin::{Client, Named, Result};
use weir_core::Policy;
use weir_host::Host;
use weir_wire::types::codes::Code;
use weir_wire::{AdminError, ErrorClass, ErrorCode};

use crate::guest::registers::bytes_of_blocks;
use crate::random_choices::RandomChoices;
use crate::timeline::Timeline;
use crate::{Cluster, Volume};

#[derive(Clone)]
pub struct Operator {
    pub host: Host,
    /// It lasts, as that of an API server does.
    pub client: Rc<Client>,
    pub(super) timeline: Rc<Timeline>,
    pub(super) gateways: usize,
    pub(super) domains: usize,
    addresses: Vec<String>,
    names_used: Rc<Cell<u32>>,
    confirmations: Rc<Cell<u32>>,
}

impl Cluster {
    pub(crate) fn operator(&self) -> Operator {
        let (host, addresses) = (self.world.host(), self.shape.front_addresses());
        Operator {
            client: Rc::new(Client::at(&host, &addresses)),
            timeline: self.timeline.clone(),
            gateways: self.shape.gateways,
            domains: self.shape.domains(),
            names_used: Rc::default(),
            confirmations: Rc::default(),
            host,
            addresses,
        }
    }
}

pub(super) fn creation_of(volume: &Volume) -> Create {
    let (names, size_bytes) = (vec![volume.name.clone()], bytes_of_blocks(volume.present_blocks()));
    Create {
        names,
        size_bytes,
        policy: volume.policy,
        shared: volume.shared,
        tenant: None,
        cell: None,
        compresses: true,
        flash: Default::default(),
    }
}

pub async fn change_policy(client: &Client, volume: &Named, policy: Policy) -> Result<()> {
    let stripe = policy.stripe().map_or("none".into(), |it| it.to_string());
    client.change_policy(volume, Some(policy.copies()), Some(&stripe), None).await.map(drop)
}

/// Whether a sound command can be refused like this while a fault lasts.
fn passes(why: &AdminError) -> bool {
    why.code.class().is_worth_retrying()
        || why.code.class() == ErrorClass::NoRoom
        || matches!(why.code, ErrorCode::NoSuchGateway | ErrorCode::VolumeInUse | ErrorCode::StoreRefused)
}

impl Operator {
    /// Some tries are given up early, and some come from a new process, as on the command line. It panics at a refusal
    /// that no fault explains.
    pub async fn insist<T>(&self, what: &str, command: impl AsyncFn(&Client) -> Result<T>) -> T {
        let rng = &mut self.host.rng();
        loop {
            let client = match rng.random() {
                true => self.client.clone(),
                false => Rc::new(Client::at(&self.host, &self.addresses)),
            };
            tracing::info!("trying to {what}");
            let patience = Duration::from_millis(rng.one_of([300, 1500, 20_000]));
            match self.host.timeout(patience, command(&client)).await {
                Ok(Ok(done)) => {
                    tracing::info!("it is confirmed: {what}");
                    self.confirmations.update(|count| count + 1);
                    return done;
                }
                Ok(Err(why)) if passes(&why) => tracing::info!("could not {what}: {why}"),
                Ok(Err(why)) => {
                    panic!("a sound command was refused at {:?}: {what}: {why:?}", self.host.now())
                }
                Err(_) => {}
            }
            drop(client);
            self.host.sleep(rng.duration_up_to(Duration::from_secs(5))).await;
        }
    }

    pub async fn create(&self, volume: Volume) -> Rc<Volume> {
        let what =
            format!("create {} with {} blocks and {}", volume.name, volume.present_blocks(), volume.policy);
        self.insist(&what, async |it| it.ensure_volume(creation_of(&volume)).await).await;
        Rc::new(volume)
    }

    /// Waits for some time, or until a fault is near. That should meet every stage of a command.
    pub(super) async fn rest(&self) {
        let rng = &mut self.host.rng();
        let rested = self.host.sleep(Duration::from_secs(20).mul_f64(rng.random()));
        select(rested, pin!(self.timeline.until_commands_are_asked())).await;
        self.host.sleep(rng.duration_up_to(Duration::from_millis(300))).await;
    }

    pub(super) fn any_gateway(&self) -> usize {
        self.host.random() as usize % self.gateways
    }

    /// No name is used twice.
    pub fn new_name(&self, prefix: &str) -> String {
        format!("{prefix}{}", self.names_used.replace(self.names_used.get() + 1))
    }

    pub(super) fn confirmations(&self) -> u32 {
        self.confirmations.get()
    }
}
