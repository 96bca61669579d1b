//! Lists tenants, and sets their quotas and default caps. A tenant is not created: any name is one.

use axum::Json;
use serde::{Deserialize, Serialize};
use utoipa::{IntoParams, ToSchema};
use weir_admin::{Client, Page, tenants};
use weir_commands::checks::check_tenant;
use weir_wire::AdminError;

use super::Reply;
use super::settings::Caps;
use crate::caller::Caller;
use crate::input::{Asking, At, Body, Holder, Nothing, window};

/// A tenant's limits. One that is null or left out is lifted.
#[derive(Serialize, Deserialize, ToSchema)]
#[serde(deny_unknown_fields)]
pub struct Quota {
    volumes: Option<u64>,
    /// The limit on the sum of its volumes' sizes.
    size_bytes: Option<u64>,
}

#[derive(Serialize, ToSchema)]
pub struct Tenant {
    name: String,
    volumes: u64,
    /// The sum of its volumes' sizes.
    size_bytes: u64,
    quota: Quota,
    default_caps: Caps,
}

impl From<tenants::Tenant> for Tenant {
    fn from(tenants::Tenant { name, held, quota, default_caps }: tenants::Tenant) -> Self {
        let quota = Quota { volumes: quota.volumes, size_bytes: quota.size_bytes };
        Self {
            name,
            volumes: held.volumes,
            size_bytes: held.size_bytes,
            quota,
            default_caps: default_caps.unwrap_or_default().into(),
        }
    }
}

/// Fails unless every cell answers, since the sums would be too low.
async fn all(client: &Client) -> weir_admin::Result<Vec<tenants::Tenant>> {
    let listing = client.list_tenants().await?;
    listing.left_out.map_or(Ok(listing.items), Err)
}

async fn one(client: &Client, name: String) -> weir_admin::Result<Tenant> {
    check_tenant(Some(&name))?;
    let found = all(client).await?.into_iter().find(|tenant| tenant.name == name);
    Ok(found.unwrap_or(tenants::Tenant { name, ..Default::default() }).into())
}

#[derive(Serialize, ToSchema)]
pub struct TenantPage {
    items: Vec<Tenant>,
    /// What to give as `after` for the next page. It is null on the last.
    #[schema(required)]
    next: Option<String>,
}

#[derive(Deserialize, IntoParams)]
#[into_params(parameter_in = Query)]
#[serde(deny_unknown_fields)]
pub struct Listing {
    /// Only names that come after this one. Give the `next` of the page before.
    after: Option<String>,
    /// The most items on the page. By default it is 100.
    #[param(minimum = 1, maximum = 1000)]
    limit: Option<u32>,
}

/// List the tenants that have volumes or a quota
#[utoipa::path(get, path = "/v1/tenants", params(Listing), responses((status = 200, description = "One page.", body = TenantPage)))]
pub async fn list_tenants(
    caller: Caller,
    Asking(Listing { after, limit }): Asking<Listing>,
) -> Reply<TenantPage> {
    let window = window(after, limit, None)?;
    let later =
        caller.run(all).await?.into_iter().filter(|tenant| Some(&tenant.name) > window.after.as_ref());
    let page = Page::first_of(later, &window, |tenant| &tenant.name);
    Ok(Json(TenantPage { items: page.items.into_iter().map(Into::into).collect(), next: page.next }))
}

/// Show what a tenant has, and may have
#[utoipa::path(get, path = "/v1/tenants/{tenant}", params(("tenant" = Holder, Path)), responses((status = 200, description = "The tenant.", body = Tenant)))]
pub async fn get_tenant(caller: Caller, At(name): At<String>, _: Asking<Nothing>) -> Reply<Tenant> {
    if caller.tenant().is_some_and(|own| own != name) {
        return Err(weir_wire::refusal!(Forbidden, "these credentials are another tenant's").into());
    }
    caller.run(async |client| one(client, name).await).await.map(Json)
}

/// Replace a tenant's quota
///
/// It may be lower than what the tenant has.
#[utoipa::path(put, path = "/v1/tenants/{tenant}/quota", params(("tenant" = Holder, Path)), request_body = Quota,
    responses((status = 200, description = "The tenant.", body = Tenant)))]
pub async fn set_quota(
    caller: Caller,
    At(name): At<String>,
    _: Asking<Nothing>,
    Body(Quota { volumes, size_bytes }): Body<Quota>,
) -> Reply<Tenant> {
    let set = async move |client: &Client| {
        client
            .set_quota(&name, tenants::QuotaChange { volumes: Some(volumes), size_bytes: Some(size_bytes) })
            .await?;
        one(client, name).await.map_err(AdminError::in_part)
    };
    caller.run(set).await.map(Json)
}

/// Replace a tenant's default caps
///
/// They hold for each of its volumes by itself, as far as that has none of its own.
#[utoipa::path(put, path = "/v1/tenants/{tenant}/caps", params(("tenant" = Holder, Path)), request_body = Caps,
    responses((status = 200, description = "The tenant.", body = Tenant)))]
pub async fn set_default_caps(
    caller: Caller,
    At(name): At<String>,
    _: Asking<Nothing>,
    Body(caps): Body<Caps>,
) -> Reply<Tenant> {
    let set = async move |client: &Client| {
        client.set_default_caps(&name, caps.into()).await?;
        one(client, name).await.map_err(AdminError::in_part)
    };
    caller.run(set).await.map(Json)
}
