//! Finds the disks that the node may use, and opens a store on them.
//!
//! A blank disk may be new, or lie beneath a mount that is late, and nothing on the machine tells which. So unless the
//! labels leave only one choice, the node asks the controller, and formats nothing without its word.

use std::cell::RefCell;
use std::collections::BTreeSet;
use std::io;
use std::rc::Rc;
use std::time::Duration;

use weir_core::DiskId;
use weir_core::compat::Gate;
use weir_device::{Device, Tier};
use weir_host::Host;
use weir_wire::Controllers;
use weir_wire::control::HEARTBEAT_INTERVAL;
use weir_wire::control::rejoin::{CannotRejoin, RecordedDisks, WhichDisks};

use crate::disks::Disks;
use crate::format::{DeviceId, Label};
use crate::store::{DiskError, Flags, Founding, Opening, Store, Straggler, read_label};
use crate::{Config, StartError};

/// The paths are looked at again if no controller has answered for this long.
const ANSWERED_WITHIN: Duration = Duration::from_secs(2);
const OPEN_PAUSE: Duration = Duration::from_secs(1);

pub struct Search {
    host: Host,
    config: Config,
    flags: Flags,
    /// The identity that blank disks would get.
    fresh: DiskId,
    /// What the controller has last said.
    recorded: Option<RecordedDisks>,
    /// The devices that have been tried since then. They had no list of members, or the controller turned them away.
    tried: BTreeSet<DeviceId>,
    has_warned: bool,
    /// What the next try does about a slow spindle.
    straggler: Straggler,
    unneeded: Option<Unneeded>,
    /// Why no controller has answered, if so.
    pub last_error: Rc<RefCell<Option<String>>>,
}

/// Disks that have joined an erased store and have never been used, or that a retired node has had.
#[derive(Clone, Copy)]
pub struct Unneeded {
    pub identity: DiskId,
    /// They then count as blank. Otherwise only an operator has them overwritten.
    pub are_empty: bool,
}

/// What the paths lead to.
#[derive(Default)]
struct Found {
    devices: Vec<Device>,
    /// The labels at the paths that the flags name.
    labels: Vec<Label>,
    /// Those at the other paths on record that have the recorded identity. Any other device there is closed again.
    unnamed: Vec<Label>,
    /// The identity and the [opening](Device::opening) of each device whose label has another tier than its path.
    in_other_tier: Vec<(DiskId, u64)>,
    unopened: Vec<(String, io::Error)>,
}

impl Found {
    fn devices_of(&self, node: DiskId) -> BTreeSet<DeviceId> {
        self.labels
            .iter()
            .chain(&self.unnamed)
            .filter(|label| label.node == node)
            .map(|label| label.device)
            .collect()
    }

    /// Those that were at a path of the other tier come last, so that a copy does not take the place of its original.
    async fn into_devices(self, disks: &Disks, node: DiskId) -> Vec<Device> {
        let is_misplaced = |device: &Device| self.in_other_tier.contains(&(node, device.opening()));
        let (misplaced, mut devices): (Vec<_>, Vec<_>) = self.devices.into_iter().partition(is_misplaced);
        for device in misplaced {
            devices.extend(disks.in_its_tier(device, node).await.ok());
        }
        devices
    }

    fn only_identity(&self) -> Option<DiskId> {
        let first = self.labels.first()?.node;
        self.labels.iter().all(|label| label.node == first).then_some(first)
    }

    /// Returns the identity that all spindles have, if some flash has another.
    fn identity_of_spindles_alone(&self) -> Option<DiskId> {
        let mut spindles = self.labels.iter().filter(|label| label.tier == Tier::Slow);
        let first = spindles.next()?.node;
        (spindles.all(|label| label.node == first) && self.only_identity().is_none()).then_some(first)
    }

    /// A new node starts only with all the disks that its flags name.
    fn check_is_complete(&self) -> Result<(), StartError> {
        match self.unopened.first() {
            None => Ok(()),
            Some((path, why)) if self.devices.is_empty() => {
                Err(StartError::Config(format!("cannot open {path}: {why}")))
            }
            Some((path, why)) => {
                Err(DiskError::Incomplete { path: path.clone(), why: why.to_string() }.into())
            }
        }
    }
}

