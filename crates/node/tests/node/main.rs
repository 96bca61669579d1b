//! A whole node in the simulated world, driven through its calls.

mod calls;
mod crashes;
mod damage;
mod flash;
mod formats;
mod gather;
mod rig;
mod swamped;
