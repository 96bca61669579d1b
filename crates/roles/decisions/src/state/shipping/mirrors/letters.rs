//! What a mirror's two sites tell each other. Each has at most one letter under way, and only the reply to that one counts.

use std::time::Duration;

use rand::Rng;
use weir_commands::copies::Remote;
use weir_commands::mirrors::{Ask, Letter, MirrorId, Part, Reply};
use weir_commands::shipments::{Found, Question};
use weir_wire::{AdminError, ErrorCode, refusal};

use super::{Aim, ControllerState, Mirror};
use crate::records::MirrorRecord;

/// While this many inquiries are open, only a mirror for which an operator waits sends a letter. Those whose last letter has had no
/// reply stop at half of it, so a site that is down does not hold up the mirrors of others.
const MAX_LETTERS: usize = 256;
const MOST_BETWEEN_LETTERS: Duration = Duration::from_secs(20);
const AFTER_SILENCE: Duration = Duration::from_secs(1);

impl ControllerState {
    pub(super) fn remotes_for(&self, record: &MirrorRecord) -> Vec<&Remote> {
        let all = self.shipping.remotes.values().map(|(_, remote)| remote);
        all.filter(|it| record.remote.as_ref().is_none_or(|name| it.name == *name)).collect()
    }

    pub(super) fn drop_letter(&mut self, id: MirrorId) {
        if let Some(number) = self.mirror_mut(id).letter.take() {
            self.shipping.inquiries.remove(&number);
        }
    }

    /// The letter that is under way is given up, so the next reply is no older than this call.
    pub(super) fn write_soon(&mut self, id: MirrorId) {
        self.drop_letter(id);
        self.mirror_mut(id).next_letter_at = self.cx.now;
        self.shipping.mirrors.urgent.insert(id);
    }

    pub(super) fn write_if_due(&mut self, id: MirrorId) {
        let mirror @ Mirror { record, letter: None, .. } = self.mirror(id) else { return };
        let most = if mirror.silence.is_some() { MAX_LETTERS / 2 } else { MAX_LETTERS };
        let has_room = self.shipping.inquiries.len() < most || mirror.aim(self.cx.now).is_some();
        // The first site would keep snapshots for standbys that a command has failed to create.
        let is_unborn = record.part != Part::Ended && record.members.iter().any(|it| it.volume.is_none());
        let has_told = record.part == Part::Ended && mirror.other.is_some();
        if self.cx.now < mirror.next_letter_at || has_told || !has_room || is_unborn {
            return;
        }
        let remotes = Vec::from_iter(self.remotes_for(record).into_iter().cloned());
        if remotes.is_empty() {
            return;
        }
        let asking = record.round.as_ref().filter(|it| it.copies.is_none());
        let letter = Letter {
            gate: record.gate,
            mirror: id,
            is_from_first: record.is_first,
            cell: self.cell.id(),
            part: record.part,
            rpo_seconds: record.rpo_seconds,
            founding: record.founding.clone().filter(|_| record.part != Part::Ended),
            has: record.points.iter().filter(|it| !it.snapshots.is_empty()).map(|it| it.ticket).collect(),
            ask: asking.map(|it| Ask { ticket: it.ticket, after: mirror.asked_there }),
            shipped_bytes: self.shipped_bytes_of(record).fold(0, u64::saturating_add),
        };
        let (question, number) = (Question::Letter(remotes, record.other_cell, letter), self.cx.rng.random());
        self.add_inquiry(number, question, Some(id));
        self.mirror_mut(id).letter = Some(number);
    }

    pub fn answer_letter(&mut self, letter: &Letter) -> Result<Reply, AdminError> {
        let (gate, id) = (self.gate_of_shipping()?, letter.mirror);
        if let Some(founding) =
            letter.founding.as_ref().filter(|_| !self.shipping.mirrors.all.contains_key(&id))
        {
            self.join_mirror(gate, letter, founding)?;
        }
        let known =
            self.shipping.mirrors.all.get_mut(&id).filter(|it| it.record.is_first != letter.is_from_first);
        let mirror = known.ok_or_else(|| refusal!(NoSuchMirror, "it has no such mirror"))?;
        mirror.other = Some(letter.part);
        let is_last = |ticket| mirror.record.points.iter().any(|it| it.ticket == ticket && it.is_last);
        let part = mirror.record.part.called_by(letter.part, is_last);
        self.set_part(id, part);
        Ok(self.serve_letter(id, letter))
    }

    pub(in crate::state::shipping) fn take_reply(
        &mut self,
        id: MirrorId,
        finding: Result<Found, AdminError>,
    ) {
        self.drop_letter(id);
        let (now, mirror) = (self.cx.now, self.mirror_mut(id));
        let pause = mirror.interval().min(MOST_BETWEEN_LETTERS);
        let (remote, reply) = match finding {
            Ok(Found::Reply(remote, reply)) => (remote, reply),
            other => {
                let why =
                    other.err().unwrap_or_else(|| refusal!(Failed, "a mover has given the wrong answer"));
                let is_passing = why.class.is_worth_retrying() && mirror.record.part.receives();
                mirror.next_letter_at = now + if is_passing { AFTER_SILENCE } else { pause };
                mirror.other = (why.code == ErrorCode::NoSuchMirror).then_some(Part::Ended);
                mirror.silence = Some(why.clone());
                if mirror.other == Some(Part::Ended) && mirror.aim(now) == Some(Aim::End) {
                    return self.end_beside(id, Part::Ended);
                }
                return self.refuse_for_silence(id, why);
            }
        };
        (mirror.other, mirror.silence, mirror.next_letter_at) = (Some(reply.part), None, now + pause);
        if mirror.record.remote.is_none() || mirror.record.founding.is_some() {
            self.change_record(id, |it| (it.remote, it.founding) = (Some(remote), None));
        }
        self.drop_broken_states(id);
        self.note_names_there(id, &reply);
        self.settle_part(id, &reply);
        if self.mirror(id).aim(now) == Some(Aim::End) {
            self.end_beside(id, reply.part);
        }
        if self.mirror(id).record.part == Part::Standby {
            self.take_offer(id, reply);
        }
        self.visit_mirror(id);
    }
}
