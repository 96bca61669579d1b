//! `weir ca` manages a certificate authority. It needs no cluster, so the authority's key can stay on a machine that is
//! no part of one.

use std::path::PathBuf;
use std::time::Duration;

use anyhow::{Result, ensure};
use serde_json::json;
use weir_core::{Identity, Role};
use weir_tls::Issued;

use crate::authority::AuthorityDirectory;
use crate::credentials;
use crate::install::MakeBundle;
use crate::terminal::phrase::count;
use crate::terminal::{Consent, Output, PLAIN, Table, WARNING, paint};

#[derive(clap::Subcommand)]
pub enum Command {
    /// Make a cluster's certificate authority
    Create {
        #[arg(value_name = "DIR")]
        directory: PathBuf,
        #[arg(long, default_value = "20years", value_name = "DURATION", value_parser = crate::duration::parse)]
        valid_for: Duration,
        /// Take over from the authority in this directory, so that one revocation list serves for the certificates of both
        #[arg(long, value_name = "DIR")]
        succeeds: Option<PathBuf>,
    },
    /// Issue credentials, as a directory for --credentials, QEMU or libnbd
    Issue(Issue),
    /// Issue all that one machine needs for `weir join`, as one file
    Bundle(MakeBundle),
    /// List who holds a certificate, and when the latest of each expires
    List {
        /// The authority's directory
        #[arg(long, value_name = "DIR")]
        ca: PathBuf,
    },
    /// Take back every certificate that has been issued to somebody
    Revoke(Revoke),
}

#[derive(clap::Args)]
pub struct Issue {
    /// For a server: controller (for a directory too), node, gateway, etcd, api or mover. For a client: operator, platform,
    /// tenant-admin, backup, mirror, reader, hypervisor or tenant
    role: Role,
    /// The process's --name, the tenant's name (for a tenant-admin too), or who the holder is
    name: String,
    /// The authority's directory
    #[arg(long, value_name = "DIR")]
    ca: PathBuf,
    /// Where to put the credentials
    #[arg(long, value_name = "DIR")]
    out: PathBuf,
    /// A name or address by which clients reach this gateway or API server, or its peers this etcd member. May be repeated
    #[arg(long = "host", value_name = "HOST")]
    hosts: Vec<String>,
    #[arg(long, default_value = "2years", value_name = "DURATION", value_parser = crate::duration::parse)]
    valid_for: Duration,
    // It replaces credentials with no restart, a gain that has not been measured. It is off so that a mistyped
    // directory loses no key. Turn it on before a certificate expires. See journal/security.md.
    /// Replace the credentials that are there. A running process takes the new ones within a second. Without --host,
    /// they have the host names of the holder's latest certificate
    #[arg(long)]
    renew: bool,
}

#[derive(clap::Args)]
pub struct Revoke {
    role: Role,
    name: String,
    /// The authority's directory
    #[arg(long, value_name = "DIR")]
    ca: PathBuf,
    /// Spare these credentials, such as the ones that have just replaced those that leaked
    #[arg(long, value_name = "DIR")]
    keep: Option<PathBuf>,
    #[command(flatten)]
    consent: Consent,
}

impl Command {
    pub fn run(self, program: &clap::Command, output: Output) -> Result<()> {
        match self {
            Self::Create { directory, valid_for, succeeds: Some(old) } => {
                let list = AuthorityDirectory::open(&old)?.create_successor(&directory, valid_for)?;
                output.show(&json!({ "authority": directory, "list": list }), || {
                    format!(
                        "Made an authority in {}. Keep its key off the cluster, and make a safe copy of it now. Once controllers have \
                         credentials from it, no copy of the former authority can recover their cell.\nFrom now on {} is the only \
                         revocation list that is needed.",
                        directory.display(),
                        list.display()
                    )
                })
            }
            Self::Create { directory, valid_for, succeeds: None } => {
                AuthorityDirectory::create(&directory, valid_for)?;
                output.show(&json!({ "authority": directory }), || {
                    format!("Made an authority in {}. Keep its key off the cluster.", directory.display())
                })
            }
            Self::Issue(issue) => issue.run(output),
            Self::Bundle(bundle) => bundle.run(program, output),
            Self::List { ca } => list(&AuthorityDirectory::open(&ca)?, output),
            Self::Revoke(revoke) => revoke.run(output),
        }
    }
}

fn list(home: &AuthorityDirectory, output: Output) -> Result<()> {
    let mut issued = home.latest()?;
    issued.sort_by_key(|issued| issued.validity.until);
    let (mut values, mut table) = (Vec::new(), Table::new(["role", "name", "certificate", "hosts"]));
    for Issued { holder, validity, hosts, .. } in issued {
        let (role, name, expiry) = (holder.role().name(), holder.name(), validity.expiry(&holder));
        let style = if expiry.is_due { WARNING } else { PLAIN };
        table.row([role.into(), name.into(), paint(style, &expiry), hosts.join(", ")]);
        values.push(json!({
            "role": role, "name": name, "expires": validity.until, "due": expiry.is_due, "hosts": hosts,
        }));
    }
    output.show(&values, || table.to_string())
}

impl Issue {
    fn run(self, output: Output) -> Result<()> {
        let (identity, out) = (Identity::new(self.role, &self.name)?, &self.out);
        ensure!(self.renew || !credentials::are_in(out), "{} holds credentials: give --renew", out.display());
        let (home, mut hosts) = (AuthorityDirectory::open(&self.ca)?, self.hosts);
        if self.renew && hosts.is_empty() {
            let issued = home.issued_to(&identity)?.into_iter();
            hosts =
                issued.max_by_key(|issued| issued.validity.from).map(|last| last.hosts).unwrap_or_default();
        }
        home.issue(&identity, &hosts, self.valid_for, out)?;
        output.show(&json!({ "role": self.role.name(), "name": self.name, "credentials": out }), || {
            format!("Issued credentials to {identity}, in {}.", out.display())
        })
    }
}

impl Revoke {
    fn run(self, output: Output) -> Result<()> {
        let (holder, home) = (Identity::new(self.role, &self.name)?, AuthorityDirectory::open(&self.ca)?);
        let mut to_revoke = home.issued_to(&holder)?;
        if let Some(directory) = &self.keep {
            let kept = Issued::parse(&credentials::read(directory, credentials::CERTIFICATE)?)?;
            ensure!(
                kept.holder == holder,
                "{} holds the credentials of {}",
                directory.display(),
                kept.holder
            );
            to_revoke.retain(|issued| issued.serial != kept.serial);
        }
        ensure!(!to_revoke.is_empty(), "{holder} has no certificate to revoke");
        let what = format!("{} of {holder}", count(to_revoke.len(), "certificate"));
        self.consent.obtain(&format!("revoke {what} for good"))?;
        let list = home.revoke(&to_revoke)?;
        let next = match to_revoke[0].could_read_store() {
            true if self.role == Role::Controller => {
                "\nThen renew the credentials of every controller, which replaces the metadata's secret and the default root key."
            }
            true => {
                "\nThen renew the credentials of a controller in each cell, which replaces the metadata's secret."
            }
            false => "",
        };
        output.show(&json!({ "revoked": to_revoke.len(), "list": list }), || {
            format!(
                "Revoked {what}.\nTo put that in force, copy {} into every process's credentials. None needs a restart.{next}",
                list.display()
            )
        })
    }
}
