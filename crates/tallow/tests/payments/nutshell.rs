//! The stock wallet Nutshell.

use std::fs;
use std::io::Write;
use std::path::Path;
use std::process::{Command, Stdio};

/// Runs Nutshell in a home of its own, and returns what it printed.
pub fn run(url: &str, home: &Path, arguments: &[&str], typed: &str) -> String {
    let program = Path::new(env!("CARGO_MANIFEST_DIR")).join("../../interop/.tools/nutshell/bin/cashu");
    let mut command = Command::new(program);
    fs::create_dir_all(home).unwrap();
    // Without MINT_URL it would default to a public mint.
    command.current_dir(home).env_clear().env("HOME", home).env("MINT_URL", url);
    command.args(["--yes", "--host", url]).args(arguments).stdin(Stdio::piped()).stdout(Stdio::piped());
    let mut child = command.spawn().expect("interop/install has installed Nutshell");
    child.stdin.take().unwrap().write_all(typed.as_bytes()).unwrap();
    let output = child.wait_with_output().unwrap();
    assert!(output.status.success(), "{output:?}");
    String::from_utf8(output.stdout).unwrap()
}
