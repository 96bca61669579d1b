//! Tells the controller that the node is alive, and how it is doing.

use std::cell::Cell;
use std::pin::pin;
use std::rc::Rc;
use std::time::Duration;

use futures::future::{pending, select};
use weir_commands::health_report::{HealthReport, RoleMetrics};
use weir_core::Incarnation;
use weir_core::compat::{Added, Software};
use weir_host::{Host, Instant};
use weir_rpc::Link;
use weir_wire::Controllers;
use weir_wire::control::{
    HEARTBEAT_INTERVAL, Heartbeat, HeartbeatReply, Hello, NodeProfile, Refusal, Unreachable,
};
use weir_wire::types::NodeLoad;

use crate::Config;
use crate::load::{CounterSample, counters};
use crate::node::{LastHeartbeat, Node};
use crate::search::Unneeded;
use crate::store::{Capacity, Store};

/// If a controller takes longer to answer, the next one is tried.
const REPLY_TIMEOUT: Duration = Duration::from_millis(500);
/// This is just after that, so a heartbeat that has timed out is not repeated.
const REPEATED_AFTER: Duration = Duration::from_millis(550);
/// While the node is not reconciled, or no controller answers, it sends its first few heartbeats at this
/// interval.
const FIRST_HEARTBEAT_INTERVAL: Duration = Duration::from_millis(50);
const FAST_HEARTBEATS: u32 = 40;
const HELLOS_PER_CONNECTION: u32 = 10;
const MAX_DAMAGED: usize = 4096;
const LOAD_WINDOW: Duration = Duration::from_secs(2);
/// A node counts as ready for this long after a reply, so that it stays ready through a controller failover.
const READY_AFTER_REPLY_FOR: Duration = Duration::from_secs(10);

/// A new node asks a controller before it takes any disks.
pub fn report_while_starting(error: Option<&str>) -> HealthReport {
    let why = error.map_or("it is starting".into(), |error| format!("no controller answers it: {error}"));
    HealthReport { not_ready_reason: Some(why), figures: RoleMetrics::Starting }
}

pub fn health_report(node: &Node) -> HealthReport {
    let (store, last) = (node.store(), node.last_heartbeat.borrow());
    let not_ready_reason = if let Some(trouble) = store.trouble() {
        Some(format!("it can store nothing: {trouble}"))
    } else if let Some(refusal) = &last.refusal {
        Some(format!("the controller refuses it: {refusal}"))
    } else if last.answered_at.is_none_or(|at| node.host.now() - at > READY_AFTER_REPLY_FOR) {
        Some(format!("no controller answers it: {}", last.error.as_deref().unwrap_or("it is still asking")))
    } else {
        (!store.is_reconciled()).then(|| "it has not caught up with the controller yet".into())
    };
    HealthReport { not_ready_reason, figures: RoleMetrics::Node(counters(node, &store), last.load) }
}

/// Greets a controller periodically. A new connection now and then shows that the controller still accepts
/// one, since its clock may have left the period in which certificates are valid.
///
/// Each connection also makes a trial. If that has no answer while the connection lasts, the greetings stop until one has.
/// A controller that can be sent to but not heard could not serve, and so counts as cut off.
async fn say_hello_for_ever(host: Host, controller: String, name: String) {
    let (hello, mut was_answered) = (Hello { name }, true);
    loop {
        let (link, is_answered) = (Link::new(&host, &controller), Cell::new(false));
        let greet = async {
            for _ in 0..HELLOS_PER_CONNECTION {
                if was_answered || is_answered.get() {
                    drop(link.call(&hello));
                }
                host.sleep(HEARTBEAT_INTERVAL).await;
            }
        };
        let trial = async {
            while link.call_with(&hello, Hello::TRIAL.into()).await.is_err() {
                host.sleep(HEARTBEAT_INTERVAL).await;
            }
            is_answered.set(true);
            if !was_answered {
                drop(link.call(&hello));
            }
            pending::<()>().await;
        };
        select(pin!(greet), pin!(trial)).await;
        was_answered = is_answered.get();
    }
}

