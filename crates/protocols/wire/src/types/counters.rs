//! The totals that each process counts. Their names are those of `weir status --json`.

use serde::{Deserialize, Serialize, Serializer};

macro_rules! counters {
    ($($name:ident),* $(,)?) => {
        /// Totals that only rise. Each process fills in its own, and the controller adds them up.
        #[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Deserialize)]
        #[serde(from = "Vec<u64>")]
        pub struct Counters {
            $(pub $name: u64,)*
        }

        impl From<Vec<u64>> for Counters {
            fn from(values: Vec<u64>) -> Self {
                let mut values = values.into_iter();
                Self { $($name: values.next().unwrap_or(0),)* }
            }
        }

        impl Counters {
            pub fn by_name(self) -> impl Iterator<Item = (&'static str, u64)> {
                [$((stringify!($name), self.$name),)*].into_iter()
            }

            pub fn plus(self, other: Counters) -> Counters {
                Counters { $($name: self.$name.saturating_add(other.$name),)* }
            }

            pub fn since(self, earlier: Counters) -> Counters {
                Counters { $($name: self.$name.saturating_sub(earlier.$name),)* }
            }
        }
    };
}

/// Counters are sent as a list without its last zeros. A release ignores those that it does not know, so a counter
/// can be added at the end without a new version.
impl Serialize for Counters {
    fn serialize<S: Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
        if serializer.is_human_readable() {
            return serializer.collect_map(self.by_name());
        }
        let values: Vec<u64> = self.by_name().map(|(_, value)| value).collect();
        values[..values.iter().rposition(|&value| value > 0).map_or(0, |last| last + 1)].serialize(serializer)
    }
}

counters! {
    client_reads,
    client_writes,
    client_read_bytes,
    client_written_bytes,
    cleaned_bytes,
    decoded_reads,
    filled_out_blocks,
    read_modify_writes,
    broken_invariants,
    slow_written_bytes,
    flash_written_bytes,
    promoted_bytes,
    flash_hits,
    flash_misses,
    extents_opened,
    extents_encoded,
    extents_squeezed,
    squeezed_bytes,
    pieces_rebuilt,
    reads_from_memory,
    refused_writes,
    extents_opened_on_credit,
    flushed_bytes,
    counted_entries,
    counted_index_bytes,
    appended_bytes,
    rewritten_bytes,
    rebuilt_bytes,
    asked_for_clients_bytes,
    asked_for_rewriting_bytes,
    asked_for_repair_bytes,
    asked_for_warming_bytes,
}
