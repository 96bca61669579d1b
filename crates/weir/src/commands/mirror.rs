//! `weir mirror` keeps volumes at a second site, and moves the right to write between the two.

use std::cell::Cell;
use std::time::Duration;

use anyhow::Result;
use futures::{StreamExt, stream};
use serde::Serialize;
use weir_admin::mirrors::{NewMirror, role_of};
use weir_admin::volumes::policy_of;
use weir_admin::{Client, Listing};
use weir_commands::mirrors::{MirrorChange, MirrorReport, Wish};
use weir_core::CellId;
use weir_core::size::Size;

use crate::commands::volume::volume_name;
use crate::terminal::phrase::{age, percent, share, some_of};
use crate::terminal::{Consent, Output, Progress, ProgressUpdate, Table, progress_bar};

const CHANGES_AT_ONCE: usize = 32;

#[derive(clap::Subcommand)]
pub enum Command {
    /// Give this at the second site. It makes standbys of another site's volumes, which are taken together and refuse clients
    Create {
        #[command(flatten)]
        which: Which,
        #[arg(long, value_name = "REMOTE")]
        from: String,
        /// How old the standbys' contents may be before status warns, from 5 seconds to a week
        #[arg(long, default_value = "5m", value_name = "DURATION", value_parser = crate::duration::parse)]
        rpo: Duration,
        /// How many copies their data gets here [default: as there]
        #[arg(long, value_name = "2|3")]
        copies: Option<u8>,
        /// What write-cold data becomes
        #[arg(long, value_name = "4+2|4+1|10+2|none", requires = "copies")]
        stripe: Option<String>,
        /// Whether all of each is kept on flash here, only what is read most, or nothing [default: as there]
        #[arg(long, value_name = "always|auto|never")]
        flash: Option<weir_core::FlashClass>,
        /// Where they will live [default: the cell with the most room]
        #[arg(long, value_name = "NUMBER")]
        cell: Option<u16>,
        /// Return only when the first copy is whole. It goes on if this command is interrupted
        #[arg(long)]
        wait: bool,
    },
    /// List the mirrored volumes, with each one's role and lag
    List,
    /// End all writing at this site, so that the other can be promoted with nothing lost. Stop the guests first
    Demote(Which),
    /// Fetch all that the demoted site has, and let this one take writes
    Promote {
        #[command(flatten)]
        which: Which,
        /// Go on from the newest state that has wholly arrived, and ask the other site nothing. Stop that site's guests if you can
        #[arg(long)]
        force: bool,
    },
    /// Give this at the old site after a forced promotion. It keeps its unsent writes as a snapshot, and becomes the standby
    Failback {
        #[command(flatten)]
        which: Which,
        #[command(flatten)]
        consent: Consent,
    },
    /// End a mirror at this site. Its volumes become ordinary ones, and a standby holds the newest state that has wholly arrived.
    /// A standby must hear first that the other site takes writes
    End {
        #[command(flatten)]
        which: Which,
        #[command(flatten)]
        consent: Consent,
    },
}

#[derive(clap::Args)]
pub struct Which {
    /// Name all of a mirror's volumes
    #[arg(required = true, value_name = "VOLUME", value_parser = volume_name)]
    volumes: Vec<String>,
}

/// One volume of a mirror.
#[derive(Serialize)]
struct Row {
    name: String,
    mirror: String,
    role: &'static str,
    remote: Option<String>,
    rpo_seconds: u32,
    lag_seconds: Option<f64>,
    overdue: bool,
    shipped_bytes: u64,
    snapshot: Option<String>,
    /// These two are those of the whole mirror's present round.
    done_bytes: u64,
    total_bytes: u64,
    trouble: Option<String>,
}

fn rows_of(mirrors: &[MirrorReport]) -> Vec<Row> {
    let members = mirrors.iter().flat_map(|mirror| mirror.volumes.iter().map(move |it| (mirror, it)));
    let rows = members.map(|(mirror, it)| Row {
        name: it.name.clone(),
        mirror: mirror.id.to_string(),
        role: role_of(mirror.part),
        remote: mirror.remote.clone(),
        rpo_seconds: mirror.rpo_seconds,
        lag_seconds: mirror.lag_seconds,
        overdue: mirror.is_overdue,
        shipped_bytes: it.shipped_bytes,
        snapshot: it.snapshot.clone(),
        done_bytes: mirror.done_bytes,
        total_bytes: mirror.total_bytes,
        trouble: mirror.trouble.clone(),
    });
    rows.collect()
}

