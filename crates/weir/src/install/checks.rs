//! Checks each of a cluster's settings as the role that reads it would, before a typo reaches every machine.

use anyhow::{Context, Result, anyhow, bail, ensure};

use super::settings::Settings;
use crate::address;
use crate::misuse::{message_of, parse_cluster_name};

type Check = fn(&str) -> Result<String>;

enum Kind {
    Value(Check),
    /// The flags follow these words on the command line.
    Flags(&'static str),
}

/// Each check returns the value as its unit should get it.
const KNOWN: &[(&str, Kind)] = &[
    ("WEIR_CLUSTER_NAME", Kind::Value(parse_cluster_name)),
    ("WEIR_LISTEN_HOST", Kind::Value(address::host)),
    ("WEIR_HTTP_HOST", Kind::Value(address::host)),
    ("WEIR_INSECURE_HTTP", Kind::Value(|value| one_of(value, ["true", "false"]))),
    ("WEIR_AFTER_BLACKOUT", Kind::Value(|value| one_of(value, ["wait", "go-on"]))),
    ("CONTROLLERS", Kind::Value(|value| each(value, address::to_connect_to))),
    ("STORE", Kind::Value(|value| each(value, address::of_etcd))),
    ("DIRECTORY_STORE", Kind::Value(|value| each(value, address::of_etcd))),
    ("STORE_PEERS", Kind::Value(|value| each(value, peer))),
    ("STORE_STATE", Kind::Value(|value| one_of(value, ["new", "existing"]))),
    ("CONTROLLER_FLAGS", Kind::Flags("controller --etcd s:1")),
    ("DIRECTORY_FLAGS", Kind::Flags("directory --etcd s:1")),
    ("NODE_FLAGS", Kind::Flags("node --controllers s:1 --slow-disk /a --flash-disk /b")),
    ("GATEWAY_FLAGS", Kind::Flags("gateway")),
    ("API_FLAGS", Kind::Flags("api")),
    ("MOVER_FLAGS", Kind::Flags("mover")),
];
/// A name that differs from a known one by no more letters than this is taken for a typo.
const TYPO_LETTERS: usize = 2;

/// `program` describes the whole command line.
pub fn check(settings: &mut Settings, program: &clap::Command) -> Result<()> {
    let given: Vec<(String, String)> =
        settings.all().map(|(name, value)| (name.into(), value.into())).collect();
    for (name, value) in given {
        let distance = |known| strsim::damerau_levenshtein(known, &name.to_uppercase());
        let nearest = KNOWN.iter().min_by_key(|(known, _)| distance(known));
        let Some((known, kind)) = nearest.filter(|(known, _)| distance(known) <= TYPO_LETTERS) else {
            continue;
        };
        ensure!(name == *known, "no unit reads {name}: is it meant to be {known}?");
        let checked = match kind {
            Kind::Value(check) => check(&value),
            Kind::Flags(role) => flags(program, role, &value),
        };
        let checked = checked.context(*known)?;
        if checked != value && settings.get(known) == Some(&value) {
            settings.set(known, &checked);
        }
    }
    if let Some(host) = settings.get("WEIR_HTTP_HOST") {
        let is_loopback = host == "localhost" || host == "[::1]" || host.starts_with("127.");
        ensure!(
            is_loopback || settings.get("WEIR_INSECURE_HTTP") == Some("true"),
            "anybody who can reach {host} could see the cluster's figures: add WEIR_INSECURE_HTTP=true"
        );
    }
    Ok(())
}

/// etcd does not start on a machine that its list of members lacks.
pub fn check_is_member(settings: &Settings, machine: &str) -> Result<()> {
    let mut peers = settings.get("STORE_PEERS").unwrap_or_default().split(',');
    let is_listed = peers.any(|peer| peer.split_once('=').is_some_and(|(name, _)| name == machine));
    ensure!(is_listed, "STORE_PEERS lacks {machine}=https://{machine}:2380");
    Ok(())
}

fn one_of(value: &str, choices: [&str; 2]) -> Result<String> {
    ensure!(choices.contains(&value), "{value:?} is neither {} nor {}", choices[0], choices[1]);
    Ok(value.into())
}

fn each(value: &str, check: Check) -> Result<String> {
    ensure!(!value.is_empty(), "it is empty");
    let all = value.split(',').map(check).collect::<Result<Vec<_>>>()?;
    if let Some(twice) = all.iter().enumerate().find(|&(nth, one)| all[..nth].contains(one)) {
        bail!("{} is there twice", twice.1);
    }
    Ok(all.join(","))
}

fn peer(text: &str) -> Result<String> {
    let parts = text.split_once('=').filter(|(_, url)| url.trim().starts_with("https://"));
    let (name, url) = parts.with_context(|| format!("{text:?} is not NAME=https://HOST:PORT"))?;
    Ok(format!("{}={}", name.trim(), address::of_etcd(url)?))
}

/// Parses the flags after those that the role's unit gives.
fn flags(program: &clap::Command, role: &str, value: &str) -> Result<String> {
    // The unit splits the value at each space, and so also at one after a comma.
    let value = value.split(',').map(str::trim).collect::<Vec<_>>().join(",");
    let addresses = match role {
        "api" => "--listen m:1",
        "mover" => "--http m:1",
        _ => "--listen m:1 --advertise m:1 --http m:1",
    };
    let line = format!("weir {role} --name m --credentials c {addresses} {value}");
    program
        .clone()
        .try_get_matches_from(line.split_whitespace())
        .map_err(|misuse| anyhow!(message_of(&misuse)))?;
    Ok(value)
}

#[cfg(test)]
mod tests {
    use super::*;

