//! Finds out whether a gateway could answer a Connect just now, without being let in.
//!
//! A **knock** is a Connect with a password that no attachment has. It is refused, but only once the attachment's cell has answered.

use std::io::{self, Read, Write};

use weir_core::NvmePassword;

use super::{ADMIN_ENTRIES, Options, identity};
use crate::layout::{Fields, connect, fabrics, opcode};
use crate::{Command, Kind};

/// Returns once the gateway has greeted.
pub fn greet(stream: &mut (impl Read + Write)) -> io::Result<()> {
    exchange(stream, Kind::HostGreeting, &[], &[], Kind::ControllerGreeting)
}

/// Call this after [`greet`]. It returns once the gateway has given any answer.
pub fn knock(stream: &mut (impl Read + Write), nqn: &str) -> io::Result<()> {
    let mut data =
        identity(&Options::default(), &NvmePassword::HIDDEN.added_to(nqn)).map_err(io::Error::other)?;
    data.set(connect::CONTROLLER, connect::ANY_CONTROLLER.to_le_bytes());
    let command = Command::new(opcode::FABRICS, fabrics::CONNECT.into())
        .with_word(11, u32::from(ADMIN_ENTRIES) - 1)
        .with_data(connect::BYTES as u32, true);
    exchange(stream, Kind::Command, &command.0, &data, Kind::Completion)
}

fn exchange(
    stream: &mut (impl Read + Write),
    kind: Kind,
    header: &[u8],
    data: &[u8],
    answer: Kind,
) -> io::Result<()> {
    let (mut unit, header_bytes) = (vec![0; kind.header_bytes()], kind.header_bytes() as u8);
    unit.set(0, [kind as u8, 0, header_bytes, if data.is_empty() { 0 } else { header_bytes }]);
    unit.set(4, (u32::from(header_bytes) + data.len() as u32).to_le_bytes());
    unit.set(8, header);
    stream.write_all(&[&unit, data].concat())?;
    stream.read_exact(&mut vec![0; answer.header_bytes()])
}
