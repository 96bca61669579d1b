//! Attachments that are known by their keys.

use std::collections::BTreeSet;

use super::{User, export_of, start};

const WRITE: &str = "write 0 4k";

#[test]
fn ending_an_attachment_by_its_key_ends_no_other_however_its_migration_has_gone() {
    let cluster = start(1, "");
    let user = User::new(&cluster, "platform", "cloud");
    user.create("disk", "");
    let line = |key, mode| {
        format!(r#"PUT volumes/disk/attachments/{key} {{"gateways": ["g0", "g1"], "mode": "{mode}"}}"#)
    };
    let attach = |key, mode| export_of(&user.expect(201, &line(key, mode)));
    let detach = |key| user.expect(204, &format!("DELETE volumes/disk/attachments/{key}"));

    let h1 = attach("h1", "exclusive");
    assert_eq!(export_of(&user.expect(200, &line("h1", "exclusive"))), h1);
    user.is_refused(409, "already_attached", &line("h2", "exclusive"));
    user.is_refused(409, "attachment_conflict", r#"PUT volumes/disk/attachments/h1 {"gateways": ["g1"]}"#);

    let aborted = attach("h2", "migrate");
    detach("h2");
    assert!(!user.can(&aborted, WRITE) && user.can(&h1, WRITE));

    let never_wrote = attach("h2", "migrate");
    detach("h1");
    assert!(never_wrote != aborted && !user.can(&h1, WRITE) && user.can(&never_wrote, WRITE));

    let wrote = attach("h3", "migrate");
    assert!(user.can(&wrote, WRITE));
    detach("h2");
    assert!(!user.can(&never_wrote, WRITE) && user.can(&wrote, WRITE));

    let late = format!(
        "DELETE volumes/disk/attachments/h3?revision={}",
        user.get("volumes/disk")["attachments_revision"]
    );
    user.expect(204, &late);
    let again = attach("h3", "exclusive");
    user.is_refused(409, "attachments_changed", &late);
    assert!(!user.can(&wrote, WRITE) && user.can(&again, WRITE));
}

#[test]
fn a_late_attach_or_detach_from_before_a_rollback_changes_nothing() {
    let cluster = start(1, "");
    let user = User::new(&cluster, "platform", "cloud");
    let id = user.create("disk", "")["id"].clone();
    user.expect(201, "PUT volumes/disk/snapshots/first");
    let path = || {
        format!("volumes/disk/attachments/h1?revision={}", user.get("volumes/disk")["attachments_revision"])
    };
    let attach = || format!(r#"PUT {} {{"gateways": ["g0"]}}"#, path());
    let late_attach = attach();
    user.expect(201, &late_attach);
    let late_detach = format!("DELETE {}", path());
    user.expect(204, &late_detach);

    user.expect(200, &format!(r#"POST volumes/disk/rollback {{"snapshot": "first", "volume_id": {id}}}"#));

    user.is_refused(409, "attachments_changed", &late_attach);
    let export = export_of(&user.expect(201, &attach()));
    user.is_refused(409, "attachments_changed", &late_detach);
    assert!(user.can(&export, WRITE));
}

#[test]
fn callers_that_attach_at_once_get_one_attachment_for_each_key() {
    let cluster = start(1, "");
    let user = User::new(&cluster, "platform", "cloud");
    user.create("disk", r#", "shared": true"#);
    let attach = |nth: usize| {
        let user = User { server: ["a0", "a1"][nth % 2], ..user.clone() };
        let (status, answer) =
            user.settle(&format!(r#"PUT volumes/disk/attachments/h{} {{"gateways": ["g0"]}}"#, nth / 4));
        assert!(matches!(status, 200 | 201), "{answer}");
        export_of(&answer)
    };
    let exports: BTreeSet<_> = std::thread::scope(|scope| {
        let callers = Vec::from_iter((0..16).map(|nth| scope.spawn(move || attach(nth))));
        callers.into_iter().map(|caller| caller.join().unwrap()).collect()
    });
    assert_eq!(
        exports,
        user.get("volumes/disk")["attachments"].as_array().unwrap().iter().map(export_of).collect()
    );
    assert_eq!(exports.len(), 4);
    user.expect(204, "DELETE volumes/disk/attachments/h0");
    assert_eq!(exports.iter().filter(|export| user.can(export, WRITE)).count(), 3);
}

#[test]
fn an_attachment_keeps_its_key_for_nvme_and_one_without_is_not_passed_off_as_secured() {
    let cluster = start(1, "nvme = true");
    let user = User::new(&cluster, "platform", "cloud");
    let line = |volume, tls| {
        format!(r#"PUT volumes/{volume}/attachments/h1 {{"gateways": ["g0"], "nvme_tls": {tls}}}"#)
    };
    user.create("secured", "");
    let made = user.expect(201, &line("secured", true));
    assert!(made["nvme"]["tls_key"].as_str().unwrap().parse::<weir_core::NvmeKey>().is_ok());
    assert_eq!(user.expect(200, &line("secured", true)), made);

    user.create("plain", "");
    assert!(user.expect(201, &line("plain", false))["nvme"]["tls_key"].is_null());
    user.is_refused(409, "attachment_conflict", &line("plain", true));
}
