//! Encoding, repair and the checks of stored data.

mod bad_sectors;
mod encoding;
mod endless_waits;
pub mod false_slots;
mod lost_pages;
mod lost_rows;
pub mod lost_slots;
mod lost_summaries;
mod old_pieces;
mod repair;
mod repair_pace;
mod returning_slots;
mod unsigned_data;
mod weak_sectors;
