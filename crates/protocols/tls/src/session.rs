//! A session after its handshake: data, alerts and changes of key, in both directions. Nothing here does I/O.

use std::io::IoSlice;
use std::sync::atomic::{AtomicBool, Ordering};
use std::sync::{Arc, Mutex, MutexGuard};

use bytes::{Buf, BufMut, BytesMut};
use rustls::kernel::KernelConnection;
use rustls::{AlertDescription, ContentType, Error, ExtractedSecrets, InvalidMessage};
use weir_core::prefetch;

use crate::record::{HEADER_BYTES, MAX_CONTENT_BYTES, Opened, TrafficKey, Version};

/// These are the two whole `KeyUpdate` messages. The second asks the peer to change its key too.
const KEY_UPDATE: [u8; 5] = [24, 0, 0, 1, 0];
const KEY_UPDATE_WITH_REQUEST: [u8; 5] = [24, 0, 0, 1, 1];
/// The type of a `NewSessionTicket` message. Sessions are never resumed, so tickets are dropped.
const NEW_SESSION_TICKET: u8 = 4;
/// A record without data may cost a derivation of keys. So a peer may send only a few, and earns one more with each
/// 4 KiB of data.
const MESSAGE_COST_BYTES: usize = 4 << 10;
const MAX_CREDIT_BYTES: usize = 32 * MESSAGE_COST_BYTES;
const WARNING: u8 = 1;
const FATAL: u8 = 2;

/// The secrets from which the next key of each direction is derived.
pub trait KeySchedule: Send {
    /// Returns after how many records the sending key is changed, although the peer has not asked for that.
    fn records_per_key(&self) -> u64;
    fn next_sending_key(&mut self) -> Result<TrafficKey, Error>;
    fn next_receiving_key(&mut self) -> Result<TrafficKey, Error>;
}

impl<Side: Send> KeySchedule for KernelConnection<Side> {
    /// AES-GCM keeps a margin of 2^-57 for 2^24.5 records (RFC 8446, section 5.5), and the other ciphers for longer.
    fn records_per_key(&self) -> u64 {
        1 << 23
    }

    fn next_sending_key(&mut self) -> Result<TrafficKey, Error> {
        TrafficKey::new(Version::Tls13, self.update_tx_secret()?)
    }

    fn next_receiving_key(&mut self) -> Result<TrafficKey, Error> {
        TrafficKey::new(Version::Tls13, self.update_rx_secret()?)
    }
}

/// The two directions. Each can move to another thread by itself, and neither can be copied.
pub struct Session {
    pub sending: Sending,
    pub receiving: Receiving,
}

/// What the directions share in TLS 1.3. TLS 1.2 never changes its keys.
struct KeyUpdates {
    schedule: Mutex<Box<dyn KeySchedule>>,
    records_per_key: u64,
    is_requested: AtomicBool,
}

impl KeyUpdates {
    fn schedule(&self) -> MutexGuard<'_, Box<dyn KeySchedule>> {
        self.schedule.lock().expect("nothing that holds the lock panics")
    }
}

pub struct Sending {
    key: TrafficKey,
    updates: Option<Arc<KeyUpdates>>,
}

pub struct Receiving {
    key: TrafficKey,
    updates: Option<Arc<KeyUpdates>>,
    credit_bytes: usize,
    /// The records begin with this much data that has been decrypted, and then with the trailer of its record.
    data_bytes: usize,
    trailer_bytes: usize,
    /// Once the peer has closed the session or broken it, nothing more is decrypted.
    end: Option<Result<(), Error>>,
}

impl Session {
    pub fn new(
        version: Version,
        secrets: ExtractedSecrets,
        schedule: Box<dyn KeySchedule>,
    ) -> Result<Self, Error> {
        let (sending, receiving) =
            (TrafficKey::new(version, secrets.tx)?, TrafficKey::new(version, secrets.rx)?);
        Ok(Self::with_keys(version, sending, receiving, schedule))
    }

    pub(crate) fn with_keys(
        version: Version,
        sending: TrafficKey,
        receiving: TrafficKey,
        schedule: Box<dyn KeySchedule>,
    ) -> Self {
        let updates = (version == Version::Tls13).then(|| {
            Arc::new(KeyUpdates {
                records_per_key: schedule.records_per_key(),
                schedule: schedule.into(),
                is_requested: false.into(),
            })
        });
        Self {
            sending: Sending { key: sending, updates: updates.clone() },
            receiving: Receiving {
                key: receiving,
                updates,
                credit_bytes: MAX_CREDIT_BYTES,
                data_bytes: 0,
                trailer_bytes: 0,
                end: None,
            },
        }
    }
}