impl Command {
    pub async fn run(self, client: &Client, output: Output) -> Result<()> {
        let (which, change) = match self {
            Self::Create { which: Which { volumes }, from, rpo, copies, stripe, flash, cell, wait } => {
                let policy = copies.map(|copies| policy_of(copies, stripe.as_deref())).transpose()?;
                let (names, rpo_seconds) = (some_of(&volumes), rpo.as_secs().try_into().unwrap_or(u32::MAX));
                let new = NewMirror {
                    names: volumes,
                    remote: from.clone(),
                    rpo_seconds,
                    policy,
                    flash,
                    cell: cell.map(CellId),
                };
                let mut mirror = client.changing(client.create_mirror(&client.new_request(), new)).await?;
                if wait {
                    mirror = follow(client, &mirror).await?;
                }
                let text = || format!("Mirroring {names} from {from}. `weir mirror list` shows the lag.");
                return output.show(&rows_of(&[mirror]), text);
            }
            Self::List => {
                let Listing { items, left_out } = client.list_mirrors().await?;
                return output.list(Listing { items: rows_of(&items), left_out }, table);
            }
            Self::Demote(which) => (which, MirrorChange::Demote),
            Self::Promote { which, force: true } => (which, MirrorChange::Force),
            Self::Promote { which, force: false } => (which, MirrorChange::Wish(Wish::Promote)),
            Self::Failback { which, consent } => {
                let names = some_of(&which.volumes);
                consent.obtain(&format!(
                    "end all writing to {names} here, and take the other site's contents"
                ))?;
                (which, MirrorChange::Wish(Wish::FailBack))
            }
            Self::End { which, consent } => {
                consent.obtain(&format!(
                    "stop mirroring {} for good, and open a standby without the writes of its lag",
                    some_of(&which.volumes)
                ))?;
                (which, MirrorChange::End)
            }
        };
        which.change(client, change, output).await
    }
}

async fn follow(client: &Client, mirror: &MirrorReport) -> Result<MirrorReport> {
    let (bar, has_said) = (Progress::default(), Cell::new(false));
    let tell = |progress, trouble: Option<&str>| {
        bar.show(ProgressUpdate::in_bytes("Copying".into(), progress));
        if let (false, Some(why)) = (has_said.replace(trouble.is_some()), trouble) {
            bar.say(&format!("Waiting: {why}"));
        }
    };
    Ok(client.await_first_copy(mirror.id, &tell).await?)
}

impl Which {
    /// One mirror's refusal stops no other, since in a disaster each that can be promoted should be.
    async fn change(self, client: &Client, change: MirrorChange, output: Output) -> Result<()> {
        let (mirrors, bar) = (client.mirrors_of(&self.volumes).await?, progress_bar("Fetching".into()));
        let tell = (change == MirrorChange::Wish(Wish::Promote)).then_some(&bar as &dyn Fn(_));
        let change_one = async |it: &MirrorReport| {
            let outcome = client.changing(client.change_mirror(it.id, change, tell)).await;
            outcome.map_err(|why| why.context(format!("the mirror of '{}'", it.volumes[0].name))).err()
        };
        let outcomes: Vec<_> =
            stream::iter(&mirrors).map(&change_one).buffer_unordered(CHANGES_AT_ONCE).collect().await;
        let failures = Vec::from_iter(outcomes.into_iter().flatten());
        match (failures.first().cloned(), mirrors.len()) {
            (Some(why), 1) => return Err(why.into()),
            (Some(why), all) => {
                let why = why.context(format!("{} of {all} mirrors are unchanged", failures.len()));
                return Err(if failures.len() < all { why.in_part() } else { why }.into());
            }
            (None, _) => {}
        }
        let (names, mut after) =
            (some_of(&self.volumes), client.list_mirrors().await.map_or(Vec::new(), |it| it.items));
        after.retain(|it| mirrors.iter().any(|before| before.id == it.id));
        output.show(&rows_of(&after), || match change {
            MirrorChange::Demote => format!("This site takes no writes to {names}. Promote the other one now."),
            MirrorChange::Wish(Wish::Promote) => format!("This site is the primary of {names}, and has every write."),
            MirrorChange::Force => {
                format!("This site is the primary of {names}. Give `weir mirror failback` at the other once it is back.")
            }
            MirrorChange::Wish(Wish::FailBack) => {
                format!("This site is the standby of {names}. What it had not sent is in the snapshots named unsent-.")
            }
            MirrorChange::End => format!("This site no longer mirrors {names}."),
        })
    }
}

fn table(rows: &[Row]) -> String {
    if rows.is_empty() {
        return "There are no mirrors. Make one at the second site with `weir mirror create VOLUME --from REMOTE`.".into();
    }
    let mut table = Table::new(["volume", "mirror", "role", "remote", ">rpo", ">lag", ">shipped", "state"]);
    for it in rows {
        let copying = (it.total_bytes > 0)
            .then(|| format!("copying, {}", percent(share(it.done_bytes, it.total_bytes))));
        let state = [it.overdue.then(|| "overdue".into()), it.trouble.clone().or(copying)];
        table.row([
            it.name.clone(),
            it.mirror.clone(),
            it.role.into(),
            it.remote.clone().unwrap_or_else(|| "-".into()),
            age(it.rpo_seconds.into()),
            it.lag_seconds.map_or("-".into(), |seconds| age(seconds as u64)),
            Size(it.shipped_bytes).to_string(),
            Vec::from_iter(state.into_iter().flatten()).join(": "),
        ]);
    }
    table.to_string()
}
