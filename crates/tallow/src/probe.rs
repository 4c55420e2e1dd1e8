//! Asks nodes how they are, over their metrics ports.

use std::time::Duration;
use tallow_client::Client;
use tallow_runtime::monitor;

const TIMEOUT: Duration = Duration::from_secs(1);

/// For each `host:port`, the status and text of its page at `path`, or `None` if it does not answer.
pub fn ask<'a>(addresses: impl IntoIterator<Item = &'a str>, path: &str) -> Vec<Option<(u16, String)>> {
    let ask = |address: &str| {
        let (status, body) =
            Client::direct(&[format!("http://{address}")], None).ok()?.attempt(path, None, TIMEOUT).ok()?;
        Some((status, String::from_utf8(body).ok()?))
    };
    std::thread::scope(|scope| {
        let asked: Vec<_> = addresses.into_iter().map(|address| scope.spawn(move || ask(address))).collect();
        asked.into_iter().map(|thread| thread.join().ok().flatten()).collect()
    })
}

/// What a node says on `/ready`.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Readiness {
    Ready,
    /// It is in good order, but something else stops payments through it.
    Stopped,
    Unready,
    Silent,
}

/// For each `host:port`, whether its node is ready, and what it says that an operator should look into.
pub fn readiness<'a>(addresses: impl IntoIterator<Item = &'a str>) -> Vec<(Readiness, Vec<String>)> {
    let read = |page: Option<(u16, String)>| {
        let Some((status, text)) = page else { return (Readiness::Silent, Vec::new()) };
        let readiness = match status {
            200 => Readiness::Ready,
            _ if text.starts_with(monitor::STOPPED) => Readiness::Stopped,
            _ => Readiness::Unready,
        };
        (readiness, text.lines().skip(1).map(String::from).collect())
    };
    ask(addresses, monitor::CONDITION).into_iter().map(read).collect()
}
