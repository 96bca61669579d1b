//! Reads a request's path, query and body. Whatever is wrong with them gets an error with a code.

use std::collections::BTreeMap;
use std::time::{SystemTime, UNIX_EPOCH};

use axum::extract::rejection::{JsonRejection, PathRejection};
use axum::extract::{FromRequest, FromRequestParts, Json, Path, Query, Request};
use axum::http::request::Parts;
use serde::de::DeserializeOwned;
use serde::{Deserialize, Deserializer};
use serde_json::{Map, Value};
use utoipa::{IntoParams, ToSchema};
use weir_admin::Named;
use weir_commands::checks::check_tenant;
use weir_commands::guarded::Revisions;
use weir_commands::pages::Window;
use weir_core::{CellId, VolumeId, is_plain_name};
use weir_wire::{AdminError, refusal};

use crate::failure::Failure;

const MAX_NAME_BYTES: usize = 128;
const MAX_PAGE: u32 = 1000;
const USUAL_PAGE: u32 = 100;

/// Letters, digits, `-`, `_` and `.`, starting with a letter or a digit.
#[derive(Clone, ToSchema)]
#[schema(pattern = "^[A-Za-z0-9][A-Za-z0-9._-]*$", max_length = 128)]
pub struct Name(pub String);

fn check_name(name: &str) -> Result<(), AdminError> {
    is_plain_name(name, MAX_NAME_BYTES).then_some(()).ok_or_else(|| {
        refusal!(
            InvalidName,
            "{name:?} is not a name: use up to {MAX_NAME_BYTES} letters, digits, '-', '_' and '.', starting with a letter or digit"
        )
    })
}

impl<'de> Deserialize<'de> for Name {
    fn deserialize<D: Deserializer<'de>>(from: D) -> Result<Self, D::Error> {
        let name = String::deserialize(from)?;
        check_name(&name).map(|()| Self(name)).map_err(serde::de::Error::custom)
    }
}

/// The name of a tenant or a hypervisor, as it is in their credentials.
#[derive(ToSchema)]
#[schema(pattern = "^[A-Za-z0-9][A-Za-z0-9._-]*$", max_length = 64)]
pub struct Holder(pub String);

impl<'de> Deserialize<'de> for Holder {
    fn deserialize<D: Deserializer<'de>>(from: D) -> Result<Self, D::Error> {
        let name = String::deserialize(from)?;
        check_tenant(Some(&name)).map(|()| Self(name)).map_err(serde::de::Error::custom)
    }
}

/// The identifier of a volume or a snapshot: its cell, a dot and a number.
#[derive(Clone, Copy, ToSchema)]
#[schema(value_type = String, pattern = "^[0-9]+[.][0-9]+$", example = "0.17")]
pub struct Id(pub VolumeId);

impl<'de> Deserialize<'de> for Id {
    fn deserialize<D: Deserializer<'de>>(from: D) -> Result<Self, D::Error> {
        let text = String::deserialize(from)?;
        let is_number = |part: &str| !part.is_empty() && part.bytes().all(|byte| byte.is_ascii_digit());
        let Some((cell, serial)) =
            text.split_once('.').filter(|&(cell, serial)| is_number(cell) && is_number(serial))
        else {
            return Err(serde::de::Error::custom(format!("{text:?} is not an identifier, such as 0.17")));
        };
        let numbers = cell.parse().ok().zip(serial.parse().ok());
        Ok(Self(numbers.map_or(VolumeId::NOBODY, |(cell, serial)| VolumeId { cell: CellId(cell), serial })))
    }
}

/// Returns what is meant by a name, and perhaps by an identifier too.
pub fn named(name: String, id: Option<Id>) -> Named {
    Named { id: id.map(|id| id.0), ..name.into() }
}

#[derive(Deserialize, IntoParams)]
#[into_params(parameter_in = Query)]
#[serde(deny_unknown_fields)]
pub struct Guard {
    /// The volume's `lasting_id`. With it, a late repeat cannot act on another volume that has been given the name.
    pub id: Option<Id>,
}

