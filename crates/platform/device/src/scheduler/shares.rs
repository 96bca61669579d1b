//! Decides which class gets the device next.
//!
//! Clients go first, and time that they leave over goes to the most urgent class. But each background class
//! is owed a share of the time for which it waits. A class that is owed more than the grace period goes ahead
//! of the other background classes. It goes ahead of clients only when they have held up background work as a
//! whole by that much. So on a lightly loaded device, a client waits only for the slices in flight.

use std::time::Duration;

use weir_core::Urgency;
use weir_wire::node::Class;

pub const CLASSES: [Class; 7] = [
    Class::Client,
    Class::Destage,
    Class::UrgentRepair,
    Class::Repair,
    Class::Warming,
    Class::Background,
    Class::Scrub,
];

/// Background work is never guaranteed more than this in all, so clients keep the rest.
const MAX_BACKGROUND_SHARE: f32 = 0.85;
/// Destaging keeps up to this share even during a repair, because a full journal stops clients' writes, and
/// their reads wait behind those.
const MIN_DESTAGE_SHARE: f32 = 0.35;
/// A crowded cell's cleaners need about half of the spindles' time, and one backup can ask for all of it. So they get up to
/// this share, as far as other background work leaves it, for so many of the device's busy seconds after each has asked.
const HURRIED_SHARE: f32 = 0.7;
const HURRIED_SECONDS: f32 = 5.0;
/// That share is against a lasting load. Clients and rewarming may put it off for this many busy seconds, which is what they need
/// after a node's loss. They earn this much of that back for each second in which neither wants the device.
const BURST_SECONDS: f32 = 4.0;
const BURST_EARNED: f32 = 0.25;

/// The class that gets the next slice, and on what terms.
#[derive(Clone, Copy, Debug)]
pub struct Grant {
    pub class: Class,
    /// Whether background work is using its guaranteed share to go ahead of waiting clients.
    is_guaranteed: bool,
    /// Whether the slice must seek back to a transfer that clients have interrupted.
    pub is_resumed: bool,
}

impl Grant {
    pub const CLIENT: Self = Self { class: Class::Client, is_guaranteed: false, is_resumed: false };
}

/// How much of the device's time each class is owed, in seconds.
pub struct Shares {
    /// How full the journal is, from 0 to 1. The share of destaging rises with it.
    pub journal_fill: f32,
    hurried_seconds_left: f32,
    burst_seconds_left: f32,
    grace: f32,
    owed: [f32; CLASSES.len()],
    /// What clients owe to background work as a whole. It is negative if that has had more than its share at
    /// their expense.
    owed_by_clients: f32,
    last_was_guaranteed: bool,
}

impl Shares {
    pub fn new(grace: Duration) -> Self {
        Self {
            journal_fill: 0.0,
            hurried_seconds_left: 0.0,
            burst_seconds_left: BURST_SECONDS,
            grace: grace.as_secs_f32(),
            owed: [0.0; CLASSES.len()],
            owed_by_clients: 0.0,
            last_was_guaranteed: false,
        }
    }

    pub fn hurry_background_work(&mut self) {
        self.hurried_seconds_left = HURRIED_SECONDS;
    }

    /// Chooses the class of the next slice. `holder` is the class whose transfer the device is in the middle
    /// of.
    pub fn choose(&self, waits: impl Fn(Class) -> bool, holder: Option<Class>) -> Option<Grant> {
        let grant = |class, is_guaranteed| Some(Grant { class, is_guaranteed, is_resumed: false });
        // Interrupting a client's transfer would cost one more seek, and background work is owed the time anyway.
        if holder == Some(Class::Client) && self.owed_by_clients < 2.0 * self.grace {
            return Some(Grant::CLIENT);
        }
        let clients_wait = waits(Class::Client);
        let background = || CLASSES[1..].iter().copied().filter(|&class| waits(class));
        let holder = holder.filter(|&class| class != Class::Client);
        let owed = |class: Class| self.owed[class as usize];
        let most_owed = || background().rev().max_by(|&one, &other| owed(one).total_cmp(&owed(other)));
        if !clients_wait {
            let overdue = || most_owed().filter(|&class| owed(class) >= self.grace);
            return grant(holder.or_else(overdue).or_else(|| background().next())?, false);
        }
        // A seek is paid for once for each transfer, so a turn that is guaranteed may overdraw a little to finish one.
        let may_finish = self.last_was_guaranteed && self.owed_by_clients > -self.grace / 2.0;
        let is_overdue = self.is_background_overdue();
        match holder.filter(|_| may_finish || is_overdue).or_else(|| is_overdue.then(most_owed)?) {
            Some(class) => grant(class, true),
            None => Some(Grant::CLIENT),
        }
    }

