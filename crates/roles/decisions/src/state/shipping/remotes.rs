//! The other clusters that this one knows.

use weir_commands::copies::{Remote, RemoteReport};
use weir_commands::mirrors::{
    DescribeForMirror, Description, InquireAtRemote, MirrorId, TryRemote, check_group,
};
use weir_commands::shipments::{Found, Question};
use weir_wire::{AdminError, refusal};

use super::{ControllerState, Shipping};
use crate::records::Key;

const MAX_REMOTES: usize = 16;

impl Shipping {
    pub(super) fn remote(&self, name: &str) -> Result<&Remote, AdminError> {
        let unknown = || refusal!(NoSuchRemote, "there is no remote '{name}': see `weir remote list`");
        self.remotes.get(name).map(|(_, remote)| remote).ok_or_else(unknown)
    }
}

impl ControllerState {
    pub fn add_remote(&mut self, remote: Remote) -> Result<(), AdminError> {
        let gate = self.gate_of_shipping()?;
        remote.check()?;
        if self.shipping.remotes.len() >= MAX_REMOTES && !self.shipping.remotes.contains_key(&remote.name) {
            return Err(refusal!(LimitReached, "there are {MAX_REMOTES} remotes already"));
        }
        self.store_remote(gate, remote)
    }

    pub fn remove_remote(&mut self, name: &str) -> Result<(), AdminError> {
        self.gate_of_shipping()?;
        if let count @ 1.. = self.count_mirrors_with(name) {
            return Err(refusal!(
                RemoteInUse,
                "remote '{name}' is in use (mirrors: {count}): see `weir mirror list`"
            ));
        }
        self.shipping.removed_remotes.note(name);
        if let Some((shelf, _)) = self.shipping.remotes.remove(name) {
            self.clear_shelf(Key::Remote, shelf);
        }
        Ok(())
    }

    pub fn list_remotes(&self) -> Vec<RemoteReport> {
        self.shipping.remotes.values().map(|(_, it)| it.report()).collect()
    }

    pub fn try_remote(&mut self, call: &TryRemote) -> Result<Option<Description>, AdminError> {
        call.remote.check()?;
        let nothing = DescribeForMirror { gate: call.gate, mirror: MirrorId::default(), names: Vec::new() };
        self.describe_at(call.number, call.remote.clone(), nothing)
    }

    pub fn inquire_at_remote(&mut self, it: &InquireAtRemote) -> Result<Option<Description>, AdminError> {
        weir_commands::checks::check_names(&it.call.names).and(check_group(&it.call.names))?;
        self.describe_at(it.number, self.shipping.remote(&it.remote)?.clone(), it.call.clone())
    }

    fn describe_at(
        &mut self,
        number: u64,
        remote: Remote,
        call: DescribeForMirror,
    ) -> Result<Option<Description>, AdminError> {
        match self.ask_mover(number, Question::Volumes(remote, call))? {
            Some(Found::Volumes(description)) => Ok(Some(description)),
            _ => Ok(None),
        }
    }
}
