//! The protocol data units in which everything travels: their framing, and their digests.

use std::ops::Deref;

use bytes::{Buf, BufMut, Bytes, BytesMut};
use crc_fast::{CrcAlgorithm, Digest, crc32_iscsi};
use weir_host::{Inbox, Outbox};

use crate::command::COMMAND_BYTES;
use crate::layout::Fields;
use crate::{Command, MAX_TRANSFER_BYTES};

/// Every header begins with its kind, its flags, its length, where the data begins, and the whole length.
const COMMON_BYTES: usize = 8;
const DIGEST_BYTES: usize = 4;
const HAS_HEADER_DIGEST: u8 = 1;
const HAS_DATA_DIGEST: u8 = 2;
const IS_LAST: u8 = 4;
/// A termination may quote this much of the header that caused it.
const MAX_QUOTED_BYTES: usize = 152;
/// Less than a block is copied, since it would keep at least a block in memory.
const COPIED_BELOW_BYTES: usize = 4096;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Kind {
    HostGreeting = 0,
    ControllerGreeting = 1,
    HostTermination = 2,
    ControllerTermination = 3,
    Command = 4,
    Completion = 5,
    HostData = 6,
    ControllerData = 7,
    ReadyForData = 9,
}

impl Kind {
    fn from_wire(kind: u8) -> Option<Self> {
        Some(match kind {
            0 => Self::HostGreeting,
            1 => Self::ControllerGreeting,
            2 => Self::HostTermination,
            3 => Self::ControllerTermination,
            4 => Self::Command,
            5 => Self::Completion,
            6 => Self::HostData,
            7 => Self::ControllerData,
            9 => Self::ReadyForData,
            _ => return None,
        })
    }

    pub(crate) fn header_bytes(self) -> usize {
        match self {
            Self::HostGreeting | Self::ControllerGreeting => 128,
            Self::Command => COMMON_BYTES + COMMAND_BYTES,
            _ => 24,
        }
    }
}

/// What the peer has done wrong. The connection cannot go on.
#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
pub enum Violation {
    #[error("a header has an invalid field at byte {0}")]
    InvalidField(u8),
    #[error("a unit of kind {0:?} came out of sequence")]
    OutOfSequence(Kind),
    #[error("a header does not match its digest")]
    DamagedHeader,
    #[error("data came that had not been asked for")]
    DataOutOfRange,
    #[error("a unit has {0} bytes of data, which is over the limit")]
    TooMuchData(usize),
    #[error("the greeting asks for an unknown version or alignment")]
    Unsupported,
}

impl Violation {
    /// Returns the header of the termination that reports it.
    pub(crate) fn encode(self) -> [u8; 16] {
        let (status, field) = match self {
            Self::InvalidField(offset) => (1, offset),
            Self::OutOfSequence(_) => (2, 0),
            Self::DamagedHeader => (3, 0),
            Self::DataOutOfRange => (4, 0),
            Self::TooMuchData(_) => (5, 0),
            Self::Unsupported => (6, 0),
        };
        let mut header = [0; 16];
        header.set(0, [status, 0, field]);
        header
    }
}

#[derive(Debug)]
pub struct Pdu {
    pub kind: Kind,
    /// What follows the common part of the header. Of a greeting, that leaves out only reserved bytes.
    pub header: [u8; COMMAND_BYTES],
    /// If it is small, it may share its buffer with other units.
    pub data: Bytes,
    /// Whether the data matches its digest, if it has one.
    pub is_intact: bool,
}

#[derive(Debug)]
pub enum Parsed {
    /// Nothing was consumed. Try again when the buffer holds this many bytes in all.
    NeedsHeader(usize),
    /// Likewise, for a unit whose header is sound.
    NeedsData {
        kind: Kind,
        bytes: usize,
        data_bytes: usize,
    },
    Pdu(Pdu),
}

/// The checksums that the greetings have agreed on.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct Digests {
    pub header: bool,
    pub data: bool,
}

/// Returns the command at the front of `buffer`, whose header has been [parsed](Parsed::NeedsData).
pub fn command_of_capsule(buffer: &[u8]) -> crate::Command {
    crate::Command(*buffer[COMMON_BYTES..].first_chunk().expect("its header is whole"))
}

impl Digests {
    pub(crate) fn from_wire(bits: u8) -> Self {
        Self { header: bits & HAS_HEADER_DIGEST != 0, data: bits & HAS_DATA_DIGEST != 0 }
    }

    pub(crate) fn to_wire(self) -> u8 {
        u8::from(self.header) * HAS_HEADER_DIGEST + u8::from(self.data) * HAS_DATA_DIGEST
    }

