//! A stand-in for a store. It takes its share of the feed from its own zone, checks it and forgets it.

use std::time::Duration;
use tallow_protocol::message::feed::{ACKNOWLEDGE_BYTES, Follow, Item, KEEP_ALIVE, Progress};
use tallow_protocol::message::view::{Seen, ViewQuery};
use tallow_protocol::{Context, Edition, Event, Halt, Machine, Mark, Message, Metrics, NoJob, NodeId, Role, View};

pub struct Store {
    sequencers: Vec<NodeId>,
    source: NodeId,
    home: NodeId,
    /// Where it goes while its own zone's sequencer is crowded, as a real store would.
    refuge: NodeId,
    follow: Follow,
    /// Its answer to the sequencers' roll call.
    seen: Seen,
    attempt_sent: u64,
    unacknowledged: usize,
    report_at: Duration,
    records: u64,
    records_printed: u64,
}

impl Store {
    pub fn new(id: NodeId, view: &View) -> Self {
        let zone = view.member(id).map(|member| &member.zone);
        let (near, far): (Vec<_>, Vec<_>) = view.members_with(Role::Sequencer).partition(|it| Some(&it.zone) == zone);
        let (home, refuge) = (near[0].id, far[id.0 as usize % 2].id);
        Self {
            sequencers: view.members_with(Role::Sequencer).map(|member| member.id).collect(),
            source: home,
            follow: Follow {
                bank: view.charter.bank,
                stream: 0,
                sealed: Default::default(),
                attempt: 0,
                slots: view.placement.owned_by(id),
                after: Mark::default(),
                seen: Mark::default(),
                has_pooled: false,
                wants_books: false,
            },
            seen: Seen::default(),
            home,
            refuge,
            attempt_sent: 0,
            unacknowledged: 0,
            report_at: Duration::ZERO,
            records: 0,
            records_printed: 0,
        }
    }
}

impl Machine for Store {
    type Job = NoJob;

    fn handle(&mut self, event: Event<NoJob>, cx: &mut Context<NoJob>) {
        match event {
            Event::Message(_, Message::Span(span)) if span.attempt == self.follow.attempt => {
                if span.after != self.follow.after.position {
                    self.follow.attempt += 1;
                    return;
                }
                self.follow.after = span.stamp.mark;
                self.unacknowledged += span.weight();
                for (_, item) in &span.items {
                    if let Item::Claims(records, _) = item {
                        assert!(records.iter().all(|record| self.follow.slots.contains(&record.key)));
                        self.records += records.count() as u64;
                    }
                }
            }
            Event::Message(from, Message::ViewReply(reply)) => {
                self.seen.incarnations.merge(&reply.incarnations);
                if from.node != self.home {
                    return;
                }
                let best = if reply.is_crowded { self.refuge } else { self.home };
                self.follow.attempt += u64::from(std::mem::replace(&mut self.source, best) != best);
            }
            Event::Message(_, Message::Trimmed(_)) => cx.halt(Halt::Failed("the log was trimmed past us".into())),
            _ => {}
        }
    }

    fn flush(&mut self, cx: &mut Context<NoJob>) -> Duration {
        if self.unacknowledged >= ACKNOWLEDGE_BYTES
            || self.follow.attempt != self.attempt_sent
            || cx.now >= self.report_at
        {
            (self.unacknowledged, self.attempt_sent) = (0, self.follow.attempt);
            cx.send(self.source, self.follow.clone());
        }
        if cx.now >= self.report_at {
            self.report_at = cx.now + KEEP_ALIVE;
            for &sequencer in &self.sequencers {
                let (durable, complete) = (self.follow.after.position, self.follow.slots.clone());
                cx.send(sequencer, Progress { durable, complete, ..Progress::default() });
                cx.send(sequencer, ViewQuery { id: 0, edition: Edition::MAX, seen: self.seen.clone() });
            }
            if std::mem::replace(&mut self.records_printed, self.records) != self.records {
                println!("{}", self.records);
            }
        }
        self.report_at
    }

    fn is_ready(&self) -> bool {
        true
    }

    fn report(&self, _: &mut Metrics) {}
}
