//! Tests with real processes, sockets and files. Each starts a cluster of its own.

mod attachments;
mod bench;
mod catalogue;
mod cells;
mod changes;
mod clients;
mod commands;
mod deployed;
mod disks;
mod faults;
mod fleet;
mod gateways;
mod guest;
mod launcher;
mod malformed_nbd;
mod metadata;
mod monitoring;
mod package;
mod plan;
mod security;
mod snapshots;
mod support;
mod threads;
mod tiering;
mod versions;
mod volumes;
