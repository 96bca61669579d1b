//! The metrics and the alert rules, as `promtool` judges them.

use std::io::Write;
use std::path::PathBuf;
use std::process::{Command, Stdio};

use weir_commands::health_report::{HealthReport, RoleMetrics};
use weir_commands::status::Status;
use weir_observe::Dashboard;
use weir_wire::types::codes::Code;
use weir_wire::{Warning, WarningCode};

use crate::rig::{HOSTILE, active, request, serve, serve_with, status};

const RULES: &str = concat!(env!("CARGO_MANIFEST_DIR"), "/../../../deploy/prometheus");

#[track_caller]
fn promtool(line: &str, input: &str) {
    let home = || PathBuf::from(std::env::var_os("HOME").unwrap()).join(".cache");
    let cache = std::env::var_os("XDG_CACHE_HOME").map_or_else(home, PathBuf::from);
    let mut command = Command::new(cache.join("weir/promtool"));
    command.args(line.split(' ')).current_dir(RULES).stdin(Stdio::piped());
    let mut child = command.spawn().expect("scripts/install-tools unpacks promtool");
    child.stdin.take().unwrap().write_all(input.as_bytes()).unwrap();
    assert!(child.wait().unwrap().success(), "promtool {line}\n{input}");
}

fn scrape(health_report: HealthReport) -> String {
    request(serve(move || health_report.clone()), "GET /metrics").1
}

#[test]
fn every_roles_metrics_pass_the_linter_whatever_its_nodes_are_called() {
    let mut status = status(8);
    status.nodes[0].name = HOSTILE.into();
    for figures in [
        RoleMetrics::Starting,
        RoleMetrics::Node(status.counters, status.nodes[0].load),
        RoleMetrics::Gateway {
            counted: status.counters,
            timed: Box::new(status.latencies.clone()),
            threads: 2,
            cells: Vec::new(),
        },
        RoleMetrics::Standby(None),
        RoleMetrics::Directory { is_active: true },
        RoleMetrics::Mover { shipments: 1, copied_bytes: 4096 },
        active(&status).figures,
    ] {
        promtool("check metrics", &scrape(HealthReport { not_ready_reason: None, figures }));
    }
}

#[test]
fn a_histograms_buckets_count_all_that_was_under_their_bounds() {
    let text = scrape(active(&status(8)));
    for (bound, count) in [("0.000192", 0), ("0.001024", 824), ("0.003072", 2800), ("+Inf", 2800)] {
        let line = format!("weir_cell_read_duration_seconds_bucket{{le=\"{bound}\"}} {count}\n");
        assert!(text.contains(&line), "no {line} in {text}");
    }
}

#[test]
fn the_alerts_fire_when_they_should_and_use_metrics_that_exist() {
    promtool("check rules alerts.yml", "");
    promtool("test rules alerts.test.yml", "");
    let rules = std::fs::read_to_string(format!("{RULES}/alerts.yml")).unwrap();
    let slow = weir_wire::warning!(VolumesSlow, "It is slow.").volume("disk");
    let warnings = vec![weir_wire::warning!(StandbyDown, "It is down."), slow];
    let text = scrape(active(&Status { warnings, ..status(8) })) + &scrape_lonely_directory();
    for name in
        rules.split(|c: char| !c.is_alphanumeric() && c != '_').filter(|word| word.starts_with("weir_"))
    {
        assert!(
            text.lines().any(|line| line.split([' ', '{']).next() == Some(name)),
            "nothing reports {name}"
        );
    }
}

