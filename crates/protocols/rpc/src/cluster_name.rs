//! Says which cluster a connection is meant for. A process that starts knows no store to put in an
//! [addressee](super::Addressee), so only its configuration can tell its own controllers from others at their addresses.
//!
//! The name goes ahead of the calls, as the message of a ping. A release that knows no names ignores that message, so
//! this needs no version to be switched on.
//!
//! A controller or a directory with a name takes no call from a caller that has given neither that nor a store. Only a
//! cell's own members know its store, since a caller that is refused cannot learn it.

use weir_host::Host;

use super::frame::{self, FrameError, Head, Kind};

/// The head of a ping whose message is the name of the caller's cluster.
pub(super) const HEAD: Head = Head { kind: Kind::Ping, method: 2, call: 0 };

/// A server that has no name is not the one that is meant either.
pub(super) fn check(host: &Host, message: &[u8]) -> Result<(), FrameError> {
    let meant: String = frame::decode(message)?;
    let found = match host.cluster_name() {
        Some(own) if own == meant => return Ok(()),
        Some(own) => format!("belongs to cluster '{own}'"),
        None => "was started without --cluster-name".into(),
    };
    Err(FrameError::OtherCluster(format!("cluster '{meant}' is meant, and this process {found}")))
}

/// Checks a call from somebody who has not said which cluster is meant.
pub(super) fn check_nameless(
    host: &Host,
    is_exempt: impl FnOnce() -> Result<bool, FrameError>,
) -> Result<(), FrameError> {
    let Some(own) = host.cluster_name() else { return Ok(()) };
    match is_exempt()? {
        true => Ok(()),
        false => Err(FrameError::OtherCluster(format!(
            "this process belongs to cluster '{own}'. If that is the one that you mean, give --cluster-name"
        ))),
    }
}
