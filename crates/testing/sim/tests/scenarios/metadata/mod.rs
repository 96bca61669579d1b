//! Controllers that fail, and metadata stores that are slow, are lost or go back.

mod caught_up_restores;
mod changing_recorders;
mod confirmed_changes;
mod doubted_restores;
mod failed_witnesses;
mod failover;
mod finished_restores;
mod first_recorders;
mod giving_way;
mod histories;
mod interrupted_commands;
mod keys;
mod late_witnesses;
mod look_alikes;
mod many_logs;
pub mod recovery;
mod restored_leaves;
pub mod restores;
mod rollbacks;
mod slow_store;
mod unsaved_answers;
mod unsaved_commands;
mod upgrades;
mod wrong_store;
