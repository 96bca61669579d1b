//! Every interleaving of two NVMe hosts on one attachment, with their gateways' silences and a failover.
//!
//! The claims are the production [`Writers`], and the verdict on a poll is the production [`HostSighting`].
//!
//! - Each host has one path at a time, through a gateway of its own, and may lose it at any moment.
//! - A host may be away for any time. An operator may give it up at any moment, which stands for its shutdown too.
//! - If it then lives, and its gateway answers, it is back before the wait for it is over, if only just.
//! - A write that follows another connection's opening needs a new claim.

use std::hash::{Hash, Hasher};

use stateright::{Model, Property};
use weir_commands::volumes::{AttachMode, AttachmentChange};
use weir_core::compat::{self, Added, Gate};
use weir_core::{FencingToken, VolumeId};
use weir_decisions::ownership::HostSighting;
use weir_decisions::records::Writers;
use weir_wire::control::{AdmitHost, RivalHost};
use weir_wire::types::writers::{
    Attachment, AttachmentId, ConnectionId, HostDigest, OpenClient, name_of_nvme_host,
};

pub const KEEPS_ITS_DISK: &str =
    "a living host that has written is the only one to write, and is not refused";

const ATTACHMENT: AttachmentId = AttachmentId(1);
const CONNECTIONS: u64 = 4;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Flaw {
    TakesSilenceForAbsence,
    DoesNotWait,
    TakesAbsenceForACrash,
    IgnoresALookupDuringThePoll,
    AClaimAheadNotesNoHost,
    ClaimsAheadForAnotherHost,
    AnAdmittedReaderStaysAReader,
}

pub struct Rivalry {
    pub flaw: Option<Flaw>,
}

#[derive(Clone, Debug, PartialEq, Eq)]
struct Record(Writers);

impl Hash for Record {
    fn hash<H: Hasher>(&self, hasher: &mut H) {
        compat::encode(&self.0).hash(hasher)
    }
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash)]
struct Path {
    token: u64,
    has_sent_a_write: bool,
    poll: Option<Poll>,
    is_cleared: bool,
    is_refused: bool,
    /// How many connections had been opened when its permit was claimed.
    permit: Option<u64>,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
struct Poll {
    /// Each host's token, and whether it is listed as the writer.
    seen: [Option<(u64, bool)>; 2],
    has_silent_gateway: bool,
    is_outdated: bool,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash)]
struct Host {
    path: Option<Path>,
    has_written: bool,
    has_crashed: bool,
}

#[derive(Clone, Debug, PartialEq, Eq, Hash)]
pub struct State {
    record: Record,
    hosts: [Host; 2],
    tokens: u64,
    claimed_unwritten: Option<u64>,
    is_given_up: bool,
    has_taken_a_disk: bool,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Step {
    Connect,
    LosePath,
    Crash,
    Poll { is_other_gateway_silent: bool },
    Decide,
    Claim,
    ClaimAhead,
    Write,
    FailOver,
    GiveUp,
}

fn name_of(host: usize) -> String {
    name_of_nvme_host(&host.to_string())
}

impl State {
    fn claim(&mut self, host: usize) -> Option<()> {
        let path = self.hosts[host].path.as_mut()?;
        let id = ConnectionId { fencing_token: FencingToken(path.token), attachment: Some(ATTACHMENT) };
        self.record.0 = self.record.0.taken_over_by(id, "g", FencingToken(self.tokens + 1)).ok()?;
        path.permit = Some(self.tokens);
        self.hosts[1 - host].path.iter_mut().for_each(|other| other.permit = None);
        Some(())
    }

    fn record_host(&mut self, host: usize) {
        let token = FencingToken(self.hosts[host].path.expect("it has asked over a path").token);
        self.record.0 = self.record.0.with_host(ATTACHMENT, HostDigest::of(&name_of(host)), token);
        self.is_given_up = false;
    }
}

impl Rivalry {
    fn has(&self, flaw: Flaw) -> bool {
        self.flaw == Some(flaw)
    }

    fn rival_of(&self, state: &State, host: usize, token: u64, poll: Poll) -> Option<RivalHost> {
        let describe = |host: usize| {
            let (token, is_writer) = poll.seen[host]?;
            let client = OpenClient {
                volume: VolumeId::default(),
                name: name_of(host),
                is_writer,
                fencing_token: Some(FencingToken(token)),
                tenant: None,
                open_for: None,
                attachment: Added::new(Gate::early(), Some(ATTACHMENT)),
            };
            Some((format!("g{host}"), client))
        };
        let last = state.record.0.last_writer_for(ATTACHMENT);
        let given_up = state.record.0.with_hosts_given_up();
        let sighting = HostSighting {
            writers: if self.has(Flaw::TakesAbsenceForACrash) { &given_up } else { &state.record.0 },
            clients: &Vec::from_iter((0..2).filter_map(describe)),
            silent_gateway: (poll.has_silent_gateway && !self.has(Flaw::TakesSilenceForAbsence))
                .then_some("g"),
            is_outdated: poll.is_outdated && !self.has(Flaw::IgnoresALookupDuringThePoll),
            was_claimed_unwritten: last.is_some_and(|it| Some(it.0) == state.claimed_unwritten),
        };
        let (gate, volume, fencing_token) = (Gate::early(), VolumeId::default(), FencingToken(token));
        let call = AdmitHost { gate, volume, attachment: ATTACHMENT, name: name_of(host), fencing_token };
        let has_waited = !state.is_given_up
            || state.hosts[1 - host].has_crashed
            || poll.has_silent_gateway
            || poll.is_outdated;
        sighting.rival_of(&call, has_waited || self.has(Flaw::DoesNotWait))
    }

