//! Decides when a node that has said no goodbye counts as gone.

use std::time::{Duration, Instant};

use serde::Deserialize;
use tonic::Status;

use super::seen::Attachment;
use crate::server::Result;

/// A node that runs tries each of its paths every second, so it is not missing for this long from a gateway that it can reach.
const GONE_AFTER: Duration = Duration::from_secs(5);
/// A look takes longer than this if no leader answers, and then no node can connect either.
const MOST_FOR_ONE_LOOK: Duration = Duration::from_secs(1);

/// For how long Weir has been seen to work, and to see nothing of a node.
#[derive(Default)]
pub struct Absence {
    last_look: Option<Instant>,
    watched: Duration,
}

impl Absence {
    /// Counts one more look that has not found the node, and returns whether that has lasted long enough.
    pub fn is_long_after_look(&mut self, now: Instant) -> bool {
        let since_last = self.last_look.replace(now).map_or(Duration::ZERO, |last| now - last);
        self.watched += since_last.min(MOST_FOR_ONE_LOOK);
        self.watched >= GONE_AFTER
    }
}

#[derive(Deserialize)]
pub struct Clients {
    clients: Vec<Client>,
    silent_gateways: Vec<String>,
}

/// An answer that lacks one of these must not read as if nobody were connected.
#[derive(Deserialize)]
struct Client {
    gateway: String,
    is_attached: bool,
    /// A server of 0.4.0 does not say.
    is_connecting: Option<bool>,
    #[serde(deserialize_with = "Option::deserialize")]
    attachment: Option<String>,
}

impl Clients {
    /// Fails if the attachment's node is among the clients of the volume `name`, or may be.
    pub fn check_lack(&self, name: &str, attachment: &Attachment, running: &[String]) -> Result<()> {
        let Attachment { key, hypervisor: node, gateways, .. } = attachment;
        if self.clients.iter().any(|it| it.attachment == *key) {
            return Err(Status::failed_precondition(format!(
                "{node} is still connected to '{name}': stop its pods or the machine, or fence it with `weir volume detach`"
            )));
        }
        // A Connect may wait for a takeover, for many seconds.
        let may_be_node =
            |it: &&Client| it.is_connecting.unwrap_or(!it.is_attached) && gateways.contains(&it.gateway);
        if let Some(Client { gateway, .. }) = self.clients.iter().find(may_be_node) {
            return Err(Status::unavailable(format!(
                "{node} may still use '{name}', since a client is connecting to it at {gateway}"
            )));
        }
        if !gateways.iter().any(|it| running.contains(it) && !self.silent_gateways.contains(it)) {
            return Err(Status::unavailable(format!(
                "{node} may still use '{name}', since none of its gateways answers"
            )));
        }
        Ok(())
    }
}

#[cfg(test)]
mod tests {
    use serde_json::{from_value, json};

    use super::*;

    #[test]
    fn a_client_that_is_connecting_at_one_of_a_node_s_gateways_may_be_that_node() {
        let attachment =
            json!({ "key": "csi.k1", "hypervisor": "k1", "gateways": ["g0", "g1"], "nvme": null });
        let attachment: Attachment = from_value(attachment).unwrap();
        let is_missing_beside = |gateway: &str, is_connecting: Option<bool>| {
            let client = json!({ "gateway": gateway, "is_attached": false, "is_connecting": is_connecting, "attachment": null });
            let clients: Clients =
                from_value(json!({ "clients": [client], "silent_gateways": ["g0"] })).unwrap();
            clients.check_lack("data", &attachment, &["g1".into()]).is_ok()
        };
        assert!(!is_missing_beside("g1", Some(true)) && !is_missing_beside("g1", None));
        assert!(is_missing_beside("g1", Some(false)) && is_missing_beside("g2", Some(true)));
    }

    #[test]
    fn the_time_in_which_weir_gave_no_answer_does_not_show_that_a_node_is_gone() {
        let (began, mut absence) = (Instant::now(), Absence::default());
        let mut is_gone_at = |seconds| absence.is_long_after_look(began + Duration::from_secs(seconds));
        assert_eq!([0, 30, 31, 32, 33, 34].map(&mut is_gone_at), [false, false, false, false, false, true]);
    }
}
