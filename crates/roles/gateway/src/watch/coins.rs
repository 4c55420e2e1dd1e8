//! Decides when each watched coin is asked about.
//!
//! A coin is asked about at once when it is new, and when a signer hints that it has been spent. Hints can be lost, so
//! it is also polled, less often as it ages. The two kinds of query share one budget.

use super::tags::Tags;
use super::{CoinId, SocketId, SocketMessage};
use crate::Caller;
use crate::fair::{FairQueue, Place};
use crate::render::State;
use serde_json::json;
use std::collections::{BTreeSet, VecDeque};
use std::time::Duration;
use tallow_cashu::limits::ARRAY_ITEMS_MAX;
use tallow_cashu::{Point, StatusRequest};
use tallow_protocol::Bucket;
use tallow_protocol::message::operation::{Outcome, RequestId};
use tallow_protocol::message::watch::{Hint, Tag};
use tallow_protocol::{Map, NodeId};

/// The budget of all queries, and the most of it that prompt ones may take. Polls get what those leave.
const COINS_PER_SECOND: usize = 10_000;
const PROMPT_COINS_PER_SECOND: usize = 9000;
const QUERIES_MAX: usize = 4;
/// Prompt queries are at least this far apart, so that a busy gateway sends signers few messages about its coins.
const PROMPT_INTERVAL: Duration = Duration::from_millis(5);
/// A prompt query is no more work than a payment may be.
const PROMPT_COINS_MAX: usize = 128;
/// A coin is polled again after as long as its age, within these bounds. The first poll is early because a spend can
/// pass a signer just before it hears that the coin is watched.
const POLL_INTERVAL_MIN: Duration = Duration::from_millis(40);
const POLL_INTERVAL_MAX: Duration = Duration::from_secs(2);

/// Why a query is made.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(crate) enum Haste {
    /// A subscriber is waiting for its result.
    Prompt,
    /// It guards against lost hints.
    Poll,
}

/// One coin of one subscription.
pub(super) struct Subscribed {
    pub(super) socket: SocketId,
    pub(super) caller: Caller,
    pub(super) subscription: String,
    pub(super) y: Point,
    pub(super) spelling: String,
}

struct Coin {
    subscribed: Subscribed,
    since: Duration,
    stage: Stage,
    is_announced: bool,
}

#[derive(Clone, Copy)]
enum Stage {
    Prompt(Place),
    Poll(Duration),
    /// A hint that comes during a query may be of a later spend than the query can see.
    Asked {
        is_hinted: bool,
    },
}

/// The coins that are not yet known to be spent.
pub(super) struct Coins {
    coins: Map<CoinId, Coin>,
    added: CoinId,
    pub(super) tags: Tags,
    prompt: FairQueue<CoinId>,
    prompt_at: Duration,
    polls: BTreeSet<(Duration, CoinId)>,
    queries: Map<RequestId, (Haste, Vec<CoinId>)>,
    budget: Bucket,
    prompt_budget: Bucket,
}

impl Coins {
    pub(super) fn new() -> Self {
        let (coins, tags, prompt, polls, queries) = Default::default();
        let [budget, prompt_budget] =
            [COINS_PER_SECOND, PROMPT_COINS_PER_SECOND].map(|rate| Bucket::new(rate, rate / 4));
        Self { coins, added: 0, tags, prompt, prompt_at: Duration::ZERO, polls, queries, budget, prompt_budget }
    }

    pub(super) fn len(&self) -> usize {
        self.coins.len()
    }

    pub(super) fn add(&mut self, subscribed: Subscribed, now: Duration) -> CoinId {
        self.added += 1;
        let stage = Stage::Prompt(self.prompt.push(subscribed.caller, 1, self.added));
        self.coins.insert(self.added, Coin { subscribed, since: now, stage, is_announced: false });
        self.added
    }

    /// Stops watching a coin, and says whether it was watched.
    pub(super) fn remove(&mut self, id: CoinId) -> bool {
        let Some(coin) = self.coins.remove(&id) else { return false };
        self.tags.remove(Tag::of(&coin.subscribed.y), id);
        match coin.stage {
            Stage::Prompt(place) => _ = self.prompt.remove(place),
            Stage::Poll(due) => _ = self.polls.remove(&(due, id)),
            Stage::Asked { .. } => {}
        }
        true
    }

    pub(super) fn handle_hint(&mut self, signer: NodeId, hint: Hint) {
        let tags = match hint {
            Hint::Spent(tags) => tags,
            Hint::Missed(number) => return self.tags.handle_missed(signer, number),
        };
        for id in tags.into_iter().flat_map(|tag| self.tags.coins(tag)) {
            let coin = self.coins.get_mut(&id).expect("only watched coins have tags");
            match coin.stage {
                Stage::Poll(due) => {
                    self.polls.remove(&(due, id));
                    coin.stage = Stage::Prompt(self.prompt.push(coin.subscribed.caller, 1, id));
                }
                Stage::Asked { .. } => coin.stage = Stage::Asked { is_hinted: true },
                Stage::Prompt(_) => {}
            }
        }
    }

