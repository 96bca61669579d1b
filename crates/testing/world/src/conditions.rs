//! The latencies and rates of mishaps in the simulated world.

use std::time::Duration;

/// Rates are probabilities, from 0 to 1.
#[derive(Clone, Debug)]
pub struct Conditions {
    /// The latency of the network, one way.
    pub network_latency: Latency,
    /// The latency of each read, write, discard and sync.
    pub disk_latency: Latency,
    /// How much one direction of a connection holds before its writer must wait.
    pub socket_buffer_bytes: usize,
    /// Whether a writer waits for a third of that to be free, as Linux wakes one only then. Otherwise it takes any few bytes,
    /// so the segments of a socket that stays full get ever smaller, and a narrow link carries little but their overhead.
    pub sends_whole_segments: bool,
    /// Whether what a partition has held up is sent again only when TCP would: after pauses that double, so
    /// perhaps as long after the partition's end as it lasted.
    pub retransmissions_back_off: bool,
    /// How often a socket reads or writes less than it could.
    pub short_io_rate: f64,
    /// How long a socket takes over the rest of a large message, as if another thread were receiving it.
    pub large_read_time: Duration,
    /// How often a task runs before others of its process that were ready earlier.
    pub overtake_rate: f64,
    /// How often [`weir_host::Platform::buggify`] says yes.
    pub buggify_rate: f64,
    /// Whether [`weir_host::Platform::overlooks_news`] says yes as often.
    pub news_is_overlooked: bool,
    /// How often a thread that asks whether it [is behind](weir_host::Platform::is_behind) falls behind for some milliseconds.
    pub falling_behind_rate: f64,
    /// Otherwise no machine's time of day has been set.
    pub knows_time_of_day: bool,
    /// How many cores each machine says that it has.
    pub cores: usize,
    /// How many more files each process is told that it could open.
    pub spare_files: usize,
    /// The processor time that a thread is told each of its polls has taken. No time passes for it.
    pub poll_cost: Duration,
    /// Bounds the drift of the clocks of processes that start from now on.
    pub max_drift_ppm: i32,
}

impl Default for Conditions {
    fn default() -> Self {
        Self {
            network_latency: Latency::between(Duration::from_micros(20), Duration::from_micros(200)),
            disk_latency: Latency::between(Duration::from_micros(5), Duration::from_micros(100)),
            socket_buffer_bytes: 256 << 10,
            sends_whole_segments: false,
            retransmissions_back_off: false,
            short_io_rate: 0.05,
            large_read_time: Duration::ZERO,
            overtake_rate: 0.0,
            buggify_rate: 0.0,
            news_is_overlooked: true,
            falling_behind_rate: 0.0,
            knows_time_of_day: false,
            cores: 8,
            spare_files: usize::MAX,
            poll_cost: Duration::ZERO,
            max_drift_ppm: 200,
        }
    }
}

/// A latency that is uniform between two bounds, with a spike now and then.
#[derive(Clone, Copy, Debug)]
pub struct Latency {
    pub least: Duration,
    pub most: Duration,
    pub spike_rate: f64,
    /// A spike adds up to this much.
    pub spike: Duration,
}

impl Latency {
    pub const fn between(least: Duration, most: Duration) -> Self {
        Self { least, most, spike_rate: 0.0, spike: Duration::ZERO }
    }

    pub const fn with_spikes(self, spike_rate: f64, spike: Duration) -> Self {
        Self { spike_rate, spike, ..self }
    }
}
