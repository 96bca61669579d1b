//! What the roles say to each other. [`rpc`] carries calls; the other modules list them, by who answers.

pub mod admin;
pub mod control;
mod controllers;
pub mod forward;
pub mod node;
pub mod rpc;
pub mod status;

pub use controllers::{Controllers, Unreachable};
