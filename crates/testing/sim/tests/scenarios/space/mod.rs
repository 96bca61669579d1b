//! Free space, cleaning and full cells.

mod capacity;
mod cleaning;
mod full_cells;
mod layout;
mod narrowing;
mod reservations;
mod unusable_room;