    fn checked(text: &str) -> Result<String> {
        let mut settings = Settings::parse(text.as_bytes())?;
        check(&mut settings, &<crate::Cli as clap::CommandFactory>::command()).map(|()| settings.text())
    }

    #[test]
    fn spaces_after_commas_reach_no_unit() {
        let typed =
            "CONTROLLERS=s1:7000, s2:7000\nGATEWAY_FLAGS=--controllers s1:7000, s2:7000\nRUST_LOG=debug\n";
        let meant =
            "RUST_LOG=debug\nCONTROLLERS=s1:7000,s2:7000\nGATEWAY_FLAGS=\"--controllers s1:7000,s2:7000\"\n";
        assert_eq!(checked(typed).unwrap(), meant);
    }

    #[test]
    fn a_setting_that_its_role_would_refuse_or_miss_is_refused_with_its_name() {
        for (typed, cause) in [
            ("CONTROLLERS=", "CONTROLLERS: it is empty"),
            ("CONTROLLERS=s1,s2", "CONTROLLERS: \"s1\" has no port"),
            ("STORE=s1:2379,s1:2379", "s1:2379 is there twice"),
            ("STORE_PEERS=s1:2380", "is not NAME=https://HOST:PORT"),
            ("STORE_STATE=old", "neither new nor existing"),
            ("WEIR_CLUSTER_NAME=east 1", "use letters"),
            ("WEIR_AFTER_BLACKOUT=go", "go-on"),
            ("CONTROLER_FLAGS=", "meant to be CONTROLLER_FLAGS?"),
            ("controllers=s1:7000", "meant to be CONTROLLERS?"),
            ("CONTROLLER_FLAGS=--rebuild-after ten", "invalid value 'ten'"),
            ("CONTROLLER_FLAGS=--rebuild-after 10M", "minutes or months"),
            ("CONTROLLER_FLAGS=--http 0.0.0.0:7480", "cannot be used multiple times"),
            ("GATEWAY_FLAGS=--controllers s1:7000 s2:7000", "unexpected argument 's2:7000'"),
            ("GATEWAY_FLAGS=", "--controllers"),
            ("DIRECTORY_FLAGS=--controllers s1", "has no port"),
            ("NODE_FLAGS=--io-thread 2", "unexpected argument"),
            ("WEIR_HTTP_HOST=::", "add WEIR_INSECURE_HTTP=true"),
        ] {
            let refusal = format!("{:#}", checked(typed).unwrap_err());
            assert!(refusal.contains(cause), "{typed}: {refusal}");
        }
    }
}
