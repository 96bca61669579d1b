//! Mutual TLS around the host's streams, and the authority that issues its credentials.
//!
//! It may touch streams, certificates and keys, and names no call.
//!
//! [`secure`] gives a host credentials. The roles do not change: calls and NBD ask their host whether it has
//! any, and a host without them runs none of this code. `docs/guide/security.md` says what is protected.

mod aead;
mod authority;
mod buffer;
mod certificate;
mod credentials;
mod dated_secrets;
mod doorway;
mod endpoint;
mod error;
mod handshake;
mod incoming;
mod lendable;
mod metadata_secrets;
mod outgoing;
pub mod psk;
pub mod record;
mod refusal;
mod revocation;
mod secured;
pub mod session;
mod stream;
mod validity;

pub use authority::{Authority, AuthorityError};
pub use certificate::{Issued, STORE_CLIENT, is_among};
pub use doorway::Doorway;
pub use error::CredentialsError;
pub use metadata_secrets::{
    Leak, earlier_metadata_secrets, earlier_root_secrets, issuers_root_secret, metadata_secrets, root_secrets,
};
pub use revocation::Revocations;
pub use secured::secure;
pub use validity::Validity;
