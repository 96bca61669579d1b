//! Free space, cleaning and full cells.

mod capacity;
mod cleaning;
mod fast_fills;
mod full_cells;
mod layout;
mod long_stripes;
mod many_volumes;
mod metadata_room;
mod mixed_data;
mod narrowing;
mod needless_work;
mod promised_room;
mod reservations;
mod returned_nodes;
mod runs;
mod shared_fragments;
mod slow_nodes;
mod small_replacements;
mod swelling;
mod unfinished_restores;
mod unusable_room;
