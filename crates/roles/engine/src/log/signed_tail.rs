//! Keeps the signed slots that any copy has beyond the end of the shortest.
//!
//! If every node is honest, those slots were never acknowledged, and may be kept or not. But the shortest copy's node
//! may be lying. A signature shows that the last owner wrote the slot, so a node that claims more than it was given
//! gains nothing either.

use std::time::Duration;

use weir_format::protection::{Protected, Protection};
use weir_wire::node::CatchUp;

use super::OpenCopy;
use super::takeover::{CATCH_UP_SLOTS, ReadError, read_any};
use crate::cell::Lane;
use crate::ownership::Ownership;

/// A copy that has not supplied its slots after so many reads is passed over, as a silent one is.
const ATTEMPTS: u32 = 3;
const READ_WITHIN: Duration = Duration::from_secs(1);
/// A copy has this long for the whole of the tail. After that it counts as one that lacks it.
const TAKEN_WITHIN: Duration = Duration::from_secs(3);
const RETRY: Duration = Duration::from_millis(100);

/// Moves the `end` on as far as signed slots can be read, and returns it. They are given to the copies that had reached
/// it, so that the log does not come to depend on the one that they were read from.
pub async fn keep_signed_tail(
    ownership: &Ownership,
    protection: &Protection,
    copies: &[OpenCopy],
    lengths: &mut [Option<u32>],
    (mut end, longest): (u32, u32),
) -> u32 {
    let mut patience = vec![TAKEN_WITHIN; copies.len()];
    // One copy's refusal says nothing about another, so each is asked by itself.
    for holder in 0..copies.len() {
        let (mut reach, mut is_damaged, mut failures) = (lengths[holder].unwrap_or(0).min(longest), false, 0);
        while reach > end && failures < ATTEMPTS {
            // The first damaged slot is found by halving, so no node can make us read its tail slot by slot.
            let count = if is_damaged { (reach - end).div_ceil(2) } else { CATCH_UP_SLOTS.min(reach - end) };
            let read = read_any(std::iter::once(&copies[holder]), protection, end, count);
            match ownership.host.timeout(READ_WITHIN, read).await {
                Ok(Ok(slots)) => {
                    for ((copy, length), patience) in copies.iter().zip(&mut *lengths).zip(&mut patience) {
                        if length.is_some_and(|at| (end..end + count).contains(&at)) {
                            let catch_up =
                                CatchUp { piece: copy.piece, capacity_slots: end + count, at: end };
                            *length = has_taken(copy, catch_up, slots.clone(), patience)
                                .await
                                .then_some(end + count);
                        }
                    }
                    ownership.note_progress();
                    end += count;
                }
                Ok(Err(ReadError::Damaged)) => (reach, is_damaged) = (end + count - 1, true),
                Ok(Err(ReadError::OutOfReach)) | Err(_) => {
                    failures += 1;
                    ownership.host.sleep(RETRY).await;
                }
            }
        }
    }
    end
}

/// A copy may be short because its journal is stuck, so it is waited for only as long as `patience` lasts.
async fn has_taken(copy: &OpenCopy, catch_up: CatchUp, slots: Protected, patience: &mut Duration) -> bool {
    let (host, answer) =
        (copy.node.host(), copy.node.while_responsive(copy.node.send_slots(Lane::Urgent, &catch_up, slots)));
    let began = host.now();
    let answer = host.timeout(*patience, answer).await;
    *patience = patience.saturating_sub(host.now() - began);
    matches!(answer, Ok(Some(Ok((Ok(()), _)))))
}
