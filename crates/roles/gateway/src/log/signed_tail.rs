//! Keeps the signed slots that any copy has beyond the end of the shortest.
//!
//! If every node is honest, those slots were never acknowledged, and may be kept or not. But the shortest copy's node
//! may be lying. A signature shows that the last owner wrote the slot, so a node that claims more than it was given
//! gains nothing either.

use std::time::Duration;

use bytes::Bytes;
use weir_wire::node::CatchUp;

use super::OpenCopy;
use super::takeover::{CATCH_UP_SLOTS, ReadError, read_any};
use crate::extents::Signer;
use crate::ownership::Ownership;

/// A copy that has not supplied its slots after so many reads is passed over, as a silent one is.
const ATTEMPTS: u32 = 3;
const READ_WITHIN: Duration = Duration::from_secs(1);
const TAKEN_WITHIN: Duration = Duration::from_secs(3);
const RETRY: Duration = Duration::from_millis(100);

/// Moves the `end` on as far as signed slots can be read, and returns it. They are given to the copies that had reached
/// it, so that the log does not come to depend on the one that they were read from.
pub async fn keep_signed_tail(
    ownership: &Ownership,
    signer: &Signer,
    copies: &[OpenCopy],
    lengths: &mut [Option<u32>],
    (mut end, longest): (u32, u32),
) -> u32 {
    // One copy's refusal says nothing about another, so each is asked by itself.
    for holder in 0..copies.len() {
        let (mut step, mut failures) = (CATCH_UP_SLOTS, 0);
        while let Some(length) = lengths[holder].map(|length| length.min(longest))
            && length > end
            && failures < ATTEMPTS
        {
            let count = step.min(length - end);
            let read = read_any(std::iter::once(&copies[holder]), Some(signer), end, count);
            match ownership.host.timeout(READ_WITHIN, read).await {
                Ok(Ok(slots)) => {
                    let catch_up =
                        |copy: &OpenCopy| CatchUp { piece: copy.piece, capacity_slots: end + count, at: end };
                    let is_short =
                        |length: &Option<u32>| length.is_some_and(|at| (end..end + count).contains(&at));
                    for (copy, length) in
                        copies.iter().zip(&mut *lengths).filter(|(_, length)| is_short(length))
                    {
                        *length = has_taken(copy, catch_up(copy), slots.clone()).await.then_some(end + count);
                    }
                    ownership.note_progress();
                    end += count;
                }
                Ok(Err(ReadError::Damaged)) if count > 1 => step = count / 2,
                Ok(Err(ReadError::Damaged)) => break,
                Ok(Err(ReadError::OutOfReach)) | Err(_) => {
                    failures += 1;
                    ownership.host.sleep(RETRY).await;
                }
            }
        }
    }
    end
}

/// A copy may be short because its journal is stuck, so it is not waited for long.
async fn has_taken(copy: &OpenCopy, catch_up: CatchUp, slots: Bytes) -> bool {
    let answer = copy.node.while_responsive(copy.node.call(&catch_up, slots));
    matches!(copy.node.host().timeout(TAKEN_WITHIN, answer).await, Ok(Some(Ok((Ok(()), _)))))
}
