//! Both ends against each other in the simulated world, and each against an end that we did not write.

mod both_ends;
mod handshake;
mod memory_server;
mod requests;
mod strangers;
