//! A stand-in for the three sequencers, which a test can hold back and trim at will. Node 1 leads.

use std::collections::BTreeMap;
use tallow_protocol::message::feed::{BACKFILLING_STREAM, Follow, Item, Span, Trimmed};
use tallow_protocol::message::sequencer_admin::{Action, OrderReply, Outcome, Replica, Standing, Status};
use tallow_protocol::message::view::{Stamp, ViewReply};
use tallow_protocol::{ChainHash, Command, Entry, History, Key, Ledger, Mark, Message, NodeId, Position, Record};
use tallow_protocol::{Generation, Summary, Term, Turnover, View};

pub const SEQUENCERS: [NodeId; 3] = [NodeId(1), NodeId(2), NodeId(3)];

/// The generation that a test's recovery begins.
pub const RECOVERY: Generation = Generation { number: 1, nonce: 0 };

pub type Garble = fn(&mut Record);

#[derive(Default)]
pub struct Sequencer {
    /// It is cut off from the leader, and knows of no commit after this one.
    pub stuck_at: Option<Position>,
    pub trimmed: Position,
    /// For each store and stream, its last `Follow` with `after` moved on to what was sent.
    streams: BTreeMap<(NodeId, u8), Follow>,
}

pub struct Log {
    entries: Vec<Entry>,
    /// The books at each position.
    ledgers: Vec<Ledger>,
    pub records: BTreeMap<Key, (Position, Record)>,
    pub sequencers: BTreeMap<NodeId, Sequencer>,
    /// A store from which the feed keeps one record, as a bug or a bad memory chip might.
    pub cheated: Option<(NodeId, Key)>,
    /// A store to which the feed gives one record with this change.
    pub misled: Option<(NodeId, Key, Garble)>,
    pub is_crowded: bool,
    /// The hash that spans give for the entry before them. Every entry's true one is zero.
    pub claimed_hash: ChainHash,
    /// Stores whose entries after this position have another hash, as if a copy of the leader had written them.
    pub forked: Option<([NodeId; 2], Position)>,
    /// A store that is told, once it is behind the log, that nobody holds its slots.
    pub orphaned: Option<NodeId>,
    /// The position of the first entry of [`RECOVERY`], once it has begun.
    recovered_at: Option<Position>,
}

impl Log {
    pub fn new(genesis: View) -> Self {
        let sequencers = SEQUENCERS.map(|id| (id, Sequencer::default())).into();
        let ledgers = vec![Ledger::new(genesis)];
        Self {
            entries: Vec::new(),
            ledgers,
            records: BTreeMap::new(),
            sequencers,
            cheated: None,
            misled: None,
            is_crowded: false,
            claimed_hash: ChainHash::default(),
            forked: None,
            orphaned: None,
            recovered_at: None,
        }
    }

    pub fn end(&self) -> Position {
        self.entries.len() as Position
    }

    pub fn ledger(&self) -> &Ledger {
        &self.ledgers[self.entries.len()]
    }

    pub fn view_at(&self, position: Position) -> &View {
        &self.ledgers[position as usize].view
    }

    pub fn sequencer(&mut self, id: u32) -> &mut Sequencer {
        self.sequencers.get_mut(&NodeId(id)).expect("a sequencer")
    }

    pub fn trim_all(&mut self) {
        let end = self.end();
        self.sequencers.values_mut().for_each(|sequencer| sequencer.trimmed = end);
    }

    pub fn append(&mut self, entry: Entry) -> Position {
        let (position, mut ledger) = (self.end() + 1, self.ledger().clone());
        ledger.apply(position, &entry);
        self.records.extend(records(&entry).map(|record| (record.key, (position, record))));
        self.entries.push(entry);
        self.ledgers.push(ledger);
        position
    }

    /// Begins [`RECOVERY`], with a log that starts afresh.
    pub fn recover(&mut self) {
        self.recovered_at = Some(self.append(Entry::Command(Command::Audit)));
        self.ledgers.last_mut().expect("it has books").view.generation = RECOVERY;
        self.sequencers.values_mut().for_each(|sequencer| sequencer.stuck_at = None);
        self.trim_all();
    }

    /// The stand-in has one history, so it needs no hashes.
    fn history(&self, position: Position) -> History {
        let Some(first) = self.recovered_at.filter(|first| *first <= position) else {
            return History::before_chain(position);
        };
        let mut history = History::before_chain(first - 1);
        let opens = |at| (at == first).then_some(Term { generation: RECOVERY, ..Term::default() });
        (first..=position).for_each(|at| history.push(opens(at), ChainHash::default()));
        history
    }

    fn stamp(&self, position: Position) -> Stamp {
        Stamp { mark: self.history(position).head(), ..Stamp::default() }
    }

    /// Puts a loss in the latest books. Only a store that skips to them hears of it.
    pub fn record_loss(&mut self, loss: tallow_protocol::Loss) {
        self.ledgers.last_mut().expect("it has the first books").losses.push(loss);
    }

    fn committed(&self, id: NodeId) -> Position {
        self.sequencers[&id].stuck_at.unwrap_or(self.end())
    }

