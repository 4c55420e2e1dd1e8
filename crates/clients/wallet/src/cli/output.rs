//! Where a command's results go. Whatever lands in a file is synced before the command goes on.

use anyhow::{Context, Result};
use std::fs::{File, Permissions};
use std::io::{self, Write};
use std::os::fd::AsFd;
use std::os::unix::fs::PermissionsExt;
use std::path::Path;
use tallow_client::steers_terminal;

/// Prints a remark on standard error. `eprintln!` panics if that fails, which would change the status of a finished payment.
macro_rules! note {
    ($($text:tt)*) => {{
        _ = std::io::Write::write_all(&mut std::io::stderr(), (format!($($text)*) + "\n").as_bytes());
    }};
}
pub(super) use note;

/// Prints a line of results. Words, tokens and invoices are often redirected to the only file that will hold them.
pub fn say(text: impl std::fmt::Display) -> Result<()> {
    let mut output = File::from(io::stdout().as_fd().try_clone_to_owned()?);
    output.write_all(format!("{text}\n").as_bytes())?;
    if output.metadata()?.is_file() {
        output.sync_all()?;
    }
    Ok(())
}

/// The value as JSON, in which no stranger's text can steer a terminal.
pub fn json_text(value: &impl serde::Serialize) -> Result<String> {
    let mut text = String::new();
    for letter in serde_json::to_string(value)?.chars() {
        if steers_terminal(letter) {
            text.extend(letter.encode_utf16(&mut [0; 2]).iter().map(|unit| format!("\\u{unit:04x}")));
        } else {
            text.push(letter);
        }
    }
    Ok(text)
}

/// Replaces a file so that a power cut leaves all of the old text or all of the new, and after the return the new.
pub fn save(path: &Path, text: &str) -> Result<()> {
    let write = || {
        // A link, a pipe or a device such as /dev/stdout must be written through, not replaced.
        if path.symlink_metadata().is_ok_and(|found| !found.is_file()) {
            let mut file = File::create(path)?;
            file.write_all(text.as_bytes())?;
            if !file.metadata()?.is_file() {
                return Ok(());
            }
            file.sync_all()?;
        } else {
            let mut draft =
                tempfile::Builder::new().permissions(Permissions::from_mode(0o666)).tempfile_in(folder_of(path))?;
            draft.write_all(text.as_bytes())?;
            draft.as_file().sync_all()?;
            draft.persist(path)?;
        }
        File::open(folder_of(&path.canonicalize()?))?.sync_all()
    };
    write().with_context(|| format!("cannot write {}", path.display()))
}

fn folder_of(path: &Path) -> &Path {
    path.parent().filter(|folder| !folder.as_os_str().is_empty()).unwrap_or(Path::new("."))
}
