//! Warnings about clients that tried to write while another had the right to, and about NVMe hosts that were turned away.

use std::collections::BTreeMap;
use std::time::Duration;

use weir_core::VolumeId;
use weir_wire::types::writers::ShutOuts;
use weir_wire::{Warning, warning};

use crate::ownership::RefusedHost;
use crate::state::ControllerState;

/// One client that is shut out has been stopped for good, so it is mentioned only for a while.
const SINGLE_SHOWN_FOR: Duration = Duration::from_secs(60);
const MAX_VOLUMES_SHOWN: usize = 16;

impl ControllerState {
    pub(super) fn shut_out_warnings(&self) -> Vec<Warning> {
        let mut by_volume = BTreeMap::<VolumeId, Vec<(&str, &ShutOuts)>>::new();
        for session in self.sessions.values().filter(|session| session.steady_for(self.cx.now).is_some()) {
            for report in &session.shut_outs {
                by_volume.entry(report.volume).or_default().push((&session.record.name, report));
            }
        }
        let warn = |(id, reports): (VolumeId, Vec<_>)| {
            let info = &self.volumes.get(id)?.record.info;
            warning(&info.name, &reports)
        };
        by_volume
            .into_iter()
            .filter_map(warn)
            .chain(self.refused_host_warnings())
            .take(MAX_VOLUMES_SHOWN)
            .collect()
    }

    fn refused_host_warnings(&self) -> impl Iterator<Item = Warning> {
        self.volumes.unusual().filter_map(|(_, volume)| {
            let (name, RefusedHost { at, seen, why }) = (&volume.record.info.name, volume.refused_host.as_deref()?);
            let age = self.cx.now - *at;
            (age < SINGLE_SHOWN_FOR).then(|| {
                warning!(
                    WriteRefused,
                    "Volume {name} has turned away {seen} {} s ago, since {why}. Give each host an attachment of its own. If that \
                     is the same host, attach it again with --migrate and a --host-address for each of its addresses.",
                    age.as_secs()
                )
                .volume(name)
            })
        })
    }
}

/// Each report comes with the name of its gateway.
fn warning(volume: &str, reports: &[(&str, &ShutOuts)]) -> Option<Warning> {
    let who = |(gateway, report): &(&str, &ShutOuts)| format!("{} at {gateway}", report.last_client);
    let latest = reports.iter().min_by_key(|(_, report)| report.last_age)?;
    let (age, reason) = (latest.1.last_age, &latest.1.last_reason);
    let turns: u64 = reports.iter().map(|(_, report)| u64::from(report.superseded)).sum();
    if turns >= 2 {
        return Some(warning!(WritersTakeTurns, "Clients take turns writing to volume {volume}, which corrupts a file system: {turns} were shut out in \
             {} min, the last {} s ago ({}). Stop all but one, and use `weir volume attach` for each start of a VM to prevent it.",
            ShutOuts::REMEMBERED_FOR.as_secs() / 60,
            age.as_secs(),
            reports.iter().map(who).collect::<Vec<_>>().join(", "),
        ).volume(volume));
    }
    (age < SINGLE_SHOWN_FOR).then(|| {
        warning!(
            WriteRefused,
            "A write to volume {volume} by {} was refused {} s ago, and the client disconnected: {reason}.",
            who(latest),
            age.as_secs()
        )
        .volume(volume)
    })
}
