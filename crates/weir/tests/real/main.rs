//! Tests with real processes, sockets and files. Each starts a cluster of its own.

mod bench;
mod clients;
mod commands;
mod guest;
mod malformed_nbd;
mod support;
