//! Clients' requests of every size and shape, and what they bring to flash.

mod batches;
pub mod cold_reads;
mod flash_classes;
mod large_requests;
mod long_reads;
mod long_requests;
mod slow_requests;
mod tiering;
mod unaligned;
