//! Finds out whether the mover's gateway answers, and is the one that it names. A cell cannot tell, since a gateway joins only
//! the cells that its clients need.

use std::convert::Infallible;
use std::time::Duration;

use weir_nbd::{Client, ClientError};
use weir_wire::types::writers::{THIS_IS_GATEWAY, WHICH_GATEWAY};

use crate::mover::{BETWEEN_TRIES, Config, Mover};

const ASK_EVERY: Duration = Duration::from_secs(5);
const ANSWERED_WITHIN: Duration = Duration::from_secs(10);

pub async fn keep_checking(mover: &Mover) -> Infallible {
    loop {
        let trouble = trouble_of(mover).await;
        if let Some(why) = trouble.as_ref().filter(|_| mover.gateway_trouble.borrow().is_none()) {
            tracing::warn!(why, "the mover cannot use its gateway");
        }
        let pause = if trouble.is_some() { BETWEEN_TRIES } else { ASK_EVERY };
        mover.gateway_trouble.replace(trouble);
        mover.host.sleep(pause).await;
    }
}

async fn trouble_of(Mover { host, config: Config { gateway, nbd, .. }, .. }: &Mover) -> Option<String> {
    match host.timeout(ANSWERED_WITHIN, Client::connect(host, nbd, WHICH_GATEWAY)).await {
        Ok(Ok(_)) => None,
        // A gateway of an earlier release does not say its name.
        Ok(Err(ClientError::Refused(said))) => {
            let name = said.split_once(THIS_IS_GATEWAY)?.1;
            (name != gateway)
                .then(|| format!("the gateway at {nbd} is '{name}', and --gateway names '{gateway}'"))
        }
        Ok(Err(why)) => Some(format!("the gateway at {nbd}: {why}")),
        Err(_) => Some(format!("the gateway at {nbd} gives no answer")),
    }
}
