//! An NBD connection whose every answer is checked.
//!
//! The only errors that a client may get are ENOSPC for a request that needs space, or EPERM if it has no right to write.
//! Few trims do: see [`Volume::may_refuse_trim_of`].

use std::rc::Rc;

use futures::FutureExt;
use weir_host::Host;
use weir_nbd::{Client, ClientError, Errno};

use super::Uri;
use super::registers::{self, Registers};
use super::volume::{Lifetime, Volume};
use crate::Machine;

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
}

/// Dropping it hangs up. A request is sent when it is made, and its answer is checked when it is awaited.
pub struct Connection {
    client: Client,
    volume: Rc<Volume>,
    lifetime: Rc<Lifetime>,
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
        match Client::connect(host, &Machine::Gateway(gateway).nbd_address(), &uri.export).await {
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
                Some(Self { client, volume: volume.clone(), lifetime })
            }
            Err(ClientError::Disconnected(_)) => None,
            Err(ClientError::Refused(why)) if uri.export != volume.name && why.contains("attach") => None,
            Err(ClientError::Refused(_)) if volume.is_leaving.get() => None,
            Err(error) => panic!("g{gateway} would not open {}: {error}", volume.name),
        }
    }

    pub fn read(&self, registers: Registers) -> impl Future<Output = Outcome> + use<> {
        let (volume, sent, gateway) = (self.volume.clone(), self.volume.now(), self.lifetime.gateway);
        let answer = self.client.read(registers::offset_of(registers.start), registers::bytes_in(&registers));
        answer.map(move |answer| match answer {
            Ok(data) => {
                tracing::trace!(volume = volume.name, gateway, ?registers, sent = ?sent.time, "read");
                volume.observe(registers, sent, &data);
                volume.tally.borrow_mut().reads += 1;
                Outcome::Done
            }
            Err(ClientError::Disconnected(_)) => Outcome::Disconnected,
            Err(error) => failed(&volume, &error, "read", &registers),
        })
    }

    pub fn change(&self, change: Change, registers: Registers) -> impl Future<Output = Outcome> + use<> {
        let (volume, gateway) = (self.volume.clone(), self.lifetime.gateway);
        let is_superseded = volume.has_moved_on_from(&self.lifetime);
        let id = volume.send(&self.lifetime, registers.clone(), change == Change::Write);
        volume.note_change(&registers, matches!(change, Change::Trim | Change::Punch));
        let (offset, bytes) = (registers::offset_of(registers.start), registers::bytes_in(&registers));
        tracing::trace!(volume = volume.name, gateway, ?registers, ?id, "sending {change:?}");
        let answer = match change {
            Change::Write => self.client.write(offset, volume.data_of(id, registers.clone())).boxed_local(),
            Change::Trim => self.client.trim(offset, bytes).boxed_local(),
            Change::Punch | Change::Zero => {
                self.client.zero(offset, bytes, change == Change::Zero).boxed_local()
            }
        };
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
                Err(ClientError::Failed { errno: Errno::NoSpace, .. })
                    if matches!(change, Change::Write | Change::Zero)
                        || volume.may_refuse_trim_of(&registers) =>
                {
                    volume.refuse(id, if is_superseded { 0..0 } else { registers });
                    tally.refused += 1;
                    Outcome::NoSpace
                }
                Err(ClientError::Failed { errno: Errno::NotPermitted, .. }) if is_superseded => {
                    Outcome::NotPermitted
                }
                Err(ClientError::Disconnected(_)) => return Outcome::Disconnected,
                Err(error) => return failed(&volume, &error, &format!("{change:?}"), &registers),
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
    volume.timeline.note_failure(error, what);
    Outcome::Disconnected
}

impl Drop for Connection {
    fn drop(&mut self) {
        self.lifetime.closed.set(Some(self.volume.now()));
    }
}
