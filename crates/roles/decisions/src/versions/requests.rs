//! The snapshots that operators are waiting for. It is pure, and nothing here is durable: the operator's command
//! repeats its call, so a new controller begins the request again.

use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::time::Duration;

use weir_commands::snapshots::CreateSnapshots;
use weir_core::{Epoch, VolumeId};
use weir_host::Instant;
use weir_wire::AdminError;
use weir_wire::control::versions::{CutId, CutStage, Meet, Met};

const REPEAT_ORDER_AFTER: Duration = Duration::from_millis(500);
/// A request fails when none of its snapshots has been taken for this long. That outlasts the takeover of a volume.
pub const TIMEOUT: Duration = Duration::from_secs(30);
/// A request that has not been repeated for this long has lost its caller.
const ABANDONED_AFTER: Duration = Duration::from_secs(10);
const MAX_FAILURES_KEPT: usize = 1024;

/// One volume's part in a request.
#[derive(Default)]
struct Member {
    /// All of these are made from one cut.
    snapshots: Vec<(VolumeId, String)>,
    is_taken: bool,
    /// How far its owner has come in a cut that is taken together with others.
    reached: Option<(Epoch, CutStage)>,
    orders_sent: u32,
    order_again_at: Instant,
}

pub struct Request {
    number: u64,
    together: bool,
    unix_seconds: u64,
    cut: CutId,
    attempt: u32,
    members: BTreeMap<VolumeId, Member>,
    untaken: usize,
    asked_at: Instant,
    progressed_at: Instant,
}

/// An order that is due to be sent.
pub struct Order {
    pub volume: VolumeId,
    pub cut: CutId,
    pub together: bool,
    pub attempt: u32,
    pub sent_before: u32,
}

impl Request {
    /// Takes the head and the new identifier for each of the call's names.
    pub fn new(call: &CreateSnapshots, ids: Vec<(VolumeId, VolumeId)>, cut: CutId, now: Instant) -> Self {
        let mut members = BTreeMap::<VolumeId, Member>::new();
        for ((head, snapshot), name) in ids.into_iter().zip(&call.names) {
            members.entry(head).or_default().snapshots.push((snapshot, name.clone()));
        }
        Self {
            number: call.request,
            together: call.together && members.len() > 1,
            unix_seconds: call.unix_seconds,
            cut,
            attempt: 0,
            untaken: members.len(),
            members,
            asked_at: now,
            progressed_at: now,
        }
    }

    pub fn number(&self) -> u64 {
        self.number
    }

    pub fn unix_seconds(&self) -> u64 {
        self.unix_seconds
    }

    pub fn is_complete(&self) -> bool {
        self.untaken == 0
    }

    pub fn snapshot_count(&self) -> u32 {
        self.members.values().map(|member| member.snapshots.len() as u32).sum()
    }

    /// Returns the snapshots that exist already.
    pub fn taken(&self) -> impl Iterator<Item = VolumeId> + '_ {
        let taken = self.members.values().filter(|member| member.is_taken);
        taken.flat_map(|member| &member.snapshots).map(|&(id, _)| id)
    }

    pub fn heads(&self) -> impl Iterator<Item = VolumeId> + '_ {
        self.members.keys().copied()
    }

    pub fn first_untaken(&self) -> Option<VolumeId> {
        self.members.iter().find(|(_, member)| !member.is_taken).map(|(&id, _)| id)
    }

    /// Returns the snapshots to make of a cut that an owner has committed, if it is wanted.
    pub fn take(&mut self, head: VolumeId, epoch: Epoch, now: Instant) -> Option<Vec<(VolumeId, String)>> {
        let all_are_fixed = self.together && self.have_all_reached(CutStage::Fixed);
        let member = self.members.get_mut(&head).filter(|member| !member.is_taken)?;
        if self.together && !(all_are_fixed && member.reached == Some((epoch, CutStage::Fixed))) {
            return None;
        }
        member.is_taken = true;
        self.untaken -= 1;
        if !self.together || self.untaken == 0 {
            self.progressed_at = now;
        }
        Some(member.snapshots.clone())
    }

    /// Notes how far an owner has come. Returns false if that spoils the attempt.
    pub fn note_stage(&mut self, Meet { volume, epoch, stage, .. }: Meet) -> bool {
        let Some(member) = self.members.get_mut(&volume).filter(|member| !member.is_taken) else {
            return true;
        };
        let (first_epoch, reached) = member.reached.get_or_insert((epoch, stage));
        *reached = stage.max(*reached);
        *first_epoch == epoch && stage != CutStage::GaveUp
    }

    fn have_all_reached(&self, stage: CutStage) -> bool {
        self.members.values().all(|member| member.reached.is_some_and(|(_, reached)| reached >= stage))
    }

    /// Begins again with nothing taken. The snapshots get the identifiers from `first` on.
    pub fn begin_again(&mut self, cut: CutId, first: VolumeId) {
        let mut serials = first.serial..;
        for member in self.members.values_mut() {
            let renumber = |((_, name), serial)| (VolumeId { serial, ..first }, name);
            let snapshots = member.snapshots.drain(..).zip(&mut serials).map(renumber).collect();
            *member = Member { snapshots, ..Member::default() };
        }
        (self.cut, self.untaken) = (cut, self.members.len());
        self.attempt += 1;
    }
}

