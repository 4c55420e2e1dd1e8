//! Keeps every signer's copy of the list of watched coins up to date, so that whichever spends one can send a hint.

use super::CoinId;
use std::collections::BTreeSet;
use std::time::Duration;
use tallow_protocol::message::watch::{RENEW_INTERVAL, Tag, Watch};
use tallow_protocol::{Context, Map, NoJob, NodeId};

#[derive(Default)]
pub(super) struct Tags {
    coins: BTreeSet<(Tag, CoinId)>,
    changes: Vec<(Tag, bool)>,
    /// Whether signers should hear from us before the next renewal. The end of a watch can wait.
    has_news: bool,
    number: u64,
    /// The number of the last whole list that each signer was sent.
    listed: Map<NodeId, u64>,
    renew_at: Duration,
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
        if self.listed.get(&signer).is_some_and(|&listed| listed < number) {
            self.listed.remove(&signer);
            self.has_news = true;
        }
    }

    /// Sends what is due to the signers that are up, and returns when it next needs to be called.
    pub(super) fn flush(&mut self, signers: impl Iterator<Item = NodeId>, cx: &mut Context<NoJob>) -> Option<Duration> {
        if self.coins.is_empty() {
            // Signers forget a list that is not renewed.
            self.changes.clear();
            self.listed.clear();
            return None;
        }
        if std::mem::take(&mut self.has_news) || cx.now >= self.renew_at {
            (self.number, self.renew_at) = (self.number + 1, cx.now + RENEW_INTERVAL);
            for signer in signers {
                let is_whole = *self.listed.entry(signer).or_insert(self.number) == self.number;
                let whole = || self.coins.iter().map(|(tag, _)| (*tag, true)).collect();
                let changes = if is_whole { whole() } else { self.changes.clone() };
                cx.send(signer, Watch { number: self.number, is_whole, changes });
            }
            self.changes.clear();
        }
        Some(self.renew_at)
    }
}