    /// Whether background work goes ahead of clients now.
    pub fn is_background_overdue(&self) -> bool {
        self.owed_by_clients >= self.grace
    }

    pub fn begin(&mut self, grant: Grant) {
        self.last_was_guaranteed = grant.is_guaranteed;
    }

    /// Accounts for the time that the device spent on a slice.
    pub fn charge(&mut self, grant: Grant, service: Duration, waits: impl Fn(Class) -> bool) {
        let service = service.as_secs_f32();
        let is_active = |class| class == grant.class || waits(class);
        let is_in_burst = self.burst_seconds_left > 0.0 && is_for_readers(is_active);
        if !is_in_burst {
            self.hurried_seconds_left = (self.hurried_seconds_left - service).max(0.0);
        }
        let earned = if is_for_readers(is_active) { -service } else { BURST_EARNED * service };
        self.burst_seconds_left = (self.burst_seconds_left + earned).clamp(0.0, BURST_SECONDS);
        let shares = if is_in_burst { self.unhurried_shares(is_active) } else { self.shares(is_active) };
        self.owed.iter_mut().zip(shares).for_each(|(owed, share)| *owed += share * service);
        self.owed_by_clients += shares.iter().sum::<f32>() * service;
        // The clients caused the seek of a resumed slice. Were it charged to the background work, frequent
        // interruptions would use up its share while it transferred next to nothing.
        if grant.class == Class::Client || grant.is_resumed && !grant.is_guaranteed {
            return;
        }
        // Time that nobody else wanted is free: it pays off debts, but creates none.
        let owed = &mut self.owed[grant.class as usize];
        *owed = (*owed - service).max(0.0);
        self.owed_by_clients -=
            if grant.is_guaranteed { service } else { service.min(self.owed_by_clients.max(0.0)) };
    }

    /// Returns the share that each class is guaranteed under a lasting load, given which of them are active.
    pub fn shares(&self, is_active: impl Fn(Class) -> bool) -> [f32; CLASSES.len()] {
        let mut shares = self.unhurried_shares(&is_active);
        if self.hurried_seconds_left > 0.0 && is_active(Class::Background) {
            let left = MAX_BACKGROUND_SHARE - shares.iter().sum::<f32>();
            let share = &mut shares[Class::Background as usize];
            *share = HURRIED_SHARE.min(*share + left.max(0.0));
        }
        shares
    }

    fn unhurried_shares(&self, is_active: impl Fn(Class) -> bool) -> [f32; CLASSES.len()] {
        let wanted = |class| match class {
            Class::Client => 0.0,
            Class::Destage => 0.1 + 0.5 * ((self.journal_fill - 0.5) / 0.4).clamp(0.0, 1.0),
            Class::UrgentRepair => Urgency::Urgent.share() as f32,
            Class::Repair if is_active(Class::UrgentRepair) => 0.0,
            Class::Repair => Urgency::Normal.share() as f32,
            Class::Background => 0.15,
            Class::Warming => 0.02,
            // A busy spindle of 14 TB needs this much to be read once in the two weeks of a background scrub.
            Class::Scrub => 0.06,
        };
        let mut shares = CLASSES.map(|class| if is_active(class) { wanted(class) } else { 0.0 });
        // Repair beside a full journal would leave clients too little. Scrubbing and destaging then give up the last of
        // their shares, and after that cleaning and encoding give way.
        for (class, least) in
            [(Class::Scrub, 0.02), (Class::Destage, MIN_DESTAGE_SHARE), (Class::Background, 0.0)]
        {
            let excess = (shares.iter().sum::<f32>() - MAX_BACKGROUND_SHARE).max(0.0);
            shares[class as usize] -= excess.min((shares[class as usize] - least).max(0.0));
        }
        shares
    }
}

fn is_for_readers(is_active: impl Fn(Class) -> bool) -> bool {
    is_active(Class::Client) || is_active(Class::Warming)
}
