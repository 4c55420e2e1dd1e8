//! A node whose log nobody reads.

use crate::bank::{Bank, Paid, page, until};
use crate::monitoring::Tool;
use rustix::process::Signal;
use std::fs::File;
use std::io::{BufRead, BufReader, ErrorKind, Write};
use std::os::fd::OwnedFd;
use std::os::unix::net::UnixStream;
use std::process::Command;

#[test]
fn nodes_clear_payments_while_their_log_is_not_read_and_lose_no_line_that_fits() {
    let bank = Bank::start(&["--no-restart"]);
    let (reader, mut writer) = UnixStream::pair().unwrap();
    writer.set_nonblocking(true).unwrap();
    while !writer.write(b"\n").is_err_and(|error| error.kind() == ErrorKind::WouldBlock) {}
    writer.set_nonblocking(false).unwrap();

    let signers: Vec<_> = bank.nodes().into_iter().filter(|node| node.name.ends_with("signer")).collect();
    signers.iter().for_each(|signer| bank.end(&signer.name, Signal::KILL));
    let (signer, log) = (&signers[0], OwnedFd::from(writer));
    let _signer = Tool(Command::new(&signer.command[0]).args(&signer.command[1..]).stderr(log).spawn().unwrap());
    until("the signer", || {
        page(signer, "/metrics").is_some_and(|page| page.contains("tallow_log_lines_dropped_total 0"))
    });
    Paid::new(&bank.client(), bank.issue(1));
    assert!(BufReader::new(reader).lines().any(|line| line.unwrap().contains(r#""message":"starting""#)));
}

#[test]
fn a_node_whose_log_cannot_be_written_counts_the_lines_and_serves() {
    let bank = Bank::start(&["--no-restart"]);
    let signers: Vec<_> = bank.nodes().into_iter().filter(|node| node.name.ends_with("signer")).collect();
    signers.iter().for_each(|signer| bank.end(&signer.name, Signal::KILL));
    let (signer, full) = (&signers[0], File::options().write(true).open("/dev/full").unwrap());
    let _signer = Tool(Command::new(&signer.command[0]).args(&signer.command[1..]).stderr(full).spawn().unwrap());
    let is_counted =
        |line: &str| line.strip_prefix("tallow_log_lines_dropped_total ").is_some_and(|count| count != "0");
    until("the count", || page(signer, "/metrics").is_some_and(|page| page.lines().any(is_counted)));
    Paid::new(&bank.client(), bank.issue(1));
}
