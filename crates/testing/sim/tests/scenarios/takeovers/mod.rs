//! A volume's log passes to a new owner.

mod blackout;
mod cold_starts;
mod credit;
mod early_outages;
mod extended_leases;
mod failing_copies;
mod hand_over;
mod late_claims;
mod lost_log_tail;
mod new_policies;
mod outage_reads;
mod outage_waits;
mod outage_writes;
mod ownership;
mod raised_domains;
mod ready_writers;
mod restarts;
mod short_tails;
mod waits;
