//! The coins that gateways watch for their subscribers. Each gateway gets a hint when this signer spends one of its coins.

use crate::Context;
use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;
use tallow_protocol::message::watch::{COINS_MAX, Hint, RENEW_INTERVAL, Tag, Watch};
use tallow_protocol::{NodeId, Peer};

const LIST_LIFETIME: Duration = RENEW_INTERVAL.saturating_mul(5);

#[derive(Default)]
pub(crate) struct Watched {
    /// It is a tree because subscribers choose the tags, and could make them collide in a hash table.
    watchers: BTreeSet<(Tag, Peer)>,
    lists: BTreeMap<Peer, List>,
    hints: BTreeMap<Peer, Vec<Tag>>,
}

#[derive(Default)]
struct List {
    number: u64,
    renewed_at: Duration,
    coins: usize,
}

impl Watched {
    pub fn is_empty(&self) -> bool {
        self.watchers.is_empty()
    }

    pub fn handle(&mut self, gateway: Peer, Watch { number, is_whole, changes }: Watch, cx: &mut Context) {
        if is_whole {
            self.forget(gateway);
        } else if self.lists.get(&gateway).is_none_or(|list| list.number.wrapping_add(1) != number) {
            return cx.reply(gateway, Hint::Missed(number));
        }
        let list = self.lists.entry(gateway).or_default();
        (list.number, list.renewed_at) = (number, cx.now);
        for (tag, is_watched) in changes {
            if !is_watched {
                list.coins -= usize::from(self.watchers.remove(&(tag, gateway)));
            } else if list.coins < COINS_MAX {
                list.coins += usize::from(self.watchers.insert((tag, gateway)));
            }
        }
    }

    pub fn note_spent(&mut self, tag: Tag) {
        let from_first = self.watchers.range((tag, Peer::dialled(NodeId(0)))..);
        for (_, gateway) in from_first.take_while(|(watched, _)| *watched == tag) {
            self.hints.entry(*gateway).or_default().push(tag);
        }
    }

    pub fn flush(&mut self, cx: &mut Context) {
        while let Some((gateway, tags)) = self.hints.pop_first() {
            cx.reply(gateway, Hint::Spent(tags));
        }
    }

    /// Forgets the lists of gateways that have stopped renewing them.
    pub fn sweep(&mut self, now: Duration) {
        let stale = self.lists.iter().filter(|(_, list)| now - list.renewed_at >= LIST_LIFETIME);
        stale.map(|(gateway, _)| *gateway).collect::<Vec<_>>().into_iter().for_each(|gateway| self.forget(gateway));
    }

    fn forget(&mut self, gateway: Peer) {
        if self.lists.remove(&gateway).is_some_and(|list| list.coins > 0) {
            self.watchers.retain(|(_, watcher)| *watcher != gateway);
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use tallow_protocol::Message;

    #[test]
    fn only_a_current_watcher_gets_a_hint_and_a_gap_is_reported() {
        let (mut watched, mut cx, gateway) = (Watched::default(), Context::new(1), Peer { node: NodeId(7), link: 3 });
        let mut step = |number, is_whole, changes: &[(u64, bool)]| {
            let changes = changes.iter().map(|&(tag, is_watched)| (Tag(tag), is_watched)).collect();
            watched.handle(gateway, Watch { number, is_whole, changes }, &mut cx);
            (1..=3).for_each(|tag| watched.note_spent(Tag(tag)));
            watched.flush(&mut cx);
            cx.messages.drain(..).map(|(_, message)| message).collect::<Vec<_>>()
        };
        let spent = |tag| Message::from(Hint::Spent(vec![Tag(tag)]));
        assert_eq!(step(5, false, &[(1, true)]), [Hint::Missed(5).into()]);
        assert_eq!(step(6, true, &[(1, true)]), [spent(1)]);
        assert_eq!(step(7, false, &[(1, false), (2, true)]), [spent(2)]);
        assert_eq!(step(9, false, &[]), [Hint::Missed(9).into(), spent(2)]);
        assert_eq!(step(10, true, &[(3, true)]), [spent(3)]);
        watched.sweep(LIST_LIFETIME);
        assert!(watched.is_empty());
    }
}
