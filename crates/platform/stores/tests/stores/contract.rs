//! What every store promises, and what the layers above make of it. Each claim runs against all three.

use std::rc::Rc;
use std::time::Duration;

use bytes::Bytes;
use futures::future::join_all;
use weir_host::Host;
use weir_metastore::store::Transaction;
use weir_metastore::{
    Backup, Deposed, Leadership, MemoryStore, Overwrite, Records, Replica, RestoreError, Store,
};
use weir_metastore::{backup, restore};
use weir_stores::EmbeddedStore;

use crate::members::Members;

macro_rules! for_every_store {
    ($($claim:ident,)*) => {$(
        mod $claim {
            use super::*;

            #[test]
            fn in_memory() {
                run(async |host| $claim(&host, MemoryStore::default().connect(&host, "test")).await);
            }

            #[test]
            fn embedded() {
                let directory = tempfile::tempdir().unwrap();
                let store = Rc::new(EmbeddedStore::open(&directory.path().join("store")).unwrap());
                run(async |host| $claim(&host, store).await);
            }

            #[test]
            fn on_etcd() {
                run(async |host| {
                    let members = Members::start(&host, 1).await;
                    $claim(&host, members.connect(&host, "weir/cell0").await).await;
                });
            }
        }
    )*};
}

for_every_store! {
    a_transaction_takes_effect_only_if_all_its_conditions_hold,
    ranges_are_ordered_limited_and_half_open,
    one_of_many_racing_swaps_wins,
    a_successor_finds_all_that_was_durable,
    a_deposed_leader_neither_commits_nor_confirms,
    batches_and_records_may_exceed_any_request_limit,
    a_restore_replaces_the_state_only_when_forced,
    a_restore_leaves_alone_the_stores_below_its_prefix,
}

pub fn run(test: impl AsyncFnOnce(Host)) {
    let limited = async |host: Host| host.timeout(Duration::from_secs(300), test(host.clone())).await;
    weir_linux::run(limited).unwrap().expect("the test ends");
}

/// Leads as a controller that has just restarted.
pub async fn lead(host: &Host, store: &Rc<dyn Store>) -> (Leadership, Records) {
    let mut records = Records::new();
    (Replica::new(host, store.clone(), "controller:1").campaign(&mut records).await, records)
}

pub fn records<const N: usize>(pairs: [(&str, &str); N]) -> Records {
    pairs.map(|(key, value)| (key.into(), value.into())).into()
}

/// A real store may fail any request on a busy machine.
async fn until_answered<T, E>(mut ask: impl AsyncFnMut() -> Result<T, E>) -> T {
    loop {
        if let Ok(answer) = ask().await {
            return answer;
        }
    }
}

async fn get(store: &Rc<dyn Store>, key: &str) -> Option<Bytes> {
    until_answered(async || store.get(key).await).await
}

async fn commit(store: &Rc<dyn Store>, transaction: Transaction) -> bool {
    until_answered(async || store.commit(&transaction).await).await
}

async fn a_transaction_takes_effect_only_if_all_its_conditions_hold(_: &Host, store: Rc<dyn Store>) {
    let change = |a: Option<&'static str>, b: Option<&'static str>| {
        let conditions = Transaction::default().when("a", a.map(Bytes::from)).when("b", b.map(Bytes::from));
        conditions.put("c", "3".into()).delete("d".into().."e".into())
    };
    assert!(commit(&store, Transaction::default().put("a", "1".into()).put("d", "4".into())).await);

    for (a, b) in [(None, None), (Some("2"), None), (Some("1"), Some("1"))] {
        assert!(!commit(&store, change(a, b)).await);
    }
    assert_eq!((get(&store, "c").await, get(&store, "d").await), (None, Some("4".into())));

    assert!(commit(&store, change(Some("1"), None)).await);
    assert_eq!((get(&store, "c").await, get(&store, "d").await), (Some("3".into()), None));
}

async fn ranges_are_ordered_limited_and_half_open(_: &Host, store: Rc<dyn Store>) {
    let keys = async |from: &str, to: &str, limit| {
        let found = until_answered(async || store.range(&(from.into()..to.into()), limit).await).await;
        found.into_iter().map(|(key, _)| key).collect::<Vec<_>>()
    };
    let puts = ["d", "b", "a", "c", "b/1"].map(|key| (key.into(), "x".into())).into();
    commit(&store, Transaction { puts, ..Transaction::default() }).await;

    assert_eq!(keys("b", "d", 9).await, ["b", "b/1", "c"]);
    assert_eq!(keys("", "z", 2).await, ["a", "b"]);
    commit(&store, Transaction::default().delete("b".into().."c".into())).await;
    assert_eq!(keys("", "z", 9).await, ["a", "c", "d"]);
}

