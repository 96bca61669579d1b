//! Opens a log's extents on [credit](weir_wire::types::credit) while no controller answers.

use std::pin::pin;
use std::sync::Arc;
use std::time::Duration;

use futures::future::{Either, select};
use weir_core::NodeId;
use weir_wire::control::{Grade, Purpose};
use weir_wire::types::LEASE;

use super::control::Opening;
use super::{Extents, OpenError, Placed};
use crate::cell::{Account, Verdict, Wish};
use weir_wire::node::Probe;

const LOOK_EVERY: Duration = Duration::from_millis(100);

impl Extents {
    /// Works as [`Self::open`] does. A call to the controller is given up once credit could take its place. It is the next
    /// opening that draws on that, so that extents come in the order of their numbers.
    pub async fn open_for_log(
        &self,
        purpose: Purpose,
        slots: u32,
        waiting_slots: u32,
        avoid: Vec<NodeId>,
        apart_from: Vec<NodeId>,
    ) -> Result<Placed, OpenError> {
        let (ownership, nodes, number) = (&self.ownership, &self.ownership.cell.nodes, self.next_number());
        let dislike_of = |id| {
            let node = Some(nodes.get(id)).filter(|node| node.is_up() && !node.is_unresponsive())?;
            Some(match node.verdict(Probe::Append) {
                _ if avoid.contains(&id) => 100,
                Verdict::Away | Verdict::Silent => 100,
                Verdict::Late | Verdict::Behind => 10,
                Verdict::Prompt => apart_from.contains(&id).into(),
            })
        };
        let wish = Wish {
            volume: ownership.info.id,
            copies: ownership.limits.policy().copies(),
            granted_copies: ownership.info.policy.copies(),
            slots,
            key: self.volume_key.get(),
            dislike_of: &dislike_of,
        };
        if let Some(account) = self.account_for(&wish) {
            return self.draw(&account, &wish, [&avoid[..], &nodes.to_avoid(true).0].concat()).await;
        }
        let has_credit = async {
            while self.account_for(&wish).is_none() {
                ownership.host.sleep(LOOK_EVERY).await;
            }
        };
        match select(
            pin!(self.open(purpose, slots, waiting_slots, avoid.clone(), apart_from.clone())),
            pin!(has_credit),
        )
        .await
        {
            Either::Left((opened, _)) => opened,
            Either::Right(_) => Err(OpenError::GivenUp(number)),
        }
    }

    pub fn drawn(&self) -> u64 {
        self.drawn.get()
    }

    fn account_for(&self, wish: &Wish) -> Option<Arc<Account>> {
        let now = self.ownership.host.now();
        self.ownership
            .credit()
            .filter(|account| account.book().choose(now, self.next_number(), wish).is_some())
    }

    async fn draw(
        &self,
        account: &Account,
        wish: &Wish<'_>,
        avoided: Vec<NodeId>,
    ) -> Result<Placed, OpenError> {
        let (host, number) = (&self.ownership.host, self.take_number());
        let (_under_way, deadline) = (Opening::begin(self, number), host.now() + LEASE);
        let metadata_version = self.ownership.cell.seen().ok_or(OpenError::NoRoomYet)?;
        let (extent, notes) =
            account.change(|book| book.draw(host.now(), number, wish)).ok_or(OpenError::NoRoomYet)?;
        self.drawn.update(|drawn| drawn + 1);
        loop {
            let is_saved =
                host.timeout(LOOK_EVERY, account.until(|book| book.has_saved(notes))).await.is_ok();
            // A node remembers only for a while that it has fenced a piece which it does not have.
            if host.now() >= deadline || !is_saved && !self.ownership.cell.are_controllers_away() {
                return Err(OpenError::GivenUp(number));
            }
            if is_saved {
                self.insert(&extent, host.now());
                let (_, lagging) = self.ownership.cell.nodes.to_avoid(true);
                return Ok(Placed { extent, grade: Grade::NewBlocks, metadata_version, avoided, lagging });
            }
        }
    }
}