    fn claim_ahead(&self, state: &mut State, host: usize) -> Option<()> {
        let other = Some(HostDigest::of(&name_of(1 - host)));
        if state.hosts[1 - host].has_crashed
            && state.record.0.host_of(ATTACHMENT) == other
            && !state.record.0.may_host_return(ATTACHMENT)
        {
            state.record.0 = state.record.0.without_host(ATTACHMENT);
        }
        let (writers, path) = (&state.record.0, state.hosts[host].path.filter(|it| !it.is_refused)?);
        let is_anothers = writers.host_of(ATTACHMENT).is_some_and(|it| it != HostDigest::of(&name_of(host)));
        let shuts_out = state.clone().claim(1 - host).is_some();
        if shuts_out || is_anothers && !self.has(Flaw::ClaimsAheadForAnotherHost) {
            return None;
        }
        let last = writers.host_of(ATTACHMENT).and(writers.last_writer_for(ATTACHMENT));
        if !path.has_sent_a_write
            && last.is_none_or(|it| it.0 == path.token && Some(it.0) == state.claimed_unwritten)
        {
            state.claimed_unwritten = Some(path.token);
        }
        if !self.has(Flaw::AClaimAheadNotesNoHost) {
            state.record_host(host);
        }
        state.claim(host)
    }
}

impl Model for Rivalry {
    type State = State;
    type Action = (usize, Step);

    fn init_states(&self) -> Vec<State> {
        let attachment = Attachment::at(ATTACHMENT, "g".into(), String::new(), false);
        let change = AttachmentChange::Attach(attachment, AttachMode::Exclusive);
        let record =
            Record(Writers::default().changed(&change, 0, FencingToken(1)).expect("it is the first"));
        vec![State {
            record,
            hosts: Default::default(),
            tokens: 0,
            claimed_unwritten: None,
            is_given_up: false,
            has_taken_a_disk: false,
        }]
    }

    fn actions(&self, state: &State, steps: &mut Vec<(usize, Step)>) {
        use Step::*;
        let polls = [false, true].map(|is_other_gateway_silent| Poll { is_other_gateway_silent });
        for host in (0..2).filter(|&it| !state.hosts[it].has_crashed) {
            let own = [Connect, LosePath, Crash, Decide, Claim, ClaimAhead, Write].into_iter().chain(polls);
            steps.extend(own.map(|step| (host, step)));
        }
        steps.extend([(0, FailOver), (0, GiveUp)]);
    }

    fn next_state(&self, before: &State, (host, step): (usize, Step)) -> Option<State> {
        let mut state = before.clone();
        let (own, other) = (&mut state.hosts[host], before.hosts[1 - host]);
        match step {
            Step::Connect if before.tokens < CONNECTIONS => {
                own.path = Some(Path { token: before.tokens + 1, ..Path::default() });
                state.tokens += 1;
                let polls = state.hosts[1 - host].path.iter_mut().flat_map(|it| &mut it.poll);
                polls.for_each(|poll| poll.is_outdated = true);
            }
            Step::Connect => return None,
            Step::LosePath => own.path = None,
            Step::Crash => (own.path, own.has_crashed) = (None, true),
            Step::Poll { is_other_gateway_silent: has_silent_gateway } => {
                let path = own.path.as_mut().filter(|it| !it.is_cleared && !it.is_refused)?;
                let mut seen = before
                    .hosts
                    .map(|it| it.path.map(|it| (it.token, it.permit.is_some() && it.has_sent_a_write)));
                seen[1 - host].take_if(|_| has_silent_gateway);
                (path.has_sent_a_write, path.poll) =
                    (true, Some(Poll { seen, has_silent_gateway, is_outdated: false }));
            }
            Step::Decide => {
                let path = own.path.as_mut()?;
                match self.rival_of(before, host, path.token, path.poll.take()?) {
                    Some(RivalHost::Awaited(_)) => {}
                    Some(_) => path.is_refused = true,
                    None => {
                        path.is_cleared = true;
                        state.claimed_unwritten.take_if(|_| !self.has(Flaw::AnAdmittedReaderStaysAReader));
                        state.record_host(host);
                    }
                }
            }
            Step::Claim => own.path.filter(|it| it.is_cleared).and_then(|_| state.claim(host))?,
            Step::ClaimAhead => self.claim_ahead(&mut state, host)?,
            Step::Write => {
                own.path.as_mut().filter(|it| it.permit == Some(before.tokens))?.has_sent_a_write = true;
                own.has_written = true;
                state.has_taken_a_disk |= other.has_written && !other.has_crashed;
            }
            Step::GiveUp => {
                (state.record.0, state.is_given_up) = (state.record.0.with_hosts_given_up(), true)
            }
            Step::FailOver => {
                state.hosts.iter_mut().flat_map(|it| &mut it.path).for_each(|path| path.poll = None);
            }
        }
        Some(state)
    }

    fn properties(&self) -> Vec<Property<Self>> {
        vec![
            Property::always(KEEPS_ITS_DISK, |_, state: &State| {
                let is_refused = |host: &Host| host.has_written && host.path.is_some_and(|it| it.is_refused);
                !state.has_taken_a_disk && !state.hosts.iter().any(is_refused)
            }),
            Property::sometimes("a host follows one that has crashed", |_, state: &State| {
                state.hosts.iter().all(|it| it.has_written)
            }),
            Property::sometimes("a host writes beside one that was there first", |_, state: &State| {
                state.hosts[0].path.is_some_and(|it| it.token == 1) && state.hosts[1].has_written
            }),
        ]
    }
}
