//! Follows the leader's [revisions](weir_wire::control::credit_revision) of one credit.
//!
//! Only the replies to these calls change its editions, and one call is made at a time. So they never go back.

use std::time::Duration;

use weir_engine::cell::Account;
use weir_wire::control::credit_revision::ReviseCredit;

use super::membership::Membership;

/// An offer may have to wait for the room of another gateway's credit.
const ACCEPT_AGAIN_AFTER: Duration = Duration::from_millis(50);
/// A leader of an earlier release lacks the call.
const ASK_AGAIN_AFTER: Duration = Duration::from_secs(5);

pub async fn follow_revisions(cell: &Membership, account: &Account) {
    loop {
        account.until(|book| book.is_being_revised()).await;
        let call = {
            let (book, session, seen) = (account.book(), account.session, cell.shared.seen());
            let credit = &book.editions.recorded;
            ReviseCredit { gate: credit.gate, session, seen, origin: credit.origin(), accepted: book.offer() }
        };
        let Some(Some(editions)) = cell.controllers.call_if_known(&call).await else {
            cell.host.sleep(ASK_AGAIN_AFTER).await;
            continue;
        };
        account.change(|book| book.revise(editions));
        if account.book().offer() == call.accepted {
            cell.host.sleep(ACCEPT_AGAIN_AFTER).await;
        }
    }
}
