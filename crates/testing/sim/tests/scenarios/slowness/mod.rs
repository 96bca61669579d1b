//! Nodes, disks and links that are slow, frozen or overloaded.

mod backlogs;
mod dead_links;
mod jitter;
mod late_nodes;
mod overload;
mod pauses;
mod rebuilds;
mod reports;
mod slow_parts;
mod stalls;
mod storms;
