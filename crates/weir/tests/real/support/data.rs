//! Data at rest: written before a fault, and compared after it.

use std::fs;
use std::ops::Range;
use std::path::Path;

use weir_core::size::MIB;
use weir_host::Host;
use weir_host::tls::Credentials;
use weir_nbd::{Client, ClientError};

use super::{Cluster, TEST_TIMEOUT};

impl Cluster {
    /// Runs `work` on a connection of its own, as the operator if the cluster has TLS.
    #[track_caller]
    pub fn attach<T>(
        &self,
        gateway: &str,
        volume: &str,
        work: impl AsyncFnOnce(&Client) -> Result<T, ClientError>,
    ) -> Result<T, ClientError> {
        let address = self.process(gateway)["nbd"].as_str().unwrap().to_owned();
        let operator = self.path("cluster/tls/operator");
        let outcome = weir_linux::run(async |host| {
            let host = if operator.exists() { holding(&host, &operator) } else { host };
            let session = async { work(&Client::connect(&host, &address, volume).await?).await };
            host.timeout(TEST_TIMEOUT, session).await
        });
        outcome.unwrap().expect("the gateway answers in the end")
    }

    /// Creates a volume, and fills it with bytes that depend on its name.
    #[track_caller]
    pub fn store(&self, volume: &str, mib: u64, policy_flags: &str) {
        self.run(&format!("volume create {volume} --size {mib}MiB {policy_flags}"));
        let filled = self.attach("g0", volume, async |client| {
            for offset in (0..mib).map(|index| index * MIB) {
                client.write(offset, pattern(volume, offset..offset + MIB).into()).await?;
            }
            Ok(())
        });
        filled.unwrap();
    }

    /// Checks a volume that `store` made.
    #[track_caller]
    pub fn verify(&self, gateway: &str, volume: &str) {
        let read = self.attach(gateway, volume, async |client| {
            for offset in (0..client.size_bytes()).step_by(MIB as usize) {
                let found = client.read(offset, MIB as u32).await?;
                assert!(
                    found == pattern(volume, offset..offset + MIB),
                    "{volume} is wrong after byte {offset}"
                );
            }
            Ok(())
        });
        read.unwrap();
    }
}

/// Returns the host, with the credentials in `directory`.
pub fn holding(host: &Host, directory: &Path) -> Host {
    let name =
        directory.ancestors().find_map(|root| fs::read_to_string(root.join("cluster/cluster.name")).ok());
    weir_tls::secure(host, credentials_in(directory)).unwrap().in_cluster(name.map(|name| name.trim().into()))
}

pub fn credentials_in(directory: &Path) -> Credentials {
    let read = |file| fs::read_to_string(directory.join(file)).unwrap();
    let [authorities, certificate, key] = ["ca-cert.pem", "client-cert.pem", "client-key.pem"].map(read);
    Credentials { authorities, revocations: None, certificate, key }
}

/// No two words are alike, in one volume or in two. They do not compress, so that they take the room that a test counts on.
pub fn pattern(volume: &str, bytes: Range<u64>) -> Vec<u8> {
    let salt = u64::from(weir_core::checksum(volume.as_bytes())) << 32;
    // Each round can be undone, so different words stay different.
    let mix = |word: u64| (word ^ word >> 32).wrapping_mul(0x9e37_79b9_7f4a_7c15);
    bytes.step_by(8).flat_map(|offset| mix(mix(mix(salt ^ offset))).to_le_bytes()).collect()
}
