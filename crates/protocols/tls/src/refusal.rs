//! The errors that report that one end has refused the other.

use std::io;

use rustls::{AlertDescription, CertificateError, Error};

pub const PEER_IS_REVOKED: &str = "the peer's certificate has been revoked";

pub fn denied(why: impl Into<String>) -> io::Error {
    io::Error::new(io::ErrorKind::PermissionDenied, why.into())
}

pub fn explain(error: &Error) -> String {
    match error {
        Error::InvalidCertificate(CertificateError::UnknownIssuer) => {
            "the peer's certificate is from another authority".into()
        }
        Error::InvalidCertificate(CertificateError::NotValidForNameContext { expected, .. }) => {
            let name = expected.to_str();
            format!("the peer is not a {}", name.split('.').next().unwrap_or_default())
        }
        Error::AlertReceived(AlertDescription::UnknownCA) => {
            "the peer does not trust the authority of our certificate".into()
        }
        Error::InvalidCertificate(CertificateError::Revoked) => PEER_IS_REVOKED.into(),
        Error::AlertReceived(AlertDescription::CertificateRevoked) => {
            "our certificate has been revoked".into()
        }
        Error::InvalidMessage(_) => "the peer does not speak TLS".into(),
        other => format!("TLS failed: {other}"),
    }
}
