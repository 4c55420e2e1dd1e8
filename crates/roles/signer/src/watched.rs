//! The coins that gateways watch for their subscribers. Each gateway gets a hint when this signer spends one of its coins.

use crate::Context;
use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::time::Duration;
use tallow_protocol::message::watch::{COINS_MAX, Hint, RENEW_INTERVAL, Tag, Watch};
use tallow_protocol::{NodeId, Peer};

const LIST_LIFETIME: Duration = RENEW_INTERVAL.saturating_mul(5);
/// A gateway mends its list within some tens of milliseconds, and a signer spends fewer coins than this meanwhile.
const RECENT_MAX: usize = 1 << 15;

#[derive(Default)]
pub(crate) struct Watched {
    /// It is a tree because subscribers choose the tags, and could make them collide in a hash table.
    watchers: BTreeSet<(Tag, Peer)>,
    lists: BTreeMap<Peer, List>,
    hints: BTreeMap<Peer, Vec<Tag>>,
    /// The coins that it spent last, for a gateway whose list it lacked at the time.
    recent: VecDeque<Tag>,
}

#[derive(Default)]
struct List {
    number: u64,
    renewed_at: Duration,
    coins: usize,
    /// Whether a change has been missed, and the whole list asked for.
    is_behind: bool,
}

impl Watched {
    pub fn handle(&mut self, gateway: Peer, Watch { number, is_whole, changes }: Watch, cx: &mut Context) {
        let was_behind = self.lists.get(&gateway).is_some_and(|list| list.is_behind);
        if is_whole {
            self.forget(gateway);
        } else if was_behind || self.lists.get(&gateway).is_none_or(|list| list.number.wrapping_add(1) != number) {
            let list = self.lists.entry(gateway).or_default();
            (list.is_behind, list.renewed_at) = (true, cx.now);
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
        if was_behind {
            for &tag in self.recent.iter().filter(|&&tag| self.watchers.contains(&(tag, gateway))) {
                self.hints.entry(gateway).or_default().push(tag);
            }
        }
    }

    pub fn note_spent(&mut self, tag: Tag) {
        if self.recent.len() == RECENT_MAX {
            self.recent.pop_front();
        }
        self.recent.push_back(tag);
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
        // One hint is of the spend that it could not tell of before it had the list.
        assert_eq!(step(6, true, &[(1, true)]), [Hint::Spent(vec![Tag(1); 2]).into()]);
        assert_eq!(step(7, false, &[(1, false), (2, true)]), [spent(2)]);
        assert_eq!(step(9, false, &[]), [Hint::Missed(9).into(), spent(2)]);
        assert_eq!(step(10, true, &[(3, true)]), [Hint::Spent(vec![Tag(3); 5]).into()]);
        assert_eq!(step(11, true, &[(3, true)]), [spent(3)]);
        watched.sweep(LIST_LIFETIME);
        assert!(watched.watchers.is_empty());
    }
}
