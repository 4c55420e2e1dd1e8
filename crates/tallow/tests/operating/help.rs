//! Whoever asks a command for help gets it, and the command does nothing else (field-16).

use crate::bank::tallow;
use clap::{Command, CommandFactory as _};
use tempfile::TempDir;

fn paths(command: &Command) -> Vec<Vec<&str>> {
    let below = |sub| paths(sub).into_iter().map(move |path| [&[sub.get_name()][..], &path].concat());
    std::iter::once(Vec::new()).chain(command.get_subcommands().flat_map(below)).collect()
}

/// The status, if the command printed the help of the subcommand at this path.
fn help_status(path: &[&str], rest: &[&str]) -> Option<i32> {
    let folder = TempDir::new().unwrap();
    let output = tallow(folder.path(), &[path, rest].concat());
    let text = String::from_utf8([output.stdout, output.stderr].concat()).unwrap();
    let usage = [&["Usage: tallow"], path].concat().join(" ");
    assert!(text.contains(&usage) && !text.contains("error:"), "{path:?} {rest:?}: {text}");
    assert_eq!(folder.path().read_dir().unwrap().count(), 0);
    output.status.code()
}

#[test]
fn every_subcommand_gives_its_help() {
    let tallow = tallow::Cli::command();
    for path in paths(&tallow) {
        ["-h", "--help"].iter().for_each(|word| assert!(matches!(help_status(&path, &[word]), Some(0 | 2))));
    }
}

#[test]
fn a_call_for_help_is_never_an_id_and_never_passes_for_success() {
    let commands: [(&[&str], &[&str]); 5] = [
        (&["issue"], &["7", "--order"]),
        (&["wallet", "send"], &["7", "--order"]),
        (&["wallet", "withdraw"], &["--order=1", "7"]),
        (&["wallet", "receive"], &[]),
        (&["treasury", "redeem"], &["--order=1"]),
    ];
    for (path, rest) in commands {
        ["-h", "--help"].iter().for_each(|word| assert_eq!(help_status(path, &[rest, &[word]].concat()), Some(2)));
    }
}
