//! A node whose port is another program's, and which a supervisor starts again and again.

use crate::bank::{Bank, fail};
use rustix::process::Signal;

#[test]
fn a_sequencer_that_cannot_listen_adds_nothing_to_its_log() {
    let bank = Bank::start(&["--no-restart"]);
    let node = bank.node("a-sequencer");
    bank.end(&node.name, Signal::TERM);
    let _taken = tallow_runtime::listen(node.address.parse().unwrap()).unwrap();
    let segments = || {
        let names = node.data_dir.read_dir().unwrap().map(|entry| entry.unwrap().file_name());
        names.filter(|name| name.to_string_lossy().starts_with("log-")).count()
    };
    let before = segments();
    fail(bank.dir(), &Vec::from_iter(node.command[1..].iter().map(String::as_str)), "cannot listen on");
    assert_eq!(segments(), before);
}
