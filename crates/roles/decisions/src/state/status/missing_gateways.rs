//! The gateways that guests are attached at, and that serve nobody or that their hosts have not connected.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use weir_wire::types::uses::Access;
use weir_wire::types::writers::Attachment;
use weir_wire::{Subject, Warning, warning};

use super::warnings::{Names, list};
use crate::ownership::Volume;
use crate::state::ControllerState;

/// Beyond this many, the rest share one warning.
const MAX_NAMED_ALONE: usize = 8;
/// A host connects its paths one after another.
const PATHS_CONNECTED_WITHIN: Duration = Duration::from_secs(60);

/// The volumes that are attached at each gateway.
type VolumesAt<'a> = BTreeMap<&'a str, Vec<&'a str>>;

impl ControllerState {
    pub(super) fn missing_gateway_warnings(&self) -> Vec<Warning> {
        let now = self.cx.now;
        let leased = self.sessions.values().filter(|session| !session.lease.has_run_out(now));
        let leased = BTreeSet::from_iter(leased.map(|session| &session.record.name));
        // A gateway leaves a cell in which it has no clients, if the cluster has others.
        let had_clients = self.sessions.gateways_with_clients();
        let is_missing = |name: &String| {
            !leased.contains(name) && (!self.cx.config.has_directory || had_clients.contains(name))
        };
        let [mut waiting, mut exposed, mut migrating, mut unconnected] = <[VolumesAt; 4]>::default();
        for volume @ Volume { record, .. } in self.volumes.heads_by_name().map(|id| &self.volumes[id]) {
            let attachments = &record.writers.attachments;
            // Until the target writes, nothing tells at which end of a migration the guest runs.
            let has_end_in_use = || {
                let mut gateways = attachments.all().flat_map(|it| it.gateways());
                gateways.any(|name| leased.contains(name) && self.sessions.is_used_at(name, record.info.id))
            };
            for attachment in attachments.all() {
                for gateway in self.lacking_paths(volume, attachment).filter(|name| !is_missing(name)) {
                    unconnected.entry(gateway).or_default().push(&record.info.name);
                }
                for gateway in attachment.gateways().filter(|name| is_missing(name)) {
                    let has_another = attachment.gateways().any(|name| leased.contains(name));
                    let volumes = if has_another {
                        &mut exposed
                    } else if !attachments.successors.is_empty() && has_end_in_use() {
                        &mut migrating
                    } else {
                        &mut waiting
                    };
                    volumes.entry(gateway).or_default().push(&record.info.name);
                }
            }
        }
        let waiting = warn(waiting, |gateways, volumes| {
            warning!(
                GatewayMissing,
                "Gateway {gateways} is not running or has no lease, so the guests of {volumes} wait. Start it again, or \
                 move them with `weir volume attach --force`."
            )
        });
        let exposed = warn(exposed, |gateways, volumes| {
            warning!(
                SpareGatewayMissing,
                "Gateway {gateways} is not running or has no lease, so the guests of {volumes} depend on their other \
                 gateways. Start it again."
            )
        });
        let migrating = warn(migrating, |gateways, volumes| {
            warning!(
                MigrationGatewayMissing,
                "Gateway {gateways} is not running or has no lease, and is one end of a migration of {volumes}. The other \
                 end has a client. If the guest runs at the source, give `weir volume detach` with `--attachment` and the \
                 target's URI, and if it runs at the target, with `--complete-migration`."
            )
        });
        let unconnected = warn(unconnected, |gateways, volumes| {
            warning!(
                PathMissing,
                "The NVMe hosts of {volumes} have no path to gateway {gateways}, so they depend on their other gateways. Linux \
                 does not try again a path that has never worked. Connect it, or attach the disk again."
            )
        });
        [waiting, exposed, migrating, unconnected].concat()
    }

    /// Returns the attachment's gateways at which its NVMe host has no path, if it has one at another.
    fn lacking_paths<'a>(
        &'a self,
        volume: &Volume,
        attachment: &'a Attachment,
    ) -> impl Iterator<Item = &'a String> {
        let paths = self.sessions.uses_of(volume.record.info.id).filter(|it| {
            it.session.is_some()
                && it.user.access == Access::NvmePath
                && it.user.id.attachment == Some(attachment.id)
        });
        let connected = BTreeSet::from_iter(paths.map(|it| &it.gateway));
        let is_settled = volume.path_added_at.is_none_or(|at| self.cx.now - at > PATHS_CONNECTED_WITHIN);
        attachment
            .gateways()
            .filter(move |name| is_settled && !connected.is_empty() && !connected.contains(name))
    }
}

fn warn(volumes: VolumesAt, word: impl Fn(&Names, &Names) -> Warning) -> Vec<Warning> {
    let all = Vec::from_iter(volumes);
    let (alone, together) = all.split_at(all.len().min(MAX_NAMED_ALONE));
    let groups = alone.chunks(1).chain(Some(together).filter(|rest| !rest.is_empty()));
    let warn = |group: &[(&str, Vec<&str>)]| {
        let gateways = list(group.iter().map(|&(gateway, _)| gateway));
        let volumes = list(group.iter().flat_map(|(_, volumes)| volumes).copied());
        word(&gateways, &volumes).naming(Subject::Gateway, gateways.iter()).volumes(volumes.iter())
    };
    groups.map(warn).collect()
}