#[derive(Default)]
pub struct Requests {
    /// The requests are in order from oldest to newest.
    pending: Vec<Request>,
    /// The numbers of those that await a cut. Every call that is being held looks here whenever anything happens.
    uncut: BTreeSet<u64>,
    /// The latest requests that failed, with the reasons.
    failures: VecDeque<(u64, AdminError)>,
}

impl Requests {
    pub fn len(&self) -> usize {
        self.pending.len()
    }

    pub fn snapshot_count(&self) -> usize {
        self.pending.iter().map(|request| request.snapshot_count() as usize).sum()
    }

    pub fn add(&mut self, request: Request) {
        self.uncut.insert(request.number);
        self.pending.push(request);
    }

    pub fn is_pending(&self, number: u64) -> bool {
        self.pending.iter().any(|request| request.number == number)
    }

    pub fn awaits_cuts(&self, number: u64) -> bool {
        self.uncut.contains(&number)
    }

    pub fn note_complete(&mut self, number: u64) {
        self.uncut.remove(&number);
    }

    /// Returns the request if its last cut had been recorded by that time.
    pub fn remove_if_cut_by(&mut self, number: u64, time: Instant) -> Option<Request> {
        self.remove_if(|it| it.number == number && it.is_complete() && it.progressed_at <= time).pop()
    }

    pub fn note_repeat(&mut self, number: u64, now: Instant) {
        self.pending
            .iter_mut()
            .filter(|request| request.number == number)
            .for_each(|request| request.asked_at = now);
    }

    /// Returns the volumes whose logs have yet to be cut.
    pub fn uncut_heads(&self) -> BTreeSet<VolumeId> {
        let members = self.pending.iter().flat_map(|request| &request.members);
        members.filter(|(_, member)| !member.is_taken).map(|(&id, _)| id).collect()
    }

    /// A late report cannot spoil a request whose cuts have all been made.
    pub fn of_cut(&mut self, cut: CutId) -> Option<&mut Request> {
        self.pending.iter_mut().find(|request| request.cut == cut && !request.is_complete())
    }

    pub fn meeting(&self, Meet { cut, stage, .. }: Meet) -> Met {
        match self.pending.iter().find(|request| request.cut == cut) {
            Some(request) if request.have_all_reached(stage) => Met::All,
            Some(_) => Met::NotYet,
            None => Met::CalledOff,
        }
    }

    pub fn remove_if(&mut self, mut is_over: impl FnMut(&Request) -> bool) -> Vec<Request> {
        let over = self.pending.extract_if(.., |request| is_over(request));
        over.inspect(|request| _ = self.uncut.remove(&request.number)).collect()
    }

    pub fn remove_those_of(&mut self, head: VolumeId) -> Vec<Request> {
        self.remove_if(|request| request.members.contains_key(&head))
    }

    pub fn remove_overdue(&mut self, now: Instant) -> Vec<Request> {
        self.remove_if(|request| {
            now - request.asked_at > ABANDONED_AFTER || now - request.progressed_at > TIMEOUT
        })
    }

    pub fn note_failure(&mut self, number: u64, reason: AdminError) {
        if self.failures.len() == MAX_FAILURES_KEPT {
            self.failures.pop_front();
        }
        self.failures.push_back((number, reason));
    }

    pub fn failure(&self, number: u64) -> Option<&AdminError> {
        self.failures.iter().find(|(failed, _)| *failed == number).map(|(_, reason)| reason)
    }

    /// Returns the attempts in which an owner that has met the others no longer owns its volume.
    pub fn broken_cuts(&self, is_owner: impl Fn(VolumeId, Epoch) -> bool) -> Vec<CutId> {
        let has_lost_owner = |(&id, member): (&VolumeId, &Member)| {
            !member.is_taken && member.reached.is_some_and(|(epoch, _)| !is_owner(id, epoch))
        };
        let broken = self
            .pending
            .iter()
            .filter(|request| request.together && request.members.iter().any(has_lost_owner));
        broken.map(|request| request.cut).collect()
    }

    /// A volume serves its requests from oldest to newest, so two groups of volumes never wait for each other.
    pub fn take_due_orders(&mut self, now: Instant) -> Vec<Order> {
        let (mut busy, mut orders) = (BTreeSet::new(), Vec::new());
        let uncut = self.pending.iter_mut().filter(|request| !request.is_complete());
        for Request { cut, together, attempt, members, .. } in uncut {
            let must_wait = *together && members.keys().any(|volume| busy.contains(volume));
            // A group may have to begin again, so it holds on to the volumes that it has taken.
            for (&volume, member) in members.iter_mut().filter(|(_, member)| *together || !member.is_taken) {
                if busy.insert(volume) && !must_wait && !member.is_taken && now >= member.order_again_at {
                    let sent_before = member.orders_sent;
                    orders.push(Order {
                        volume,
                        cut: *cut,
                        together: *together,
                        attempt: *attempt,
                        sent_before,
                    });
                    member.orders_sent += 1;
                    member.order_again_at = now + REPEAT_ORDER_AFTER;
                }
            }
        }
        orders
    }
}