    /// Greetings and terminations never have any.
    fn of(self, kind: Kind, has_data: bool) -> Self {
        let applies = kind as u8 >= Kind::Command as u8;
        Self { header: self.header && applies, data: self.data && applies && has_data }
    }

    /// Takes one unit off the front of `buffer`, if all of it is there.
    #[inline]
    pub fn parse(self, buffer: &mut BytesMut, max_data_bytes: usize) -> Result<Parsed, Violation> {
        let Some(&[kind, flags, header_bytes, data_offset, ..]) = buffer.first_chunk::<COMMON_BYTES>() else {
            return Ok(Parsed::NeedsHeader(COMMON_BYTES));
        };
        let kind = Kind::from_wire(kind).ok_or(Violation::InvalidField(0))?;
        let (header_bytes, bytes) = (usize::from(header_bytes), buffer.u32_at(4) as usize);
        if header_bytes != kind.header_bytes() {
            return Err(Violation::InvalidField(2));
        }
        let header_end = header_bytes + usize::from(self.of(kind, false).header) * DIGEST_BYTES;
        if buffer.len() < header_end {
            return Ok(Parsed::NeedsHeader(header_end));
        }
        let digests = self.of(kind, bytes > header_end);
        if digests.header && crc32_iscsi(&buffer[..header_bytes]) != buffer.u32_at(header_bytes) {
            return Err(Violation::DamagedHeader);
        }
        if Self::from_wire(flags) != digests {
            return Err(Violation::InvalidField(1));
        }
        let (data_offset, max_data_bytes) = match kind {
            Kind::HostTermination | Kind::ControllerTermination => (header_end, MAX_QUOTED_BYTES),
            Kind::Command | Kind::HostData | Kind::ControllerData if bytes > header_end => {
                (data_offset.into(), max_data_bytes)
            }
            _ => (header_end, 0),
        };
        if data_offset < header_end {
            return Err(Violation::InvalidField(3));
        }
        let trailer_bytes = usize::from(digests.data) * DIGEST_BYTES;
        let data_bytes = bytes.checked_sub(data_offset + trailer_bytes).ok_or(Violation::InvalidField(4))?;
        if data_bytes > max_data_bytes {
            return Err(Violation::TooMuchData(data_bytes));
        }
        if buffer.len() < bytes {
            return Ok(Parsed::NeedsData { kind, bytes, data_bytes });
        }

        let mut header = [0; COMMAND_BYTES];
        header.set(0, &buffer[COMMON_BYTES..header_bytes.min(COMMON_BYTES + COMMAND_BYTES)]);
        buffer.advance(data_offset);
        let data = if data_bytes == 0 { Bytes::new() } else { buffer.split_to(data_bytes).freeze() };
        let is_intact = !digests.data || buffer.get_u32_le() == crc32_iscsi(&data);
        Inbox::part_from_message(buffer, data_bytes);
        Ok(Parsed::Pdu(Pdu { kind, header, data, is_intact }))
    }

    /// Waits for the next unit. It is safe to cancel.
    pub async fn receive(self, inbox: &mut Inbox, max_data_bytes: usize) -> Result<Pdu, Broken> {
        loop {
            match self.parse(&mut inbox.buffer, max_data_bytes)? {
                Parsed::NeedsHeader(bytes) | Parsed::NeedsData { bytes, .. } => inbox.fill(bytes).await?,
                Parsed::Pdu(pdu) => return Ok(pdu),
            }
        }
    }

    /// Waits for the next unit, which must be a command, and drops its data as that comes.
    pub async fn receive_bare_command(self, inbox: &mut Inbox) -> Result<Command, Broken> {
        loop {
            match self.parse(&mut inbox.buffer, MAX_TRANSFER_BYTES as usize)? {
                Parsed::NeedsHeader(bytes) => inbox.fill(bytes).await?,
                Parsed::Pdu(Pdu { kind: Kind::Command, header, .. }) => return Ok(Command(header)),
                Parsed::NeedsData { kind: Kind::Command, bytes, .. } => {
                    let header = *inbox.buffer[COMMON_BYTES..].first_chunk().expect("it has been parsed");
                    inbox.skip(bytes).await?;
                    return Ok(Command(header));
                }
                Parsed::Pdu(Pdu { kind, .. }) | Parsed::NeedsData { kind, .. } => {
                    return Err(Violation::OutOfSequence(kind).into());
                }
            }
        }
    }

    /// Queues a unit that has no data. Zeros fill its `header` up.
    #[inline]
    pub fn send(self, outbox: &Outbox, kind: Kind, header: &[u8]) {
        outbox.put(|out| self.put_header(out, kind, header, 0, 1));
    }

