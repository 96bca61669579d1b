//! `weir etcd` becomes an etcd member, with the flags that Weir needs.
//!
//! etcd reads its revocation list at each handshake, from 3.6 on only as DER, and believes whatever the file says. So
//! it gets a copy of its own, which a small process beside it keeps up to date, and which never goes back. If that
//! keeper dies the member is stopped, so that it never goes on with an old list, and systemd starts both again.
//!
//! etcd never checks an open connection again, so the keeper ends them all when the list names a further certificate.

mod connections;

use std::convert::Infallible;
use std::ffi::OsString;
use std::io::{self, PipeReader, PipeWriter};
use std::os::fd::AsRawFd;
use std::os::unix::process::{CommandExt, parent_id};
use std::path::{Path, PathBuf};
use std::process::{Command, Stdio};
use std::time::Duration;
use std::{env, fs, thread};

use anyhow::{Context, Result, ensure};
use weir_core::Role;
use weir_host::tls::host_name;
use weir_tls::{Authority, Revocations};

use crate::credentials::{self, AUTHORITY_CERTIFICATE, CERTIFICATE, KEY, REVOCATIONS};
use crate::files;
use crate::terminal::Output;

const COPY: &str = "kept-crl.der";
/// etcd checks no signature of a list, so one that joins two is signed with a key that is made for it and then dropped.
const SIGNER_LIFETIME: Duration = Duration::from_secs(3600);
const POLL_INTERVAL: Duration = Duration::from_millis(200);

#[derive(clap::Args)]
pub struct Etcd {
    /// Only keep the revocation list of this member, which is the parent process, for as long as it runs
    #[arg(long, hide = true, value_name = "PID")]
    beside: Option<u32>,
    /// etcd's own flags for the member's name, folder, addresses and peers
    #[arg(last = true)]
    flags: Vec<OsString>,
}

impl Etcd {
    pub fn run(self, credentials: Option<PathBuf>, kept_in: Option<PathBuf>, output: Output) -> Result<()> {
        crate::log::start(output)?;
        let list = credentials.map(|from| List { kept_in: kept_in.unwrap_or_else(|| from.clone()), from });
        match (self.beside, list) {
            (Some(member), Some(list)) => list.keep_while_beside(member)?,
            (_, list) => match self.become_member(list)? {},
        }
        Ok(())
    }

    fn become_member(self, list: Option<List>) -> Result<Infallible> {
        let mut etcd = Command::new("etcd");
        etcd.arg0(weir_stores::name_of_member_program()).args(weir_stores::ETCD_FLAGS);
        // If this fails, the reader is dropped first, and so sends no signal before the error has been printed.
        let (writer, _reader);
        if let Some(list) = list {
            // A list that is turned down is logged by the keeper.
            list.update().or_else(|error| if list.copy().exists() { Ok(false) } else { Err(error) })?;
            (_reader, writer) = lifeline().context("cannot tie etcd to the keeper of its revocation list")?;
            list.start_keeper(writer.try_clone()?)?;
            list.secure(&mut etcd);
        }
        Err(etcd.args(self.flags).exec()).context("cannot run etcd, which Debian has in etcd-server")
    }
}

struct List {
    /// The member's credentials.
    from: PathBuf,
    kept_in: PathBuf,
}

impl List {
    fn copy(&self) -> PathBuf {
        self.kept_in.join(COPY)
    }

    fn secure(&self, etcd: &mut Command) {
        for (flag, file) in [("trusted-ca", AUTHORITY_CERTIFICATE), ("cert", CERTIFICATE), ("key", KEY)] {
            for side in ["", "peer-"] {
                etcd.arg(format!("--{side}{flag}-file")).arg(self.from.join(file));
            }
        }
        etcd.arg("--client-crl-file").arg(self.copy()).arg("--peer-crl-file").arg(self.copy());
        etcd.args(["--client-cert-auth", "--peer-client-cert-auth", "--enable-grpc-gateway=false"]);
        // Without these, any certificate of the cluster would do, even a tenant's.
        etcd.args(["--client-cert-allowed-hostname", weir_tls::STORE_CLIENT]);
        etcd.arg("--peer-cert-allowed-hostname").arg(host_name(Role::Etcd));
    }