impl Sending {
    /// Encrypts the first `most_bytes` of `parts` into `records`. Returns how many there were.
    pub fn encrypt(
        &mut self,
        parts: &[IoSlice<'_>],
        most_bytes: usize,
        records: &mut BytesMut,
    ) -> Result<usize, Error> {
        if let Some(updates) = &self.updates
            && (updates.is_requested.swap(false, Ordering::Relaxed)
                || self.key.records() >= updates.records_per_key)
        {
            self.key.seal(ContentType::Handshake, records, |out| out.put_slice(&KEY_UPDATE));
            self.key = updates.schedule().next_sending_key()?;
        }
        let all_bytes = parts.iter().map(|part| part.len()).sum::<usize>().min(most_bytes);
        let (mut parts, mut part) = (parts.iter(), &[][..]);
        for start in (0..all_bytes).step_by(MAX_CONTENT_BYTES) {
            self.key.seal(ContentType::ApplicationData, records, |out| {
                let end = out.len() + MAX_CONTENT_BYTES.min(all_bytes - start);
                while out.len() < end {
                    if part.is_empty() {
                        part = parts.next().expect("their bytes have been counted");
                    }
                    let (taken, rest) = part.split_at(part.len().min(end - out.len()));
                    out.put_slice(taken);
                    part = rest;
                }
                // The next record's content arrives while this one is being encrypted.
                let mut next_bytes =
                    (all_bytes - start).saturating_sub(MAX_CONTENT_BYTES).min(MAX_CONTENT_BYTES);
                let mut next_parts = std::iter::once(part).chain(parts.clone().map(|part| &part[..]));
                while next_bytes > 0
                    && let Some(next) = next_parts.next()
                {
                    prefetch(&next[..next.len().min(next_bytes)]);
                    next_bytes = next_bytes.saturating_sub(next.len());
                }
            });
        }
        Ok(all_bytes)
    }

    /// Adds the alert that ends the session. It is an error alert if the other direction's [`end`](Receiving::end) says
    /// that the peer has sent something wrong, and otherwise `close_notify`.
    pub fn send_close_alert(&mut self, end: Option<&Result<(), Error>>, records: &mut BytesMut) {
        let (level, description) = match end {
            Some(Err(Error::AlertReceived(_))) => return,
            Some(Err(Error::DecryptError)) => (FATAL, AlertDescription::BadRecordMac),
            Some(Err(Error::PeerSentOversizedRecord)) => (FATAL, AlertDescription::RecordOverflow),
            Some(Err(_)) => (FATAL, AlertDescription::UnexpectedMessage),
            Some(Ok(())) | None => (WARNING, AlertDescription::CloseNotify),
        };
        self.key.seal(ContentType::Alert, records, |out| out.put_slice(&[level, description.into()]));
    }
}

impl Receiving {
    /// Appends the data of whole `records` to `into`, as far as it fits the spare capacity, and drops that from them. If there is room
    /// left, more must arrive first, or the session has [ended](Self::end).
    pub fn decrypt(&mut self, records: &mut BytesMut, into: &mut BytesMut) {
        while into.len() < into.capacity() {
            if self.data_bytes > 0 {
                let fits = self.data_bytes.min(into.capacity() - into.len());
                into.extend_from_slice(&records[..fits]);
                self.data_bytes -= fits;
                records.advance(fits + if self.data_bytes == 0 { self.trailer_bytes } else { 0 });
            } else if self.end.is_some() {
                return;
            } else {
                match self.open_record(records, into) {
                    Ok(true) => {}
                    Ok(false) => return,
                    Err(error) => self.end = Some(Err(error)),
                }
            }
        }
    }

    /// Whether [`Self::decrypt`] has anything to work on.
    pub fn can_go_on(&self, records: &[u8]) -> bool {
        self.data_bytes > 0 || (self.end.is_none() && self.key.whole_record_bytes(records) != Ok(None))
    }

    pub fn end(&self) -> Option<&Result<(), Error>> {
        self.end.as_ref()
    }

    /// Decrypts the next record, and returns whether all of it had arrived.
    fn open_record(&mut self, records: &mut BytesMut, into: &mut BytesMut) -> Result<bool, Error> {
        if records.len() > MAX_CONTENT_BYTES {
            // The room arrives while the record is being decrypted.
            prefetch(into.spare_capacity_mut().get(..MAX_CONTENT_BYTES).unwrap_or_default());
        }
        let Some(Opened { kind, content_bytes, is_moved, trailer_bytes }) = self.key.open(records, into)?
        else {
            return Ok(false);
        };
        records.advance(HEADER_BYTES);
        if kind == ContentType::ApplicationData && content_bytes > 0 {
            match is_moved {
                true => records.advance(content_bytes + trailer_bytes),
                false => (self.data_bytes, self.trailer_bytes) = (content_bytes, trailer_bytes),
            }
            self.credit_bytes = (self.credit_bytes + content_bytes).min(MAX_CREDIT_BYTES);
        } else {
            self.take_message(kind, &records[..content_bytes])?;
            records.advance(content_bytes + trailer_bytes);
        }
        Ok(true)
    }

    /// Handles a record that is not data. A message that is spread over several records is refused. No library
    /// spreads the short ones that matter here.
    fn take_message(&mut self, kind: ContentType, content: &[u8]) -> Result<(), Error> {
        if kind != ContentType::Alert || content.get(1) == Some(&AlertDescription::UserCanceled.into()) {
            let credit_bytes = self.credit_bytes.checked_sub(MESSAGE_COST_BYTES);
            self.credit_bytes = credit_bytes.ok_or(Error::General("too many records without data".into()))?;
        }
        match (kind, content, &self.updates) {
            (ContentType::ApplicationData, [], _)
            | (ContentType::Handshake, [NEW_SESSION_TICKET, ..], Some(_)) => {}
            (ContentType::Handshake, _, Some(updates))
                if content == KEY_UPDATE || content == KEY_UPDATE_WITH_REQUEST =>
            {
                self.key = updates.schedule().next_receiving_key()?;
                updates.is_requested.fetch_or(content == KEY_UPDATE_WITH_REQUEST, Ordering::Relaxed);
            }
            (ContentType::Alert, &[_, description], _) => match description.into() {
                AlertDescription::CloseNotify => self.end = Some(Ok(())),
                AlertDescription::UserCanceled => {}
                complaint => return Err(Error::AlertReceived(complaint)),
            },
            _ => return Err(InvalidMessage::UnexpectedMessage("after the handshake").into()),
        }
        Ok(())
    }
}
