//! A connection that is made again when it breaks, through the volume's addresses in turn.

use std::cell::{Cell, RefCell};
use std::rc::Rc;
use std::time::Duration;

use tokio::sync::Mutex;
use weir_host::Host;
use weir_nbd::{ClientError, ExportInfo};

use crate::Args;
use crate::client::Client;
use crate::target::Target;

const PAUSE_BETWEEN_ATTEMPTS: Duration = Duration::from_millis(50);

pub struct Route {
    connector: Connector,
    give_up_after: Duration,
    client: RefCell<Rc<Client>>,
    /// This is held by the one request that reconnects, while the others wait.
    turn: Mutex<()>,
    reconnections: Cell<u64>,
}

struct Connector {
    host: Host,
    target: Target,
    depth: usize,
    timeout: Duration,
    attempts: Cell<usize>,
}

impl Connector {
    async fn connect_next(&self) -> Result<Client, ClientError> {
        let addresses = &self.target.addresses;
        let address = &addresses[self.attempts.replace(self.attempts.get() + 1) % addresses.len()];
        match self
            .host
            .timeout(self.timeout, Client::connect(&self.host, address, &self.target, self.depth))
            .await
        {
            Ok(Err(ClientError::Disconnected(why))) => {
                Err(ClientError::Disconnected(format!("{address}: {why}")))
            }
            Ok(outcome) => outcome,
            Err(silent) => Err(ClientError::Disconnected(format!("{address}: {silent}"))),
        }
    }
}

impl Route {
    /// Tries each address once, so that a mistyped one is reported at once.
    pub async fn open(host: &Host, args: &Args, target: &Target) -> Result<Self, ClientError> {
        let connector = Connector {
            host: host.clone(),
            target: target.clone(),
            depth: args.depth(),
            timeout: args.timeout,
            attempts: Cell::new(0),
        };
        let mut client = connector.connect_next().await;
        while matches!(client, Err(ClientError::Disconnected(_)))
            && connector.attempts.get() < target.addresses.len()
        {
            client = connector.connect_next().await;
        }
        Ok(Self {
            connector,
            give_up_after: args.give_up_after,
            client: RefCell::new(Rc::new(client?)),
            turn: Mutex::new(()),
            reconnections: Cell::new(0),
        })
    }

    pub fn export(&self) -> ExportInfo {
        self.client.borrow().export()
    }

    pub fn reconnections(&self) -> u64 {
        self.reconnections.get()
    }

    /// An NVMe host that only hangs up is awaited by its attachment's next one.
    pub async fn leave(&self) {
        let client = self.client.borrow().clone();
        if let Client::Nvme(controller) = &*client {
            let _ = self.connector.host.timeout(self.connector.timeout, controller.shut_down()).await;
        }
    }

    /// Sends a request until some server answers it, as QEMU does.
    pub async fn send<T>(
        &self,
        request: impl AsyncFn(&Client) -> Result<T, ClientError>,
    ) -> Result<T, ClientError> {
        let Connector { host, timeout, .. } = &self.connector;
        let deadline = host.now() + self.give_up_after;
        loop {
            let client = self.client.borrow().clone();
            let broke = match host.timeout(*timeout, request(&client)).await {
                Ok(Err(broke @ ClientError::Disconnected(_))) => broke,
                Ok(answer) => return answer,
                Err(silent) => ClientError::Disconnected(silent.to_string()),
            };
            client.close();
            let _turn = self.turn.lock().await;
            let mut last_error = broke;
            loop {
                if host.now() >= deadline {
                    return Err(last_error);
                }
                if !self.client.borrow().is_closed() {
                    break;
                }
                match self.connector.connect_next().await {
                    Ok(client) => {
                        self.client.replace(Rc::new(client));
                        self.reconnections.update(|count| count + 1);
                    }
                    Err(error) => {
                        last_error = error;
                        host.sleep(PAUSE_BETWEEN_ATTEMPTS).await;
                    }
                }
            }
        }
    }
}
