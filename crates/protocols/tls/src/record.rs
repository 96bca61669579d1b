//! The record protection of TLS 1.3 (RFC 8446, section 5) and 1.2 (RFC 7905), under keys that rustls has agreed on.
//!
//! Each interface that rustls has for records allocates and copies every byte two or three times, which costs several
//! times what the cipher does. So it hands over its keys after the handshake, as it would to a kernel, and records are
//! sealed and opened here. `journal/security.md` has the figures.
//!
//! ```text
//! 1.3  | 23   | 3 | 3 | length of the rest (16 bits) | encrypted: content, its type, any zeros | tag (16 bytes) |
//! 1.2  | type | 3 | 3 | length of the rest (16 bits) | encrypted: content                      | tag (16 bytes) |
//! ```

use aws_lc_rs::aead::{self, NONCE_LEN};
use bytes::{BufMut, BytesMut};
use rustls::{ConnectionTrafficSecrets, ContentType, Error, InvalidMessage};

use crate::aead::{AeadKey, Library, TAG_BYTES};

pub const HEADER_BYTES: usize = 5;
pub const MAX_CONTENT_BYTES: usize = 1 << 14;
const MAX_BODY_BYTES: usize = MAX_CONTENT_BYTES + 256;
pub const MAX_RECORD_BYTES: usize = HEADER_BYTES + MAX_BODY_BYTES;
/// In TLS 1.3, every protected record is labelled as application data of TLS 1.2.
const HEADER_START: [u8; 3] = [23, 3, 3];

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Version {
    /// It cannot change its keys. So it is spoken only with ChaCha20-Poly1305, which one key serves for ever.
    Tls12,
    Tls13,
}

/// Returns the size of the record at the front of `records`, header included, once its header has arrived.
pub fn announced_bytes(records: &[u8]) -> Option<usize> {
    let &[.., high, low] = records.first_chunk::<HEADER_BYTES>()?;
    Some(HEADER_BYTES + usize::from(u16::from_be_bytes([high, low])))
}

/// A record that has been decrypted. Its content follows its header.
#[derive(Debug, PartialEq)]
pub struct Opened {
    pub kind: ContentType,
    pub content_bytes: usize,
    /// Whether the content is data, and has been appended to the reader's buffer instead.
    pub is_moved: bool,
    /// What is left of the record behind the content.
    pub trailer_bytes: usize,
}

/// Protects the records of one direction. No nonce is used twice, because only this type counts them.
pub struct TrafficKey {
    version: Version,
    key: AeadKey,
    iv: [u8; NONCE_LEN],
    sequence: u64,
}

impl TrafficKey {
    pub fn new(
        version: Version,
        (sequence, secrets): (u64, ConnectionTrafficSecrets),
    ) -> Result<Self, Error> {
        let (algorithm, key, iv) = match (secrets, version) {
            (ConnectionTrafficSecrets::Aes128Gcm { key, iv }, Version::Tls13) => {
                (&aead::AES_128_GCM, key, iv)
            }
            (ConnectionTrafficSecrets::Aes256Gcm { key, iv }, Version::Tls13) => {
                (&aead::AES_256_GCM, key, iv)
            }
            (ConnectionTrafficSecrets::Chacha20Poly1305 { key, iv }, _) => {
                (&aead::CHACHA20_POLY1305, key, iv)
            }
            _ => return Err(unsupported()),
        };
        Self::from_parts(version, algorithm, key.as_ref(), iv.as_ref(), sequence)
    }

    pub(crate) fn from_parts(
        version: Version,
        algorithm: &'static aead::Algorithm,
        key: &[u8],
        iv: &[u8],
        sequence: u64,
    ) -> Result<Self, Error> {
        let key = AeadKey::new(algorithm, key, Library::quickest()).ok_or_else(unsupported)?;
        Ok(Self { version, key, iv: iv.try_into().map_err(|_| unsupported())?, sequence })
    }

    pub fn records(&self) -> u64 {
        self.sequence
    }

