//! A snapshot that has been taken, and its readers. Every read is checked.

use std::cell::Cell;
use std::ops::Range;
use std::rc::Rc;
use std::time::Duration;

use futures::{StreamExt, stream};
use weir_host::Host;
use weir_nbd::{Client, ClientError};

use crate::check::cut::Cut;
use crate::guest::{registers, requests};
use crate::history::Value;
use crate::{Machine, Volume};

const READS_AT_ONCE: usize = 4;
/// A reader tries another gateway after this long without an answer.
const REQUEST_TIMEOUT: Duration = Duration::from_secs(5);
const BETWEEN_TRIES: Duration = Duration::from_millis(100);

pub struct Snapshot {
    /// The full name, which is `VOLUME@NAME`.
    pub name: String,
    pub volume: Rc<Volume>,
    pub(super) cut: Rc<Cut>,
    pub(super) member: usize,
    /// From now on readers may be refused or fail. What they do read must still be right.
    pub(super) is_being_deleted: Cell<bool>,
}

impl Snapshot {
    /// Reads over one connection until that is lost or too slow, and returns the blocks that are left.
    pub(super) async fn read(&self, host: &Host, gateway: usize, mut blocks: Range<u32>) -> Range<u32> {
        let address = Machine::Gateway(gateway).nbd_address();
        let opened = host.timeout(REQUEST_TIMEOUT, Client::connect(host, &address, &self.name)).await;
        let Some(client) = opened.ok().and_then(|opened| self.tolerate_expected_error(gateway, opened))
        else {
            return blocks;
        };
        assert!(client.export().is_read_only, "{} is offered for writing", self.name);
        let read = |blocks: Range<u32>| {
            let registers = registers::of_blocks(blocks.clone());
            let answer = client.read(registers::offset_of(registers.start), registers::bytes_in(&registers));
            async move { (blocks.end, registers, answer.await) }
        };
        let mut answers = stream::iter(requests(blocks.clone())).map(read).buffered(READS_AT_ONCE);
        while let Ok(Some((end, registers, answer))) = host.timeout(REQUEST_TIMEOUT, answers.next()).await {
            let Some(data) = self.tolerate_expected_error(gateway, answer) else { break };
            self.cut.observe(self.member, registers, &data);
            blocks.start = end;
        }
        blocks
    }

    /// Reads all of it, through these gateways in turn, for as long as it takes.
    pub(super) async fn read_all(&self, host: &Host, gateways: impl Iterator<Item = usize> + Clone) {
        let mut unread = 0..self.volume.blocks;
        for gateway in gateways.cycle() {
            unread = self.read(host, gateway, unread).await;
            if unread.is_empty() {
                return;
            }
            host.sleep(BETWEEN_TRIES).await;
        }
    }

    /// Reads all of it first, unless that has been done.
    pub(super) async fn content(&self, host: &Host, gateways: usize) -> Vec<Value> {
        if self.cut.content(self.member).is_none() {
            let first = host.random() as usize % gateways;
            self.read_all(host, (first..gateways).chain(0..first)).await;
        }
        self.cut.content(self.member).expect("all of it has been read")
    }

    /// Asks which blocks have changed since `base`, and panics if one is left out. Returns whether there was an answer.
    pub(super) async fn compare_with(
        &self,
        base: &Snapshot,
        host: &Host,
        gateway: usize,
        gateways: usize,
    ) -> bool {
        let address = Machine::Gateway(gateway).nbd_address();
        let bitmap = base.name.strip_prefix(&format!("{}@", self.volume.name)).unwrap_or(&base.name);
        let answer =
            host.timeout(REQUEST_TIMEOUT, Client::changed_ranges(host, &address, &self.name, bitmap)).await;
        let Some(changed) = answer.ok().and_then(|answer| self.tolerate_expected_error(gateway, answer))
        else {
            return false;
        };
        let (old, new) = (base.content(host, gateways).await, self.content(host, gateways).await);
        for (register, (old, new)) in (0..).zip(old.into_iter().zip(new)).filter(|(_, (old, new))| old != new)
        {
            let (start, end) = (registers::offset_of(register), registers::offset_of(register + 1));
            assert!(
                changed.iter().any(|range| range.start <= start && end <= range.end),
                "bytes {start}..{end} hold {old:?} in {} and {new:?} in {}, and are not among {changed:?}",
                base.name,
                self.name
            );
        }
        true
    }

    /// Returns None for a failure that a reader must expect, or that is to be judged later. It panics at any other.
    fn tolerate_expected_error<T>(&self, gateway: usize, answer: Result<T, ClientError>) -> Option<T> {
        match answer {
            Ok(answer) => Some(answer),
            Err(ClientError::Disconnected(_)) => None,
            Err(ClientError::Refused(_) | ClientError::Failed { .. }) if self.is_being_deleted.get() => None,
            Err(error) => {
                self.volume.timeline.note_failure(
                    &error,
                    &self.name,
                    self.volume.policy.copies(),
                    format!("g{gateway} would not read {}: {error}", self.name),
                );
                None
            }
        }
    }
}
