//! A whole node in the simulated world, driven through its calls.

mod blocked_journal;
mod calls;
mod crashes;
mod damage;
mod disks;
mod flash;
mod formats;
mod full_journal;
mod gather;
mod journal;
mod overload;
mod rig;
