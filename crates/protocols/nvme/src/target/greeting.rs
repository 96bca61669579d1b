//! The start of every connection: the two greetings, and the Connect command that says which queue it is.

use std::rc::Rc;
use std::time::Duration;

use bytes::BytesMut;
use weir_core::NvmePassword;
use weir_host::Inbox;
use weir_host::net::Stream;

use super::{Dialect, Replies};
use crate::layout::{Fields, connect, fabrics, greeting, opcode};
use crate::{
    Broken, Command, Digests, Kind, MAX_IO_QUEUES, MAX_QUEUE_ENTRIES, MAX_TRANSFER_BYTES, Pdu, Status,
    Violation,
};

const MAX_ALIGNMENT_WORDS: u8 = 32;

/// A connection whose Connect command is valid, and has yet to be answered.
pub struct Greeted {
    pub inbox: Inbox,
    pub dialect: Dialect,
    pub connect: Connect,
}

#[derive(Clone, Debug)]
pub struct Connect {
    pub command: u16,
    pub subsystem: String,
    pub password: Option<NvmePassword>,
    /// A host may say anything here. It must say the same on each queue of a controller.
    pub host: String,
    pub host_id: uuid::Uuid,
    /// The controller that an I/O queue is to join.
    pub controller: u16,
    /// After this long without a command on the admin queue, the host may be taken for dead.
    pub keep_alive: Option<Duration>,
}

impl Connect {
    pub fn accept(&self, replies: &Replies, controller: u16) {
        replies.complete_with(self.command, Status::SUCCESS, controller.into());
    }

    pub fn refuse(&self, replies: &Replies, status: Status) {
        // Linux would log the password after either of these, unless it is told that its own NQN is at fault.
        let (status, offset) = match (status, self.password) {
            (Status::INVALID_CONNECTION | Status::INVALID_HOST, Some(_)) => {
                (Status::INVALID_CONNECTION, connect::HOST_NQN)
            }
            _ => (status, connect::SUBSYSTEM_NQN),
        };
        // With this a host reports which name is at fault, as an offset within the command's data.
        let field = 1 << 16 | offset as u64;
        replies.complete_with(
            self.command,
            status,
            if status == Status::INVALID_CONNECTION { field } else { 0 },
        );
    }

    fn decode(
        command: &Command,
        Pdu { data, is_intact, .. }: &Pdu,
        dialect: &mut Dialect,
    ) -> Result<Self, Status> {
        if (command.opcode(), command.0[4]) != (opcode::FABRICS, fabrics::CONNECT) {
            return Err(Status::OUT_OF_SEQUENCE);
        }
        if !command.is_data_in_capsule(data.len())? || data.len() != connect::BYTES {
            return Err(Status::INVALID_DATA_LENGTH);
        }
        let [format, queue, last_entry] = [40, 42, 44].map(|offset| command.0.u16_at(offset));
        let controller = data.u16_at(connect::CONTROLLER);
        match () {
            _ if !is_intact => return Err(Status::DAMAGED_IN_TRANSIT),
            _ if format != 0 => return Err(Status::UNSUPPORTED_FORMAT),
            _ if queue > MAX_IO_QUEUES || !(1..MAX_QUEUE_ENTRIES).contains(&last_entry) => {
                return Err(Status::INVALID_FIELD);
            }
            _ if (queue == 0) != (controller == connect::ANY_CONTROLLER) => {
                return Err(Status::INVALID_FIELD);
            }
            _ => (dialect.queue, dialect.entries) = (queue, last_entry + 1),
        }
        let text_at = |offset: usize| {
            let text = data[offset..][..connect::NQN_BYTES].split(|&byte| byte == 0).next();
            String::from_utf8_lossy(text.unwrap_or_default()).into_owned()
        };
        let asked = text_at(connect::SUBSYSTEM_NQN);
        let (subsystem, password) = NvmePassword::split_off(&asked);
        Ok(Self {
            command: command.id(),
            subsystem: subsystem.into(),
            password,
            host: text_at(connect::HOST_NQN),
            host_id: uuid::Uuid::from_bytes(
                *data[connect::HOST_ID..].first_chunk().expect("it is long enough"),
            ),
            controller,
            keep_alive: keep_alive_in(command.word(12)),
        })
    }
}

pub(super) fn keep_alive_in(millis: u32) -> Option<Duration> {
    (millis > 0).then(|| Duration::from_millis(millis.into()))
}

/// `received` has been read from the stream already. Returns `None` if the first command has been refused.
/// The caller bounds how long this takes.
pub async fn greet(stream: Rc<dyn Stream>, received: BytesMut) -> Result<Option<Greeted>, Broken> {
    let mut dialect = Dialect { digests: Digests::default(), queue: 0, entries: 0, alignment: 4, head: 1 };
    let greeted = take_to_connect(&stream, received, &mut dialect).await;
    if let Err(Broken::Violation(violation)) = greeted {
        let replies = Replies::new(dialect);
        replies.terminate(violation);
        replies.flush(&*stream).await;
    }
    greeted
}

async fn take_to_connect(
    stream: &Rc<dyn Stream>,
    received: BytesMut,
    dialect: &mut Dialect,
) -> Result<Option<Greeted>, Broken> {
    let mut inbox = Inbox::with_buffer(stream.clone(), received);
    let Pdu { header, .. } = expect(Kind::HostGreeting, dialect.digests.receive(&mut inbox, 0).await?)?;
    if header.u16_at(greeting::VERSION) != 0 || header[greeting::ALIGNMENT] >= MAX_ALIGNMENT_WORDS {
        return Err(Violation::Unsupported.into());
    }
    dialect.digests = Digests::from_wire(header[greeting::DIGESTS]);
    dialect.alignment = 4 * (usize::from(header[greeting::ALIGNMENT]) + 1);

    let (replies, mut answer) = (Replies::new(*dialect), [0; 8]);
    answer[greeting::DIGESTS] = dialect.digests.to_wire();
    answer.set(greeting::MAX_DATA, MAX_TRANSFER_BYTES.to_le_bytes());
    dialect.digests.send(&replies.outbox, Kind::ControllerGreeting, &answer);
    replies.flush(&**stream).await;

    let pdu = expect(Kind::Command, dialect.digests.receive(&mut inbox, connect::BYTES).await?)?;
    let command = Command(pdu.header);
    match Connect::decode(&command, &pdu, dialect) {
        Ok(connect) => Ok(Some(Greeted { inbox, dialect: *dialect, connect })),
        Err(status) => {
            replies.complete(command.id(), status);
            replies.flush(&**stream).await;
            Ok(None)
        }
    }
}

fn expect(kind: Kind, pdu: Pdu) -> Result<Pdu, Violation> {
    if pdu.kind == kind { Ok(pdu) } else { Err(Violation::OutOfSequence(pdu.kind)) }
}
