//! Terminal output and prompts, for a person or for a script.

pub mod phrase;
mod progress;
mod table;

use std::fmt::Display;
use std::io::{self, IsTerminal, Write};

use anstyle::{AnsiColor, Style};
use anyhow::{Context, Result, bail, ensure};
pub use progress::{Progress, ProgressUpdate, Unit, progress_bar, progress_with_trouble};
use serde::Serialize;
pub use table::Table;
use weir_admin::Listing;
use weir_wire::{AdminError, refusal};

pub const PLAIN: Style = Style::new();
pub const BOLD: Style = Style::new().bold();
pub const DIM: Style = Style::new().dimmed();
pub const GOOD: Style = AnsiColor::Green.on_default();
pub const WARNING: Style = AnsiColor::Yellow.on_default();
pub const BAD: Style = AnsiColor::Red.on_default();
pub const USED_SPACE: Style = AnsiColor::Blue.on_default();

/// Adds colour to text. [`print`] takes it out again where it is not wanted.
pub fn paint(style: Style, text: impl Display) -> String {
    let text = text.to_string();
    if text.is_empty() { text } else { format!("{style}{text}{style:#}") }
}

#[derive(Clone, Copy)]
pub struct Output {
    pub json: bool,
}

impl Output {
    /// Prints a command's result in the form that was asked for.
    pub fn show(self, value: &impl Serialize, text: impl FnOnce() -> String) -> Result<()> {
        let text = if self.json { serde_json::to_string(value)? } else { text() };
        print(&format!("{}\n", text.trim_end()))
    }

    /// Prints what the cells that answer have listed, and then fails if another has not.
    pub fn list<T: Serialize>(self, listing: Listing<T>, text: impl FnOnce(&[T]) -> String) -> Result<()> {
        self.show(&listing.items, || text(&listing.items))?;
        listing.left_out.map_or(Ok(()), |silence| Err(silence.into()))
    }

    /// Prints why a command has failed, in one line on standard error.
    pub fn fail(self, error: &AdminError) {
        match self.json {
            true => drop(writeln!(io::stderr(), "{}", serde_json::json!({ "error": error }))),
            false => print_error(&error.message),
        }
    }
}

/// Prints to standard output. It is no error if the reader has gone away, as `head` does.
pub fn print(text: &str) -> Result<()> {
    let mut stdout = anstream::stdout().lock();
    match stdout.write_all(text.as_bytes()).and_then(|()| stdout.flush()) {
        Err(error) if error.kind() == io::ErrorKind::BrokenPipe => Ok(()),
        written => written.context("cannot write to standard output"),
    }
}

/// Prints one line on standard error.
pub fn print_error(message: &str) {
    let line = message.split_whitespace().collect::<Vec<_>>().join(" ");
    // There is nowhere left to report a failure to.
    let _ = writeln!(io::stderr(), "weir: {line}");
}

/// The flag of every command that destroys something.
#[derive(clap::Args)]
pub struct Consent {
    // It lets a script run the command, a gain that has not been measured. It is off so that a person sees what will
    // be destroyed. Turn it on where nobody is there to answer. No journal entry weighs it, and the nearest is
    // journal/bugs/repeated-commands.md.
    /// Do not ask first
    #[arg(long, short)]
    yes: bool,
}

impl Consent {
    /// Makes a change of which only the cluster knows whether it destroys something. `change` is told whether it may.
    pub async fn if_needed<T>(&self, change: impl AsyncFn(bool) -> weir_admin::Result<T>) -> Result<T> {
        match change(false).await {
            Err(why) if why.code == weir_wire::ErrorCode::NotConfirmed => {
                self.obtain(why.message.trim_start_matches("this will "))?;
                Ok(change(true).await?)
            }
            outcome => Ok(outcome?),
        }
    }

    /// Asks for confirmation, unless `--yes` was given. `consequence` continues the sentence "This will".
    pub fn obtain(&self, consequence: &str) -> Result<()> {
        if self.yes {
            return Ok(());
        }
        if !io::stdin().is_terminal() {
            bail!(refusal!(NotConfirmed, "this will {consequence}: add --yes to go ahead"));
        }
        write!(io::stderr(), "This will {consequence}. Go ahead? [y/N] ")?;
        let mut answer = String::new();
        io::stdin().read_line(&mut answer)?;
        ensure!(
            matches!(answer.trim().to_lowercase().as_str(), "y" | "yes"),
            refusal!(NotConfirmed, "nothing was changed")
        );
        Ok(())
    }
}
