//! One connection of a host, and the commands that are outstanding on it.

use std::cell::{Cell, RefCell};
use std::collections::VecDeque;
use std::rc::Rc;

use bytes::Bytes;
use futures::channel::oneshot;
use slab::Slab;
use weir_host::net::Stream;
use weir_host::{Inbox, Outbox};

use super::HostError;
use crate::command::Completion;
use crate::layout::{Fields, connect, greeting, opcode};
use crate::pdu::{Gathering, Portion};
use crate::{Command, Digests, Kind, MAX_TRANSFER_BYTES, Pdu, Status, Violation};

pub struct Queue {
    pub stream: Rc<dyn Stream>,
    pub outbox: Outbox,
    pub entries: u16,
    /// This is as much of a command's data as may go in its capsule.
    capsule_bytes: usize,
    terms: Cell<Terms>,
    outstanding: RefCell<Slab<Outstanding>>,
    /// These wait for an entry.
    unsent: RefCell<VecDeque<Outstanding>>,
}

/// What the controller's greeting has said.
#[derive(Clone, Copy, Default)]
struct Terms {
    digests: Digests,
    alignment: usize,
    max_data_bytes: usize,
}

struct Outstanding {
    command: Command,
    to_send: Bytes,
    to_receive: Gathering,
    waiter: oneshot::Sender<Result<Reply, HostError>>,
}

pub struct Reply {
    pub result: u64,
    pub data: Bytes,
}

impl Queue {
    pub fn new(stream: Rc<dyn Stream>, entries: u16, capsule_bytes: usize) -> Self {
        let (outbox, terms, outstanding, unsent) = Default::default();
        Self { stream, outbox, entries, capsule_bytes, terms, outstanding, unsent }
    }

    /// The outbox must be being pumped.
    pub async fn greet(&self, inbox: &mut Inbox, digests: Digests) -> Result<(), HostError> {
        let mut header = [0; 4];
        header[greeting::DIGESTS] = digests.to_wire();
        digests.send(&self.outbox, Kind::HostGreeting, &header);
        let Pdu { kind, header, .. } = digests.receive(inbox, 0).await?;
        let max_data_bytes = header.u32_at(greeting::MAX_DATA) as usize;
        if kind != Kind::ControllerGreeting || header[greeting::ALIGNMENT] > 31 || max_data_bytes == 0 {
            return Err(Violation::Unsupported.into());
        }
        let (digests, alignment) =
            (header[greeting::DIGESTS], 4 * (usize::from(header[greeting::ALIGNMENT]) + 1));
        self.terms.set(Terms { digests: Digests::from_wire(digests), alignment, max_data_bytes });
        Ok(())
    }

    /// Sends a command, which either has data `to_send` or expects `bytes_to_receive`.
    pub fn send(
        &self,
        command: Command,
        to_send: Bytes,
        bytes_to_receive: u32,
    ) -> impl Future<Output = Result<Reply, HostError>> + use<> {
        let (waiter, replied) = oneshot::channel();
        if !self.outbox.is_closed() {
            self.submit(Outstanding {
                command,
                to_send,
                to_receive: Gathering::of(bytes_to_receive),
                waiter,
            });
        }
        async { replied.await.unwrap_or_else(|_| Err(HostError::closed())) }
    }

    fn submit(&self, mut new: Outstanding) {
        let mut outstanding = self.outstanding.borrow_mut();
        if outstanding.len() + 1 >= self.entries.into() {
            return self.unsent.borrow_mut().push_back(new);
        }
        // Every controller takes the data of a Connect command in its capsule, and Weir's only there.
        let capsule_bytes =
            if new.command.opcode() == opcode::FABRICS { connect::BYTES } else { self.capsule_bytes };
        let is_in_capsule = (1..=capsule_bytes).contains(&new.to_send.len());
        let data_bytes = new.to_send.len() as u32 + new.to_receive.bytes;
        let command =
            new.command.with_id(outstanding.vacant_key() as u16).with_data(data_bytes, is_in_capsule);
        let data = if is_in_capsule { std::mem::take(&mut new.to_send) } else { Bytes::new() };
        let Terms { digests, alignment, .. } = self.terms.get();
        digests.send_with(&self.outbox, (Kind::Command, &command.0), [data], alignment);
        outstanding.insert(new);
    }

    pub async fn receive(&self, inbox: &mut Inbox) -> Result<(), HostError> {
        let Terms { digests, alignment, max_data_bytes } = self.terms.get();
        let pdu = digests.receive(inbox, MAX_TRANSFER_BYTES as usize).await?;
        let (portion, unasked) = (Portion::of(&pdu), Violation::OutOfSequence(pdu.kind));
        let mut outstanding = self.outstanding.borrow_mut();
        match pdu.kind {
            Kind::ControllerData if !pdu.is_intact => {
                return Err(HostError::Disconnected(Status::DAMAGED_IN_TRANSIT.to_string()));
            }
            Kind::ControllerData => outstanding
                .get_mut(portion.command.into())
                .ok_or(unasked)?
                .to_receive
                .add(portion, pdu.data)?,
            Kind::ReadyForData => {
                let data = &outstanding.get(portion.command.into()).ok_or(unasked)?.to_send;
                let asked =
                    data.get(portion.offset as usize..).and_then(|rest| rest.get(..portion.bytes as usize));
                // It is sent in one unit, as any controller of Weir allows.
                let asked =
                    asked.filter(|asked| asked.len() <= max_data_bytes).ok_or(Violation::DataOutOfRange)?;
                let header = (Kind::HostData, &portion.encode()[..]);
                digests.send_with(&self.outbox, header, [data.slice_ref(asked)], alignment);
            }
            Kind::Completion => {
                let Completion { result, command, status, .. } = Completion::decode(&pdu.header);
                let Outstanding { to_receive, waiter, .. } =
                    outstanding.try_remove(command.into()).ok_or(unasked)?;
                let _unless_abandoned = waiter.send(match status {
                    Status::SUCCESS if to_receive.missing_bytes() > 0 => {
                        Err(Violation::DataOutOfRange.into())
                    }
                    Status::SUCCESS => Ok(Reply { result, data: to_receive.into_data() }),
                    _ => Err(HostError::Failed(status)),
                });
                drop(outstanding);
                let next = self.unsent.borrow_mut().pop_front();
                next.into_iter().for_each(|next| self.submit(next));
            }
            Kind::ControllerTermination => {
                return Err(HostError::Disconnected(format!(
                    "it was terminated for fault {}",
                    pdu.header[0]
                )));
            }
            _ => return Err(unasked.into()),
        }
        Ok(())
    }

    pub fn fail(&self, error: &HostError) {
        self.outbox.close();
        self.stream.close();
        let outstanding = self.outstanding.take().into_iter().map(|(_, outstanding)| outstanding);
        for Outstanding { waiter, .. } in outstanding.chain(self.unsent.take()) {
            let _unless_abandoned = waiter.send(Err(error.clone()));
        }
    }
}
