//! Every interleaving of a mirror's two sites, their letters and their operators.
//!
//! The rules of the parts are the production [`Part`]'s. The rest follows `decisions/state/shipping/mirrors`:
//!
//! - A letter may arrive at any later time, and more than once. A reply may be late or lost.
//! - A crash loses the wish and the letter that is under way. A restore brings back any earlier record of that site.
//! - A volume's contents are the set of the writes in it. A round is one step, since only whole ones count.
//! - Each state is numbered when it is taken, which stands for its random ticket.

use stateright::{Model, Property};
use weir_commands::mirrors::{Part, Ticket, Wish};

pub const ONE_WRITER: &str = "unless an operator has forced it, at most one site takes writes";
pub const SWITCH_LOSES_NOTHING: &str = "without force or a restore, the primary has every write";
pub const FAILBACK_KEEPS_ALL: &str = "without a restore, some volume or kept snapshot has each write";
pub const PROMOTION_LACKS_NOTHING: &str =
    "a promotion succeeds without force only if it lacks no write that the other site serves";
const MEETS_ITS_SUCCESSOR: &str = "a primary that has missed a forced failover is refused its promotion";
const SWITCHES: &str = "the second site is promoted without force";
const FAILS_BACK: &str = "a failback keeps a write that the other site lacks";
const RESUMES: &str = "a restored site serves again without force";

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Flaw {
    PromotesOnSeeingDemoted,
    AnyStateIsLast,
    LastOutlivesItsDemotion,
    RestoredPrimaryServes,
    UnsureTrustsAClaimant,
    UnsureTrustsALetter,
    OldRepliesCount,
    FailbackKeepsNothing,
    StalePrimaryIsPromoted,
}

/// The numbers say how often each thing may happen.
#[derive(Clone, Copy)]
pub struct Mirrors {
    pub demotions: u8,
    pub cuts: u8,
    pub writes: u8,
    pub forces: u8,
    pub restores: u8,
    pub flaw: Option<Flaw>,
}

