//! One machine's credentials and the cluster's settings, as one secret file.

use std::collections::BTreeMap;
use std::fs;
use std::path::{Path, PathBuf};
use std::time::Duration;

use anyhow::{Context, Result, ensure};
use serde::{Deserialize, Serialize};
use serde_json::json;
use weir_core::{Identity, Role, is_plain_name};
use weir_host::tls::Credentials;

use super::checks;
use super::settings::Settings;
use crate::authority::AuthorityDirectory;
use crate::files;
use crate::terminal::Output;

const FORMAT: u32 = 1;
const MAX_LABEL_BYTES: usize = 128;

/// A service that a machine can run. Each has a unit, a user and a directory of credentials that are named after it.
/// They are started in this order.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, clap::ValueEnum, Serialize, Deserialize)]
#[serde(rename_all = "lowercase")]
pub enum Service {
    Etcd,
    Controller,
    Directory,
    Node,
    Gateway,
    Api,
    Mover,
}

impl Service {
    pub fn name(self) -> &'static str {
        match self {
            Self::Directory => "directory",
            other => other.role().name(),
        }
    }

    fn role(self) -> Role {
        match self {
            Self::Etcd => Role::Etcd,
            Self::Controller | Self::Directory => Role::Controller,
            Self::Node => Role::Node,
            Self::Gateway => Role::Gateway,
            Self::Api => Role::Api,
            Self::Mover => Role::Mover,
        }
    }

    /// Returns the cluster's settings that its unit cannot start without.
    fn needs(self) -> &'static [&'static str] {
        match self {
            Self::Etcd => &["STORE_PEERS", "STORE_STATE"],
            Self::Controller => &["STORE"],
            Self::Directory => &["DIRECTORY_FLAGS", "DIRECTORY_STORE"],
            Self::Node => &["CONTROLLERS"],
            Self::Gateway => &["GATEWAY_FLAGS"],
            Self::Api => &["API_FLAGS"],
            Self::Mover => &["MOVER_FLAGS"],
        }
    }
}

#[derive(Serialize, Deserialize)]
pub struct Bundle {
    format: u32,
    pub machine: String,
    pub rack: Option<String>,
    /// The text of `cluster.env`.
    pub settings: String,
    pub services: BTreeMap<Service, Packed>,
}

#[derive(Serialize, Deserialize)]
pub struct Packed(#[serde(with = "PackedCredentials")] pub Credentials);

#[derive(Serialize, Deserialize)]
#[serde(remote = "Credentials")]
struct PackedCredentials {
    authorities: String,
    revocations: Option<String>,
    certificate: String,
    key: String,
}

impl Bundle {
    pub fn read(path: &Path) -> Result<Self> {
        let text = fs::read(path).with_context(|| format!("cannot read {}", path.display()))?;
        let bundle = serde_json::from_slice(&text).ok().filter(|bundle: &Self| bundle.format == FORMAT);
        let bundle =
            bundle.with_context(|| format!("{} is not a bundle from `weir ca bundle`", path.display()))?;
        check_labels(&bundle.machine, bundle.rack.as_deref()).map(|()| bundle)
    }
}

fn check_labels(machine: &str, rack: Option<&str>) -> Result<()> {
    for label in [machine].into_iter().chain(rack) {
        ensure!(
            is_plain_name(label, MAX_LABEL_BYTES),
            "{label:?} is not a name: use letters, digits, '-', '_' and '.'"
        );
    }
    Ok(())
}

#[derive(clap::Args)]
pub struct MakeBundle {
    /// The name or address by which the other machines reach it
    machine: String,
    /// What it is to run
    #[arg(required = true, value_name = "SERVICE")]
    services: Vec<Service>,
    /// The authority's directory
    #[arg(long, value_name = "DIR")]
    ca: PathBuf,
    /// The settings that all machines of the cell share
    #[arg(long, default_value = "cluster.env", value_name = "FILE")]
    settings: PathBuf,
    /// Where it stands [default: none, or the rack that the machine has joined with]
    #[arg(long)]
    rack: Option<String>,
    /// Another name or address by which clients reach its gateway or its API, or peers its etcd member. May be repeated
    #[arg(long = "host", value_name = "HOST")]
    hosts: Vec<String>,
    /// How long its credentials last
    #[arg(long, default_value = "2years", value_name = "DURATION", value_parser = crate::duration::parse)]
    valid_for: Duration,
    /// Where to put it [default: MACHINE.bundle]
    #[arg(long, value_name = "FILE")]
    out: Option<PathBuf>,
}

impl MakeBundle {
    pub fn run(self, program: &clap::Command, output: Output) -> Result<()> {
        let Self { machine, services, ca, settings: path, rack, hosts, valid_for, out } = self;
        check_labels(&machine, rack.as_deref())?;
        let saved = fs::read(&path).with_context(|| format!("cannot read {}", path.display()))?;
        let mut known = Settings::parse(&saved).with_context(|| path.display().to_string())?;
        checks::check(&mut known, program).with_context(|| path.display().to_string())?;
        for service in &services {
            for name in service.needs() {
                ensure!(
                    known.get(name).is_some(),
                    "{} lacks {name}, which weir-{} needs",
                    path.display(),
                    service.name()
                );
            }
        }
        if services.contains(&Service::Etcd) {
            checks::check_is_member(&known, &machine).with_context(|| path.display().to_string())?;
        }

        let home = AuthorityDirectory::open(&ca)?;
        let issue = |&service: &Service| {
            let hosts = match service {
                Service::Etcd | Service::Api => [std::slice::from_ref(&machine), &hosts].concat(),
                // The second is the address in its attachments' URIs.
                Service::Gateway => [&["localhost".into(), "127.0.0.1".into()], &hosts[..]].concat(),
                _ => Vec::new(),
            };
            let credentials =
                home.credentials_for(&Identity::new(service.role(), &machine)?, &hosts, valid_for)?;
            Ok((service, Packed(credentials)))
        };
        let issued = services.iter().map(issue).collect::<Result<_>>()?;
        let out = out.unwrap_or_else(|| format!("{machine}.bundle").into());
        let bundle = Bundle { format: FORMAT, machine, rack, settings: known.text(), services: issued };
        files::replace_secret(&out, &serde_json::to_vec_pretty(&bundle)?)?;
        output.show(&json!({ "machine": bundle.machine, "services": services, "bundle": out }), || {
            format!("Made {}, which is secret. Run `weir join` with it on {}.", out.display(), bundle.machine)
        })
    }
}
