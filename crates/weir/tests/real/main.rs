//! Tests with real processes, sockets and files. Each starts a cluster of its own.

mod commands;
mod support;
