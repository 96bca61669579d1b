//! The messages that gateways, nodes and controllers send to each other. This crate is the best place to start reading.
//!
//! It may touch messages only, and `rpc` carries them. The calls are listed by who answers. Those of operators are in
//! `commands`. `docs/reference/glossary.md` explains the words.
//!
//! | Folder | Holds |
//! |---|---|
//! | `forward` | The calls that a volume's owner answers for other gateways |
//! | `control` | The calls that a controller answers for gateways and nodes, and the client that finds the active one |
//! | `recorder` | The calls that a recorder answers |
//! | `node` | The calls that a node answers |
//! | `types` | What the messages of several services are made of |
//!
//! Each imports only those below it, and a test keeps it so.

pub mod control;
pub mod forward;
pub mod node;
pub mod recorder;
pub mod types;

pub use control::{Controllers, Unreachable};
pub use types::codes::{AdminError, ErrorClass, ErrorCode, Subject, Warning, WarningCode};
