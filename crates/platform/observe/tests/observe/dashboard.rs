//! The dashboard in headless Chromium.

use std::process::Command;

use weir_commands::health_report::{HealthReport, RoleMetrics};
use weir_commands::status::Status;
use weir_commands::volumes::Compression;
use weir_core::compat::{Added, Gate};
use weir_wire::types::NodeState;
use weir_wire::{Warning, WarningCode};

use crate::rig::{HOSTILE, active, serve, status};

/// Returns the page, once its scripts have run.
fn browse(health_report: HealthReport) -> String {
    let (address, profile) = (serve(move || health_report.clone()), tempfile::tempdir().unwrap());
    // On an overloaded machine Chromium has been seen to idle for ever, which must fail this test and not hang all of them.
    let output = Command::new("timeout")
        .args(["--kill-after=10", "300", "chromium"])
        .args(["--headless", "--no-sandbox", "--disable-gpu", "--no-proxy-server", "--window-size=1400,860"])
        .args([
            "--no-first-run",
            "--disable-background-networking",
            "--disable-component-update",
            "--disable-sync",
        ])
        // No screenshot is taken, since that waits for a frame after virtual time has stopped.
        .args(["--virtual-time-budget=1000", "--dump-dom"])
        .arg(format!("--user-data-dir={}", profile.path().display()))
        .arg(format!("http://{address}/"))
        .output()
        .unwrap();
    assert!(output.status.success(), "{}: {}", output.status, String::from_utf8_lossy(&output.stderr));
    String::from_utf8(output.stdout).unwrap()
}

#[track_caller]
fn assert_says(page: &str, phrases: &[&str]) {
    phrases.iter().for_each(|phrase| assert!(page.contains(phrase), "no {phrase:?} in {page}"));
    assert!(!page.contains("NaN") && !page.contains("undefined"), "{page}");
}

fn bars(page: &str) -> usize {
    let path = page.split_once("<path class=\"free\" d=\"").unwrap().1;
    path.split_once('"').unwrap().0.matches('M').count()
}

#[test]
fn eight_nodes_are_each_named_beside_the_load_and_the_rebuild() {
    let page = browse(active(&status(8)));
    assert_says(
        &page,
        &["Degraded", ">n0<", ">n7<", ">lost<", ">25%<", "within 49 min", ">280,000<", ">98.4%<"],
    );
    assert_eq!(bars(&page), 7);
}

#[test]
fn a_thousand_nodes_are_grouped_by_size_and_those_in_trouble_are_named() {
    let mut status = status(1000);
    status.nodes[777].state = NodeState::Suspect;
    let page = browse(active(&status));
    assert_says(&page, &["998 of 1,000 nodes up", ">n5 lost<", ">n777 suspect<", ">48 TiB<"]);
    assert_eq!(bars(&page), 999);
    assert!(page.matches("<text").count() < 40, "{page}");
}

#[test]
fn names_and_warnings_are_text_and_never_markup() {
    let mut status = status(8);
    (status.nodes[5].name, status.active_controller) = (HOSTILE.into(), HOSTILE.into());
    status.warnings.push(Warning::new(WarningCode::Unknown, HOSTILE.repeat(5)));
    let page = browse(active(&status));
    assert_says(&page, &["Degraded", "&lt;img src=x onerror=alert(1)&gt;"]);
    assert!(!page.contains("<img"), "{page}");
}

#[test]
fn what_compression_saves_is_shown() {
    let compression = Added::new(Gate::early(), Compression { plain_bytes: 5 << 40, saved_bytes: 2 << 40 });
    let page = browse(active(&Status { compression, ..status(8) }));
    assert_says(&page, &["<section id=\"compression\" class=\"card\">", "saved of 5"]);
}

#[test]
fn a_cell_that_no_node_has_joined_is_drawn_empty() {
    let empty = Status { free_bytes: [("2".into(), 0), ("3".into(), 0)].into(), ..Status::default() };
    assert_says(&browse(active(&empty)), &["0 of 0 nodes up", "No requests lately"]);
}

#[test]
fn without_an_active_controller_the_page_says_so() {
    let page = browse(HealthReport { not_ready_reason: None, figures: RoleMetrics::Standby(None) });
    assert_says(&page, &["Out of touch", "no controller is known to be active"]);
}
