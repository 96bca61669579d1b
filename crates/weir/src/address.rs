//! Checks addresses when they are given, so that a typo does not wait for the day on which its address is needed.

use std::net::{Ipv4Addr, Ipv6Addr, SocketAddr};

use anyhow::{Context, Result, bail, ensure};
use weir_core::is_plain_name;

/// The limit of DNS.
const MAX_HOST_BYTES: usize = 254;

/// Parses a name or an IP address. An IPv6 address comes back in brackets, so that a port can follow.
pub fn host(text: &str) -> Result<String> {
    let text = text.trim();
    if text.parse::<Ipv6Addr>().is_ok() {
        return Ok(format!("[{text}]"));
    }
    let is_address = format!("{text}:1").parse::<SocketAddr>().is_ok();
    let is_numeric = !text.is_empty() && text.chars().all(|c| c.is_ascii_digit() || c == '.');
    ensure!(!is_numeric || text.parse::<Ipv4Addr>().is_ok(), "{text:?} is not an IPv4 address");
    ensure!(
        is_address || is_plain_name(text, MAX_HOST_BYTES),
        "{text:?} is neither a host's name nor an address"
    );
    Ok(text.into())
}

/// Parses `HOST:PORT` or the path of a Unix socket. Port 0 leaves the choice to the system.
pub fn to_listen_on(text: &str) -> Result<String> {
    let text = text.trim();
    ensure!(!text.is_empty(), "an address is empty: is there a comma too many?");
    ensure!(!text.contains("://"), "{text:?} is a URL: give only HOST:PORT");
    if text.contains('/') {
        return Ok(text.into());
    }
    ensure!(!text.contains([' ', '\t', ';']), "{text:?} is not one address: put commas between several");
    let Some((name, port)) = text.rsplit_once(':').filter(|(_, port)| !port.ends_with(']')) else {
        bail!("{text:?} has no port: give HOST:PORT");
    };
    ensure!(
        !name.contains(':') || name.starts_with('['),
        "{text:?} has several colons: an IPv6 address goes in brackets, as in [::1]:7000"
    );
    port.parse::<u16>().ok().with_context(|| format!("{port:?} in {text:?} is not a port"))?;
    Ok(format!("{}:{port}", host(name)?))
}

/// Parses an address at which another process is reached.
pub fn to_connect_to(text: &str) -> Result<String> {
    let address = to_listen_on(text)?;
    ensure!(!address.ends_with(":0"), "nobody can listen at {address}, whose port is 0");
    Ok(address)
}

/// Parses an etcd member's `HOST:PORT` or URL.
pub fn of_etcd(text: &str) -> Result<String> {
    let text = text.trim();
    let scheme =
        ["http://", "https://"].into_iter().find(|scheme| text.starts_with(scheme)).unwrap_or_default();
    let address = to_connect_to(text[scheme.len()..].trim_end_matches('/'))?;
    ensure!(!address.contains('/'), "{text:?} has a path: give only HOST:PORT");
    Ok(format!("{scheme}{address}"))
}

/// Parses addresses with commas between them.
pub fn list(text: &str) -> Result<Vec<String>> {
    text.split(',').map(to_connect_to).collect()
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn addresses_are_taken_as_people_type_them() {
        let typed = " s1:7000, s2.example.net.:7000 ,10.0.0.1:1,[fe80::1%2]:7000,/run/weir.sock\r";
        assert_eq!(
            list(typed).unwrap(),
            ["s1:7000", "s2.example.net.:7000", "10.0.0.1:1", "[fe80::1%2]:7000", "/run/weir.sock"]
        );
        assert_eq!(of_etcd(" https://s1:2379/").unwrap(), "https://s1:2379");
        assert_eq!(["::", "[::]"].map(|text| host(text).unwrap()), ["[::]", "[::]"]);
    }

    #[test]
    fn what_cannot_be_an_address_is_refused_with_its_cause() {
        for (typed, cause) in [
            ("s1:7000,", "a comma too many"),
            ("s1", "has no port"),
            ("[::1]", "has no port"),
            ("s1:7000 s2:7000", "put commas between"),
            ("s1:7000;s2:7000", "put commas between"),
            ("s1:70000", "is not a port"),
            ("s1:", "is not a port"),
            ("s1:0", "port is 0"),
            (":7000", "neither a host's name"),
            ("10.0.0.256:7000", "not an IPv4 address"),
            ("fd00::1:7000", "in brackets"),
            ("http://s1:7000", "is a URL"),
            ("\u{201c}s1:7000", "neither a host's name"),
        ] {
            let refusal = list(typed).unwrap_err().to_string();
            assert!(refusal.contains(cause), "{typed}: {refusal}");
        }
    }
}
