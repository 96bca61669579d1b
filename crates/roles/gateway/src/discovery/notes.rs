//! Sends the notes of one [credit](weir_engine::cell::Account) to its holders, and hands them in to the controller.
//!
//! This outlasts the session. A controller that has not ended that may still take a call which waits for these notes.

use std::pin::pin;
use std::rc::Rc;
use std::sync::Arc;
use std::time::Duration;

use bytes::BytesMut;
use futures::future::{join_all, join3, select};
use weir_core::{Incarnation, NodeId, Piece};
use weir_engine::cell::Account;
use weir_host::{Backoff, Outage};
use weir_rpc::{Addressee, Link};
use weir_wire::node::{Append, NodeError};
use weir_wire::types::credit::{MAX_NOTES_PER_CALL, ReadNotes};

use super::membership::Membership;
use super::revisions::follow_revisions;

const BACKOFF: Backoff = Backoff { first: Duration::from_millis(20), longest: Duration::from_millis(500) };

pub async fn send_notes(cell: Rc<Membership>, account: Arc<Account>) {
    let filling = async {
        account.until(|book| book.count() > 0).await;
        let copies = account.book().editions.notebook().into_iter();
        join_all(copies.map(|(piece, incarnation)| fill_notebook(&cell, &account, piece, incarnation))).await
    };
    let sending = join3(filling, hand_in(&cell, &account), follow_revisions(&cell, &account));
    select(pin!(account.until(|book| book.is_settled())), pin!(sending)).await;
}

async fn hand_in(cell: &Membership, account: &Account) {
    let refusals = Outage::default();
    loop {
        account.until(|book| book.handed_in < book.count()).await;
        let mut end = 0;
        for mut call in account.next_hand_ins(cell.shared.seen()) {
            while let Err(refusal) = cell.controllers.call(&call).await {
                let problem = "the controller does not take the notes of what was written without it";
                refusals.note_failure(cell.host.now(), problem, refusal);
                cell.host.sleep(BACKOFF.longest).await;
                call.seen = cell.shared.seen();
            }
            end = call.end();
        }
        refusals.note_success(cell.host.now());
        account.note_handed_in(end);
    }
}

/// Waits until the holder is among the nodes that the gateway has heard of.
async fn link_to(cell: &Membership, holder: NodeId) -> Link {
    loop {
        let node = cell.nodes().and_then(|nodes| nodes.iter().find(|node| node.id == holder).cloned());
        if let Some((node, store)) = node.zip(cell.shared.store()) {
            return Link::new(&cell.host, &node.address).meant_for(Addressee::node(store, &node.name));
        }
        cell.host.sleep(BACKOFF.longest).await;
    }
}

/// Keeps one holder's copy up to date, with one append at a time.
async fn fill_notebook(cell: &Membership, account: &Account, piece: Piece, incarnation: Incarnation) {
    let (link, failures) = (link_to(cell, piece.node).await, Outage::default());
    let problem =
        format!("the node at {} takes no notes of what is written without a controller", link.address());
    let (credit, mut at) = (account.book().editions.recorded.clone(), 0);
    loop {
        account.until(|book| book.count() > at).await;
        let notes = Vec::from_iter(
            account.book().notes[at as usize..].iter().take(MAX_NOTES_PER_CALL as usize).copied(),
        );
        let (mut slots, end) = (BytesMut::new(), at + notes.len() as u32);
        (at..).zip(notes).for_each(|(index, note)| credit.push_slot(&mut slots, index, note));
        let slots = slots.freeze();
        let append = Append {
            piece: piece.id,
            flow: Default::default(),
            incarnation,
            capacity_slots: credit.most_notes,
            at,
            acknowledged_slots: 0,
            opened: None,
            heat: Vec::new(),
        };
        // An earlier try may have got through, and a node serves only what is durable.
        let read_last = ReadNotes { gate: credit.gate, piece: piece.id, at: end - 1, count: 1 };
        for tries in 0.. {
            let error = match link.call_with(&append, slots.clone()).await {
                Ok((Ok(_), _)) => break,
                Ok((Err(NodeError::Closed), _)) if matches!(link.call(&read_last).await, Ok(Ok(_))) => break,
                Ok((Err(error), _)) => error.to_string(),
                Err(error) => error.to_string(),
            };
            failures.note_failure(cell.host.now(), &problem, error);
            cell.host.sleep(BACKOFF.after(tries)).await;
            // Its credit may have ended, and no write waits for this copy then.
            account.until(|book| book.handed_in < book.count() || !book.has_saved(book.count())).await;
        }
        failures.note_success(cell.host.now());
        at = end;
        account.change(|book| book.note_held(cell.host.now(), (piece, incarnation), end));
    }
}
