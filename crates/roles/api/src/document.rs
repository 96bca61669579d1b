//! Puts the routes together, with the OpenAPI document that describes them.

use axum::http::{Method, StatusCode, Uri};
use axum::routing::get;
use axum::{Json, Router};
use serde_json::{Value, json};
use utoipa::OpenApi;
use utoipa::openapi::path::{Operation, Parameter, ParameterBuilder, ParameterIn};
use utoipa::openapi::{
    self, Content, HeaderBuilder, Object, Ref, RefOr, Required, ResponseBuilder, Schema, Type,
};
use utoipa_axum::router::OpenApiRouter;
use weir_wire::refusal;

use crate::failure::Failure;
use crate::input::{Holder, Id, Name};

#[derive(OpenApi)]
#[openapi(
    info(
        title = "Weir",
        version = "1",
        description = "Volumes, snapshots and attachments. Every request needs a client certificate of the cluster's \
            authority, and can be repeated safely. Every change needs `If-Match`, with the `ETag` of an earlier \
            answer. `api.md` is the manual.",
    ),
    components(schemas(Failure, Holder, Id, Name))
)]
struct Frame;

/// Any operation may fail in any of these ways.
const FAILURES: [(&str, &str); 5] = [
    ("400", "The request is malformed, or a value is out of range."),
    ("403", "The caller's role does not allow it."),
    ("404", "Something that it names does not exist."),
    ("409", "The state of the cluster does not allow it, or there is no room."),
    ("503", "It cannot be done now, or is not known to be done. Repeat it."),
];

/// A change may fail in these ways too.
const UNMET: [(&str, &str); 2] = [
    (
        "412",
        "The tag in `If-Match` is outdated. If the change is still wanted, send it again with a newer one.",
    ),
    ("428", "It lacks `If-Match`. Send it again with this answer's `ETag`."),
];

fn text() -> Object {
    Object::with_type(Type::String)
}

fn if_match() -> Parameter {
    let meaning = "The `ETag` of an earlier answer. The change is refused if another of the same volume or tenant has begun since.";
    let header = ParameterBuilder::new().name("If-Match").parameter_in(ParameterIn::Header);
    header.required(Required::True).description(Some(meaning)).schema(Some(text())).build()
}

fn describe_answers<'a>(
    operation: &mut Operation,
    failures: impl Iterator<Item = &'a (&'a str, &'a str)>,
    is_tagged: bool,
) {
    let answers = &mut operation.responses.responses;
    for &(status, meaning) in failures {
        let content = Content::new(Some(Ref::from_schema_name("Failure")));
        let response = ResponseBuilder::new().description(meaning).content("application/json", content);
        answers.insert(status.into(), response.build().into());
    }
    let has_tag =
        |status: &str| is_tagged && (status.starts_with('2') || ["404", "412", "428"].contains(&status));
    for (_, answer) in answers.iter_mut().filter(|(status, _)| has_tag(status)) {
        let RefOr::T(answer) = answer else { panic!("no answer is a reference") };
        let etag = HeaderBuilder::new()
            .schema(Some(text()))
            .description(Some("What to give as `If-Match` with a change."));
        answer.headers.insert("ETag".into(), RefOr::T(etag.build()));
    }
}

fn routes_and_document() -> (Router, openapi::OpenApi) {
    let (router, mut document) =
        OpenApiRouter::with_openapi(Frame::openapi()).merge(crate::routes::all()).split_for_parts();
    for (path, item) in &mut document.paths.paths {
        let changes = [&mut item.put, &mut item.post, &mut item.delete];
        for change in changes.into_iter().flatten() {
            change.parameters.get_or_insert_default().push(RefOr::T(if_match()));
            describe_answers(change, FAILURES.iter().chain(&UNMET), true);
        }
        let is_tagged = !["/v1/capacity", "/v1/gateways"].contains(&&**path);
        item.get.iter_mut().for_each(|reading| describe_answers(reading, FAILURES.iter(), is_tagged));
    }
    let new_volume = document.components.as_mut().and_then(|it| it.schemas.get_mut("NewVolume"));
    let Some(RefOr::T(Schema::Object(new_volume))) = new_volume else { panic!("a new volume is an object") };
    new_volume.extensions = Some([("allOf", rules_of_new_volume())].into_iter().collect());
    (router, document)
}

/// Returns the rules between its fields, which the derived schema cannot state.
fn rules_of_new_volume() -> Value {
    let has =
        |field: &str, kind: &str| json!({ "required": [field], "properties": { field: { "type": kind } } });
    let absent = json!({ "type": "null" });
    json!([
        {
            "if": has("source", "string"),
            "then": { "properties": { "copies": absent, "stripe": absent, "cell": absent } },
            "else": has("size_bytes", "integer"),
        },
        {
            "if": { "required": ["copies"], "properties": { "copies": { "const": 2 } } },
            "else": { "properties": { "stripe": { "not": { "type": "string", "pattern": "[+]0*1$" } } } },
        },
    ])
}

fn no_such_operation(method: Method, uri: Uri) -> Failure {
    refusal!(NoSuchOperation, "there is no {method} {}: see /v1/openapi.json", uri.path()).into()
}

pub fn router() -> Router {
    let (router, document) = routes_and_document();
    router
        .route("/v1/openapi.json", get(async || Json(document)))
        .fallback(async |method, uri| no_such_operation(method, uri))
        .method_not_allowed_fallback(async |method, uri| {
            (StatusCode::METHOD_NOT_ALLOWED, no_such_operation(method, uri))
        })
}

#[cfg(test)]
mod tests {
    #[test]
    fn the_reference_page_lists_every_operation_as_it_is() {
        let path = concat!(env!("CARGO_MANIFEST_DIR"), "/../../../docs/reference/openapi.json");
        let document = super::routes_and_document().1.to_pretty_json().unwrap() + "\n";
        if std::env::var_os("WEIR_WRITE_SAMPLES").is_some() {
            std::fs::write(path, &document).unwrap();
        }
        assert!(
            std::fs::read_to_string(path).unwrap() == document,
            "docs/reference/openapi.json is out of date: run `make samples`"
        );
    }
}
