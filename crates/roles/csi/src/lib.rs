//! The CSI driver, which gives volumes to Kubernetes. `docs/guide/kubernetes.md` is its manual.
//!
//! It may touch the HTTP API and its own machine's disks and mounts, and no other role directly.
//!
//! It has two plugins, which never talk to each other. The controller plugin has credentials, and stores nothing. A node plugin
//! has no credentials, and learns of an attachment from what Kubernetes hands over.

mod access;
mod controller;
mod handover;
mod node;
mod server;

pub use controller::serve as serve_controller;
pub use handover::NodeId;
pub use node::serve as serve_node;

/// The messages, services and clients of the protocol.
pub mod spec {
    tonic::include_proto!("csi.v1");
}
