//! Warnings about what a failover would need: the standbys, the ways to them, and etcd's members.
//!
//! No list of controllers is stored. A standby is missed because somebody has its address, so one that has been retired
//! is forgotten once it is in nobody's flags.

use std::collections::BTreeMap;
use std::time::Duration;

use weir_core::size::Size;
use weir_host::Instant;
use weir_wire::control::spares::{Finding, Probe, REPORT_EVERY, ReportSpares};
use weir_wire::types::ProcessRole;
use weir_wire::{Subject, Warning, warning};

use super::warnings::{Names, list};
use crate::state::ControllerState;

const KEPT_FOR: Duration = REPORT_EVERY.saturating_mul(3);
/// The others have tried a standby that has just started by then.
const KNOWN_TO_ALL_AFTER: Duration = REPORT_EVERY.saturating_mul(3);
const MAX_REPORTS: usize = 20_000;
const MAX_LISTED: usize = 16;
const MAX_TEXT_CHARS: usize = 400;
/// Of each kind.
const MAX_WARNINGS: usize = 8;
const ETCD_NEARLY_FULL_AT: f64 = 0.7;

#[derive(Default)]
pub struct Spares {
    by_reporter: BTreeMap<(ProcessRole, String), Heard>,
    next_sweep: Instant,
}

struct Heard {
    since: Instant,
    at: Instant,
    report: ReportSpares,
}

