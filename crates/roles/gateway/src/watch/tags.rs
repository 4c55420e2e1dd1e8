//! Keeps every signer's copy of the list of watched coins up to date, so that whichever spends one can send a hint.

use super::CoinId;
use std::collections::BTreeSet;
use std::time::Duration;
use tallow_protocol::message::watch::{RENEW_INTERVAL, Tag, Watch};
use tallow_protocol::{Context, Map, NoJob, NodeId};

/// A signer that is down is tried this often. Other gateways give it spends as soon as it is back, and it can hint at
/// none until it has the list.
const RETRY_INTERVAL: Duration = Duration::from_millis(25);

#[derive(Default)]
pub(super) struct Tags {
    coins: BTreeSet<(Tag, CoinId)>,
    changes: Vec<(Tag, bool)>,
    /// Whether signers should hear from us before the next renewal. The end of a watch can wait.
    has_news: bool,
    copies: Map<NodeId, SignerCopy>,
    renew_at: Duration,
}

/// What one signer has been sent.
#[derive(Default)]
struct SignerCopy {
    /// The number of the last message, and of the last whole list unless it needs another.
    number: u64,
    whole: Option<u64>,
    retry_at: Option<Duration>,
}

impl Tags {
    pub(super) fn coins(&self, tag: Tag) -> impl Iterator<Item = CoinId> {
        self.coins.range((tag, 0)..=(tag, CoinId::MAX)).map(|(_, id)| *id)
    }

    pub(super) fn insert(&mut self, tag: Tag, id: CoinId) {
        if self.coins(tag).next().is_none() {
            self.changes.push((tag, true));
            self.has_news = true;
        }
        self.coins.insert((tag, id));
    }

    pub(super) fn remove(&mut self, tag: Tag, id: CoinId) {
        if self.coins.remove(&(tag, id)) && self.coins(tag).next().is_none() {
            self.changes.push((tag, false));
        }
    }

    /// A signer has missed a change before this one. A whole list that was sent since then will mend that.
    pub(super) fn handle_missed(&mut self, signer: NodeId, number: u64) {
        if let Some(copy) = self.copies.get_mut(&signer) {
            copy.whole.take_if(|whole| *whole < number);
        }
    }

    /// Sends what is due to each signer, which is up or not, and returns when it next needs to be called.
    pub(super) fn flush(
        &mut self,
        signers: impl Iterator<Item = (NodeId, bool)>,
        cx: &mut Context<NoJob>,
    ) -> Option<Duration> {
        if self.coins.is_empty() {
            // Signers forget a list that is not renewed.
            self.changes.clear();
            self.copies.values_mut().for_each(|copy| copy.whole = None);
            return None;
        }
        let is_for_all = std::mem::take(&mut self.has_news) || cx.now >= self.renew_at;
        let changes = if is_for_all { std::mem::take(&mut self.changes) } else { Vec::new() };
        if is_for_all {
            self.renew_at = cx.now + RENEW_INTERVAL;
        }
        let mut due = self.renew_at;
        for (signer, is_up) in signers {
            let copy = self.copies.entry(signer).or_default();
            let is_retry_due = copy.retry_at.map_or(!is_up, |at| cx.now >= at);
            if is_for_all || is_retry_due || copy.whole.is_none() {
                (copy.number, copy.retry_at) = (copy.number + 1, (!is_up).then_some(cx.now + RETRY_INTERVAL));
                let is_whole = *copy.whole.get_or_insert(copy.number) == copy.number;
                let whole = || self.coins.iter().map(|(tag, _)| (*tag, true)).collect();
                let changes = if is_whole { whole() } else { changes.clone() };
                cx.send(signer, Watch { number: copy.number, is_whole, changes });
            }
            due = copy.retry_at.map_or(due, |at| at.min(due));
        }
        Some(due)
    }
}
