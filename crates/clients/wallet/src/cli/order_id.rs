//! `--order`, which `send`, `withdraw` and `issue` demand.
//!
//! A run that was killed as it exited leaves the same files as one that finished. So only the caller's id can tell a retry
//! from a second payment.

use anyhow::{Context, Result};
use std::fs::File;
use std::io::{self, Write};
use std::os::fd::AsFd;
use tallow_cashu::Hex;
use tallow_client::random;

/// What `--order` is given for an id that the command makes up.
pub const NEW: &str = "new";

/// The id that was given, or a fresh one for [`NEW`]. The caller needs a fresh id to retry, so it is an error if that cannot be printed.
pub fn choose(given: &str) -> Result<String> {
    if given != NEW {
        return Ok(given.into());
    }
    let id = Hex::<12>(random()[..12].try_into()?).to_string();
    let print = || {
        let mut remarks = File::from(io::stderr().as_fd().try_clone_to_owned()?);
        remarks.write_all(format!("If this run is interrupted, repeat it with --order {id}\n").as_bytes())?;
        if remarks.metadata()?.is_file() { remarks.sync_all() } else { Ok(()) }
    };
    print().context("nothing was started, since the new id cannot be printed").map(|()| id)
}

/// Ends the program with status 2, for a command that moves money and was given no id.
pub fn demand(command: &str) -> ! {
    let text = format!(
        "`{command}` needs `--order ID`, so that a retry cannot pay twice. Give an id of your own, or `--order {NEW}` to \
         have one made and printed\n"
    );
    clap::Error::raw(clap::error::ErrorKind::MissingRequiredArgument, text).exit()
}