    /// Starts the queries that are due, through `submit`. Returns when it should be called again.
    pub(super) fn flush(
        &mut self,
        now: Duration,
        mut submit: impl FnMut(StatusRequest, Haste) -> RequestId,
    ) -> Option<Duration> {
        if !self.prompt.is_empty() && now >= self.prompt_at && self.may_ask(Haste::Prompt, now) {
            self.prompt_at = now + PROMPT_INTERVAL;
            let ids = std::iter::from_fn(|| self.prompt.pop()).take(PROMPT_COINS_MAX).collect();
            self.ask(ids, Haste::Prompt, now, &mut submit);
        }
        if self.polls.first().is_some_and(|(due, _)| *due <= now) && self.may_ask(Haste::Poll, now) {
            let due = self.polls.extract_if(..=(now, CoinId::MAX), |_| true);
            let ids = due.take(ARRAY_ITEMS_MAX).map(|(_, id)| id).collect();
            self.ask(ids, Haste::Poll, now, &mut submit);
        }
        let due = if self.prompt.is_empty() { self.polls.first()?.0 } else { now };
        Some(due.max(now + PROMPT_INTERVAL))
    }

    fn may_ask(&mut self, haste: Haste, now: Duration) -> bool {
        let has_budget = [&mut self.prompt_budget, &mut self.budget].map(|budget| budget.take(0, now))[haste as usize];
        has_budget && self.queries.values().filter(|(other, _)| *other == haste).count() < QUERIES_MAX
    }

    fn ask(
        &mut self,
        ids: Vec<CoinId>,
        haste: Haste,
        now: Duration,
        submit: &mut impl FnMut(StatusRequest, Haste) -> RequestId,
    ) {
        // A prompt query may overdraw the whole budget, so it never waits for polls.
        self.budget.add(-(ids.len() as f64));
        if haste == Haste::Prompt {
            self.prompt_budget.take(ids.len(), now);
        }
        let mut ys = Vec::with_capacity(ids.len());
        for id in &ids {
            let coin = self.coins.get_mut(id).expect("only watched coins wait for a query");
            coin.stage = Stage::Asked { is_hinted: false };
            // Signers hear of a coin no sooner than it is asked about, so the budget bounds their work too.
            if !coin.is_announced {
                self.tags.insert(Tag::of(&coin.subscribed.y), *id);
            }
            ys.push(coin.subscribed.y);
        }
        self.queries.insert(submit(StatusRequest { ys, keyset: None, receipts: false }, haste), (haste, ids));
    }

    /// Takes in the outcome of a query, and queues the notices that follow from it. `spent` hears each coin's socket.
    pub(super) fn finish(
        &mut self,
        query: RequestId,
        outcome: &Outcome,
        now: Duration,
        outbox: &mut VecDeque<SocketMessage>,
        mut spent: impl FnMut(SocketId),
    ) {
        let Some((haste, ids)) = self.queries.remove(&query) else { return };
        let found = if let Outcome::Status(found) = outcome { found.as_slice() } else { &[] };
        for (index, id) in ids.into_iter().enumerate() {
            let Some(coin) = self.coins.get_mut(&id) else { continue };
            let Subscribed { socket, caller, subscription, spelling, y } = &coin.subscribed;
            match found.get(index) {
                // The hint was false. Anyone can subscribe to a point with the tag of a spent coin and then replay that
                // spend, so from now on the coin is only polled.
                Some(None) if coin.is_announced && haste == Haste::Prompt => self.tags.remove(Tag::of(y), id),
                Some(state) if state.is_some() || !coin.is_announced => {
                    let params = json!({ "subId": subscription, "payload": State::new(spelling, state.as_ref()) });
                    let notice = json!({ "jsonrpc": "2.0", "method": "subscribe", "params": params });
                    outbox.push_back(SocketMessage {
                        socket: *socket,
                        text: notice.to_string(),
                        is_payment: coin.is_announced,
                    });
                    coin.is_announced = true;
                    if state.is_some() {
                        spent(*socket);
                        self.remove(id);
                        continue;
                    }
                }
                _ => {}
            }
            coin.stage = if matches!(coin.stage, Stage::Asked { is_hinted: true }) {
                Stage::Prompt(self.prompt.push(*caller, 1, id))
            } else {
                // Rounding makes coins fall due together, so that they share a query.
                let due = now + (now - coin.since).clamp(POLL_INTERVAL_MIN, POLL_INTERVAL_MAX);
                let due = due - Duration::from_nanos((due.as_nanos() % (POLL_INTERVAL_MIN / 2).as_nanos()) as u64);
                self.polls.insert((due, id));
                Stage::Poll(due)
            };
        }
    }
}
