//! The command line.

use std::num::NonZero;
use std::time::Duration;

use weir_core::size::Size;
use weir_host::tls::Credentials;

use crate::size_mix::SizeMix;

/// More threads than this would take processors from a cluster on the same machine.
const MAX_DEFAULT_THREADS: usize = 4;
/// The history takes 8 bytes of memory for each block, so 2 GiB for this.
const MAX_SPAN: Size = Size(1 << 40);

#[derive(Clone, Debug, clap::Args)]
pub struct Args {
    /// Volumes to overwrite: names, nbd[s]://HOST[:PORT]/NAME, nbd[s]+unix:///NAME?socket=PATH or nvme://HOST[:PORT]/NQN[?key-file=PATH]
    #[arg(required = true, value_name = "VOLUME")]
    pub volumes: Vec<String>,
    // It lets a run use a volume again, a gain that has not been measured. It is off because a run destroys what the
    // volume holds. Turn it on for volumes that only earlier runs have written. No journal entry weighs it, and
    // journal/security.md describes such runs.
    /// Go ahead even if a volume holds data. THAT DATA IS DESTROYED
    #[arg(long)]
    pub overwrite: bool,

    /// Requests a second in all, arriving at random whether or not earlier ones are answered, and timed from
    /// when they were due [default: as fast as --depth allows]
    #[arg(long, help_heading = "Load")]
    pub rate: Option<NonZero<u32>>,
    /// Most requests in flight on each connection [default: 16, or 256 with --rate]
    #[arg(long, help_heading = "Load")]
    pub depth: Option<NonZero<u16>>,
    /// Percentage of requests that are reads
    #[arg(long, default_value_t = 70, value_name = "PERCENT", help_heading = "Load")]
    #[arg(value_parser = clap::value_parser!(u32).range(..=100))]
    pub reads: u32,
    /// Request sizes with their weights, like 4KiB:80,64KiB:20
    #[arg(long, default_value = "4KiB", help_heading = "Load")]
    pub sizes: SizeMix,
    /// Zipf exponent among a connection's blocks; 0 is uniform
    #[arg(long, default_value_t = 0.99, value_parser = exponent, help_heading = "Load")]
    pub skew: f64,
    /// Zipf exponent by which --rate is shared among the volumes, the first getting most
    #[arg(long, default_value_t = 0.0, value_parser = exponent, requires = "rate", help_heading = "Load")]
    pub volume_skew: f64,
    /// Use no more than this much of each volume, from its start
    #[arg(long, default_value = "256MiB", value_parser = span, value_name = "SIZE", help_heading = "Load")]
    pub span: Size,
    /// Start reads only in this much of each connection's span, so that they have a smaller working set than the writes
    #[arg(long, value_parser = span, value_name = "SIZE", help_heading = "Load")]
    pub read_span: Option<Size>,
    /// The same seed gives the same requests
    #[arg(long, default_value_t = 0, help_heading = "Load")]
    pub seed: u64,

    // It saves the time of the fill, which has not been measured. It is off because reads of holes flatter the
    // figures. Turn it on for a load of writes alone. No journal entry weighs it, and journal/security.md describes
    // runs without it.
    /// Begin by clearing the span instead of filling it. Quicker, but reading a hole costs next to nothing
    #[arg(long, help_heading = "Phases")]
    pub no_fill: bool,
    /// Load that is checked but not measured
    #[arg(long, default_value = "2s", value_parser = humantime::parse_duration, help_heading = "Phases")]
    pub warm_up: Duration,
    /// Load that is measured
    #[arg(long, default_value = "10s", value_parser = nonzero_duration, help_heading = "Phases")]
    pub duration: Duration,
    // It checks the blocks that the load never read again, a gain that has not been measured. It is off because it
    // makes the run longer and adds no figure. Turn it on when faults are dealt during the run. No journal entry
    // weighs it, and journal/security.md describes runs without it.
    /// End by reading and checking the whole span
    #[arg(long, help_heading = "Phases")]
    pub read_back: bool,

    /// Connections to each volume, each with its own part of the span. Only shared volumes take several
    #[arg(long, default_value = "1", help_heading = "Connections")]
    pub connections: NonZero<u16>,
    /// [default: one for each connection, up to 4]
    #[arg(long, help_heading = "Connections")]
    pub threads: Option<NonZero<u16>>,
    /// Another address with the same volumes, to try when a connection breaks. May be repeated
    #[arg(long, value_name = "ADDRESS", help_heading = "Connections")]
    pub via: Vec<String>,
    /// A request unanswered for this long breaks its connection, and is sent again on the next
    #[arg(long, default_value = "15s", value_parser = nonzero_duration, help_heading = "Connections")]
    pub timeout: Duration,
    /// A request unanswered for this long, on all connections together, ends the run
    #[arg(long, default_value = "60s", value_parser = nonzero_duration, help_heading = "Connections")]
    pub give_up_after: Duration,
    /// With these credentials, every connection uses TLS.
    #[arg(skip)]
    pub credentials: Option<Credentials>,
}

impl Args {
    /// Whether some volume is given by name alone, so that the cluster's gateways must be known.
    pub fn needs_gateways(&self) -> bool {
        self.via.is_empty() && self.volumes.iter().any(|volume| !volume.contains("://"))
    }

    pub(crate) fn depth(&self) -> usize {
        self.depth.map_or(if self.rate.is_some() { 256 } else { 16 }, |depth| depth.get().into())
    }

    pub(crate) fn threads(&self) -> usize {
        let processors = std::thread::available_parallelism().map_or(1, NonZero::get);
        self.threads.map_or(processors.min(MAX_DEFAULT_THREADS), |threads| threads.get().into())
    }
}

fn exponent(text: &str) -> Result<f64, &'static str> {
    text.parse().ok().filter(|exponent| (0.0..=10.0).contains(exponent)).ok_or("give a number from 0 to 10")
}

fn span(text: &str) -> Result<Size, String> {
    let span = text.parse::<Size>().map_err(|error| error.to_string())?;
    if span > MAX_SPAN { Err(format!("the most is {MAX_SPAN}")) } else { Ok(span) }
}

fn nonzero_duration(text: &str) -> Result<Duration, String> {
    let duration = humantime::parse_duration(text).map_err(|error| error.to_string())?;
    if duration.is_zero() { Err("it cannot be zero".into()) } else { Ok(duration) }
}
