//! Calls that are well framed and may make no sense, sent to a running role.

use std::time::Duration;

use arbitrary::Arbitrary;
use bytes::Bytes;
use weir_core::{PieceId, checksum};
use weir_rpc::{Call, Link, Visitor, frame};
use weir_world::World;

use crate::Splice;
use crate::node::slots;

const MAX_STEPS: usize = 16;

/// A call that would be accepted, for the fuzzer to start from.
pub struct Model {
    method: u16,
    message: Vec<u8>,
}

pub fn model<C: Call>(call: &C) -> Model {
    Model { method: C::METHOD, message: weir_core::compat::encode(call) }
}

#[derive(Arbitrary, Debug)]
pub struct Step<'a> {
    call: Choice<'a>,
    payload: Payload<'a>,
    then_wait_ms: u8,
}

#[derive(Arbitrary, Debug)]
enum Payload<'a> {
    Slots(u8),
    /// As gateways send each other.
    Checksummed(&'a [u8]),
}

pub fn checksummed(data: &[u8]) -> Bytes {
    [data, &checksum(data).to_le_bytes()].concat().into()
}

#[derive(Arbitrary, Debug)]
enum Choice<'a> {
    Model(u8, Vec<Change<'a>>),
    Other { method: u16, message: &'a [u8] },
}

#[derive(Arbitrary, Debug)]
enum Change<'a> {
    /// In place of one byte, which is what a small number takes.
    Number {
        at: u8,
        value: u64,
        shift: u8,
    },
    Splice(Splice<'a>),
}

struct Sender<'a> {
    link: &'a Link,
    method: u16,
    message: Vec<u8>,
    payload: Bytes,
    /// Some work stops if its caller goes away.
    replies: &'a mut Vec<Box<dyn std::any::Any>>,
}

impl Visitor for Sender<'_> {
    fn call<C: Call>(&mut self) {
        if self.method == C::METHOD
            && let Ok(call) = frame::decode::<C>(&self.message)
        {
            self.replies.push(Box::new(self.link.call_with(&call, self.payload.clone())));
        }
    }
}

/// Makes the calls, and leaves time for what follows from them.
pub fn perform(world: &World, address: &str, models: &[Model], steps: &[Step]) {
    let (link, mut replies) = (Link::new(&world.host(), address), Vec::new());
    for step in steps.iter().take(MAX_STEPS) {
        let (method, message) = match &step.call {
            Choice::Other { method, message } => (*method, message.to_vec()),
            Choice::Model(number, changes) => {
                let model = &models[usize::from(*number) % models.len()];
                let mut message = model.message.clone();
                changes.iter().for_each(|change| change.apply(&mut message));
                (model.method, message)
            }
        };
        let payload = match step.payload {
            Payload::Slots(count) => slots(PieceId(0), 0..u32::from(count % 4)),
            Payload::Checksummed(data) => checksummed(data),
        };
        weir_commands::visit_calls(&mut Sender {
            link: &link,
            method,
            message,
            payload,
            replies: &mut replies,
        });
        world.run_for(Duration::from_millis(step.then_wait_ms.into()));
    }
    world.run_for(Duration::from_secs(2));
}

impl Change<'_> {
    fn apply(&self, message: &mut Vec<u8>) {
        match *self {
            Change::Number { at, value, shift } if !message.is_empty() => {
                let at = usize::from(at) % message.len();
                message.splice(at..=at, postcard::to_stdvec(&(value >> (shift % 64))).unwrap());
            }
            Change::Number { .. } => {}
            Change::Splice(ref splice) => splice.apply(message),
        }
    }
}