impl Search {
    pub fn new(host: &Host, config: &Config) -> Self {
        let (fresh, tried) = (DiskId(host.random()), BTreeSet::new());
        Self {
            host: host.clone(),
            config: config.clone(),
            flags: Flags::of(&config.disks),
            fresh,
            recorded: None,
            tried,
            has_warned: false,
            straggler: Straggler::LeaveBehind,
            unneeded: None,
            last_error: Rc::default(),
        }
    }

    /// Lets these disks be formatted again, once the node has leave to rejoin.
    pub fn note_unneeded(&mut self, unneeded: Option<Unneeded>) {
        if unneeded.is_some() {
            self.fresh = DiskId(self.host.random());
        }
        self.unneeded = unneeded;
    }

    /// Returns once there is a store to offer the controller, however long that takes. Call it again if that one is turned away.
    pub async fn next_store(&mut self, disks: &Disks) -> Result<Rc<Store>, StartError> {
        let controllers = Controllers::new(&self.host, &self.config.controllers);
        loop {
            let straggler = std::mem::replace(&mut self.straggler, Straggler::Await);
            let found = self.look(disks, straggler).await;
            let chosen = self.choose(&controllers, &found).await?;
            self.last_error.replace(controllers.last_error());
            let Some((node, founding)) = chosen else { continue };
            found.unopened.iter().for_each(|(path, why)| tracing::error!("cannot open {path}: {why}"));
            self.tried = found.devices_of(node);
            // A node that is let rejoin may have nothing to begin on until a late disk has come.
            let awaits_a_disk = founding == Founding::WithAny && !found.unopened.is_empty();
            let devices = found.into_devices(disks, node).await;
            match self.open(disks, devices, node, founding, straggler).await {
                Ok(store) => return Ok(store),
                Err(DiskError::NoList) => {}
                Err(error) if error.is_transient() || awaits_a_disk => {
                    tracing::error!(%error, "cannot open the store yet");
                    self.tried.clear();
                    self.host.sleep(OPEN_PAUSE).await;
                }
                Err(error) if founding == Founding::WithAny => self.give_leave_back(node, &error).await,
                Err(error) => return Err(error.into()),
            }
        }
    }

    async fn give_leave_back(&self, found: DiskId, error: &DiskError) {
        tracing::error!(%error, "cannot rejoin");
        if let Some(leave) = self.recorded.as_ref().and_then(|it| it.leave) {
            let (name, why) = (self.config.name.clone(), error.to_string());
            let call = CannotRejoin { gate: Gate::early(), name, found, leave, why };
            // If it is lost, the leave is tried again.
            let _ =
                Controllers::new(&self.host, &self.config.controllers).try_each(&call, ANSWERED_WITHIN).await;
        }
        self.host.sleep(OPEN_PAUSE).await;
    }

    async fn look(&self, disks: &Disks, straggler: Straggler) -> Found {
        // Only commands can have left a node with no disk that its flags name.
        let recorded = self.recorded.as_ref().filter(|it| it.list_changes > Some(0));
        let (devices, unopened) = disks.open_all(recorded.map_or(&[], |it| &it.paths)).await;
        let labels = straggler.read_all(&self.host, devices.iter().map(|it| (it, read_label(it)))).await;
        let mut found = Found { unopened, ..Found::default() };
        for (device, label) in devices.into_iter().zip(labels.into_iter().map(Result::unwrap_or_default)) {
            let misplaced = label.filter(|label| label.tier != device.config().tier);
            found.in_other_tier.extend(misplaced.map(|label| (label.node, device.opening())));
            if self.flags.name(&device.config().path) {
                found.labels.extend(label);
                found.devices.push(device);
            } else if label.map(|it| it.node) == recorded.map(|it| it.identity) {
                found.unnamed.extend(label);
                found.devices.push(device);
            }
        }
        found
    }