    fn start_keeper(&self, lifeline: PipeWriter) -> Result<()> {
        let mut keeper = Command::new(env::current_exe()?);
        keeper
            .args(["etcd", "--beside", &std::process::id().to_string()])
            .stdin(Stdio::null())
            .stdout(lifeline);
        keeper.arg("--credentials").arg(&self.from).arg("--keep-revocations-in").arg(&self.kept_in);
        let keeper = keeper.spawn().context("cannot start the keeper of etcd's revocation list")?;
        connections::open_to(&keeper);
        Ok(())
    }

    fn keep_while_beside(&self, member: u32) -> Result<()> {
        let mut last_error = None;
        while parent_id() == member {
            let revokes_more = self.update();
            if matches!(revokes_more, Ok(true)) {
                let ended = connections::end_all(member)
                    .context("stopping etcd, since a revoked key's connections cannot be ended otherwise")?;
                tracing::info!(ended, "ended etcd's connections, so that each is checked again");
            }
            let error = revokes_more.err().map(|error| format!("{error:#}"));
            if let Some(error) = error.as_ref().filter(|_| error != last_error) {
                tracing::warn!(error, "keeping the old revocation list");
            }
            last_error = error;
            thread::sleep(POLL_INTERVAL);
        }
        Ok(())
    }

    /// Returns whether the copy names a certificate that it did not before.
    fn update(&self) -> Result<bool> {
        let text = credentials::read(&self.from, REVOCATIONS)?;
        // etcd takes only one list.
        let offered = pem::parse(&text).with_context(|| format!("{REVOCATIONS} is damaged"))?;
        let kept = read_if_there(&self.copy())?;
        if kept.as_deref() == Some(offered.contents()) {
            return Ok(false);
        }
        let authorities = credentials::read(&self.from, AUTHORITY_CERTIFICATE)?;
        let parse =
            |der: &[u8]| Revocations::parse(&pem::encode(&pem::Pem::new(offered.tag(), der)), &authorities);
        let new = parse(offered.contents())?;
        ensure!(new.is_from(&authorities), "{REVOCATIONS} is from no authority in {AUTHORITY_CERTIFICATE}");
        let (mut revokes_more, mut copy) = (true, offered.contents().to_vec());
        if let Some(kept) = kept {
            let old = parse(&kept).with_context(|| format!("cannot use {}", self.copy().display()))?;
            revokes_more = !old.cover(&new);
            if !new.cover(&old) {
                ensure!(revokes_more, "{REVOCATIONS} lacks a revoked certificate");
                // A copy of the authority does not know whom that has revoked since.
                let joined = Authority::create(SIGNER_LIFETIME)?.list_beyond(&[old, new], &[])?;
                copy = pem::parse(joined)?.into_contents();
            }
        }
        files::replace(&self.copy(), &copy)?;
        tracing::info!("took a new revocation list");
        Ok(revokes_more)
    }
}

/// Returns a pipe whose reader outlasts `exec`. This process gets SIGTERM once no process has the writer any more.
fn lifeline() -> io::Result<(PipeReader, PipeWriter)> {
    /// Linux has this command on every processor that Debian has, but the crate `libc` lacks it.
    const F_SETSIG: libc::c_int = 10;
    let (reader, writer) = io::pipe()?;
    let own = std::process::id() as libc::c_int;
    for (command, value) in
        [(libc::F_SETFD, 0), (libc::F_SETOWN, own), (F_SETSIG, libc::SIGTERM), (libc::F_SETFL, libc::O_ASYNC)]
    {
        // SAFETY: The descriptor is open, and each of these commands takes an integer.
        if unsafe { libc::fcntl(reader.as_raw_fd(), command, value) } < 0 {
            return Err(io::Error::last_os_error());
        }
    }
    Ok((reader, writer))
}

fn read_if_there(path: &Path) -> Result<Option<Vec<u8>>> {
    let read = fs::exists(path).and_then(|exists| exists.then(|| fs::read(path)).transpose());
    read.with_context(|| format!("cannot read {}", path.display()))
}
