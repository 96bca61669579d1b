//! The turns of requests that a server passes on for a caller, who may have given up without the server's knowledge.
//!
//! Such a caller brings a stamp of its own, as a **tag** from an earlier answer. The request gets its turn only if no
//! command about its names has begun since. Before each change, and after it has that change's stamp, the server asks
//! whether the turn is still its own. So any later command stops it. `weir_model::turns` checks this.
//!
//! The directory keeps these turns, or else the only cell. A request's own calls to that keeper void nothing.

use std::time::Duration;

use serde::{Deserialize, Serialize};
use weir_core::Identity;
use weir_core::compat::Gate;

use super::book::Entry;
use super::{Stamp, Turns, book_of, with_volumes};

/// Another request waits this long for one that has the turn, so that the two do not stop each other for ever.
/// It outlasts the wait for a dead gateway's lease. Safety does not rest on it.
const TURN_IS_HELD_FOR: Duration = Duration::from_secs(10);

/// What a request is about.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Subjects {
    /// A volume, a snapshot or a tenant.
    pub name: Option<String>,
    /// The name that it gives to a volume instead.
    pub new_name: Option<String>,
    /// The volume or snapshot that it clones.
    pub source: Option<String>,
}

impl Subjects {
    fn changed(&self) -> Vec<&str> {
        with_volumes(self.name.iter().chain(&self.new_name))
    }
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct AskAboutTurn {
    pub gate: Gate<11>,
    pub subjects: Subjects,
    pub step: TurnStep,
}

#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub enum TurnStep {
    /// Gives the tag for an answer that is about to show the subjects. It is outdated from the start if a request is
    /// changing them, since the answer may lack that change.
    Show,
    /// Takes a tag, and gives the turn.
    Begin(Stamp),
    /// Takes the turn, and gives the stamp for one change.
    Keep(Stamp),
    End(Stamp),
}

#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub enum TurnVerdict {
    Go(Stamp),
    /// Another request has the turn.
    Wait,
    /// A later command has begun. This is the tag for another try.
    Outdated(Stamp),
}

impl Stamp {
    /// Returns it as text, for a caller to keep.
    pub fn tag(self) -> String {
        format!("{:x}-{:x}", self.term_began, self.commands)
    }

    pub fn from_tag(tag: &str) -> Option<Self> {
        let (term_began, commands) = tag.split_once('-')?;
        let number = |text| u64::from_str_radix(text, 16).ok();
        let stamp = Self { term_began: number(term_began)?, given_at: 0, commands: number(commands)? };
        (stamp.tag() == tag).then_some(stamp)
    }
}

impl Turns {
    /// The answer must leave only once this leader is known to have led at the time of this call.
    pub fn answer(&self, caller: Option<&Identity>, call: &AskAboutTurn) -> TurnVerdict {
        let (whose, now, fresh) = (book_of(caller), self.host.now(), self.stamp());
        let (changed, source) = (call.subjects.changed(), call.subjects.source.as_deref());
        let (of_changed, of_source) =
            (self.entries(&whose, &changed), self.entries(&whose, source.as_slice()));
        let is_outdated = |given: Stamp| {
            given.term_began != fresh.term_began
                || given.commands > fresh.commands
                || of_changed.iter().any(|entry| entry.last_command() > given.commands)
                || of_source.iter().any(|entry| entry.last_change > given.commands)
        };
        let is_held = |entry: &&Entry| now < entry.held_until;
        let first_holder = of_changed.iter().chain(&of_source).filter(is_held).map(|it| it.last_change).min();
        if let TurnStep::End(turn) = call.step
            && turn.term_began == fresh.term_began
            && let Some(book) = self.books.borrow_mut().get_mut(&whose)
        {
            changed.iter().for_each(|name| book.release(name, turn.commands));
        }
        match call.step {
            TurnStep::Show => TurnVerdict::Go(Stamp {
                commands: first_holder.map_or(fresh.commands, |holder| holder - 1),
                ..fresh
            }),
            TurnStep::Begin(it) | TurnStep::Keep(it) | TurnStep::End(it) if is_outdated(it) => {
                TurnVerdict::Outdated(fresh)
            }
            TurnStep::Begin(_) if first_holder.is_some() => TurnVerdict::Wait,
            TurnStep::Begin(_) => {
                self.note_command(whose, |book, number| {
                    source.into_iter().for_each(|source| book.note_cloning(source, number));
                    book.note_change(&changed, number, now + TURN_IS_HELD_FOR);
                });
                TurnVerdict::Go(self.stamp())
            }
            TurnStep::Keep(_) | TurnStep::End(_) => TurnVerdict::Go(fresh),
        }
    }
}
