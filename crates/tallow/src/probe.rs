//! Asks nodes how they are, over their metrics ports.

use std::time::Duration;
use tallow_wallet::Client;

const TIMEOUT: Duration = Duration::from_secs(1);

/// For each `host:port`, the status and text of its page at `path`, or `None` if it does not answer.
pub fn ask<'a>(addresses: impl IntoIterator<Item = &'a str>, path: &str) -> Vec<Option<(u16, String)>> {
    let ask = |address: &str| {
        let (status, body) =
            Client::new(&[format!("http://{address}")], None).ok()?.attempt(path, None, TIMEOUT).ok()?;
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

/// For each `host:port`, whether its node is ready.
pub fn readiness<'a>(addresses: impl IntoIterator<Item = &'a str>) -> Vec<Readiness> {
    let read = |page: Option<(u16, String)>| match page {
        Some((200, _)) => Readiness::Ready,
        Some((_, text)) if text.starts_with(tallow_runtime::monitor::STOPPED) => Readiness::Stopped,
        Some(_) => Readiness::Unready,
        None => Readiness::Silent,
    };
    ask(addresses, "/ready").into_iter().map(read).collect()
}