    /// Returns which disks to open, or None if the paths should be looked at again.
    async fn choose(
        &mut self,
        controllers: &Controllers,
        found: &Found,
    ) -> Result<Option<(DiskId, Founding)>, StartError> {
        // A store that has gone back may name former disks, and its recovery may need the copy on those that have turned up.
        let mut own = self.recorded.as_ref().map(|it| it.identity).into_iter().chain(found.only_identity());
        if let Some(own) = own.find(|&own| !found.devices_of(own).is_subset(&self.tried)) {
            return Ok(Some((own, Founding::Never)));
        }
        // Spare flash holds nothing, and must not lend its identity to blank spindles.
        let spindle = found.labels.iter().find(|label| label.tier == Tier::Slow);
        let other = spindle.map_or(self.fresh, |label| label.node);
        let unneeded = self.unneeded.map(|it| it.identity);
        let applicant = if Some(other) == unneeded { self.fresh } else { other };
        let (name, address) = (self.config.name.clone(), self.config.advertise.clone());
        let question = WhichDisks { gate: Gate::early(), name, address, found: applicant };
        let Ok(recorded) = self.host.timeout(ANSWERED_WITHIN, controllers.call(&question)).await else {
            // The store that turned them away may have been lost since, and its recovery may wait for their copy.
            if found.only_identity() != unneeded {
                self.tried.clear();
            }
            // So may it for a node whose flash is from before it rejoined. A controller can still turn the spindles away.
            let own = found.identity_of_spindles_alone().filter(|&it| Some(it) != unneeded);
            return Ok(own.map(|it| (it, Founding::Never)));
        };
        match recorded {
            None => return found.check_is_complete().map(|()| Some((other, Founding::WithAll))),
            Some(_) if recorded != self.recorded => {
                self.recorded = recorded;
                if self.recorded.as_ref().is_some_and(|it| it.leave.is_none()) {
                    self.tried.clear();
                }
            }
            Some(RecordedDisks { leave: Some(_), .. }) => return Ok(Some((applicant, Founding::WithAny))),
            Some(_) => {
                if !std::mem::replace(&mut self.has_warned, true) {
                    let name = &self.config.name;
                    tracing::warn!(
                        "waiting for this node's disks: if they are gone, give `weir node rejoin {name}`"
                    );
                }
                self.host.sleep(HEARTBEAT_INTERVAL).await
            }
        }
        Ok(None)
    }

    async fn open(
        &self,
        disks: &Disks,
        mut devices: Vec<Device>,
        node: DiskId,
        founding: Founding,
        straggler: Straggler,
    ) -> Result<Rc<Store>, DiskError> {
        let leave = self.recorded.as_ref().and_then(|it| it.leave);
        let may_overwrite = leave.is_some_and(|it| it.overwrite);
        let format_foreign = self.config.format_foreign || may_overwrite;
        let opening = Opening {
            node,
            founding,
            format_foreign,
            unused: self.unneeded.filter(|it| it.are_empty || may_overwrite).map(|it| it.identity),
            has_old_journal: false,
            flags: self.flags.clone(),
            withdrawn: None,
            straggler,
        };
        devices.retain(|device| founding == Founding::Never || self.flags.name(&device.config().path));
        let mut store = Store::open(&self.host, devices, &opening).await?;
        // This comes before the controller hears of the node, or it would begin to rebuild what is on the missing disks.
        disks.look_for_missing(&store).await;
        while store.is_stopped() {
            store = self.reopen(&store).await?;
            disks.look_for_missing(&store).await;
        }
        let replaced =
            self.recorded.as_ref().filter(|it| founding == Founding::WithAny && it.identity == node);
        if let Some(changes) = replaced.and_then(|it| it.list_changes)
            && let Err(error) = store.supersede_list(changes).await
        {
            tracing::error!(%error, "the node may need to rejoin again at its next start");
        }
        Ok(store)
    }

    /// Opens another store in the place of one that has stopped, on the same devices and on those that have turned up.
    /// It tries again for as long as they cannot be read.
    pub async fn reopen(&self, stopped: &Store) -> Result<Rc<Store>, DiskError> {
        stopped.end_writes().await;
        let devices: Vec<_> = stopped.disk_infos().into_iter().filter_map(|disk| disk.device).collect();
        let opening = Opening {
            node: stopped.disk,
            founding: Founding::Never,
            unused: None,
            format_foreign: self.config.format_foreign,
            has_old_journal: stopped.has_old_journal(),
            flags: self.flags.clone(),
            withdrawn: Some(stopped.withdrawn()),
            straggler: Straggler::Await,
        };
        loop {
            match Store::open(&self.host, devices.clone(), &opening).await {
                Err(error) if error.is_transient() => tracing::error!(%error, "cannot open the store yet"),
                outcome => return outcome.inspect(|next| next.inherit_metadata_versions(stopped)),
            }
            self.host.sleep(OPEN_PAUSE).await;
            for device in &devices {
                let _ = self.host.timeout(OPEN_PAUSE, device.retry()).await;
            }
        }
    }
}
