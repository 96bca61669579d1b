//! `weir ca`. It needs no cluster, so the authority's key can stay on a machine that is no part of one.

use std::path::PathBuf;
use std::time::Duration;

use anyhow::{Result, ensure};
use serde_json::json;
use weir_core::{Identity, Role};
use weir_tls::Authority;

use crate::credentials;
use crate::terminal::Output;

#[derive(clap::Subcommand)]
pub enum Command {
    /// Make a cluster's certificate authority
    Create {
        #[arg(value_name = "DIR")]
        directory: PathBuf,
        #[arg(long, default_value = "20years", value_name = "DURATION", value_parser = humantime::parse_duration)]
        valid_for: Duration,
    },
    /// Issue credentials, as a directory for --credentials, QEMU or libnbd
    Issue(Issue),
}

#[derive(clap::Args)]
pub struct Issue {
    /// controller (for a directory too), node, gateway, etcd, operator or tenant
    role: Role,
    /// The process's --name, the tenant's name, or who the operator is
    name: String,
    /// The authority's directory
    #[arg(long, value_name = "DIR")]
    ca: PathBuf,
    /// Where to put the credentials
    #[arg(long, value_name = "DIR")]
    out: PathBuf,
    /// A name or address by which NBD clients reach this gateway, or its peers this etcd member. May be repeated
    #[arg(long = "host", value_name = "HOST")]
    hosts: Vec<String>,
    #[arg(long, default_value = "2years", value_name = "DURATION", value_parser = humantime::parse_duration)]
    valid_for: Duration,
    /// Replace the credentials that are there
    #[arg(long)]
    renew: bool,
}

impl Command {
    pub fn run(self, output: Output) -> Result<()> {
        match self {
            Self::Create { directory, valid_for } => {
                credentials::save_authority(&directory, &Authority::create(valid_for)?)?;
                output.show(&json!({ "authority": directory }), || {
                    format!("Made an authority in {}. Keep its key off the cluster.", directory.display())
                })
            }
            Self::Issue(issue) => issue.run(output),
        }
    }
}

impl Issue {
    fn run(self, output: Output) -> Result<()> {
        let (identity, out) = (Identity::new(self.role, &self.name)?, &self.out);
        ensure!(self.renew || !credentials::are_in(out), "{} holds credentials: give --renew", out.display());
        let issued = credentials::load_authority(&self.ca)?.issue(&identity, &self.hosts, self.valid_for)?;
        credentials::save(out, &issued)?;
        output.show(&json!({ "role": self.role.name(), "name": self.name, "credentials": out }), || {
            format!("Issued credentials to {identity}, in {}.", out.display())
        })
    }
}
