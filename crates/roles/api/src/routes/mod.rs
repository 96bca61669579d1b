//! The operations. What they take and give is the API's own, so that it stays as it is when the library changes.

mod attachments;
mod backups;
mod cluster;
mod holds;
mod mirrors;
mod schedules;
mod settings;
mod snapshots;
mod tenants;
mod volumes;

use axum::Json;
use axum::http::StatusCode;
use utoipa_axum::router::OpenApiRouter;
use utoipa_axum::routes;
use weir_admin::Ensured;

use crate::failure::Failure;

type Reply<T> = Result<Json<T>, Failure>;
type Made<T> = Result<(StatusCode, Json<T>), Failure>;
type Gone = Result<StatusCode, Failure>;

fn made<T: Into<Shown>, Shown>(Ensured { it, is_new }: Ensured<T>) -> Made<Shown> {
    Ok((if is_new { StatusCode::CREATED } else { StatusCode::OK }, Json(it.into())))
}

pub fn all() -> OpenApiRouter {
    OpenApiRouter::new()
        .routes(routes!(volumes::list_volumes))
        .routes(routes!(volumes::get_volume, volumes::create_volume, volumes::delete_volume))
        .routes(routes!(settings::grow_volume))
        .routes(routes!(settings::cap_volume))
        .routes(routes!(settings::set_compression))
        .routes(routes!(settings::set_flash))
        .routes(routes!(settings::reserve_space))
        .routes(routes!(settings::set_policy))
        .routes(routes!(settings::set_tenant))
        .routes(routes!(settings::move_volume))
        .routes(routes!(settings::rename_volume))
        .routes(routes!(attachments::list_clients))
        .routes(routes!(snapshots::list_snapshots))
        .routes(routes!(snapshots::get_snapshot, snapshots::take_snapshot, snapshots::delete_snapshot))
        .routes(routes!(holds::place_hold, holds::release_hold))
        .routes(routes!(schedules::list_schedules))
        .routes(routes!(schedules::set_schedule, schedules::remove_schedule))
        .routes(routes!(backups::list_backup_targets))
        .routes(routes!(backups::list_backups))
        .routes(routes!(backups::back_up))
        .routes(routes!(backups::restore_backup))
        .routes(routes!(backups::verify_backup))
        .routes(routes!(backups::delete_backup))
        .routes(routes!(backups::get_shipment, backups::cancel_shipment))
        .routes(routes!(backups::list_backup_schedules))
        .routes(routes!(backups::set_backup_schedule, backups::remove_backup_schedule))
        .routes(routes!(mirrors::list_mirrors))
        .routes(routes!(mirrors::create_mirror))
        .routes(routes!(mirrors::get_mirror, mirrors::end_mirror))
        .routes(routes!(mirrors::set_mirror_role))
        .routes(routes!(snapshots::check_roll_back, snapshots::roll_back))
        .routes(routes!(attachments::get_attachment, attachments::attach, attachments::detach))
        .routes(routes!(attachments::detach_all))
        .routes(routes!(tenants::list_tenants))
        .routes(routes!(tenants::get_tenant))
        .routes(routes!(tenants::set_quota))
        .routes(routes!(tenants::set_default_caps))
        .routes(routes!(cluster::get_capacity))
        .routes(routes!(cluster::list_gateways))
}
