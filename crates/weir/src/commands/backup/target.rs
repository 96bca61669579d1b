//! `weir backup target` adds, lists and removes the places for backups.

use std::path::{Path, PathBuf};

use anyhow::{Context, Result, bail, ensure};
use weir_admin::Client;
use weir_commands::shipments::{BackupKey, Target};
use weir_host::bucket::{AccessKey, Address};
use weir_wire::refusal;

use crate::terminal::phrase::count;
use crate::terminal::{Output, Table};

const USUAL_REGION: &str = "us-east-1";

#[derive(clap::Subcommand)]
pub enum Command {
    /// Add a target, once a mover has tried it. Repeat this to give it a new access key
    Add(Add),
    /// List the targets
    List,
    /// Forget a target, and leave its backups where they are
    Remove { name: String },
}

#[derive(clap::Args)]
pub struct Add {
    name: String,
    /// s3://BUCKET/PREFIX, or file:///FOLDER for a folder that every mover has mounted
    url: String,
    /// A file with 64 hexadecimal digits, which encrypt the backups. Keep a copy elsewhere: nothing is restored without it
    #[arg(long, value_name = "FILE")]
    key_file: PathBuf,
    /// For S3: a file with the access key's identifier and its secret, on two lines. Weir looks for credentials nowhere else
    #[arg(long, value_name = "FILE")]
    access_file: Option<PathBuf>,
    /// For S3: the server [default: Amazon's]
    #[arg(long, value_name = "URL")]
    endpoint: Option<String>,
    /// For S3 [default: us-east-1]
    #[arg(long)]
    region: Option<String>,
}

fn read(path: &Path) -> Result<String> {
    std::fs::read_to_string(path).with_context(|| format!("cannot read {}", path.display()))
}

impl Add {
    fn address(&self) -> Result<Address> {
        let Self { url, access_file, endpoint, region, .. } = self;
        let invalid = |why: &str| refusal!(InvalidRequest, "{why}");
        ensure!(!url.contains(char::is_control), invalid("a URL has no control characters"));
        if let Some(path) = url.strip_prefix("file://") {
            ensure!(
                path.starts_with('/'),
                invalid("a folder's URL has its whole path, as in file:///srv/weir-backups")
            );
            let is_for_s3 = access_file.is_some() || endpoint.is_some() || region.is_some();
            ensure!(!is_for_s3, invalid("--access-file, --endpoint and --region are only for s3://"));
            return Ok(Address::Folder(
                Path::new(path).components().collect::<PathBuf>().to_string_lossy().into(),
            ));
        }
        let Some(path) = url.strip_prefix("s3://") else {
            bail!(invalid("a target's URL begins with s3:// or file://"))
        };
        let (bucket, prefix) = path.split_once('/').unwrap_or((path, ""));
        ensure!(
            weir_core::is_plain_name(bucket, 255),
            invalid("the URL lacks a bucket's name, as in s3://BUCKET/PREFIX")
        );
        let is_server = |url: &String| {
            let server = url.strip_prefix("https://").or(url.strip_prefix("http://"));
            server.is_some_and(|it| {
                !it.is_empty()
                    && it.bytes().all(|byte| byte.is_ascii_alphanumeric() || b"-_.:/[]".contains(&byte))
            })
        };
        ensure!(
            endpoint.iter().all(is_server),
            invalid("--endpoint is like https://HOST:PORT, with no user or password")
        );
        let region = region.clone().unwrap_or(USUAL_REGION.into());
        ensure!(weir_core::is_plain_name(&region, 64), invalid("--region is like eu-west-1"));
        let access =
            read(access_file.as_ref().ok_or_else(|| invalid("S3 needs credentials: give --access-file"))?)?;
        let is_plain = access.chars().all(|it| it.is_ascii_graphic() || it.is_ascii_whitespace());
        let (&[id, secret], true) = (&Vec::from_iter(access.split_whitespace())[..], is_plain) else {
            bail!(invalid("--access-file must have the access key's identifier and its secret, on two lines"))
        };
        let (access, prefix) =
            (AccessKey { id: id.into(), secret: secret.into() }, prefix.trim_matches('/').into());
        Ok(Address::S3 { bucket: bucket.into(), prefix, endpoint: endpoint.clone(), region, access })
    }

    fn target(self) -> Result<Target> {
        let (address, mut key) = (self.address()?, BackupKey([0; _]));
        hex::decode_to_slice(read(&self.key_file)?.trim(), &mut key.0).map_err(|_| {
            refusal!(
                InvalidRequest,
                "{} must have 64 hexadecimal digits: make them with `openssl rand -hex 32`",
                self.key_file.display()
            )
        })?;
        Ok(Target { name: self.name, address, key, identity: Default::default() })
    }
}

impl Command {
    pub async fn run(self, client: &Client, output: Output) -> Result<()> {
        match self {
            Self::Add(add) => {
                let added = client.changing(client.add_target(add.target()?)).await?;
                // A mistyped prefix is a place without backups.
                let contents = match client.page_of_backups(&added.name, None, None).await {
                    Ok((page, _)) if page.is_empty() => " It has no backups yet.".into(),
                    Ok((page, None)) => format!(" It has {}.", count(page.len(), "backup")),
                    Ok((page, Some(_))) => format!(" It has over {}.", count(page.len(), "backup")),
                    Err(_) => String::new(),
                };
                output.show(&added, || {
                    format!(
                        "Added {}, which is {}.{contents} Keep a copy of its key outside this cluster.",
                        added.name, added.url
                    )
                })
            }
            Self::List => {
                let targets = client.list_targets().await?;
                output.show(&targets, || {
                    if targets.is_empty() {
                        return "There are no targets. Add one with `weir backup target add`.".into();
                    }
                    let mut table = Table::new(["target", "place"]);
                    targets.iter().for_each(|it| table.row([it.name.clone(), it.url.clone()]));
                    table.to_string()
                })
            }
            Self::Remove { name } => {
                let known = client.list_targets().await?.into_iter().find(|it| it.name == name);
                let known =
                    known.ok_or_else(|| refusal!(NoSuchTarget, "there is no backup target '{name}'"))?;
                client.changing(client.remove_target(&name)).await?;
                output.show(&known, || format!("Removed {name}. Its backups stay in {}.", known.url))
            }
        }
    }
}
