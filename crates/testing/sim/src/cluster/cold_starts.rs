//! The operator's word after a cold start. One scenario can run with that word given in advance, and with it given when status
//! asks for it.

use std::cell::Cell;
use std::time::Duration;

use weir_commands::admin::{ForgetNode, GetStatus};
use weir_commands::recovery::{GoOn, Recovery};
use weir_commands::status::Status;
use weir_core::AfterBlackout;
use weir_core::compat::Gate;
use weir_host::Task;
use weir_wire::{Controllers, WarningCode};

use super::{Cluster, Machine};

const LOOKS_EVERY: Duration = Duration::from_millis(250);

#[derive(Clone, Copy, PartialEq, Eq)]
enum Word {
    Withheld,
    InAdvance,
    WhenAsked { patience: Duration, was_given: bool },
}

thread_local! {
    /// Each test has a thread of its own.
    static WORD: Cell<Word> = const { Cell::new(Word::Withheld) };
}

/// The clusters of this test go on after a blackout, unless it runs under [`give_word_when_asked`].
pub fn give_word_in_advance() {
    if WORD.get() == Word::Withheld {
        WORD.set(Word::InAdvance);
    }
}

/// Runs a scenario with the default, and with an operator who gives each `weir go-on` that status has been advising for
/// `patience`. It must need one.
pub fn give_word_when_asked(patience: Duration, scenario: fn()) {
    WORD.set(Word::WhenAsked { patience, was_given: false });
    scenario();
    assert!(matches!(WORD.get(), Word::WhenAsked { was_given: true, .. }), "no cell has waited for a word");
}

pub(super) fn usual_setting() -> AfterBlackout {
    if WORD.get() == Word::InAdvance { AfterBlackout::GoOn } else { AfterBlackout::default() }
}

pub(super) fn advised_word(status: &Status) -> Option<GoOn> {
    let (_, advice) =
        status.warning(WarningCode::AwaitsGoOn)?.message.split_once("`weir go-on --without ")?;
    let without = advice.split([' ', '`']).next()?.split(',').map(String::from).collect();
    Some(GoOn { gate: Gate::early(), without })
}

impl Cluster {
    /// Returns the names in the `weir go-on` that the first cell's status advises.
    pub fn advised_word(&self) -> Option<Vec<String>> {
        advised_word(&self.ask(&GetStatus)).map(|call| call.without)
    }

    /// Waits until the first cell's status advises `weir go-on`, and gives that.
    #[track_caller]
    pub fn go_on(&self) {
        self.wait_until("status to advise a word", || self.advised_word().is_some());
        let call = GoOn { gate: Gate::early(), without: self.advised_word().expect("nothing has changed") };
        self.wait_until("the word to be taken", || self.ask(&call) == Recovery::Whole);
    }

    pub(super) fn start_operators_if_wanted(&self) {
        for cell in (0..self.shape.cells).filter(|_| matches!(WORD.get(), Word::WhenAsked { .. })) {
            self.world.host().spawn(self.keep_giving_word(cell, |_| true, false));
        }
    }

    /// Gives each word that status advises, if all that it names are among these nodes. If faults have left so few recorders that
    /// those are a quorum, the word is refused, and an operator who `may_forget` them does as the refusal says. Status then also
    /// asks for a word on the gateways, so all of those must have been restarted.
    pub(crate) fn keep_going_on_without(&self, nodes: Vec<String>, may_forget: bool) -> Task {
        self.world.host().spawn_scoped(self.keep_giving_word(0, move |name| nodes.contains(name), may_forget))
    }

    fn keep_giving_word<F: Fn(&String) -> bool>(
        &self,
        cell: usize,
        is_gone: F,
        may_forget: bool,
    ) -> impl Future<Output = ()> + use<F> {
        let host = self.world.host();
        let controllers = Controllers::new(&host, &self.shape.controller_addresses(cell));
        let gateways = Vec::from_iter((0..self.shape.gateways).map(|it| Machine::Gateway(it).to_string()));
        async move {
            let (mut asked_at, mut has_forgotten) = (None, false);
            loop {
                host.sleep(LOOKS_EVERY).await;
                let advised = advised_word(&controllers.call(&GetStatus).await);
                let may_name = |name: &String| is_gone(name) || (has_forgotten && gateways.contains(name));
                let Some(call) = advised.filter(|call| call.without.iter().all(may_name)) else { continue };
                if let Word::WhenAsked { patience, .. } = WORD.get() {
                    if host.now() - *asked_at.get_or_insert(host.now()) < patience {
                        continue;
                    }
                    WORD.set(Word::WhenAsked { patience, was_given: true });
                }
                let until = host.now() + 40 * LOOKS_EVERY;
                loop {
                    match controllers.call(&call).await {
                        Recovery::Whole => break,
                        Recovery::Impossible(why) if may_forget => {
                            let is_advised =
                                |name: &&String| why.contains(&format!("`weir node forget {name}`"));
                            for name in call.without.iter().filter(is_advised).cloned() {
                                let forget = ForgetNode { name, even_with_last_copies: Default::default() };
                                let _perhaps_unconfirmed = controllers.call(&forget).await;
                                has_forgotten = true;
                            }
                        }
                        _ => {}
                    }
                    if host.now() >= until {
                        break;
                    }
                    host.sleep(LOOKS_EVERY).await;
                }
            }
        }
    }
}
