//! Tests of the real stores: etcd and the embedded file.

mod contract;
mod members;
mod runbook;
mod slow;

use std::fs;
use std::rc::Rc;

use rustix::process::Signal;
use weir_metastore::{MemoryStore, Overwrite, Store, backup, restore};
use weir_stores::{EmbeddedStore, OpenError};

use crate::contract::{lead, records, run};
use crate::members::Members;

#[test]
fn a_leader_outlasts_the_freezing_of_each_etcd_member_and_the_death_of_one() {
    run(async |host| {
        let members = Members::start(&host, 3).await;
        let store = members.connect(&host, "weir").await;
        let (leader, _) = lead(&host, &store).await;
        let work = async |key: &[u8]| {
            leader.write(key, Some(b"x"));
            assert_eq!((leader.durable().await, leader.confirm().await), (Ok(()), Ok(())));
        };
        for member in 0..3 {
            members.signal(member.into(), Signal::STOP);
            work(&[member]).await;
            members.signal(member.into(), Signal::CONT);
        }
        members.signal(0, Signal::KILL);
        work(b"last").await;
        assert_eq!(lead(&host, &store).await.1.len(), 4);
    });
}

#[test]
fn cells_that_share_etcd_do_not_touch_each_other() {
    run(async |host| {
        let members = Members::start(&host, 1).await;
        let (one, ten) = (members.connect(&host, "cell1").await, members.connect(&host, "cell10").await);
        let (leader, _) = lead(&host, &ten).await;
        leader.write(b"of", Some(b"ten"));
        leader.durable().await.unwrap();
        assert_eq!(backup(&host, one.clone()).await, Ok(None));

        let mut copy = backup(&host, ten.clone()).await.unwrap().unwrap();
        copy.records.clear();
        restore(&host, one, copy, Overwrite::Never, Default::default()).await.unwrap();
        assert_eq!(leader.confirm().await, Ok(()));
        assert_eq!(lead(&host, &ten).await.1, records([("of", "ten")]));
    });
}

#[test]
fn the_embedded_file_has_one_user_at_a_time_and_keeps_its_state() {
    let directory = tempfile::tempdir().unwrap();
    let path = directory.path().join("controller/store");
    let open = || Rc::new(EmbeddedStore::open(&path).unwrap()) as Rc<dyn Store>;
    run(async |host| {
        let (leader, _) = lead(&host, &open()).await;
        leader.write(b"key", Some(b"value"));
        leader.durable().await.unwrap();
        assert!(matches!(EmbeddedStore::open(&path), Err(OpenError::InUse(_))));
    });
    run(async |host| assert_eq!(lead(&host, &open()).await.1, records([("key", "value")])));
}

#[test]
fn the_embedded_file_can_be_backed_up_while_in_use_and_after_a_crash() {
    let directory = tempfile::tempdir().unwrap();
    let (path, crashed) = (directory.path().join("store"), directory.path().join("crashed"));
    run(async |host| {
        let store: Rc<dyn Store> = Rc::new(EmbeddedStore::open(&path).unwrap());
        let (leader, _) = lead(&host, &store).await;
        leader.write(b"key", Some(b"value"));
        leader.durable().await.unwrap();
        fs::copy(&path, &crashed).unwrap();

        for file in [&path, &crashed] {
            let copy = MemoryStore::default();
            copy.replace(EmbeddedStore::image(file).unwrap());
            let copy = backup(&host, copy.connect(&host, "backup")).await.unwrap().unwrap();
            assert_eq!(copy.records, records([("key", "value")]));
        }
    });
    assert!(EmbeddedStore::image(&directory.path().join("absent")).is_err());
}

#[test]
fn a_damaged_embedded_file_is_refused_rather_than_rolled_back() {
    let directory = tempfile::tempdir().unwrap();
    let path = directory.path().join("store");
    run(async |host| {
        let store: Rc<dyn Store> = Rc::new(EmbeddedStore::open(&path).unwrap());
        let (leader, _) = lead(&host, &store).await;
        leader.write(b"key", Some(b"precious"));
        leader.durable().await.unwrap();
        // This is the file as a crash would leave it, with this commit as its last.
        let mut bytes = fs::read(&path).unwrap();
        let at = bytes.windows(8).position(|window| window == b"precious").unwrap();
        bytes[at] ^= 1;
        fs::write(path.with_extension("damaged"), bytes).unwrap();
    });
    assert!(matches!(EmbeddedStore::open(&path.with_extension("damaged")), Err(OpenError::Failed(..))));
}