/// It has a bit for each write.
type Contents = u8;

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
struct Point {
    ticket: Ticket,
    contents: Contents,
    is_last: bool,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
struct Record {
    part: Part,
    volume: Contents,
    newest: Option<Point>,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
struct Reply {
    part: Part,
    offer: Option<Point>,
    /// The writes of its volume, unless a failback was about to keep them. No letter says this, and only force makes it matter.
    own: Contents,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
struct Site {
    record: Record,
    backup: Option<Record>,
    /// The reply to its latest letter, on its way back.
    reply: Option<Reply>,
    /// Only a flaw lets it be heard.
    first_reply: Option<Reply>,
    /// One earlier letter that the network has kept.
    late: Option<Part>,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub struct State {
    sites: [Site; 2],
    kept: Contents,
    demotions: u8,
    cuts: u8,
    writes: u8,
    forces: u8,
    restores: u8,
    has_misled: bool,
    has_refused_a_primary: bool,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Step {
    Write,
    Cut,
    Demote,
    Force,
    Rejoin,
    /// The site's present letter reaches the other, which replies.
    Call,
    /// The operator's wish may begin or lapse at any time, so it is chosen here.
    Hear(Option<Wish>),
    Delay,
    ArriveLate,
    Crash,
    BackUp,
    Restore,
}

impl Mirrors {
    fn has(&self, flaw: Flaw) -> bool {
        self.flaw == Some(flaw)
    }

    fn set_part(&self, site: &mut Site, part: Part) {
        let record = &mut site.record;
        if record.part == part {
            return;
        }
        if !self.has(Flaw::LastOutlivesItsDemotion) {
            record.newest.iter_mut().for_each(|it| it.is_last = false);
        }
        record.part = part;
        site.reply = None;
    }

    fn take_letter(&self, site: &mut Site, from: Part) -> Reply {
        let Record { part, newest, volume } = site.record;
        let is_last = |ticket| newest.is_some_and(|it| it.ticket == ticket && it.is_last);
        let part = match (part, from) {
            (Part::Unsure, Part::Standby) if self.has(Flaw::UnsureTrustsALetter) => Part::Primary,
            _ => part.called_by(from, is_last),
        };
        self.set_part(site, part);
        Reply {
            part,
            offer: newest.filter(|_| part.sends()),
            own: if part == Part::Rejoining || self.forces == 0 { 0 } else { volume },
        }
    }

    fn hear(&self, state: &mut State, me: usize, wish: Option<Wish>) -> Option<()> {
        let site = &mut state.sites[me];
        let (Reply { part: other, offer, own }, before) = (site.reply.take()?, site.record);
        let last = offer.filter(|it| it.is_last && Some(it.ticket) == before.newest.map(|it| it.ticket));
        let part = match (before.part, before.part.answered_by(other, wish, last.map(|it| it.ticket)), other)
        {
            (_, Part::Claiming(_), _) if self.has(Flaw::PromotesOnSeeingDemoted) => Part::Primary,
            (Part::Unsure, _, Part::Claiming(_)) if self.has(Flaw::UnsureTrustsAClaimant) => Part::Primary,
            (_, part, _) => part,
        };
        self.set_part(site, part);
        if wish == Some(Wish::Promote) && part == Part::Primary {
            let is_granted = other.follows() || self.has(Flaw::StalePrimaryIsPromoted);
            state.has_misled |= is_granted && own & !(before.volume | state.kept) != 0;
            state.has_refused_a_primary |= !is_granted && other == Part::Primary;
        }
        if let Some(offer) = offer.filter(|_| before.part == Part::Standby && part == Part::Standby) {
            site.record =
                Record { part, volume: offer.contents, newest: Some(Point { is_last: false, ..offer }) };
        }
        Some(())
    }

    fn take(&self, state: &mut State, me: usize, step: Step) -> Option<()> {
        let count = |used: &mut u8, most: u8| (*used < most).then(|| *used += 1);
        let [first, second] = &mut state.sites;
        let (site, other) = if me == 0 { (first, second) } else { (second, first) };
        let Record { part, volume, newest } = site.record;
        match step {
            Step::Write if part == Part::Primary => {
                site.record.volume |= 1 << state.writes;
                count(&mut state.writes, self.writes)?;
            }
            Step::Cut if part.sends() => {
                count(&mut state.cuts, self.cuts)?;
                let is_last = part == Part::Demoted || self.has(Flaw::AnyStateIsLast);
                site.record.newest =
                    Some(Point { ticket: Ticket(state.cuts.into()), contents: volume, is_last });
            }
            Step::Demote if part == Part::Primary => {
                count(&mut state.demotions, self.demotions)?;
                self.set_part(site, Part::Demoted);
                site.record.newest = newest;
            }
            Step::Force if part != Part::Primary && (newest.is_some() || !part.receives()) => {
                count(&mut state.forces, self.forces)?;
                self.set_part(site, Part::Primary);
            }
            Step::Rejoin if part == Part::Rejoining => {
                state.kept |= if self.has(Flaw::FailbackKeepsNothing) { 0 } else { volume };
                self.set_part(site, Part::Standby);
            }
            Step::Call if site.reply.is_none() => {
                site.reply = Some(self.take_letter(other, part));
                site.first_reply =
                    site.first_reply.or(site.reply.filter(|_| self.has(Flaw::OldRepliesCount)));
            }
            Step::Hear(wish) => self.hear(state, me, wish)?,
            Step::Delay => site.late = Some(part),
            Step::ArriveLate => _ = self.take_letter(other, site.late?),
            Step::Crash => site.reply = site.first_reply,
            Step::BackUp if state.restores < self.restores && site.backup.is_none() => {
                site.backup = Some(site.record)
            }
            Step::Restore => {
                count(&mut state.restores, self.restores)?;
                (site.record, site.reply) = (site.backup.take()?, None);
                if !self.has(Flaw::RestoredPrimaryServes) {
                    self.set_part(site, site.record.part.restored());
                }
            }
            _ => return None,
        }
        Some(())
    }
}

impl State {
    fn primaries(&self) -> impl Iterator<Item = Record> {
        self.sites.map(|it| it.record).into_iter().filter(|it| it.part == Part::Primary)
    }

    fn all_writes(&self) -> Contents {
        (1 << self.writes) - 1
    }
}

impl Model for Mirrors {
    type State = State;
    type Action = (usize, Step);

    fn init_states(&self) -> Vec<State> {
        let site = |part| Site {
            record: Record { part, volume: 0, newest: None },
            backup: None,
            reply: None,
            first_reply: None,
            late: None,
        };
        let sites = [site(Part::Primary), site(Part::Standby)];
        vec![State {
            sites,
            kept: 0,
            demotions: 0,
            cuts: 0,
            writes: 0,
            forces: 0,
            restores: 0,
            has_misled: false,
            has_refused_a_primary: false,
        }]
    }

    fn actions(&self, _: &State, actions: &mut Vec<(usize, Step)>) {
        use Step::*;
        let hearing = [None, Some(Wish::Promote), Some(Wish::FailBack)].map(Hear);
        let others = [Write, Cut, Demote, Force, Rejoin, Call, Delay, ArriveLate, Crash, BackUp, Restore];
        actions.extend(others.into_iter().chain(hearing).flat_map(|step| [(0, step), (1, step)]));
    }

    fn next_state(&self, before: &State, (site, step): (usize, Step)) -> Option<State> {
        let mut state = *before;
        self.take(&mut state, site, step).map(|()| state)
    }

    fn properties(&self) -> Vec<Property<Self>> {
        vec![
            Property::always(ONE_WRITER, |_, it: &State| it.forces > 0 || it.primaries().count() <= 1),
            Property::always(SWITCH_LOSES_NOTHING, |_, it: &State| {
                it.forces + it.restores > 0 || it.primaries().all(|record| record.volume == it.all_writes())
            }),
            Property::always(FAILBACK_KEEPS_ALL, |_, it: &State| {
                let [first, second] = it.sites.map(|site| site.record.volume);
                it.restores > 0 || first | second | it.kept == it.all_writes()
            }),
            Property::always(PROMOTION_LACKS_NOTHING, |_, it: &State| it.restores > 0 || !it.has_misled),
            Property::sometimes(MEETS_ITS_SUCCESSOR, |model: &Self, it: &State| {
                model.forces == 0 || it.has_refused_a_primary
            }),
            Property::sometimes(SWITCHES, |_, it: &State| {
                it.forces == 0 && it.sites[1].record.part == Part::Primary
            }),
            Property::sometimes(FAILS_BACK, |model: &Self, it: &State| {
                model.forces == 0 || it.kept & !it.sites[1].record.volume != 0
            }),
            Property::sometimes(RESUMES, |model: &Self, it: &State| {
                model.restores == 0 || it.restores > 0 && it.forces == 0 && it.primaries().count() == 1
            }),
        ]
    }
}