    pub fn handle(&mut self, id: NodeId, from: NodeId, message: Message) -> Option<Message> {
        let position = self.committed(id);
        let view = self.view_at(position).clone();
        match message {
            Message::ViewQuery(query) => {
                let (leads, time, version) = (id == SEQUENCERS[0], view.time, view.version);
                let view = (view.edition() > query.edition).then(|| Box::new(view));
                let (is_crowded, stamp, incarnations) =
                    (leads && self.is_crowded, self.stamp(position), Default::default());
                let is_reliable = true;
                Some(
                    ViewReply {
                        stall: None,
                        id: query.id,
                        term: 1,
                        leads,
                        is_crowded,
                        is_spare: false,
                        stamp,
                        incarnations,
                        lineage: Default::default(),
                        is_reliable,
                        time,
                        present: None,
                        minute_millis: 0,
                        version,
                        has_lost_nothing: true,
                        view,
                    }
                    .into(),
                )
            }
            Message::Follow(follow) if follow.has_pooled && self.recovered_at.is_none() => None,
            Message::Follow(follow) => {
                let (sequencer, key) = (self.sequencer(id.0), (from, follow.stream));
                if sequencer.streams.get(&key).is_none_or(|stream| stream.attempt != follow.attempt) {
                    sequencer.streams.insert(key, follow);
                }
                Some(self.span(id, key))
            }
            Message::Order(order) => Some(OrderReply { id: order.id, outcome: self.obey(id, order.action) }.into()),
            _ => None,
        }
    }

    fn obey(&mut self, id: NodeId, action: Action) -> Outcome {
        let (committed, leads) = (self.committed(id), id == SEQUENCERS[0]);
        match action {
            Action::Status => Outcome::Status(Box::new(Status {
                standing: if leads { Standing::Leader } else { Standing::Follower },
                term: 1,
                leader: Some(SEQUENCERS[0]),
                trimmed: self.sequencers[&id].trimmed,
                committed,
                mark: None,
                last: committed,
                needs_leader: false,
                stoppage: None,
                held: None,
                stall: None,
                unheard: Vec::new(),
                log_bytes: 0,
                replicas: SEQUENCERS.map(|node| Replica { node, voter: true, matched: None }).into(),
                stores: Vec::new(),
                ledger: self.ledgers[committed as usize].clone(),
                last_audit: 0,
                healing: Default::default(),
                has_refused_overdraft: false,
                archive: None,
                alarms: Vec::new(),
            })),
            Action::Propose { version, .. } if version != self.ledger().view.version => Outcome::Stale(version),
            Action::Propose { command, .. } => Outcome::Committed(self.append(Entry::Command(command))),
            Action::Audit(position) => Outcome::Audit(Box::new(self.ledgers[position as usize].clone())),
            other => Outcome::Refused(format!("the stand-in cannot do {other:?}")),
        }
    }

    /// The next span of each stream that is behind, as (sequencer, store, message).
    pub fn push(&mut self) -> Vec<(NodeId, NodeId, Message)> {
        let behind = self.sequencers.iter().flat_map(|(id, sequencer)| {
            let committed = self.committed(*id);
            sequencer.streams.iter().filter(move |(_, it)| it.after.position < committed).map(|(key, _)| (*id, *key))
        });
        behind.collect::<Vec<_>>().into_iter().map(|(id, key)| (id, key.0, self.span(id, key))).collect()
    }

    fn span(&mut self, id: NodeId, key @ (store, _): (NodeId, u8)) -> Message {
        let (committed, Sequencer { stuck_at, trimmed, streams }) = (self.committed(id), &self.sequencers[&id]);
        let Follow { stream, attempt, ref slots, after: Mark { position: after, .. }, seen, .. } = streams[&key];
        let committed = if stream == BACKFILLING_STREAM { committed.max(seen.position) } else { committed };
        if after < *trimmed {
            let (history, ledger) = (self.history(committed), self.ledgers[committed as usize].clone());
            let (summary, incarnation) = (Box::new(Summary { history, ledger }), Default::default());
            let orphans = if self.orphaned == Some(store) {
                summary.ledger.view.placement.followed_by(store)
            } else {
                Default::default()
            };
            let keep = orphans.clone();
            let trimmed =
                Trimmed { stream, attempt, incarnation, after_min: *trimmed, summary, keep, orphans, is_whole: false };
            self.sequencer(id.0).streams.remove(&key);
            return trimmed.into();
        }
        let through = committed.clamp(after, after + 20);
        let wanted = |record: &Record| slots.contains(&record.key) && self.cheated != Some((store, record.key));
        let garble = |mut record: Record| {
            if let Some((.., garble)) = self.misled.filter(|(to, key, _)| (*to, *key) == (store, record.key)) {
                garble(&mut record);
            }
            record
        };
        let item = |position: Position| match &self.entries[position as usize - 1] {
            Entry::Command(command) => Item::Command(Command::clone(command)),
            entry @ Entry::Claims(claims) => {
                let mut turnover = Turnover::default();
                claims.iter().for_each(|claim| turnover.add(claim));
                Item::Claims(records(entry).filter(wanted).map(garble).collect(), turnover)
            }
        };
        let fork_hash =
            |position| self.forked.filter(|(on, at)| on.contains(&store) && position > *at).map(|_| [2; 16]);
        let items = (after + 1..=through).map(|at| (fork_hash(at).unwrap_or_default(), item(at))).collect();
        let mut end = self.stamp(through);
        let sent = end.mark;
        end.mark.hash = fork_hash(through).unwrap_or_default();
        let after_hash = fork_hash(after).unwrap_or(self.claimed_hash);
        let has_leader = stuck_at.is_none();
        self.sequencer(id.0).streams.entry(key).and_modify(|follow| follow.after = sent);
        Span { stream, attempt, after, after_hash, stamp: end, committed, has_leader, items, books: None }.into()
    }
}

fn records(entry: &Entry) -> impl Iterator<Item = Record> {
    let claims = if let Entry::Claims(claims) = entry { claims.clone() } else { Vec::new() };
    claims.into_iter().flat_map(|claim| claim.into_records())
}