/// Expects a page after the only controller of cell 1 has stopped answering. That of cell 0 stops too, or goes on.
fn expect_page(case: &str, cell_0_stops: bool) {
    let cell = |cell, stops| {
        let (active, up) = if stops { ("1x4 stale", "1x4 0x195") } else { ("1x200", "1x200") };
        let labels = format!(r#"{{job="weir", cell="{cell}", instance="c{cell}"}}"#);
        format!(
            "{{series: 'weir_controller_active{labels}', values: {active}}}, {{series: 'up{labels}', values: {up}}}"
        )
    };
    expect_alert(case, &[cell(0, cell_0_stops), cell(1, true)].join(", "), "page", 45);
}

fn expect_alert(case: &str, series: &str, severity: &str, minutes: u32) {
    let test = format!(
        r#"# {case}
rule_files: ['{RULES}/alerts.yml']
tests:
  - interval: 15s
    input_series: [{series}]
    promql_expr_test:
      - expr: count(ALERTS{{severity=~"{severity}", alertstate="firing"}}) > bool 0
        eval_time: {minutes}m
        exp_samples: [{{labels: "{{}}", value: 1}}]
"#
    );
    promtool("test rules /dev/stdin", &test);
}

#[test]
fn an_alert_pages_when_all_the_controllers_of_one_cell_are_down() {
    expect_page("both cells are down", true);
    expect_page("one cell of two is down", false);
}

#[test]
fn the_metrics_of_volumes_and_tenants_pass_the_linter_and_only_the_active_controller_has_them() {
    let text = scrape(active(&status(8)));
    assert!(
        text.contains("weir_volume_size_bytes{volume=\"disk\",") && text.contains("weir_tenant_raw_bytes{")
    );
    promtool("check metrics", &text);
    assert!(
        !scrape(HealthReport { not_ready_reason: None, figures: RoleMetrics::Standby(None) })
            .contains("disk")
    );
}

/// Its only cell hangs up on it.
fn scrape_lonely_directory() -> String {
    let cell = std::net::TcpListener::bind("127.0.0.1:0").unwrap();
    let cells = Dashboard::Cells(vec![vec![cell.local_addr().unwrap().to_string()]]);
    std::thread::spawn(move || cell.incoming().for_each(drop));
    let report =
        || HealthReport { not_ready_reason: None, figures: RoleMetrics::Directory { is_active: true } };
    request(serve_with(cells, report), "GET /metrics").1
}

/// Only what a scrape says of warnings is kept, so that nothing else can fire.
fn expect_alert_of_warning(case: &str, scraped: &str, severity: &str, minutes: u32) {
    let names = ["weir_cell_warning", "weir_cell_blocks_lost", "weir_directory_"];
    let lines = scraped.lines().filter(|line| names.iter().any(|name| line.starts_with(name)));
    let samples = lines.chain(["weir_controller_active 1"]).filter_map(|line| line.rsplit_once(' '));
    let series = samples.map(|(series, value)| format!("{{series: '{series}', values: {value}x200}}"));
    expect_alert(case, &Vec::from_iter(series).join(", "), severity, minutes);
}

fn scrape_warning(code: WarningCode) -> String {
    scrape(active(&Status { warnings: vec![Warning::new(code, "It is wrong.")], ..Status::default() }))
}

#[test]
fn every_warning_reaches_an_alert_in_half_an_hour() {
    for &code in WarningCode::ALL {
        expect_alert_of_warning(code.name(), &scrape_warning(code), "page|ticket", 31);
    }
}

#[test]
fn a_volume_that_cannot_be_read_is_a_page_within_minutes() {
    for code in
        [WarningCode::TooFewPieces, WarningCode::ReadsWait, WarningCode::NamesClash, WarningCode::AwaitsGoOn]
    {
        expect_alert_of_warning(code.name(), &scrape_warning(code), "page", 3);
    }
}

#[test]
fn guests_that_cannot_write_or_attach_are_a_page_within_minutes() {
    use WarningCode::{AttachingAwaitsWitnesses, ChangesUnsaved, GatewayWaits, WritesPaused};
    for code in [ChangesUnsaved, AttachingAwaitsWitnesses, GatewayWaits, WritesPaused] {
        expect_alert_of_warning(code.name(), &scrape_warning(code), "page", 3);
    }
}

#[test]
fn a_cell_that_only_the_directory_cannot_reach_is_a_page_within_minutes() {
    expect_alert_of_warning("the directory", &scrape_lonely_directory(), "page", 3);
}

#[test]
fn the_active_controller_shows_the_first_certificate_to_expire_of_a_process_that_is_not_scraped() {
    let text = scrape(active(&status(8)));
    let left =
        text.lines().filter_map(|it| it.strip_prefix("weir_credential_left_seconds{holder=\"api 'a0'\"} "));
    assert_eq!(Vec::from_iter(left.map(|it| it.parse::<f64>().unwrap())), [60.0]);
}
