//! Whatever an NVMe host sends, what is kept and answered is bounded, and a command that is let through lies within the namespace.
#![no_main]

use std::pin::pin;

use arbitrary::Arbitrary;
use bytes::{Bytes, BytesMut};
use futures::future::{join3, select};
use libfuzzer_sys::fuzz_target;
use weir_fuzz::{Splice, ignore, say};
use weir_host::Outbox;
use weir_nvme::target::{Action, Admin, Greeted, Io, PathState, Replies, Subsystem, Transfers, greet};
use weir_nvme::{Command, Digests, Kind, MAX_TRANSFER_BYTES, Parsed};
use weir_world::World;

const MAX_ANSWER_BYTES: usize = 65 << 10;

#[derive(Arbitrary, Debug)]
struct Script<'a> {
    digests: (bool, bool),
    alignment: u8,
    queue: u8,
    size_bytes: u64,
    units: Vec<Unit<'a>>,
    damage: Option<Splice<'a>>,
}

/// Each is framed properly, and has the right digests.
#[derive(Arbitrary, Debug)]
enum Unit<'a> {
    Enable,
    Command { opcode: u8, namespace: u8, words: [u32; 4], bytes: u32, data: Option<&'a [u8]> },
    Write { sector: u8, sectors: u8, is_in_capsule: bool },
    Raw([u8; 64], &'a [u8]),
    Data { transfer: u8, first_sector: u8, sectors: u8 },
}

impl Unit<'_> {
    fn encode(&self) -> (Kind, Vec<u8>, Vec<u8>) {
        let (command, data) = match *self {
            Self::Enable => (Command::new(0x7f, 0).with_word(11, 0x14).with_word(12, 1), Vec::new()),
            Self::Command { opcode, namespace, words, bytes, data } => {
                let command = Command::new(opcode, namespace.into());
                let command =
                    (10..).zip(words).fold(command, |command, (nth, word)| command.with_word(nth, word));
                let command = command.with_data(data.map_or(bytes, |data| data.len() as u32), data.is_some());
                (command, data.unwrap_or_default().into())
            }
            Self::Write { sector, sectors, is_in_capsule } => {
                let sectors = sectors % 4;
                let bytes = 512 * (u32::from(sectors) + 1);
                let command = Command::new(1, 1).with_words(10, sector.into()).with_word(12, sectors.into());
                (
                    command.with_data(bytes, is_in_capsule),
                    vec![1; if is_in_capsule { bytes as usize } else { 0 }],
                )
            }
            Self::Raw(command, data) => (Command(command), data.into()),
            // Its numbers are small, so that it often fits a write.
            Self::Data { transfer, first_sector, sectors } => {
                let (transfer, [offset, bytes]) =
                    (transfer % 2, [first_sector % 3, sectors % 5].map(|it| 512 * u16::from(it)));
                let header = [u32::from(transfer) << 16, offset.into(), bytes.into()].map(u32::to_le_bytes);
                return (Kind::HostData, header.concat(), vec![1; bytes.into()]);
            }
        };
        (Kind::Command, command.0.into(), data)
    }
}

fn check_commands(Greeted { dialect, connect, .. }: Greeted, mut buffer: BytesMut, size_bytes: u64) {
    let subsystem = Subsystem { nqn: "nqn".into(), uuid: Default::default(), size_bytes };
    let (mut admin, mut transfers) =
        (Admin::new(1, subsystem, PathState::Optimized, &connect), Transfers::default());
    loop {
        let (before, replies) = (buffer.len(), Replies::new(dialect));
        let pdu = match dialect.digests.parse(&mut buffer, MAX_TRANSFER_BYTES as usize) {
            Ok(Parsed::NeedsHeader(bytes) | Parsed::NeedsData { bytes, .. }) => {
                return assert!(
                    buffer.len() == before && before < bytes && bytes < MAX_TRANSFER_BYTES as usize + 512
                );
            }
            Ok(Parsed::Pdu(pdu)) => pdu,
            Err(_) => return,
        };
        assert!(buffer.len() + pdu.data.len() < before);
        let io = match pdu.kind {
            Kind::Command if dialect.queue == 0 => {
                admin.execute(&Command(pdu.header), &replies);
                assert!(replies.outbox.queued_bytes() <= MAX_ANSWER_BYTES);
                continue;
            }
            Kind::Command => Io::of(pdu),
            _ => match transfers.add(pdu) {
                Ok(Some((io, ()))) => io,
                Ok(None) => continue,
                Err(_) => return,
            },
        };
        let check = |offset: u64, bytes: u64| assert!(bytes > 0 && offset + bytes <= size_bytes);
        match io.decode(size_bytes) {
            Action::Read { bytes, .. } | Action::Fetch(bytes) if bytes > MAX_TRANSFER_BYTES => {
                panic!("{bytes} bytes")
            }
            Action::Write { bytes, .. } if bytes as usize != io.data.len() => {
                panic!("its data is not {bytes} bytes")
            }
            Action::Read { offset, bytes }
            | Action::Write { offset, bytes }
            | Action::Zero { offset, bytes, .. } => check(offset, bytes.into()),
            Action::Deallocate(ranges) => {
                ranges.iter().for_each(|range| check(range.start, range.end - range.start))
            }
            Action::Fetch(bytes) => transfers.open(io, bytes, (), &replies),
            Action::Complete(_) => {}
        }
    }
}

fuzz_target!(|script: Script| {
    let (world, outbox) = (World::new(0), Outbox::default());
    let digests = Digests { header: script.digests.0, data: script.digests.1 };
    let bits = u8::from(digests.header) | u8::from(digests.data) << 1;
    digests.send(&outbox, Kind::HostGreeting, &[0, 0, script.alignment, bits]);
    let connect = Command::new(0x7f, 1).with_word(10, u32::from(script.queue) << 16).with_word(11, 31);
    let identity = vec![if script.queue == 0 { 0xff } else { 1 }; 1024];
    let first = (Kind::Command, connect.with_data(1024, true).0.into(), identity);
    for (kind, header, data) in [first].into_iter().chain(script.units.iter().map(Unit::encode)) {
        digests.send_with(&outbox, (kind, &header), [Bytes::from(data)], 4);
    }

    let host = world.host();
    let listener = host.listen("test:1").unwrap();
    let pair =
        || (world.block_on(host.connect("test:1")).unwrap(), world.block_on(listener.accept()).unwrap());
    // An outbox gives its bytes only to a stream.
    let ((near, far), length) = (pair(), outbox.queued_bytes());
    let mut inbox = weir_host::Inbox::new(far);
    world.block_on(select(pin!(outbox.pump(&*near)), pin!(inbox.fill(length))));
    let mut bytes = Vec::from(inbox.into_buffer());
    script.damage.iter().for_each(|damage| damage.apply(&mut bytes));

    let (client, server) = pair();
    let serve = async {
        if let Ok(Some(mut greeted)) = greet(server, Default::default()).await {
            while greeted.inbox.fill_towards(0).await.is_ok() {}
            let unread = std::mem::take(&mut greeted.inbox.buffer);
            check_commands(greeted, unread, script.size_bytes);
        }
    };
    let talk = async {
        say(&*client, &bytes).await;
        host.sleep(std::time::Duration::from_secs(1)).await;
        client.close();
    };
    world.block_on(select(
        pin!(serve),
        pin!(join3(talk, ignore(client.clone()), std::future::pending::<()>())),
    ));
});
