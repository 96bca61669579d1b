//! Runs the machine's own tools, and puts the machine's errors into words.

use std::io;
use std::process::{Command, Output};

use tonic::Status;

use crate::server::Result;

pub trait Doing<T> {
    /// `what` follows the word "cannot".
    fn doing(self, what: impl AsRef<str>) -> Result<T>;
}

impl<T, E: Into<io::Error>> Doing<T> for std::result::Result<T, E> {
    fn doing(self, what: impl AsRef<str>) -> Result<T> {
        self.map_err(|why| Status::internal(format!("cannot {}: {}", what.as_ref(), why.into())))
    }
}

pub fn output_of(command: &mut Command) -> Result<Output> {
    command.output().doing(format!("run {}", command.get_program().display()))
}

/// An error leaves the arguments out, since the flags of a mount may be secret.
pub fn run(command: &mut Command) -> Result<()> {
    let Output { status, stderr, .. } = output_of(command)?;
    let (program, said) = (command.get_program().display(), String::from_utf8_lossy(&stderr));
    if status.success() {
        Ok(())
    } else {
        Err(Status::internal(format!("{program} has failed with {status}: {}", said.trim())))
    }
}