async fn one_of_many_racing_swaps_wins(_: &Host, store: Rc<dyn Store>) {
    let swap = async |racer: u8| {
        let transaction = Transaction::default().when("prize", None).put("prize", vec![racer].into());
        commit(&store, transaction.put(format!("racer/{racer}"), "won".into())).await
    };
    let claims = join_all((0..16).map(swap)).await;

    let winner = get(&store, "prize").await.unwrap()[0];
    for racer in (0..16).filter(|racer| *racer != winner) {
        assert!(!claims[usize::from(racer)]);
        assert_eq!(get(&store, &format!("racer/{racer}")).await, None);
    }
}

async fn a_successor_finds_all_that_was_durable(host: &Host, store: Rc<dyn Store>) {
    let (first, found) = lead(host, &store).await;
    assert_eq!(found, records([]));
    first.write(b"kept", Some(b"1"));
    first.write(b"deleted", Some(b"2"));
    first.durable().await.unwrap();
    first.write(b"deleted", None);
    first.write(b"", Some(b""));
    first.durable().await.unwrap();

    let (second, found) = lead(host, &store).await;
    assert_eq!(found, records([("kept", "1"), ("", "")]));
    assert!(second.term() > first.term() && second.follows(first.metadata_version()));
}

async fn a_deposed_leader_neither_commits_nor_confirms(host: &Host, store: Rc<dyn Store>) {
    let (first, _) = lead(host, &store).await;
    let (second, _) = lead(host, &store).await;
    assert_eq!(first.confirm().await, Err(Deposed));
    assert_eq!(second.confirm().await, Ok(()));

    let (_third, _) = lead(host, &store).await;
    second.write(b"late", Some(b"write"));
    assert_eq!(second.durable().await, Err(Deposed));
    assert_eq!(lead(host, &store).await.1, records([]));
}

async fn batches_and_records_may_exceed_any_request_limit(host: &Host, store: Rc<dyn Store>) {
    let mut written: Records =
        (0..30_000_u32).map(|n| (n.to_be_bytes().into(), vec![n as u8; 100])).collect();
    written.insert(b"giant".into(), vec![7; 3 << 20]);
    let (leader, _) = lead(host, &store).await;
    written.iter().for_each(|(key, value)| leader.write(key, Some(value)));
    leader.durable().await.unwrap();
    assert!(backup(host, store.clone()).await.unwrap().unwrap().records == written);

    let log = "log/".into().."log0".into();
    while !until_answered(async || store.range(&log, 1).await).await.is_empty() {
        host.sleep(Duration::from_millis(50)).await;
    }
    assert!(lead(host, &store).await.1 == written, "the snapshot holds what the log did");
}

async fn a_restore_replaces_the_state_only_when_forced(host: &Host, store: Rc<dyn Store>) {
    let (first, _) = lead(host, &store).await;
    first.write(b"early", Some(b"1"));
    first.durable().await.unwrap();
    let file = backup(host, store.clone()).await.unwrap().unwrap().to_bytes();
    first.write(b"late", Some(b"2"));
    first.durable().await.unwrap();

    let put_back = async |overwrite| {
        let mut saved = Backup::from_bytes(&file).unwrap();
        saved.records.insert("edited".into(), "3".into());
        restore(host, store.clone(), saved, overwrite, Duration::ZERO).await
    };
    assert_eq!(put_back(Overwrite::Never).await, Err(RestoreError::NotEmpty));
    assert_eq!(first.confirm().await, Ok(()));
    put_back(Overwrite::Anything).await.unwrap();
    assert_eq!(first.confirm().await, Err(Deposed));

    let (second, found) = lead(host, &store).await;
    assert_eq!(found, records([("early", "1"), ("edited", "3")]));
    assert!(second.term() > first.term() && second.follows(first.metadata_version()));
}

async fn a_restore_leaves_alone_the_stores_below_its_prefix(host: &Host, store: Rc<dyn Store>) {
    let other = MemoryStore::default().connect(host, "test");
    lead(host, &other).await.0.durable().await.unwrap();
    let saved = backup(host, other).await.unwrap().unwrap();
    for key in ["cell0/head", "directory/head", "head/head", "logs/head", "store/head"] {
        let put = Transaction::default().put(key, Bytes::from("1"));
        until_answered(async || store.commit(&put).await).await;
        for overwrite in [Overwrite::Never, Overwrite::Anything] {
            let outcome = restore(host, store.clone(), saved.clone(), overwrite, Duration::ZERO).await;
            assert_eq!(outcome, Err(RestoreError::Shared(key.into())));
        }
        assert!(until_answered(async || store.get(key).await).await.is_some());
        let delete = Transaction::default().delete(String::new().."z".into());
        until_answered(async || store.commit(&delete).await).await;
    }
}
