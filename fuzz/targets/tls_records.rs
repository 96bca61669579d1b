//! A session hands over just the data of the records before the first that was tampered with, however they are cut up.
#![no_main]

use arbitrary::Arbitrary;
use bytes::{BufMut, BytesMut};
use libfuzzer_sys::fuzz_target;
use rustls::{ConnectionTrafficSecrets, Error, ExtractedSecrets};
use weir_tls::record::{MAX_CONTENT_BYTES, MAX_RECORD_BYTES, TrafficKey, Version};
use weir_tls::session::{KeySchedule, Session};

const APPLICATION_DATA: u8 = 23;
const KEY_UPDATE: (u8, [u8; 4]) = (22, [24, 0, 0, 1]);

#[derive(Arbitrary, Debug)]
enum Step<'a> {
    /// The peer has the key, so it can seal anything. In TLS 1.3, a type of zero makes the end of the content padding.
    Sealed {
        kind: u8,
        content: &'a [u8],
    },
    Data {
        byte: u8,
        bytes: u16,
    },
    ChangeKey {
        asks_for_one: bool,
    },
    Flipped {
        content: &'a [u8],
        at: u16,
        bits: u8,
    },
    Forged(&'a [u8]),
}

fn secrets(version: Version, generation: u8) -> (u64, ConnectionTrafficSecrets) {
    let (key, iv) = ([generation; 32].into(), [9; 12].into());
    match version {
        Version::Tls12 => (0, ConnectionTrafficSecrets::Chacha20Poly1305 { key, iv }),
        Version::Tls13 => (0, ConnectionTrafficSecrets::Aes256Gcm { key, iv }),
    }
}

struct Generation(u8);

impl KeySchedule for Generation {
    fn records_per_key(&self) -> u64 {
        1 << 23
    }

    fn next_sending_key(&mut self) -> Result<TrafficKey, Error> {
        unreachable!("nothing is sent")
    }

    fn next_receiving_key(&mut self) -> Result<TrafficKey, Error> {
        self.0 = self.0.wrapping_add(1);
        TrafficKey::new(Version::Tls13, secrets(Version::Tls13, self.0))
    }
}

/// What a peer has sent.
struct Sent {
    version: Version,
    key: TrafficKey,
    generation: Generation,
    records: BytesMut,
    /// The data before the first record that was tampered with.
    data: Vec<u8>,
    is_tampered_with: bool,
    /// How much of the data is before the first record that may end the session.
    certain_bytes: Option<usize>,
}

impl Sent {
    fn seal(&mut self, kind: u8, content: &[u8]) {
        let content = &content[..content.len().min(MAX_CONTENT_BYTES)];
        self.key.seal(kind.into(), &mut self.records, |out| out.put_slice(content));
        let (kind, content) = match content.iter().rposition(|&byte| byte != 0) {
            Some(last) if kind == 0 && self.version == Version::Tls13 => (content[last], &content[..last]),
            _ => (kind, content),
        };
        if kind != APPLICATION_DATA || content.is_empty() {
            self.certain_bytes.get_or_insert(self.data.len());
        } else if !self.is_tampered_with {
            self.data.extend_from_slice(content);
        }
        if matches!(content.split_last(), Some((0 | 1, start)) if (kind, start) == (KEY_UPDATE.0, &KEY_UPDATE.1))
        {
            self.key = self.generation.next_receiving_key().unwrap();
        }
    }

    fn take(&mut self, step: Step<'_>) {
        match step {
            Step::Sealed { kind, content } => self.seal(kind, content),
            Step::Data { byte, bytes } => self.seal(APPLICATION_DATA, &vec![byte; bytes.into()]),
            Step::ChangeKey { asks_for_one } => {
                self.seal(KEY_UPDATE.0, &[&KEY_UPDATE.1[..], &[asks_for_one.into()]].concat())
            }
            Step::Flipped { content, at, bits } => {
                self.is_tampered_with = true;
                let start = self.records.len();
                self.seal(APPLICATION_DATA, content);
                let record = &mut self.records[start..];
                record[usize::from(at) % record.len()] ^= bits.max(1);
            }
            Step::Forged(bytes) => {
                // These take the place of a record. If there are none, it has been dropped.
                self.is_tampered_with = true;
                self.key.seal(0.into(), &mut BytesMut::new(), |_| {});
                self.records.put_slice(bytes);
            }
        }
    }
}

fuzz_target!(|input: (bool, u16, u16, Vec<Step<'_>>)| {
    let (is_old, arriving_bytes, taken_bytes, steps) = input;
    let version = if is_old { Version::Tls12 } else { Version::Tls13 };
    let mut sent = Sent {
        version,
        key: TrafficKey::new(version, secrets(version, 0)).unwrap(),
        generation: Generation(0),
        records: BytesMut::new(),
        data: Vec::new(),
        is_tampered_with: false,
        certain_bytes: None,
    };
    steps.into_iter().take(64).for_each(|step| sent.take(step));

    let both = ExtractedSecrets { tx: secrets(version, 0), rx: secrets(version, 0) };
    let mut session = Session::new(version, both, Box::new(Generation(0))).unwrap().receiving;
    let (mut records, mut read) = (BytesMut::new(), Vec::new());
    for arrived in sent.records.chunks(usize::from(arriving_bytes) + 1) {
        records.put_slice(arrived);
        while session.can_go_on(&records) {
            let mut room = BytesMut::with_capacity(usize::from(taken_bytes) + 1);
            session.decrypt(&mut records, &mut room);
            read.extend_from_slice(&room);
        }
        assert!(session.end().is_some() || records.len() < MAX_RECORD_BYTES);
    }
    assert!(sent.data.starts_with(&read));
    assert!(read.len() >= sent.certain_bytes.unwrap_or(sent.data.len()));
});
