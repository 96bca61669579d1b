//! Holds every kind of record to the samples of each version.

use std::collections::BTreeMap;

use serde::Serialize;
use serde::de::DeserializeOwned;
use weir_samples::Samples;

use super::{Key, Records};

/// The record is given only for its type.
fn one<T: Serialize + DeserializeOwned>(samples: &mut Samples, key: &str, _: Option<T>) {
    assert_eq!(Key::parse(key).map(|parsed| parsed.to_string()).as_deref(), Some(key));
    samples.of::<T>(key);
}

fn table<K, T: Serialize + DeserializeOwned>(samples: &mut Samples, key: &str, _: BTreeMap<K, T>) {
    one(samples, key, None::<T>);
}

#[test]
fn formats_match_their_samples() {
    weir_samples::check("controller", |samples| {
        // Every field is named, so that a new kind of record cannot be left without a sample.
        let Records {
            cell,
            issued,
            nodes,
            rollback_quorum,
            roster,
            reach,
            quotas,
            trash_clock,
            clock,
            growth,
            sessions,
            leases,
            credits,
            sightings,
            uses,
            single_uses,
            held_names,
            spent: _,
            volumes,
            versions,
            extents,
            keys,
            inconsistent: _,
            wrong_parity,
            disputes,
            shipping:
                super::ShippingRecords {
                    targets,
                    shipments,
                    schedules,
                    remotes,
                    mirrors,
                    moves,
                    departures,
                    damage,
                },
        } = Records::default();
        one(samples, "cell", cell);
        one(samples, "jury", rollback_quorum);
        one(samples, "roster", roster);
        one(samples, "reach", reach);
        one(samples, "quotas", Some(quotas));
        one(samples, "trash", Some(trash_clock));
        one(samples, "clock", clock);
        one(samples, "growth", growth);
        one(samples, "i/1.2.3", Some(()));
        one(samples, "spent/1", None::<weir_commands::spent::SpentRequest>);
        table(samples, "w/1", wrong_parity);
        table(samples, "d/1.2.3", disputes);
        table(samples, "p/1", issued);
        table(samples, "n/1", nodes);
        table(samples, "s/1", sessions);
        table(samples, "l/1", leases);
        table(samples, "c/1", credits);
        table(samples, "u/1/1.2", sightings);
        table(samples, "uses/1.2", uses);
        table(samples, "use/1.2/3.0", single_uses);
        table(samples, "held/1.2", held_names);
        table(samples, "target/1", targets);
        table(samples, "shipment/1", shipments);
        table(samples, "backups/1", schedules);
        table(samples, "remote/1", remotes);
        table(samples, "mirror/1", mirrors);
        table(samples, "move/1", moves);
        table(samples, "left/1.2", departures);
        table(samples, "damage/1", damage);
        table(samples, "v/1.2", volumes);
        table(samples, "t/1.2", versions);
        table(samples, "x/1.2.3", extents);
        table(samples, "key/1.2", keys);
    });
}
