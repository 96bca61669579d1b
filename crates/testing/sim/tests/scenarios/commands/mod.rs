//! Operators' commands on volumes that are in use.

mod deleted_volumes;
mod desk;
mod guards;
mod holds;
mod interruptions;
mod kept_data;
mod long_lists;
mod new_policy;
mod pending_names;
mod policies;
mod preconditions;
mod quotas;
mod repeated_commands;
mod schedules;
mod slow_store;

pub use desk::attaching;
