//! Sends the notes of one [credit](crate::cell::Account) to its holders, and hands them in to the controller.
//!
//! This outlasts the session. A controller that has not ended that may still take a call which waits for these notes.

use std::pin::pin;
use std::rc::Rc;
use std::sync::Arc;
use std::time::Duration;

use bytes::BytesMut;
use futures::future::{join, join_all, select};
use weir_core::{Incarnation, Piece};
use weir_host::Backoff;
use weir_wire::credit::{MAX_NOTES_PER_CALL, ReadNotes};
use weir_wire::node::{Append, NodeError};
use weir_wire::rpc::{Addressee, Link};

use super::membership::Membership;
use crate::cell::Account;

const BACKOFF: Backoff = Backoff { first: Duration::from_millis(20), longest: Duration::from_millis(500) };

pub async fn send_notes(cell: Rc<Membership>, account: Arc<Account>) {
    let notebook = Vec::from_iter(account.book().credit.notebook());
    let copies =
        notebook.into_iter().map(|(piece, incarnation)| fill_notebook(&cell, &account, piece, incarnation));
    let sending = join(join_all(copies), hand_in(&cell, &account));
    select(pin!(account.until(|book| book.is_settled())), pin!(sending)).await;
}

async fn hand_in(cell: &Membership, account: &Account) {
    loop {
        account.until(|book| book.handed_in < book.credit.notes).await;
        let call = account.next_hand_in(cell.shared.seen());
        match cell.controllers.call(&call).await {
            Ok(()) => account.note_handed_in(call.end()),
            Err(_) => cell.host.sleep(BACKOFF.longest).await,
        }
    }
}

/// Keeps one holder's copy up to date, with one append at a time.
async fn fill_notebook(
    cell: &Membership,
    account: &Account,
    piece: Piece,
    incarnation: Incarnation,
) -> Option<()> {
    account.until(|book| book.credit.notes > 0).await;
    let node = cell.nodes()?.iter().find(|node| node.id == piece.node)?.clone();
    let link =
        Link::new(&cell.host, &node.address).meant_for(Addressee::node(cell.shared.store()?, &node.name));
    let (credit, mut at) = (account.book().credit.clone(), 0);
    loop {
        account.until(|book| book.credit.notes > at).await;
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
            match link.call_with(&append, slots.clone()).await {
                Ok((Ok(_), _)) => break,
                Ok((Err(NodeError::Closed), _)) if matches!(link.call(&read_last).await, Ok(Ok(_))) => break,
                _ => cell.host.sleep(BACKOFF.after(tries)).await,
            }
        }
        at = end;
        account.change(|book| book.note_held(cell.host.now(), piece.node, end));
    }
}
