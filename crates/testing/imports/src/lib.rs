//! Holds the workspace to its order of imports, between crates and inside them.
//!
//! It may touch the text of the sources and manifests, and links to no other crate of Weir.

mod floors;
mod modules;
#[cfg(test)]
mod tests;

pub use floors::faults_between_crates;
pub use modules::faults_inside_crate;
