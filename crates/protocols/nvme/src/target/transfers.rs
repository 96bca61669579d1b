//! Asks for the data that did not come in a command's capsule, and gathers it.

use slab::Slab;

use super::{Io, Replies};
use crate::pdu::{Gathering, Portion};
use crate::{Pdu, Violation};

/// The commands of one queue whose data has been asked for. Each is kept with a `T`, such as the room for that data.
pub struct Transfers<T>(Slab<(Io, Gathering, T)>);

impl<T> Default for Transfers<T> {
    fn default() -> Self {
        Self(Slab::new())
    }
}

impl<T> Transfers<T> {
    /// The caller keeps this within the queue's entries.
    pub fn count(&self) -> usize {
        self.0.len()
    }

    pub fn kept(&self) -> impl Iterator<Item = &T> {
        self.0.iter().map(|(_, (.., kept))| kept)
    }

    /// Whether some command still lacks so much.
    pub fn expects(&self, bytes: usize) -> bool {
        self.0.iter().any(|(_, (_, gathering, _))| bytes <= gathering.missing_bytes() as usize)
    }

    pub fn open(&mut self, io: Io, bytes: u32, kept: T, replies: &Replies) {
        let command = io.command.id();
        let transfer = self.0.insert((io, Gathering::of(bytes), kept)) as u16;
        replies.ask_for(Portion { command, transfer, offset: 0, bytes });
    }

    /// Takes data from the host, and returns its command if that has all of it now.
    pub fn add(&mut self, pdu: Pdu) -> Result<Option<(Io, T)>, Violation> {
        let portion = Portion::of(&pdu);
        let open =
            self.0.get_mut(portion.transfer.into()).filter(|(io, ..)| io.command.id() == portion.command);
        let (io, gathering, _) = open.ok_or(Violation::DataOutOfRange)?;
        gathering.add(portion, pdu.data)?;
        io.is_intact &= pdu.is_intact;
        Ok((gathering.missing_bytes() == 0).then(|| {
            let (io, gathering, kept) = self.0.remove(portion.transfer.into());
            (Io { data: gathering.into_data(), is_fetched: true, ..io }, kept)
        }))
    }
}
