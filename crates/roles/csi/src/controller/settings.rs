//! What a storage class asks of Weir.

use std::collections::BTreeMap;
use std::num::NonZeroU64;

use serde::{Deserialize, Serialize};
use serde_json::{Value, json};
use tonic::Status;
use weir_core::Policy;
use weir_core::size::Size;

use super::seen::Volume;
use crate::server::Result;

/// Kubernetes adds parameters of its own.
pub const NOT_OURS: &str = "csi.storage.k8s.io/";
const MAX_BURST_SECONDS: u64 = 86400;

#[derive(Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Caps {
    ops_per_second: Option<NonZeroU64>,
    bytes_per_second: Option<NonZeroU64>,
    burst_seconds: Option<NonZeroU64>,
}

pub struct Settings {
    pub copies: u8,
    stripe: String,
    flash: &'static str,
    compress: bool,
    caps: Caps,
}

impl Settings {
    pub fn of(parameters: &BTreeMap<String, String>) -> Result<Self> {
        let mut it =
            Self { copies: 3, stripe: String::new(), flash: "auto", compress: true, caps: Caps::default() };
        for (key, text) in parameters.iter().filter(|(key, _)| !key.starts_with(NOT_OURS)) {
            let wrong =
                |wanted: &str| Status::invalid_argument(format!("{key} must be {wanted}, not {text:?}"));
            match &**key {
                "copies" => it.copies = text.parse().map_err(|_| wrong("2 or 3"))?,
                "stripe" => {}
                "flash" => {
                    let class = ["always", "auto", "never"].into_iter().find(|class| class == text);
                    it.flash = class.ok_or_else(|| wrong("always, auto or never"))?;
                }
                "compress" => it.compress = text.parse().map_err(|_| wrong("true or false"))?,
                "opsPerSecond" => {
                    it.caps.ops_per_second = Some(text.parse().map_err(|_| wrong("a number above zero"))?);
                }
                "bytesPerSecond" => {
                    let bytes = text.parse().ok().and_then(|Size(bytes)| NonZeroU64::new(bytes));
                    it.caps.bytes_per_second = Some(bytes.ok_or_else(|| wrong("a size, such as 125MB"))?);
                }
                "burstSeconds" => {
                    let seconds = text.parse().ok().filter(|it: &NonZeroU64| it.get() <= MAX_BURST_SECONDS);
                    it.caps.burst_seconds = Some(seconds.ok_or_else(|| wrong("from 1 to 86400"))?);
                }
                _ => {
                    return Err(Status::invalid_argument(format!(
                        "there is no parameter {key:?}: Weir has copies, stripe, flash, compress, opsPerSecond, \
                         bytesPerSecond and burstSeconds"
                    )));
                }
            }
        }
        let policy = || match parameters.get("stripe").map(String::as_str) {
            None => Policy::with_usual_stripe(it.copies),
            Some("none") => Policy::new(it.copies, None),
            Some(stripe) => Policy::new(it.copies, Some(stripe.parse()?)),
        };
        let policy = policy().map_err(|why| Status::invalid_argument(why.to_string()))?;
        Ok(Self { stripe: policy.stripe().map_or("none".into(), |it| it.to_string()), ..it })
    }

    /// Returns what the creation of an empty volume can be told.
    pub fn for_creation(&self) -> Value {
        json!({ "copies": self.copies, "stripe": self.stripe, "flash": self.flash, "compress": self.compress })
    }

    /// Returns the next setting that the volume lacks, as a path and a body.
    pub fn next_change(&self, volume: &Volume) -> Option<(&'static str, Value)> {
        Some(match () {
            _ if (volume.copies, volume.stripe.as_deref().unwrap_or("none"))
                != (self.copies, &self.stripe) =>
            {
                ("/policy", json!({ "copies": self.copies, "stripe": self.stripe }))
            }
            _ if volume.compress != self.compress => ("/compression", json!({ "compress": self.compress })),
            _ if volume.flash != self.flash => ("/flash", json!({ "flash": self.flash })),
            _ if volume.caps != self.caps => ("/caps", json!(self.caps)),
            _ => return None,
        })
    }

    /// Whether a volume that is there already has these settings, or can be one whose creation was interrupted.
    pub fn may_be_those_of(&self, volume: &Volume) -> bool {
        self.next_change(volume).is_none() || !volume.is_finished() && volume.caps == Caps::default()
    }
}
