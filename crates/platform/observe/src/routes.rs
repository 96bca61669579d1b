//! The HTTP routes and the pages that they serve.

use std::sync::Arc;

use axum::Router;
use axum::extract::State;
use axum::http::header::{CACHE_CONTROL, CONTENT_SECURITY_POLICY, CONTENT_TYPE, X_CONTENT_TYPE_OPTIONS};
use axum::http::{HeaderValue, StatusCode};
use axum::middleware::map_response;
use axum::response::{IntoResponse, Response};
use axum::routing::get;
use prometheus_client::encoding::prometheus_text;
use serde::Serialize;
use weir_commands::health_report::{HealthReport, RoleMetrics, UsageReport};
use weir_commands::status::Status;
use weir_core::{CellId, Expiry};
use weir_wire::WarningCode;

use crate::cached_state::StateCache;
use crate::history::Point;
use crate::volumes::Volumes;
use crate::{Subject, metrics};

const SCRIPT: &str = "text/javascript; charset=utf-8";
const DASHBOARD: [(&str, &str, &str); 7] = [
    ("/", "text/html; charset=utf-8", include_str!("../dashboard/index.html")),
    ("/style.css", "text/css; charset=utf-8", include_str!("../dashboard/style.css")),
    ("/main.js", SCRIPT, include_str!("../dashboard/main.js")),
    ("/history.js", SCRIPT, include_str!("../dashboard/history.js")),
    ("/volumes.js", SCRIPT, include_str!("../dashboard/volumes.js")),
    ("/picture.js", SCRIPT, include_str!("../dashboard/picture.js")),
    ("/words.js", SCRIPT, include_str!("../dashboard/words.js")),
];
/// With this content security policy, the browser refuses outside assets, inline scripts, and any string that is used
/// as markup.
const POLICY: &str = "default-src 'none'; script-src 'self'; style-src 'self'; connect-src 'self'; \
                      img-src data:; base-uri 'none'; frame-ancestors 'none'; require-trusted-types-for 'script'";

pub struct AppState {
    pub subject: Subject,
    pub health_report: StateCache<HealthReport>,
    pub usage: StateCache<Option<UsageReport>>,
    pub expiries: StateCache<Vec<Expiry>>,
    pub dashboard: Option<Arc<DashboardState>>,
}

pub struct DashboardState {
    pub status: StateCache<Result<Status, String>>,
    pub volumes: StateCache<Result<Volumes, String>>,
    pub unusable_cells: StateCache<Vec<(CellId, WarningCode)>>,
    pub history: StateCache<Vec<Point>>,
}

pub fn router(app: AppState) -> Router {
    let mut router =
        Router::new().route("/alive", get(alive)).route("/ready", get(ready)).route("/metrics", get(scrape));
    if let Some(dashboard) = app.dashboard.clone() {
        let figures = Router::new()
            .route("/status.json", get(status))
            .route("/volumes.json", get(volumes))
            .route("/history.json", get(history));
        router = router.merge(figures.with_state(dashboard));
        for (path, kind, text) in DASHBOARD {
            router = router.route(path, get(move || async move { ([(CONTENT_TYPE, kind)], text) }));
        }
    }
    router.layer(map_response(restrict)).with_state(Arc::new(app))
}

async fn restrict(mut response: Response) -> Response {
    let headers =
        [(CONTENT_SECURITY_POLICY, POLICY), (X_CONTENT_TYPE_OPTIONS, "nosniff"), (CACHE_CONTROL, "no-store")];
    response.headers_mut().extend(headers.map(|(name, value)| (name, HeaderValue::from_static(value))));
    response
}

struct Unavailable(String);

impl Unavailable {
    fn stuck() -> Self {
        Self("the process is stuck".into())
    }
}

impl IntoResponse for Unavailable {
    fn into_response(self) -> Response {
        (StatusCode::SERVICE_UNAVAILABLE, self.0 + "\n").into_response()
    }
}

async fn alive(State(app): State<Arc<AppState>>) -> Result<&'static str, Unavailable> {
    app.health_report.fresh().await.map(|_| "alive\n").ok_or_else(Unavailable::stuck)
}

async fn ready(State(app): State<Arc<AppState>>) -> Result<&'static str, Unavailable> {
    let health_report = app.health_report.fresh().await.ok_or_else(Unavailable::stuck)?;
    match (&health_report.value.not_ready_reason, &health_report.value.figures) {
        (Some(why), _) => Err(Unavailable(format!("not ready: {why}"))),
        (None, RoleMetrics::Active(_) | RoleMetrics::Directory { is_active: true }) => Ok("ready: active\n"),
        (None, RoleMetrics::Standby(_) | RoleMetrics::Directory { is_active: false }) => {
            Ok("ready: standing by\n")
        }
        (None, _) => Ok("ready\n"),
    }
}

async fn scrape(State(app): State<Arc<AppState>>) -> Result<impl IntoResponse, Unavailable> {
    let health_report = app.health_report.fresh().await.ok_or_else(Unavailable::stuck)?;
    let expiries = app.expiries.fresh().await.ok_or_else(Unavailable::stuck)?;
    let mut body =
        health_report.body(|| metrics::render(&app.subject, &health_report.value, &expiries.value));
    if let RoleMetrics::Active(_) = health_report.value.figures {
        let usage = app.usage.fresh().await.ok_or_else(Unavailable::stuck)?;
        let of_volumes = usage.body(|| usage.value.as_ref().map(metrics::usage::render).unwrap_or_default());
        body = [body, of_volumes].concat().into();
    }
    if let (RoleMetrics::Directory { .. }, Some(dashboard)) = (&health_report.value.figures, &app.dashboard) {
        let unusable = dashboard.unusable_cells.fresh().await.ok_or_else(Unavailable::stuck)?;
        body = [body, unusable.body(|| metrics::render_unusable_cells(&unusable.value))].concat().into();
    }
    Ok(([(CONTENT_TYPE, prometheus_text::CONTENT_TYPE)], body))
}

async fn status(State(dashboard): State<Arc<DashboardState>>) -> Result<Response, Unavailable> {
    json(&dashboard.status, |status| status.as_ref().map_err(String::clone)).await
}

async fn volumes(State(dashboard): State<Arc<DashboardState>>) -> Result<Response, Unavailable> {
    json(&dashboard.volumes, |volumes| volumes.as_ref().map_err(String::clone)).await
}

async fn history(State(dashboard): State<Arc<DashboardState>>) -> Result<Response, Unavailable> {
    json(&dashboard.history, |points| Ok(points)).await
}

async fn json<T: 'static, V: Serialize>(
    cache: &StateCache<T>,
    value_of: impl Fn(&T) -> Result<&V, String>,
) -> Result<Response, Unavailable> {
    let cached = cache.fresh().await.ok_or_else(Unavailable::stuck)?;
    let value = value_of(&cached.value).map_err(Unavailable)?;
    let body = cached.body(|| serde_json::to_string(value).expect("it has only strings and numbers as keys"));
    Ok(([(CONTENT_TYPE, "application/json")], body).into_response())
}