    /// Queues a unit whose data begins at a multiple of `alignment`. If it is of a kind that can be the last of several, it is.
    pub fn send_with<P: Deref<Target = [u8]> + Into<Bytes>>(
        self,
        outbox: &Outbox,
        (kind, header): (Kind, &[u8]),
        parts: impl AsRef<[P]> + IntoIterator<Item = P>,
        alignment: usize,
    ) {
        let data_bytes = parts.as_ref().iter().map(|part| part.len()).sum();
        outbox.put(|out| self.put_header(out, kind, header, data_bytes, alignment));
        let digest = self.of(kind, data_bytes > 0).data.then(|| {
            let mut digest = Digest::new(CrcAlgorithm::Crc32Iscsi);
            parts.as_ref().iter().for_each(|part| digest.update(part));
            digest.finalize() as u32
        });
        for part in parts {
            match part.len() {
                ..COPIED_BELOW_BYTES => outbox.put(|out| out.put_slice(&part)),
                _ => outbox.push(part.into()),
            }
        }
        if let Some(digest) = digest {
            outbox.put(|out| out.put_u32_le(digest));
        }
    }

    #[inline]
    fn put_header(self, out: &mut BytesMut, kind: Kind, header: &[u8], data_bytes: usize, alignment: usize) {
        let (start, digests) = (out.len(), self.of(kind, data_bytes > 0));
        let header_end = kind.header_bytes() + usize::from(digests.header) * DIGEST_BYTES;
        let data_offset = if data_bytes > 0 { header_end.next_multiple_of(alignment) } else { 0 };
        let bytes = data_offset.max(header_end) + data_bytes + usize::from(digests.data) * DIGEST_BYTES;
        let last = if matches!(kind, Kind::HostData | Kind::ControllerData) { IS_LAST } else { 0 };
        out.resize(start + data_offset.max(header_end), 0);
        let out = &mut out[start..];
        out.set(0, [kind as u8, digests.to_wire() | last, kind.header_bytes() as u8, data_offset as u8]);
        out.set(4, (bytes as u32).to_le_bytes());
        out.set(COMMON_BYTES, header);
        if digests.header {
            let digest = crc32_iscsi(&out[..kind.header_bytes()]);
            out.set(kind.header_bytes(), digest.to_le_bytes());
        }
    }
}

/// Why a connection has ended.
#[derive(Debug, thiserror::Error)]
pub enum Broken {
    #[error(transparent)]
    Io(#[from] std::io::Error),
    #[error(transparent)]
    Violation(#[from] Violation),
}

/// The header of data in either direction, and of a request for it.
#[derive(Clone, Copy)]
pub struct Portion {
    pub command: u16,
    pub transfer: u16,
    pub offset: u32,
    pub bytes: u32,
}

impl Portion {
    pub fn encode(self) -> [u8; 12] {
        let mut header = [0; 12];
        header.set(0, [self.command, self.transfer].map(u16::to_le_bytes).as_flattened());
        header.set(4, [self.offset, self.bytes].map(u32::to_le_bytes).as_flattened());
        header
    }

    pub fn of(Pdu { header, .. }: &Pdu) -> Self {
        Self {
            command: header.u16_at(0),
            transfer: header.u16_at(2),
            offset: header.u32_at(4),
            bytes: header.u32_at(8),
        }
    }
}

/// The data of one command, which may come in several portions. They must come in order.
#[derive(Default)]
pub struct Gathering {
    pub bytes: u32,
    /// The first portion is not copied if it is the only one.
    whole: Bytes,
    joined: Vec<u8>,
}

impl Gathering {
    pub fn of(bytes: u32) -> Self {
        Self { bytes, ..Self::default() }
    }

    pub fn missing_bytes(&self) -> u32 {
        self.bytes - (self.whole.len() + self.joined.len()) as u32
    }

    pub fn add(&mut self, portion: Portion, data: Bytes) -> Result<(), Violation> {
        let missing_bytes = self.missing_bytes();
        let is_next =
            portion.offset == self.bytes - missing_bytes && (1..=missing_bytes).contains(&portion.bytes);
        if !is_next || portion.bytes as usize != data.len() {
            return Err(Violation::DataOutOfRange);
        }
        if portion.bytes == self.bytes {
            self.whole = data;
        } else {
            self.joined.reserve_exact(missing_bytes as usize);
            self.joined.extend_from_slice(&data);
        }
        Ok(())
    }

    pub fn into_data(self) -> Bytes {
        if self.joined.is_empty() { self.whole } else { self.joined.into() }
    }
}