    /// Adds a record to `out`, whose content is what `write` appends.
    pub fn seal(&mut self, kind: ContentType, out: &mut BytesMut, write: impl FnOnce(&mut BytesMut)) {
        let start = out.len();
        out.put_bytes(0, HEADER_BYTES);
        write(out);
        assert!(
            out.len() - start - HEADER_BYTES <= MAX_CONTENT_BYTES,
            "the content does not fit in a record"
        );
        out[start..][..3].copy_from_slice(&HEADER_START);
        match self.version {
            Version::Tls12 => out[start] = kind.into(),
            Version::Tls13 => out.put_u8(kind.into()),
        }
        let (header, inner) = out[start..].split_at_mut(HEADER_BYTES);
        header[3..].copy_from_slice(&((inner.len() + TAG_BYTES) as u16).to_be_bytes());
        let mut room = [0; 13];
        let (associated, nonce) = (self.associated_data(header, inner.len(), &mut room), self.next_nonce());
        let tag = self.key.seal(nonce, associated, inner);
        out.put_slice(&tag);
    }

    /// Returns the size of the record at the front of `records`, if all of it has arrived. A bad header is an error at once.
    pub fn whole_record_bytes(&self, records: &[u8]) -> Result<Option<usize>, Error> {
        match announced_bytes(records) {
            Some(_) if self.version == Version::Tls13 && records[0] != HEADER_START[0] => {
                Err(InvalidMessage::InvalidContentType.into())
            }
            Some(bytes) if bytes > MAX_RECORD_BYTES => Err(Error::PeerSentOversizedRecord),
            announced => Ok(announced.filter(|&bytes| bytes <= records.len())),
        }
    }

    /// Decrypts the record at the front of `records`, if all of it has arrived. Any error must end the connection.
    /// If it is data, it may go straight to the spare capacity of `into`.
    pub fn open(&mut self, records: &mut [u8], into: &mut BytesMut) -> Result<Option<Opened>, Error> {
        let Some(record_bytes) = self.whole_record_bytes(records)? else { return Ok(None) };
        let ((header, body), mut room) = (records[..record_bytes].split_at_mut(HEADER_BYTES), [0; 13]);
        let (inner_bytes, before) = (body.len().saturating_sub(TAG_BYTES), into.len());
        let (associated, nonce) = (self.associated_data(header, inner_bytes, &mut room), self.next_nonce());
        let is_moved = self.key.open(nonce, associated, body, into).ok_or(Error::DecryptError)?;
        let content = self.content_of(header, if is_moved { &into[before..] } else { &body[..inner_bytes] });
        let (kind, content_bytes) = content.inspect_err(|_| into.truncate(before))?;
        let stays = is_moved && kind == ContentType::ApplicationData && content_bytes > 0;
        if is_moved && !stays {
            body[..content_bytes].copy_from_slice(&into[before..][..content_bytes]);
        }
        into.truncate(before + if stays { content_bytes } else { 0 });
        let trailer_bytes = record_bytes - HEADER_BYTES - content_bytes;
        Ok(Some(Opened { kind, content_bytes, is_moved: stays, trailer_bytes }))
    }

    /// Returns the type and the length of the content of a record that has been decrypted to `inner`.
    fn content_of(&self, header: &[u8], inner: &[u8]) -> Result<(ContentType, usize), Error> {
        if inner.len() > MAX_CONTENT_BYTES + usize::from(self.version == Version::Tls13) {
            return Err(Error::PeerSentOversizedRecord);
        }
        if self.version == Version::Tls12 {
            return Ok((header[0].into(), inner.len()));
        }
        let end = inner.iter().rposition(|&byte| byte != 0).ok_or(InvalidMessage::InvalidContentType)?;
        Ok((inner[end].into(), end))
    }

    /// Returns what the next record's tag covers besides the `inner_bytes` that are encrypted.
    fn associated_data<'a>(&self, header: &'a [u8], inner_bytes: usize, room: &'a mut [u8; 13]) -> &'a [u8] {
        if self.version == Version::Tls13 {
            return header;
        }
        room[..8].copy_from_slice(&self.sequence.to_be_bytes());
        room[8..11].copy_from_slice(&header[..3]);
        room[11..].copy_from_slice(&(inner_bytes as u16).to_be_bytes());
        room
    }

