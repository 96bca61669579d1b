//! Tests with real processes, sockets and files. Each starts a cluster of its own.

mod bench;
mod cells;
mod clients;
mod commands;
mod faults;
mod fleet;
mod guest;
mod launcher;
mod malformed_nbd;
mod metadata;
mod monitoring;
mod security;
mod support;
mod tiering;
mod volumes;
