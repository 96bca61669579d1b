//! An error as the API shows it.

use std::collections::BTreeMap;

use axum::Json;
use axum::http::StatusCode;
use axum::response::{IntoResponse, Response};
use serde::Serialize;
use utoipa::ToSchema;
use weir_wire::types::codes::Code;
use weir_wire::{AdminError, ErrorClass, ErrorCode};

#[derive(Serialize, ToSchema)]
pub struct Failure {
    #[schema(value_type = Error)]
    error: AdminError,
}

/// It is the same as the command line prints with `--json`.
#[derive(ToSchema)]
#[expect(dead_code, reason = "it only describes how an `AdminError` is serialised")]
pub struct Error {
    /// It keeps its meaning from release to release. `codes.md` lists them, and a later release may add some.
    code: String,
    /// One of `invalid`, `not_found`, `conflict`, `no_room`, `unavailable`, `uncertain` and `other`.
    class: String,
    /// Whether the same request may succeed later.
    retry: bool,
    /// Whether the request may have been carried out, or a part of it.
    may_have_changed: bool,
    /// For people. Its wording may change.
    message: String,
    /// The names of the `cells`, `nodes`, `gateways`, `volumes` and `tenants` that are concerned.
    about: BTreeMap<String, Vec<String>>,
}

impl From<AdminError> for Failure {
    fn from(mut error: AdminError) -> Self {
        // It is this server that the cluster has rejected, and not the caller. So another server may succeed.
        error.class = match error.code {
            ErrorCode::Rejected if error.class.may_have_changed() => ErrorClass::Uncertain,
            ErrorCode::Rejected => ErrorClass::Unavailable,
            _ => error.class,
        };
        Self { error }
    }
}

impl IntoResponse for Failure {
    fn into_response(self) -> Response {
        let status = match (self.error.code, self.error.code.class()) {
            (ErrorCode::PreconditionRequired, _) => StatusCode::PRECONDITION_REQUIRED,
            (ErrorCode::PreconditionFailed, _) => StatusCode::PRECONDITION_FAILED,
            _ if self.error.class.is_worth_retrying() => StatusCode::SERVICE_UNAVAILABLE,
            (ErrorCode::Forbidden, _) => StatusCode::FORBIDDEN,
            (_, ErrorClass::Invalid) => StatusCode::BAD_REQUEST,
            (_, ErrorClass::NotFound) => StatusCode::NOT_FOUND,
            (ErrorCode::Overtaken, _) | (_, ErrorClass::Conflict | ErrorClass::NoRoom) => {
                StatusCode::CONFLICT
            }
            _ => StatusCode::INTERNAL_SERVER_ERROR,
        };
        (status, Json(self)).into_response()
    }
}