/// Returns, and stops the store, if the controller says that these are not the disks on record.
pub async fn send_until_turned_away(node: Rc<Node>) {
    let (host, config) = (&node.host, &node.config);
    let controllers = Controllers::new(host, &config.controllers);
    let greet = |controller: &String| {
        host.spawn_scoped(say_hello_for_ever(host.clone(), controller.clone(), config.name.clone()))
    };
    let _hellos: Vec<_> =
        config.controllers.iter().filter(|_| config.controllers.len() > 1).map(greet).collect();
    let (mut earlier, mut rates) = (CounterSample::of(&node, &node.store()), NodeLoad::default());
    let (mut retries, mut first_reply) = (0, None::<(Incarnation, Instant)>);
    let (mut last_term_nonce, mut echo) = (None, Added::default());
    let mut counted_until = weir_core::PieceId(0);
    loop {
        let store = node.store();
        let sample = CounterSample::of(&node, &store);
        if sample.at - earlier.at >= LOAD_WINDOW {
            (rates, earlier) = (sample.rates_since(&earlier), sample);
        }
        first_reply.take_if(|(incarnation, _)| *incarnation != store.incarnation);
        let reported = (store.inventory_version(), store.takes_appends());
        // Such a list has no count of its changes, so in a store's first heartbeat it looks like that of old disks.
        let is_list_in_flux = node.disks.is_saving_list(&store);
        let heartbeat = Heartbeat {
            profile: profile(config, &store),
            disk: store.disk,
            incarnation: store.incarnation,
            seen: store.metadata_versions().seen,
            relayed: store.metadata_versions().relayed().collect(),
            echo: std::mem::take(&mut echo),
            answered_for: first_reply.map_or(Duration::ZERO, |(_, at)| sample.at - at),
            counters: sample.counters,
            load: NodeLoad {
                cached_bytes: node.cache.cached_bytes(),
                undestaged_bytes: store.undestaged_bytes(),
                journal_fill: Added::if_switched_on(
                    store.metadata_versions().cluster_version,
                    store.journal_fill(),
                ),
                journal_room_bytes: Added::if_switched_on(
                    store.metadata_versions().cluster_version,
                    store.journal_room_bytes(),
                ),
                ..rates
            },
            damaged: store.damaged(MAX_DAMAGED),
            trouble: store.trouble(),
            disks: node.disks.report(&store),
            cached_pieces: Added::if_switched_on(
                store.metadata_versions().cluster_version,
                node.cache.count_pieces(counted_until),
            ),
        };

        node.last_heartbeat.borrow_mut().load = heartbeat.load;
        let mut is_confirmed = false;
        match send(host, &controllers, &heartbeat).await {
            Ok(Ok(heartbeat_reply)) => {
                if store.heartbeat_reply(&heartbeat_reply, &heartbeat) {
                    heartbeat_reply
                        .released
                        .get()
                        .into_iter()
                        .flatten()
                        .for_each(|&it| node.cache.release(it));
                }
                counted_until = heartbeat.cached_pieces.get().and_then(|it| it.until).unwrap_or_default();
                node.accepted.set(Some((heartbeat.disk, heartbeat_reply.metadata_version.store)));
                node.worker.keep_to_cell_of(heartbeat_reply.metadata_version.store);
                if heartbeat_reply.is_provisional.get().is_some() {
                    echo = Added::always(heartbeat_reply.metadata_version);
                }
                node.last_heartbeat.replace(LastHeartbeat {
                    load: heartbeat.load,
                    answered_at: Some(sample.at),
                    refusal: None,
                    error: None,
                });
                first_reply.get_or_insert((store.incarnation, host.now()));
                // A new controller waits to hear its own metadata version back.
                is_confirmed = heartbeat
                    .seen
                    .is_some_and(|seen| seen.term_nonce == heartbeat_reply.metadata_version.term_nonce);
                if last_term_nonce.replace(heartbeat_reply.metadata_version.term_nonce)
                    != Some(heartbeat_reply.metadata_version.term_nonce)
                {
                    retries = 0;
                }
            }
            Ok(Err(Refusal::OtherDisks(_))) if is_list_in_flux => {}
            Ok(Err(refusal)) => {
                if refusal == Refusal::StaleStore {
                    controllers.pass_over_last();
                }
                if node.last_heartbeat.borrow().refusal.as_ref() != Some(&refusal) {
                    tracing::error!(%refusal, "the controller refuses this node");
                    node.last_heartbeat.borrow_mut().refusal = Some(refusal.clone());
                }
                let are_unneeded = matches!(refusal, Refusal::FalseStart(_));
                if are_unneeded || matches!(refusal, Refusal::OtherDisks(_)) {
                    let unneeded = Unneeded { identity: store.disk, are_empty: store.holds_nothing() };
                    node.unneeded_disks.set(are_unneeded.then_some(unneeded));
                    node.is_turned_away.set(true);
                    return node.store().stop();
                }
            }
            Err(_) => node.last_heartbeat.borrow_mut().error = controllers.last_error(),
        }
        retries = if is_confirmed && store.is_reconciled() { 0 } else { (retries + 1).min(FAST_HEARTBEATS) };
        let pause = if (1..FAST_HEARTBEATS).contains(&retries) {
            FIRST_HEARTBEAT_INTERVAL
        } else {
            HEARTBEAT_INTERVAL
        };
        // A disk that has failed is reported at once.
        let has_news = || (store.inventory_version(), store.takes_appends()) != reported;
        select(pin!(host.sleep_until(sample.at + pause)), pin!(store.disks_changed.until(has_news))).await;
    }
}

/// A controller that answers slowly is given more time. The heartbeat is repeated meanwhile, or a queue that grew by half a second
/// on a full link would be enough to make the node suspect.
async fn send(
    host: &Host,
    controllers: &Controllers,
    heartbeat: &Heartbeat,
) -> Result<Result<HeartbeatReply, Refusal>, Unreachable> {
    let mut answer = pin!(controllers.try_each(heartbeat, REPLY_TIMEOUT));
    loop {
        match host.timeout(REPEATED_AFTER, &mut answer).await {
            Ok(answer) => return answer,
            Err(_) => drop(controllers.send_again(heartbeat)),
        }
    }
}

fn profile(config: &Config, store: &Store) -> NodeProfile {
    let Capacity { capacity_bytes, usable_bytes, flash_bytes, spindles } = store.capacity();
    let (name, address, labels) = (config.name.clone(), config.advertise.clone(), config.labels.clone());
    NodeProfile {
        software: Software::default(),
        name,
        address,
        labels,
        capacity_bytes,
        usable_bytes,
        flash_bytes,
        spindles,
    }
}
