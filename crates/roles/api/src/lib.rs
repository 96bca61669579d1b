//! The HTTP API. `docs/guide/api.md` is its manual, and `docs/reference/openapi.json` is generated from the routes.
//!
//! It may touch its HTTP clients and `weir_admin`, and no role directly.
//!
//! A server stores nothing, so any number may run, and a repeat may go to another. It decides nothing either: it learns who
//! is calling from the client's certificate, and has [`weir_admin`] give the command in that caller's name.

mod caller;
mod document;
mod failure;
mod input;
mod precondition;
mod routes;
mod server;

pub use server::serve;
