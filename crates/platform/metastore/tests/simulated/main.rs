//! Controllers that do nothing but lead and write, in the simulated world.

mod cell;
mod chaos;
mod failover;
mod history;
mod sharing;
