//! Nodes' disks that fail, are late, are blank or change places.

mod flash_outage;
mod identities;
mod late_disks;
mod single_disks;
mod stand_ins;
mod unmounted_nodes;
