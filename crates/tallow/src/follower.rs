//! Child processes that end when their parent does.

use std::os::unix::process::CommandExt;
use std::process::{Child, Command, Stdio};

/// Tells a child that its standard input is a pipe that closes when its parent dies.
const SUPERVISED: &str = "TALLOW_SUPERVISED";

/// Starts a child that ends with this process, however that dies, if it calls [`follow_parent`].
pub fn spawn_follower(command: &mut Command) -> std::io::Result<Child> {
    // In a group of its own, so that Ctrl-C reaches only the parent, which stops its children in order.
    command.env(SUPERVISED, "1").stdin(Stdio::piped()).process_group(0).spawn()
}

pub fn follow_parent() {
    if std::env::var_os(SUPERVISED).is_some() {
        std::thread::spawn(|| {
            _ = std::io::copy(&mut std::io::stdin(), &mut std::io::sink());
            std::process::exit(1);
        });
    }
}
