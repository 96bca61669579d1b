use std::collections::BTreeSet;
use std::fs;

use bytes::BytesMut;
use serde_json::json;
use weir_core::compat::{self, VERSION};

use super::*;
use crate::{refusal, warning};

fn in_format(format: u8, value: &impl Serialize) -> BytesMut {
    let mut bytes = BytesMut::new();
    compat::append(value, format, &mut bytes);
    bytes
}

#[test]
fn version_9_is_sent_the_bare_sentence_and_later_versions_all_of_it() {
    let error = refusal!(NoSuchVolume, "there is no db").volume("db");
    assert_eq!(in_format(9, &error), in_format(9, &"there is no db"));
    assert_eq!(compat::decode(&in_format(9, &error)), Ok(refusal!(Unknown, "there is no db")));
    assert_eq!(compat::decode(&in_format(VERSION, &error)), Ok(error));
}

#[test]
fn a_code_of_a_later_release_is_passed_on_with_its_class_and_names() {
    let about = std::collections::BTreeMap::from([("pools", ["fast"].as_slice())]);
    let sent = WithCode { code: "pool_asleep", class: ErrorClass::Unavailable, message: "wait", about };
    let error: AdminError = compat::decode(&in_format(VERSION, &sent)).unwrap();
    assert_eq!(error.code, ErrorCode::Unknown);
    assert_eq!(in_format(VERSION, &error), in_format(VERSION, &sent));
    let expected = json!({
        "code": "pool_asleep", "class": "unavailable", "retry": true, "may_have_changed": false,
        "message": "wait", "about": { "pools": ["fast"] },
    });
    assert_eq!(json!(error), expected);
}

#[test]
fn a_warning_in_json_has_its_code_and_names() {
    let about = json!({ "nodes": ["n0"], "disks": ["/dev/sda"] });
    assert_eq!(
        json!(warning!(DiskFailed, "It has failed.").disk("n0", "/dev/sda")),
        json!({ "code": "disk_failed", "message": "It has failed.", "about": about })
    );
}

fn rows<C: Code>(class: impl Fn(C) -> String) -> String {
    let names = BTreeSet::from_iter(C::ALL.iter().map(|code| code.name()));
    assert_eq!(names.len(), C::ALL.len(), "two codes have one name");
    for name in names {
        assert!(name.bytes().all(|it| it.is_ascii_lowercase() || it == b'_'), "{name} is not in snake case");
    }
    C::ALL
        .iter()
        .map(|&code| format!("| `{}` |{} {} |\n", code.name(), class(code), code.meaning()))
        .collect()
}

#[test]
fn the_reference_page_lists_every_code_and_no_other() {
    const ERRORS: &str = "## Error codes\n\n| Code | Class | Meaning |\n|---|---|---|\n";
    const WARNINGS: &str = "\n## Warning codes\n\n| Code | Meaning |\n|---|---|\n";
    let path = concat!(env!("CARGO_MANIFEST_DIR"), "/../../../docs/reference/codes.md");
    let page = fs::read_to_string(path).unwrap();
    let (introduction, _) = page.split_once(ERRORS).unwrap();
    let errors = rows(|code: ErrorCode| format!(" `{}` |", json!(code.class()).as_str().unwrap()));
    let expected = [introduction, ERRORS, &errors, WARNINGS, &rows(|_: WarningCode| String::new())].concat();
    if std::env::var_os("WEIR_WRITE_SAMPLES").is_some() {
        return fs::write(path, expected).unwrap();
    }
    assert!(page == expected, "docs/reference/codes.md does not match the code: run `make samples`");
}
