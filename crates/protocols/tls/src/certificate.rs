//! What a certificate says, all of it in its alternative names:
//!
//! | Name | In | Checked by |
//! |---|---|---|
//! | `weir://ROLE/NAME` | Every one | Weir, to know who is calling |
//! | `ROLE.weir` | Those of servers and etcd | Callers, to know that the server has the right role |
//! | `metadata.weir` | Those of controllers and operators | etcd, which would otherwise let any certificate in |
//! | Host names and addresses | As the operator asks | QEMU, libnbd and etcd's peers |

use std::net::IpAddr;

use rustls::pki_types::pem::PemObject;
use rustls::pki_types::{CertificateDer, TrustAnchor};
use weir_core::{Identity, Role};
use weir_host::tls::host_name;
use x509_parser::extensions::GeneralName;

use crate::CredentialsError;
use crate::validity::Validity;

/// The name to give to etcd's `--client-cert-allowed-hostname`.
pub const STORE_CLIENT: &str = "metadata.weir";
const SCHEME: &str = "weir://";

/// A certificate, as its authority remembers it.
pub struct Issued {
    pub pem: String,
    pub holder: Identity,
    pub serial: Vec<u8>,
    pub validity: Validity,
    /// The names and addresses that the operator asked for.
    pub hosts: Vec<String>,
}

impl Issued {
    pub fn parse(pem: &str) -> Result<Self, CredentialsError> {
        let certificate = decode(pem)?;
        let serial =
            webpki::EndEntityCert::try_from(&certificate).ok().map(|parsed| parsed.serial().to_vec());
        let (holder, serial) = identity(&certificate).zip(serial).ok_or(CredentialsError::Nameless)?;
        let validity = Validity::of(&certificate).ok_or(CredentialsError::Malformed)?;
        let mut hosts = host_names(&certificate).ok_or(CredentialsError::Malformed)?;
        hosts.retain(|host| reserved_names(holder.role()).all(|reserved| reserved != *host));
        Ok(Self { pem: pem.into(), holder, serial, validity, hosts })
    }
}

fn host_names(certificate: &CertificateDer<'_>) -> Option<Vec<String>> {
    let (_, parsed) = x509_parser::parse_x509_certificate(certificate).ok()?;
    let in_words = |name: &GeneralName<'_>| match *name {
        GeneralName::DNSName(name) => Some(name.to_owned()),
        GeneralName::IPAddress(bytes) => {
            let v4 = <[u8; 4]>::try_from(bytes).map(IpAddr::from);
            v4.or_else(|_| <[u8; 16]>::try_from(bytes).map(IpAddr::from)).ok().map(|at| at.to_string())
        }
        _ => None,
    };
    Some(parsed.subject_alternative_name().ok()??.value.general_names.iter().filter_map(in_words).collect())
}

/// Whether the certificate names that authority as its issuer. It checks no signature.
pub fn names_issuer(certificate: &CertificateDer<'_>, authority: &TrustAnchor<'_>) -> bool {
    webpki::EndEntityCert::try_from(certificate).is_ok_and(|parsed| parsed.issuer() == &*authority.subject)
}

pub fn decode(pem: &str) -> Result<CertificateDer<'static>, CredentialsError> {
    CertificateDer::from_pem_slice(pem.as_bytes())
        .map_err(|error| CredentialsError::Pem("certificate", error))
}

/// Whether a file of certificates has this one, however either is laid out.
pub fn is_among(certificate: &str, file: &str) -> bool {
    let mut all = CertificateDer::pem_slice_iter(file.as_bytes()).flatten();
    decode(certificate).is_ok_and(|wanted| all.any(|it| it == wanted))
}

pub fn uri(identity: &Identity) -> String {
    format!("{SCHEME}{}/{}", identity.role(), identity.name())
}

pub fn is_server(role: Role) -> bool {
    matches!(role, Role::Controller | Role::Node | Role::Gateway | Role::Etcd | Role::Api)
}

pub fn reserved_names(role: Role) -> impl Iterator<Item = String> {
    let uses_store = matches!(role, Role::Controller | Role::Operator);
    is_server(role).then(|| host_name(role)).into_iter().chain(uses_store.then(|| STORE_CLIENT.into()))
}

/// Returns the certificate's identity, or `None` unless it names exactly one.
pub fn identity(certificate: &CertificateDer<'_>) -> Option<Identity> {
    let parsed = webpki::EndEntityCert::try_from(certificate).ok()?;
    let mut claims = parsed.valid_uri_names().filter_map(|uri| uri.strip_prefix(SCHEME));
    let (Some(claim), None) = (claims.next(), claims.next()) else { return None };
    let (role, name) = claim.split_once('/')?;
    Identity::new(role.parse().ok()?, name).ok()
}
