//! Why credentials cannot be used.

use rustls::pki_types::pem::{self};
use rustls::server::VerifierBuilderError;
use weir_core::Identity;

#[derive(Debug, thiserror::Error)]
pub enum CredentialsError {
    #[error("the {0} is not in PEM: {1}")]
    Pem(&'static str, pem::Error),
    #[error("there is no authority to trust: {0}")]
    NoAuthority(#[from] VerifierBuilderError),
    #[error("the certificate names no role: it was not issued by Weir")]
    Nameless,
    #[error("a certificate is malformed")]
    Malformed,
    #[error("the certificate is that of {0}, and not this process's")]
    WrongIdentity(Identity),
    #[error("the revocation list is empty or damaged")]
    RevocationList,
    #[error(
        "the revocation list is older than the one in force: put the newest back before this process restarts"
    )]
    OlderRevocationList,
    #[error("the revocation list is damaged, or is from an authority that is not trusted")]
    ForeignRevocationList,
    #[error("the certificate has been revoked")]
    Revoked,
    #[error(transparent)]
    Invalid(#[from] rustls::Error),
}