/// Who has one complaint about each subject, and the first one's reason.
#[derive(Default)]
struct Complaints<'a>(BTreeMap<&'a str, (String, Vec<&'a ReportSpares>)>);

impl<'a> Complaints<'a> {
    fn add(&mut self, subject: &'a str, by: &'a ReportSpares, why: impl FnOnce() -> String) {
        self.0.entry(subject).or_insert_with(|| (why(), Vec::new())).1.push(by);
    }

    fn warn(self, kind: Subject, word: impl Fn(&str, &Names, &str) -> Warning) -> Vec<Warning> {
        let warn = |(subject, (why, by)): (&str, (String, Vec<&ReportSpares>))| {
            let named = |role| by.iter().filter(move |it| it.role == role).map(|it| &it.name);
            word(subject, &list(by.iter().map(|it| it.name.as_str())), &why)
                .naming(kind, [subject])
                .nodes(named(ProcessRole::Node))
                .naming(Subject::Gateway, named(ProcessRole::Gateway))
        };
        self.0.into_iter().take(MAX_WARNINGS).map(warn).collect()
    }
}

impl ControllerState {
    pub fn note_spares(&mut self, report: ReportSpares) {
        self.spares.note_report(self.cx.now, report);
    }
}

/// Any node may report, and what it says is shown to operators.
fn tame(report: &mut ReportSpares) {
    let tame =
        |text: &mut String| *text = text.chars().filter(|it| !it.is_control()).take(MAX_TEXT_CHARS).collect();
    tame(&mut report.name);
    report.controllers.truncate(MAX_LISTED);
    report.directories.truncate(MAX_LISTED);
    for probe in report.controllers.iter_mut().chain(&mut report.directories) {
        probe.name.iter_mut().chain([&mut probe.address]).for_each(tame);
        if let Finding::Unfit(why) | Finding::Unreached(why) = &mut probe.finding {
            tame(why);
        }
    }
    if let Some(etcd) = &mut report.etcd {
        etcd.unusable.truncate(MAX_LISTED);
        etcd.unusable.iter_mut().flat_map(|(member, why)| [member, why]).for_each(tame);
        etcd.fullest.iter_mut().for_each(|space| tame(&mut space.member));
    }
}

impl Spares {
    fn note_report(&mut self, now: Instant, mut report: ReportSpares) {
        if now >= self.next_sweep {
            self.by_reporter.retain(|_, heard| now - heard.at < KEPT_FOR);
            self.next_sweep = now + REPORT_EVERY;
        }
        tame(&mut report);
        let key = (report.role, report.name.clone());
        let since = self.by_reporter.remove(&key).map_or(now, |heard| heard.since);
        if self.by_reporter.len() < MAX_REPORTS {
            self.by_reporter.insert(key, Heard { since, at: now, report });
        }
    }

    fn recent(&self, now: Instant) -> impl Iterator<Item = &Heard> {
        self.by_reporter.values().filter(move |heard| now - heard.at < KEPT_FOR)
    }

    pub(super) fn warnings(&self, now: Instant, leader: &str) -> Vec<Warning> {
        [self.etcd_warnings(now), self.standby_warnings(now, leader)].concat()
    }

    fn standby_warnings(&self, now: Instant, leader: &str) -> Vec<Warning> {
        // One that has just died is still remembered, but has missed a report by the time that others complain of it.
        let runs = |heard: &&Heard| now - heard.at < REPORT_EVERY + REPORT_EVERY / 4;
        let controllers = self.recent(now).filter(|heard| heard.report.role == ProcessRole::Controller);
        let standbys = Vec::from_iter(controllers.filter(runs).filter(|heard| heard.report.name != leader));
        let [mut down, mut unfit, mut unreached] = <[Complaints; 3]>::default();
        for Heard { report, .. } in self.recent(now) {
            let is_standby = |name: &str| standbys.iter().any(|heard| heard.report.name == name);
            for probe in report.controllers.iter().chain(&report.directories) {
                let (address, subject) = (&probe.address, probe.name.as_ref().unwrap_or(&probe.address));
                match &probe.finding {
                    Finding::Ready | Finding::Unknown => {}
                    Finding::Unfit(why) => unfit.add(subject, report, || why.clone()),
                    Finding::Unreached(why) => {
                        let complaints = if is_standby(subject) { &mut unreached } else { &mut down };
                        complaints.add(subject, report, || format!("{address}: {why}"));
                    }
                }
            }
            for standby in standbys.iter().filter(|heard| now - heard.since >= KNOWN_TO_ALL_AFTER) {
                let name = &standby.report.name;
                let may_be_it = |probe: &Probe| {
                    probe.name.as_ref().map_or(probe.finding == Finding::Unknown, |it| it == name)
                };
                if !report.controllers.is_empty() && !report.controllers.iter().any(may_be_it) {
                    unreached
                        .add(name, report, || "none of the addresses in --controllers leads to it".into());
                }
            }
        }
        let down = down.warn(Subject::Controller, |standby, by, why| {
            warning!(
                StandbyDown,
                "Standby {standby} does not answer {by} ({why}), so they could not turn to it. Start it, mend the \
                 address, or take it out of their flags."
            )
        });
        let unfit = unfit.warn(Subject::Controller, |standby, _, why| {
            warning!(StandbyUnfit, "Standby {standby} could not take over: {why}.")
        });
        let unreached = unreached.warn(Subject::Controller, |standby, by, why| {
            warning!(
                StandbyUnreached,
                "Standby {standby} runs, but {by} cannot reach it ({why}). They may be cut off when it takes over. Mend \
                 their flags or the network."
            )
        });
        [down, unfit, unreached].concat()
    }

    fn etcd_warnings(&self, now: Instant) -> Vec<Warning> {
        let views =
            || self.recent(now).filter_map(|heard| Some((&heard.report, heard.report.etcd.as_ref()?)));
        let mut unusable = Complaints::default();
        for (report, etcd) in views() {
            etcd.unusable.iter().for_each(|(member, why)| unusable.add(member, report, || why.clone()));
        }
        let mut warnings = unusable.warn(Subject::EtcdMember, |member, by, why| {
            warning!(
                EtcdMemberDown,
                "Member {member} of etcd is of no use to {by} ({why}). The cell stops without a majority of the \
                 members. Start it, or replace it as the runbook says."
            )
        });
        let spaces = views().filter_map(|(_, etcd)| etcd.fullest.as_ref());
        let fullest = spaces.max_by(|a, b| a.share().total_cmp(&b.share()));
        warnings.extend(fullest.filter(|space| space.share() >= ETCD_NEARLY_FULL_AT).map(|space| {
            warning!(
                EtcdNearlyFull,
                "Member {} of etcd has used {} of its quota of {}, at which the cell stops. Compact and defragment it \
                 as the runbook says.",
                space.member,
                Size(space.used_bytes),
                Size(space.quota_bytes),
            )
            .naming(Subject::EtcdMember, [&space.member])
        }));
        warnings
    }
}

#[cfg(test)]
mod tests {
    use weir_core::compat::Gate;
    use weir_wire::WarningCode::{self, StandbyDown, StandbyUnfit, StandbyUnreached};

    use super::*;

    fn report(role: ProcessRole, name: &str, probes: &[(Option<&str>, Finding)]) -> ReportSpares {
        let probe = |(name, finding): &(Option<&str>, Finding)| Probe {
            address: "there:7000".into(),
            name: name.map(String::from),
            finding: finding.clone(),
        };
        let controllers = probes.iter().map(probe).collect();
        ReportSpares {
            gate: Gate::ALWAYS,
            role,
            name: name.into(),
            controllers,
            directories: Vec::new(),
            etcd: None,
        }
    }

    /// Returns what is said after a minute in which c0 leads, and a node has this for its second address.
    fn warned(c1_runs: bool, second: Option<(Option<&str>, Finding)>) -> Vec<(WarningCode, String)> {
        let (mut spares, mut now) = (Spares::default(), Instant::default());
        let probes = Vec::from_iter([(Some("c0"), Finding::Ready)].into_iter().chain(second));
        for _ in 0..12 {
            now += REPORT_EVERY;
            spares.note_report(now, report(ProcessRole::Node, "n0", &probes));
            for name in ["c0", "c1"].into_iter().take(1 + usize::from(c1_runs)) {
                spares.note_report(now, report(ProcessRole::Controller, name, &[]));
            }
        }
        assert_eq!(spares.warnings(now + KEPT_FOR, "c0"), []);
        let about = |it: Warning| (it.code, it.names(Subject::Controller).collect());
        spares.warnings(now, "c0").into_iter().map(about).collect()
    }

    #[test]
    fn a_standby_is_told_apart_as_down_unfit_unreached_or_unlisted() {
        let (refused, c1) = (|| Finding::Unreached("refused".into()), || "c1".to_owned());
        assert_eq!(warned(true, Some((Some("c1"), Finding::Ready))), []);
        assert_eq!(warned(false, Some((Some("c1"), refused()))), [(StandbyDown, c1())]);
        assert_eq!(
            warned(false, Some((Some("c1"), Finding::Unfit("no store".into())))),
            [(StandbyUnfit, c1())]
        );
        assert_eq!(warned(true, Some((Some("c1"), refused()))), [(StandbyUnreached, c1())]);
        assert_eq!(warned(true, None), [(StandbyUnreached, c1())]);
        assert_eq!(
            warned(true, Some((None, refused()))),
            [(StandbyDown, "there:7000".into()), (StandbyUnreached, c1())]
        );
    }

    #[test]
    fn a_retired_standby_and_one_of_an_older_release_are_not_warned_of() {
        assert_eq!(warned(false, None), []);
        assert_eq!(warned(true, Some((None, Finding::Unknown))), []);
    }

    #[test]
    fn a_report_cannot_put_escapes_or_a_flood_into_status() {
        let (mut spares, why) = (Spares::default(), Finding::Unreached("\x1b[2J".repeat(100_000)));
        spares.note_report(Instant(0), report(ProcessRole::Node, "n0", &[(None, why)]));
        let message = &spares.warnings(Instant(0), "c0")[0].message;
        assert!(message.len() < 1000 && !message.contains('\x1b'), "{message}");
    }
}
