//! Nodes, disks and links that are slow, frozen or overloaded.

mod dead_links;
mod late_nodes;
mod overload;
mod slow_parts;
mod stalls;
