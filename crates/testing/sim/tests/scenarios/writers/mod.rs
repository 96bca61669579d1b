//! Who may write to a volume, and writes that come late.

mod abandoned_requests;
mod crowds;
mod ended_rights;
mod fences;
mod goodbyes;
mod growth;
mod held_names;
mod late_writes;
pub mod nvme;
mod nvme_hosts;
mod older_standbys;
mod one_writer;
mod renamed_attachments;
mod sharing;
mod silent_gateways;
mod uses;