#[derive(Deserialize, IntoParams)]
#[into_params(parameter_in = Query)]
#[serde(deny_unknown_fields)]
pub struct Unchanged {
    /// The volume's `lasting_id`. With it, a late repeat cannot act on another volume that has been given the name.
    pub id: Option<Id>,
    /// The volume's `attachments_revision`. With it, the request is refused after any later attach or detach.
    pub revision: Option<u64>,
    /// The volume's `settings_revision`. With it, a late repeat cannot undo a change that has been made since.
    pub settings_revision: Option<u64>,
}

impl Unchanged {
    pub fn volume(&self, name: String) -> Named {
        Named {
            revisions: Revisions { attachments: self.revision, settings: self.settings_revision },
            ..named(name, self.id)
        }
    }
}

#[derive(Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Nothing {}

pub fn window(
    after: Option<String>,
    limit: Option<u32>,
    tenant: Option<Holder>,
) -> Result<Window, AdminError> {
    match limit.unwrap_or(USUAL_PAGE) {
        limit @ 1..=MAX_PAGE => Ok(Window { after, limit, tenant: tenant.map(|name| name.0) }),
        limit => Err(refusal!(InvalidRequest, "a page has 1 to {MAX_PAGE} items, not {limit}")),
    }
}

/// The time in seconds since 1970, for the age of snapshots.
pub fn now() -> u64 {
    SystemTime::now().duration_since(UNIX_EPOCH).unwrap_or_default().as_secs()
}

/// The names in the path.
pub struct At<T>(pub T);

impl<T: DeserializeOwned + Send, S: Send + Sync> FromRequestParts<S> for At<T> {
    type Rejection = Failure;

    async fn from_request_parts(parts: &mut Parts, state: &S) -> Result<Self, Failure> {
        let invalid = |why: PathRejection| refusal!(InvalidName, "{}", why.body_text());
        let Path(all) =
            Path::<BTreeMap<String, String>>::from_request_parts(parts, state).await.map_err(invalid)?;
        all.values().try_for_each(|name| check_name(name))?;
        Ok(Self(Path::from_request_parts(parts, state).await.map_err(invalid)?.0))
    }
}

pub struct Asking<T>(pub T);

impl<T: DeserializeOwned, S: Send + Sync> FromRequestParts<S> for Asking<T> {
    type Rejection = Failure;

    async fn from_request_parts(parts: &mut Parts, _: &S) -> Result<Self, Failure> {
        let query =
            Query::try_from_uri(&parts.uri).map_err(|why| refusal!(InvalidRequest, "{}", why.body_text()))?;
        Ok(Self(query.0))
    }
}

pub struct Body<T>(pub T);

impl<T: DeserializeOwned, S: Send + Sync> FromRequest<S> for Body<T> {
    type Rejection = Failure;

    async fn from_request(request: Request, state: &S) -> Result<Self, Failure> {
        let invalid = |why: JsonRejection| refusal!(InvalidRequest, "{}", why.body_text());
        // serde would also take an array for a struct, by the order of its fields.
        let Json(mut fields) =
            Json::<Map<String, Value>>::from_request(request, state).await.map_err(invalid)?;
        // JSON Schema takes 3.0 for an integer, and some languages write every number so.
        for value in fields.values_mut().filter(|value| value.is_f64()) {
            if let Some(whole) =
                value.as_f64().filter(|&number| (number as u64) as f64 == number && number < u64::MAX as f64)
            {
                *value = (whole as u64).into();
            }
        }
        if let Some((name, _)) = fields.iter().find(|(_, value)| value.is_u64() && !value.is_i64()) {
            return Err(refusal!(InvalidRequest, "{name:?} is more than {}", i64::MAX).into());
        }
        Ok(Self(Json::from_bytes(Value::from(fields).to_string().as_bytes()).map_err(invalid)?.0))
    }
}
