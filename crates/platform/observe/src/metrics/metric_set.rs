//! One scrape's worth of figures, on their way into the Prometheus text format.

use std::fmt;
use std::time::Duration;

use prometheus_client::collector::Collector;
use prometheus_client::encoding::{DescriptorEncoder, MetricEncoder, NoLabelSet, prometheus_text};
use prometheus_client::metrics::MetricType;
use prometheus_client::registry::Registry;
use weir_wire::types::latency::Histogram;

/// Every second one of the fine buckets is kept. The bounds then are 64, 96, 128, 192 µs and so on.
const BUCKETS_MERGED: usize = 2;
const FINEST_BOUND_SECONDS: f64 = 64e-6;

#[derive(Debug, Default)]
pub struct MetricSet(Vec<Metric>);

#[derive(Debug)]
struct Metric {
    name: String,
    help: String,
    samples: Samples,
}

type Labels = Vec<(&'static str, String)>;

#[derive(Debug)]
enum Samples {
    Gauges(Vec<(Labels, f64)>),
    Counters(Vec<(Labels, u64)>),
    Timers(Vec<(Labels, Duration)>),
    Counter(u64),
    Histogram(Box<Histogram>),
}

impl MetricSet {
    pub fn gauge(&mut self, name: &str, help: &str, value: impl Into<f64>) {
        self.add(name, help, Samples::Gauges(vec![(Labels::new(), value.into())]));
    }

    pub fn gauges<'a, const N: usize>(
        &mut self,
        name: &str,
        help: &str,
        keys: [&'static str; N],
        samples: impl IntoIterator<Item = ([&'a str; N], f64)>,
    ) {
        self.add(name, help, Samples::Gauges(labelled(keys, samples)));
    }

    pub fn counters<'a, const N: usize>(
        &mut self,
        name: &str,
        help: &str,
        keys: [&'static str; N],
        samples: impl IntoIterator<Item = ([&'a str; N], u64)>,
    ) {
        self.add(name, help, Samples::Counters(labelled(keys, samples)));
    }

    /// These are counters of seconds.
    pub fn timers<'a, const N: usize>(
        &mut self,
        name: &str,
        help: &str,
        keys: [&'static str; N],
        samples: impl IntoIterator<Item = ([&'a str; N], Duration)>,
    ) {
        self.add(name, help, Samples::Timers(labelled(keys, samples)));
    }

    pub fn counter(&mut self, name: &str, help: &str, value: u64) {
        self.add(name, help, Samples::Counter(value));
    }

    pub fn histogram(&mut self, name: &str, help: &str, histogram: &Histogram) {
        self.add(name, help, Samples::Histogram(Box::new(histogram.clone())));
    }

    fn add(&mut self, name: &str, help: &str, samples: Samples) {
        self.0.push(Metric { name: name.into(), help: help.into(), samples });
    }

    pub fn into_text(self) -> String {
        let (mut registry, mut text) = (Registry::with_prefix("weir"), String::new());
        registry.register_collector(Box::new(self));
        prometheus_text::encode(&mut text, &registry).expect("a string takes whatever is written");
        text
    }
}

fn labelled<'a, const N: usize, T>(
    keys: [&'static str; N],
    samples: impl IntoIterator<Item = ([&'a str; N], T)>,
) -> Vec<(Labels, T)> {
    let labels = |values: [&str; N]| keys.into_iter().zip(values.map(String::from)).collect();
    samples.into_iter().map(|(values, sample)| (labels(values), sample)).collect()
}

impl Collector for MetricSet {
    fn encode(&self, mut encoder: DescriptorEncoder) -> fmt::Result {
        for Metric { name, help, samples } in &self.0 {
            let kind = match samples {
                Samples::Gauges(_) => MetricType::Gauge,
                Samples::Counters(_) | Samples::Timers(_) | Samples::Counter(_) => MetricType::Counter,
                Samples::Histogram(_) => MetricType::Histogram,
            };
            let mut metric = encoder.encode_descriptor(name, help, None, kind)?;
            match samples {
                Samples::Gauges(gauges) => gauges
                    .iter()
                    .try_for_each(|(labels, value)| metric.encode_family(labels)?.encode_gauge(value))?,
                Samples::Counters(counters) => counters.iter().try_for_each(|(labels, value)| {
                    metric.encode_family(labels)?.encode_counter::<NoLabelSet, _, u64>(value, None)
                })?,
                Samples::Timers(timers) => timers.iter().try_for_each(|(labels, time)| {
                    metric
                        .encode_family(labels)?
                        .encode_counter::<NoLabelSet, _, f64>(&time.as_secs_f64(), None)
                })?,
                Samples::Counter(value) => metric.encode_counter::<NoLabelSet, _, u64>(value, None)?,
                Samples::Histogram(histogram) => encode_histogram(&mut metric, histogram)?,
            }
        }
        Ok(())
    }
}

fn encode_histogram(metric: &mut MetricEncoder, histogram: &Histogram) -> fmt::Result {
    let (mut buckets, mut pending) = (Vec::new(), 0u64);
    for (number, (bound, count)) in (1..).zip(histogram.buckets()) {
        pending = pending.saturating_add(count);
        // Dividing whole microseconds keeps the bounds short when they are printed.
        let seconds = bound.as_micros() as f64 / 1e6;
        if number % BUCKETS_MERGED == 0 && seconds >= FINEST_BOUND_SECONDS {
            buckets.push((seconds, std::mem::take(&mut pending)));
        }
    }
    // The last bucket also holds all that took longer.
    buckets.last_mut().expect("a histogram has buckets").0 = f64::INFINITY;
    metric.encode_histogram::<NoLabelSet>(histogram.total().as_secs_f64(), histogram.count(), &buckets, None)
}
