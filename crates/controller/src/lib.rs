//! The controller: who is in the cell, who owns each volume, and where each extent lives.

mod config;

pub use config::{Config, FailureDomain, UnknownFailureDomain};
