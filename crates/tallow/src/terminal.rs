//! What all commands share: the bank's folder as an argument, and printing.

use anyhow::Result;
use clap::Args;
use std::fmt::Display;
use std::io::Write;
use std::path::PathBuf;
use tallow_setup::BankFolder;
use tallow_wallet::Failure;

#[derive(Debug, Args)]
pub(crate) struct Folder {
    /// The bank's folder
    #[arg(long, default_value = ".", global = true)]
    dir: PathBuf,
}

impl Folder {
    pub fn open(&self) -> Result<BankFolder> {
        Ok(BankFolder::new(&self.dir)?)
    }
}

/// Prints a line. Unlike `println!`, it treats a closed pipe as an error, not a bug.
pub fn print(line: impl Display) -> Result<()> {
    Ok(writeln!(std::io::stdout(), "{line}")?)
}

/// Makes an error that comes once money may have moved into "not known yet", whose exit status asks for a repeat. Any other
/// status would say that nothing was done.
pub fn in_doubt(progress: &str) -> impl Fn(anyhow::Error) -> anyhow::Error {
    move |error| match error.downcast_ref() {
        Some(Failure::Unknown(_)) => error,
        _ => Failure::Unknown(format!("{progress}: {error:#}")).into(),
    }
}
