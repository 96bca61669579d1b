//! An NBD connection, or an NVMe controller, whose every answer is checked.
//!
//! The only errors that a client may get are ENOSPC for a request that needs space, or EPERM if it has no right to write.
//! Few trims do: see [`Volume::may_refuse_trim_of`].

use std::cell::{Cell, RefCell};
use std::rc::Rc;
use std::time::Duration;

use futures::FutureExt;
use weir_host::Host;
use weir_host::net::Stream;
use weir_nbd::{ClientError, Errno};
use weir_nvme::Status;
use weir_nvme::host::{Controller, HostError, Options};

use super::client::Client;
use super::client::Failure::{AsInNbd, SentBack};
use super::registers::{self, Registers};
use super::volume::{Lifetime, Volume};
use super::{Lag, Uri};
use crate::Machine;

/// No read is sent back to an NVMe host until one has waited this long.
const OVERDUE_AFTER: Duration = Duration::from_secs(12);
/// That excuses only the reads which are sent within this time of it.
const EXCUSED_FOR: Duration = Duration::from_secs(25);
/// A gateway waits 10 s, by its own clock, for a controller to tell it the size that an NVMe host has asked for.
const SIZE_PUT_OFF_AFTER: Duration = Duration::from_millis(9900);

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Change {
    Write,
    Trim,
    /// Writes zeros that may become a hole, which has the effect of a trim.
    Punch,
    /// Writes zeros that take space.
    Zero,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Outcome {
    Done,
    NoSpace,
    /// The volume was opened read-only, since it is attached.
    NotPermitted,
    Disconnected,
    /// An NVMe host is to send the request again. This attempt counts as given up.
    SentBack,
}

/// An NVMe host has been told not to try again.
#[derive(Debug)]
pub struct RefusedForGood;

/// Dropping it hangs up. A request is sent when it is made, and its answer is checked when it is awaited.
pub struct Connection {
    client: Client,
    volume: Rc<Volume>,
    lifetime: Rc<Lifetime>,
    lags: Vec<Rc<Lag>>,
    read_overdue_at: Rc<Cell<Option<Duration>>>,
}

impl Connection {
    /// Returns none if the gateway is down, or goes down.
    pub async fn open(host: &Host, volume: &Rc<Volume>, gateway: usize) -> Option<Self> {
        Self::open_at(host, volume, &volume.plain_uri(gateway)).await
    }

    /// Connects as [`Self::open`] does. It also returns None if the URI is that of an attachment, and the gateway
    /// refuses it.
    pub async fn open_at(host: &Host, volume: &Rc<Volume>, uri: &Uri) -> Option<Self> {
        let (opened, gateway, generation) = (volume.now(), uri.gateway, uri.generation);
        let grown_to = volume.grown_to.get();
        match weir_nbd::Client::connect(host, &Machine::Gateway(gateway).nbd_address(), &uri.export).await {
            Ok(client) => {
                let lifetime = Rc::new(Lifetime {
                    gateway,
                    generation,
                    is_attached: uri.export != volume.name,
                    accepts_late_writes: uri.accepts_late_writes,
                    opened,
                    established: volume.now(),
                    closed: None.into(),
                });
                let connection = Self {
                    client: Client::Nbd(client),
                    volume: volume.clone(),
                    lifetime,
                    lags: Vec::new(),
                    read_overdue_at: Rc::default(),
                };
                connection.check_size(grown_to);
                Some(connection)
            }
            Err(ClientError::Disconnected(_)) => None,
            Err(ClientError::Refused(why)) if uri.export != volume.name && why.contains("attach") => None,
            Err(ClientError::Refused(_)) if volume.is_leaving.get() => None,
            Err(error) => panic!("g{gateway} would not open {}: {error}", volume.name),
        }
    }

    /// Returns none if the gateway is down, goes down, or tells the host to try again.
    pub async fn open_over_nvme(
        host: &Host,
        volume: &Rc<Volume>,
        uri: &Uri,
        options: Options,
    ) -> Result<Option<Self>, RefusedForGood> {
        let (opened, gateway, lags) = (volume.now(), uri.gateway, RefCell::new(Vec::new()));
        let grown_to = volume.grown_to.get();
        let dial = async || {
            let lag = Lag::before(host, host.connect(&Machine::Gateway(gateway).nvme_address()).await?);
            lags.borrow_mut().push(lag.clone());
            Ok(lag as Rc<dyn Stream>)
        };
        let connect = async || {
            let began = host.now();
            match Controller::connect_over(host, &dial, &uri.nqn(), options).await {
                Err(HostError::Failed(Status::PATH_ERROR)) if host.now() - began >= SIZE_PUT_OFF_AFTER => {
                    Err(HostError::Failed(Status::BUSY))
                }
                outcome => outcome,
            }
        };
        let mut outcome = connect().await;
        if let Err(HostError::Failed(Status::PATH_ERROR)) = outcome {
            // The size is withheld any sooner only from an attachment that has just ended.
            outcome = connect().await;
            assert!(outcome.is_err(), "g{gateway} has withheld the size of {} for no reason", volume.name);
        }
        let client = match outcome {
            Ok(controller) => Client::Nvme(controller),
            Err(HostError::Disconnected(_) | HostError::Failed(Status::BUSY)) => return Ok(None),
            Err(HostError::Failed(Status::INVALID_CONNECTION | Status::INVALID_NAMESPACE)) => {
                return Err(RefusedForGood);
            }
            Err(error) => panic!("g{gateway} would not make a controller for {}: {error}", volume.name),
        };
        let lifetime = Rc::new(Lifetime {
            gateway,
            generation: uri.generation,
            is_attached: true,
            accepts_late_writes: false,
            opened,
            established: volume.now(),
            closed: None.into(),
        });
        let connection = Self {
            client,
            volume: volume.clone(),
            lifetime,
            read_overdue_at: Rc::default(),
            lags: lags.take(),
        };
        connection.check_size(grown_to);
        Ok(Some(connection))
    }

    /// Returns how many of the volume's blocks this client knows of.
    pub fn blocks(&self) -> u32 {
        (self.client.size_bytes() / registers::bytes_of_blocks(1)).min(self.volume.blocks.into()) as u32
    }

    fn check_size(&self, confirmed_blocks: Option<u32>) {
        assert!(
            Some(self.blocks()) >= confirmed_blocks,
            "g{} says at {:?} that {} has {} blocks, and {confirmed_blocks:?} had been confirmed",
            self.lifetime.gateway,
            self.volume.now().time,
            self.volume.name,
            self.blocks()
        );
    }

    /// An NVMe host asks for the size of a volume that is growing. Returns whether it is still connected.
    pub async fn rescan(&self) -> bool {
        let (Some(controller), grown_to @ Some(_)) = (self.controller(), self.volume.grown_to.get()) else {
            return true;
        };
        controller.rescan().await.inspect(|_| self.check_size(grown_to)).is_ok()
    }

    /// Sends a write again for as long as it is sent back.
    pub async fn write_until_taken(&self, registers: Registers) -> Outcome {
        loop {
            match self.change(Change::Write, registers.clone()).await {
                Outcome::SentBack => {}
                outcome => return outcome,
            }
        }
    }

    /// An NVMe controller has one for each queue, beginning with the admin queue.
    pub fn lags(&self) -> &[Rc<Lag>] {
        &self.lags
    }

    pub fn controller(&self) -> Option<&Controller> {
        if let Client::Nvme(controller) = &self.client { Some(controller) } else { None }
    }

    pub fn read(&self, registers: Registers) -> impl Future<Output = Outcome> + use<> {
        let (volume, sent, gateway) = (self.volume.clone(), self.volume.now(), self.lifetime.gateway);
        let overdue_at = self.read_overdue_at.clone();
        let answer = self.client.read(registers::offset_of(registers.start), registers::bytes_in(&registers));
        answer.map(move |answer| match answer {
            Ok(data) => {
                tracing::trace!(volume = volume.name, gateway, ?registers, sent = ?sent.time, "read");
                volume.observe(registers, sent, &data);
                volume.tally.borrow_mut().reads += 1;
                Outcome::Done
            }
            Err(AsInNbd(ClientError::Disconnected(_))) => Outcome::Disconnected,
            Err(SentBack) => {
                let now = volume.now().time;
                if now - sent.time >= OVERDUE_AFTER {
                    overdue_at.set(Some(now));
                }
                let is_excused = overdue_at.get().is_some_and(|at| sent.time <= at + EXCUSED_FOR);
                assert!(is_excused, "g{gateway} sent a read back");
                Outcome::SentBack
            }
            Err(AsInNbd(error)) => failed(&volume, &error, "read", &registers),
        })
    }

    pub fn change(&self, change: Change, registers: Registers) -> impl Future<Output = Outcome> + use<> {
        let (volume, gateway) = (self.volume.clone(), self.lifetime.gateway);
        let is_superseded = volume.has_moved_on_from(&self.lifetime);
        let id = volume.send(&self.lifetime, registers.clone(), change == Change::Write);
        volume.note_change(&registers, matches!(change, Change::Trim | Change::Punch));
        let (offset, bytes) = (registers::offset_of(registers.start), registers::bytes_in(&registers));
        tracing::trace!(volume = volume.name, gateway, ?registers, ?id, "sending {change:?}");
        let answer = self.client.change(change, (offset, bytes), || volume.data_of(id, registers.clone()));
        volume.tally.borrow_mut().unanswered += 1;
        answer.map(move |answer| {
            tracing::trace!(volume = volume.name, ?id, ?answer);
            let mut tally = volume.tally.borrow_mut();
            let outcome = match answer {
                Ok(()) => {
                    assert!(
                        !is_superseded,
                        "g{gateway} let a superseded connection write to {}",
                        volume.name
                    );
                    volume.acknowledge(id, registers);
                    tally.acknowledged += 1;
                    Outcome::Done
                }
                Err(AsInNbd(ClientError::Failed { errno: Errno::NoSpace, .. }))
                    if matches!(change, Change::Write | Change::Zero)
                        || volume.may_refuse_trim_of(&registers) =>
                {
                    volume.refuse(id, if is_superseded { 0..0 } else { registers });
                    tally.refused += 1;
                    Outcome::NoSpace
                }
                Err(AsInNbd(ClientError::Failed { errno: Errno::NotPermitted, .. })) if is_superseded => {
                    Outcome::NotPermitted
                }
                Err(SentBack) => {
                    volume.give_up(id);
                    Outcome::SentBack
                }
                Err(AsInNbd(ClientError::Disconnected(_))) => {
                    tally.shut_out += u64::from(is_superseded);
                    return Outcome::Disconnected;
                }
                Err(AsInNbd(error)) => return failed(&volume, &error, &format!("{change:?}"), &registers),
            };
            tally.unanswered -= 1;
            outcome
        })
    }
}

/// An error that is let pass says as little as no answer does.
fn failed(volume: &Volume, error: &ClientError, request: &str, registers: &Registers) -> Outcome {
    let (name, time) = (&volume.name, volume.now().time);
    let what = format!("a {request} failed: {error}, for registers {registers:?} of {name} at {time:?}");
    volume.timeline.note_failure(error, name, volume.policy.copies(), what);
    Outcome::Disconnected
}

impl Drop for Connection {
    fn drop(&mut self) {
        self.lifetime.closed.set(Some(self.volume.now()));
    }
}