    fn next_nonce(&mut self) -> [u8; NONCE_LEN] {
        let mut nonce = self.iv;
        nonce.iter_mut().rev().zip(self.sequence.to_le_bytes()).for_each(|(byte, count)| *byte ^= count);
        self.sequence = self.sequence.checked_add(1).expect("2^64 records would take centuries");
        nonce
    }
}

fn unsupported() -> Error {
    Error::General("the cipher is not supported".into())
}

#[cfg(test)]
mod tests {
    use super::*;

    fn key() -> TrafficKey {
        let secrets = ConnectionTrafficSecrets::Aes256Gcm { key: [7; 32].into(), iv: [9; 12].into() };
        TrafficKey::new(Version::Tls13, (0, secrets)).unwrap()
    }

    fn sealed(contents: &[&[u8]]) -> BytesMut {
        let (mut key, mut records) = (key(), BytesMut::new());
        for content in contents {
            key.seal(ContentType::ApplicationData, &mut records, |out| out.put_slice(content));
        }
        records
    }

    #[test]
    fn a_record_opens_once_it_is_whole_and_keeps_zeros_at_the_end_of_its_content() {
        let (mut record, mut key) = (sealed(&[b"ab\0\0"]), key());
        (0..record.len())
            .for_each(|bytes| assert_eq!(key.open(&mut record[..bytes], &mut BytesMut::new()), Ok(None)));
        let opened = Opened {
            kind: ContentType::ApplicationData,
            content_bytes: 4,
            is_moved: false,
            trailer_bytes: 17,
        };
        assert_eq!(key.open(&mut record, &mut BytesMut::new()), Ok(Some(opened)));
        assert_eq!(&record[HEADER_BYTES..][..4], b"ab\0\0");
    }

    #[test]
    fn no_record_opens_that_has_been_changed_replayed_or_moved() {
        let records = sealed(&[b"same", b"same"]);
        let (first, second) = records.split_at(records.len() / 2);
        for bit in 0..8 * first.len() {
            let mut changed = records.clone();
            changed[bit / 8] ^= 1 << (bit % 8);
            assert!(!matches!(key().open(&mut changed, &mut BytesMut::new()), Ok(Some(_))), "bit {bit}");
        }
        assert_eq!(key().open(&mut second.to_vec(), &mut BytesMut::new()), Err(Error::DecryptError));
        let mut key = key();
        assert!(key.open(&mut first.to_vec(), &mut BytesMut::new()).is_ok());
        assert_eq!(key.open(&mut first.to_vec(), &mut BytesMut::new()), Err(Error::DecryptError));
    }

    #[test]
    fn only_data_reaches_the_readers_buffer_however_a_record_is_padded() {
        for (bytes, zeros) in
            [0, 1, 1000, MAX_CONTENT_BYTES - 2].into_iter().flat_map(|it| [0, 1].map(|zeros| (it, zeros)))
        {
            for kind in [ContentType::ApplicationData, ContentType::Alert] {
                let (content, mut record, mut into) =
                    (vec![23; bytes], BytesMut::new(), BytesMut::with_capacity(20_000));
                let padded = [&content[..], &[kind.into()], &vec![0; zeros]].concat();
                key().seal(0.into(), &mut record, |out| out.put_slice(&padded));
                let opened = key().open(&mut record, &mut into).unwrap().unwrap();
                assert_eq!((opened.kind, opened.content_bytes), (kind, bytes));
                assert!(if opened.is_moved { kind == ContentType::ApplicationData } else { into.is_empty() });
                assert_eq!(
                    if opened.is_moved { &into[..] } else { &record[HEADER_BYTES..][..bytes] },
                    content
                );
            }
        }
    }

    #[test]
    fn a_record_that_is_too_short_or_too_long_is_refused() {
        assert_eq!(key().open(&mut [23, 3, 3, 0, 0], &mut BytesMut::new()), Err(Error::DecryptError));
        assert_eq!(
            key().open(&mut [23, 3, 3, 0xff, 0xff], &mut BytesMut::new()),
            Err(Error::PeerSentOversizedRecord)
        );
    }
}
