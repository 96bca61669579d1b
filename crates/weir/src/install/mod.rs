//! Puts machines into a cluster, once the package is installed on them.
//!
//! `weir ca bundle` packs all that one machine needs into a file, and `weir join` lays it out as the units in
//! `deploy/systemd` expect it.

mod bundle;
mod checks;
mod join;
mod settings;

pub use bundle::MakeBundle;
pub use join::Join;
