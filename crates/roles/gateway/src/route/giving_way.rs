//! Lets a volume's writer go on without a controller, although a newer connection is open that could take over.
//!
//! The writer's next claim would shut that connection out. So while no controller answers, the connection **gives way** by itself
//! once the writer waits: it never writes, and its opening is withdrawn as if it had ended. Nothing needs to be recorded, since
//! the connection does not outlast its gateway.

use std::cell::RefCell;
use std::collections::BTreeMap;
use std::rc::Rc;
use std::time::Duration;

use weir_core::compat::Gate;
use weir_core::{Epoch, FencingToken};
use weir_wire::forward::{OfferToGiveWay, Rivalry};

use super::{Opened, Owner, Route};

const OFFER_EVERY: Duration = Duration::from_millis(100);
const AFTER_FAILURE: Duration = Duration::from_secs(1);

/// A route's connections that could be in the writer's way, and those that have given way.
#[derive(Default)]
pub(super) struct Bystanders(RefCell<BTreeMap<FencingToken, Bystander>>);

#[derive(Clone, Copy, Default)]
struct Bystander {
    /// The epoch of the writer that was told of it.
    writers_epoch: Option<Epoch>,
    has_given_way: bool,
    /// An offer is under way, or none is needed any more.
    is_seen_to: bool,
}

impl Bystanders {
    pub fn note(&self, fencing_token: FencingToken, opened: Opened) {
        if opened.may_give_way {
            self.0.borrow_mut().entry(fencing_token).or_default().writers_epoch = opened.writers_epoch;
        }
    }

    pub fn forget(&self, fencing_token: FencingToken) {
        self.0.borrow_mut().remove(&fencing_token);
    }

    /// Returns whether the connection may send a write. If so, it never gives way.
    pub fn let_write(&self, fencing_token: FencingToken) -> bool {
        match self.get(fencing_token) {
            Some(bystander) if bystander.has_given_way => return false,
            Some(_) => self.forget(fencing_token),
            None => {}
        }
        true
    }

    pub fn that_have_given_way(&self) -> Vec<FencingToken> {
        self.0.borrow().iter().filter(|(_, it)| it.has_given_way).map(|(&token, _)| token).collect()
    }

    /// These have given way on another thread.
    pub fn inherit(&self, fencing_tokens: Vec<FencingToken>) {
        let bystander = Bystander { has_given_way: true, ..Bystander::default() };
        self.0.borrow_mut().extend(fencing_tokens.into_iter().map(|token| (token, bystander)));
    }

    fn get(&self, fencing_token: FencingToken) -> Option<Bystander> {
        self.0.borrow().get(&fencing_token).copied()
    }

    fn change(&self, fencing_token: FencingToken, change: impl FnOnce(&mut Bystander)) {
        self.0.borrow_mut().entry(fencing_token).and_modify(change);
    }
}

impl Route {
    /// This is called a few times a second.
    pub fn give_way_if_need_be(self: &Rc<Self>) {
        if self.cell.is_controller_prompt() {
            return;
        }
        for (&token, bystander) in self.bystanders.0.borrow_mut().iter_mut().filter(|(_, it)| !it.is_seen_to)
        {
            bystander.is_seen_to = true;
            let route = self.clone();
            self.host.spawn(async move {
                let is_over = route.keep_offering(token).await.is_some();
                route.bystanders.change(token, |it| it.is_seen_to = is_over);
            });
        }
    }

    /// Returns `None` if further offers may be needed.
    async fn keep_offering(&self, fencing_token: FencingToken) -> Option<()> {
        let link = match self.usable_owner() {
            // An earlier release closes the link at this call.
            Owner::Elsewhere(link, _) => Some(link.another()),
            Owner::Here(_) => None,
            Owner::Unknown => return None,
        };
        while !self.cell.is_controller_prompt() {
            let Bystander { writers_epoch, has_given_way, .. } = self.bystanders.get(fencing_token)?;
            let offer = |epoch| OfferToGiveWay {
                gate: Gate::early(),
                volume: self.info.id,
                epoch,
                fencing_token,
                has_given_way,
            };
            let answer = match (&link, writers_epoch) {
                (None, _) => Ok(self.answer_offer(offer(self.owners_epoch()?))),
                (Some(link), Some(epoch)) => link.call(&offer(epoch)).await,
                (Some(_), None) => Ok(Rivalry::Over),
            };
            match answer {
                // The connection may be on another thread by now, which would not know that it has given way.
                _ if self.is_shut.get() => return None,
                Ok(Rivalry::Over) => return Some(()),
                Ok(Rivalry::WriterWaits) if !has_given_way => {
                    self.bystanders.change(fencing_token, |it| it.has_given_way = true)
                }
                Ok(_) => self.host.sleep(OFFER_EVERY).await,
                Err(error) if error.shows_lack_of::<OfferToGiveWay>() => return Some(()),
                Err(_) => self.host.sleep(AFTER_FAILURE).await,
            }
        }
        None
    }

    pub fn answer_offer(&self, offer: OfferToGiveWay) -> Rivalry {
        if self.owners_epoch() != Some(offer.epoch) {
            return Rivalry::Over;
        }
        if offer.has_given_way {
            self.permits.withdraw_opening(offer.fencing_token);
        }
        self.permits.rivalry_of(offer.fencing_token)
    }
}
