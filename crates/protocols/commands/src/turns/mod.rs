//! Keeps a change that its caller has given up from landing after a later command, wherever it has been held up.
//!
//! A leader does not carry out a change at its first try. It answers with a [`Stamp`], and the caller sends the change again
//! with that, if it is still wanted. The leader acts only if no command about the same names has begun since it gave the
//! stamp. Otherwise it gives a new one. Whoever gives up does so after the last stamp, so any later command voids it.
//!
//! A server that passes a request on cannot know whether it is still wanted. [`AskAboutTurn`] is for that.
//!
//! Nothing here is durable, since a stamp is good only in the term that gave it. So this needs no version to be switched on.

mod book;
mod requests;

use std::cell::{Cell, OnceCell, RefCell};
use std::collections::BTreeMap;
use std::rc::Rc;
use std::time::Duration;

use bytes::Bytes;
use serde::{Deserialize, Serialize};
use weir_core::{Identity, VolumeId, compat};
use weir_host::{Host, Instant};
use weir_rpc::{Call, Responder};
use weir_wire::types::{Answer, NotActive};

use self::book::{Book, Entry};
pub use self::requests::{AskAboutTurn, Subjects, TurnStep, TurnVerdict};
use crate::scope::Scope;
use crate::snapshots::volume_name_of;

/// A change that takes longer than this to arrive is void even if no other command has come.
const STAMP_LASTS: Duration = Duration::from_secs(5);

/// What a command says of one of its calls.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub enum Preface {
    /// It looks up what it is about to change. It may find nothing to do, so this voids stamps too.
    Look,
    Change(Option<Stamp>),
    /// It wants only a [part](crate::pages::PART_ITEMS) of a list.
    Part {
        after: Option<VolumeId>,
    },
}

impl Preface {
    pub fn is_change(self) -> bool {
        matches!(self, Self::Change(_))
    }

    pub fn payload(self) -> Bytes {
        compat::encode(&self).into()
    }
}

/// A moment in a leader's term. The times are on its own clock.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct Stamp {
    term_began: u64,
    given_at: u64,
    commands: u64,
}

impl Stamp {
    /// Finds the stamp in a reply's payload. If there is one, the call has not been carried out.
    pub fn given_with(payload: &[u8]) -> Option<Self> {
        compat::decode(payload).ok()
    }
}

/// What one term knows of the commands that have begun.
pub struct Turns {
    host: Host,
    term_began: Instant,
    commands: Cell<u64>,
    /// A caller with a narrow [`Scope`] has a book of its own, so that it cannot keep an operator's changes from landing.
    books: RefCell<BTreeMap<Option<Identity>, Book>>,
}

/// One call's place among the commands.
#[derive(Default)]
pub struct Turn {
    preface: Option<Preface>,
    names: Vec<String>,
    admitted: OnceCell<(Rc<Turns>, Option<Identity>)>,
}

fn book_of(caller: Option<&Identity>) -> Option<Identity> {
    caller.filter(|&it| !matches!(Scope::of(Some(it)), Scope::Everything)).cloned()
}

/// A command about a snapshot is about its volume too.
fn with_volumes<'a>(names: impl IntoIterator<Item = &'a String>) -> Vec<&'a str> {
    names.into_iter().flat_map(|name| [name, volume_name_of(name)]).collect()
}

impl Turns {
    pub fn of_new_term(host: &Host) -> Rc<Self> {
        let (commands, books) = Default::default();
        Rc::new(Self { host: host.clone(), term_began: host.now(), commands, books })
    }

    fn note_command(&self, whose: Option<Identity>, note: impl FnOnce(&mut Book, u64)) {
        self.commands.update(|commands| commands + 1);
        note(self.books.borrow_mut().entry(whose).or_default(), self.commands.get());
    }

    /// Returns what the common book and the caller's own say of the names.
    fn entries(&self, whose: &Option<Identity>, names: &[impl AsRef<str>]) -> Vec<Entry> {
        let books = self.books.borrow();
        let books = [Some(&None), whose.is_some().then_some(whose)].map(|whose| books.get(whose?));
        books.iter().flatten().flat_map(|book| names.iter().map(|name| book.entry(name.as_ref()))).collect()
    }

    fn stamp(&self) -> Stamp {
        Stamp { term_began: self.term_began.0, given_at: self.host.now().0, commands: self.commands.get() }
    }
}

impl Turn {
    /// Takes the call's payload, and the names that it would change or that it looks up.
    pub fn new(payload: &[u8], changed: Option<Vec<String>>, looked_up: &[String]) -> Self {
        let preface = compat::decode(payload).ok();
        let looked_up = matches!(preface, Some(Preface::Look)).then(|| looked_up.to_vec());
        Self { preface, names: changed.or(looked_up).unwrap_or_default(), admitted: OnceCell::new() }
    }

    /// Returns when the leader gave the stamp of an admitted change. Its caller still wanted it after that.
    pub fn stamped_at(&self) -> Option<Instant> {
        self.stamp_of(&self.admitted.get()?.0).map(|stamp| Instant(stamp.given_at))
    }

    pub fn preface(&self) -> Option<Preface> {
        self.preface
    }

    fn stamp_of(&self, turns: &Turns) -> Option<Stamp> {
        let Some(Preface::Change(stamp)) = self.preface else { return None };
        stamp.filter(|stamp| stamp.term_began == turns.term_began.0)
    }

    /// Returns the responder if the call may go ahead. Otherwise it answers with a stamp.
    pub fn admit<C, T>(&self, turns: &Rc<Turns>, to: Responder<C>) -> Option<Responder<C>>
    where
        C: Call<Reply = Answer<T>>,
    {
        match self.go_ahead(turns, to.caller()) {
            Ok(()) => return Some(to),
            Err(stamp) => to.reply_with(Err(NotActive), stamp),
        }
        None
    }

    /// Fails with the stamp that is to go with the answer, unless the call may go ahead.
    pub fn go_ahead(&self, turns: &Rc<Turns>, caller: Option<&Identity>) -> Result<(), Bytes> {
        let whose = book_of(caller);
        let stamp = self.stamp_of(turns);
        // A repeat voids no stamp, so two changes cannot void each other's for ever.
        if stamp.is_none() && !self.names.is_empty() {
            let names = with_volumes(&self.names);
            turns.note_command(whose.clone(), |book, number| {
                book.note_change(&names, number, Instant::default())
            });
        }
        self.admitted.get_or_init(|| (turns.clone(), whose));
        let is_recent = stamp.is_some_and(|stamp| turns.host.now() - Instant(stamp.given_at) < STAMP_LASTS);
        if !self.preface.is_some_and(Preface::is_change) || is_recent && self.check().is_ok() {
            return Ok(());
        }
        Err(compat::encode(&turns.stamp()).into())
    }

    /// Has the caller ask again if a later command has begun. A call that waits before it acts must do this as it acts.
    pub fn check(&self) -> Answer<()> {
        let (turns, whose) = self.admitted.get().ok_or(NotActive)?;
        let Some(stamp) = self.stamp_of(turns) else { return Ok(()) };
        match turns.entries(whose, &self.names).iter().any(|entry| entry.last_command() > stamp.commands) {
            true => Err(NotActive),
            false => Ok(()),
        }
    }
}
