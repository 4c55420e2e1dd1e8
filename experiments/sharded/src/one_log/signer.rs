//! Reads every key, claims, and reads again when told to or when the verdict is lost.

use super::reads::Reads;
use crate::bench::audit::FIRST_READ_ID;
use crate::bench::load::{Client, Context, Outcome};
use std::collections::VecDeque;
use std::time::Duration;
use tallow_protocol::message::claim::{ClaimList, Claims, Verdict, VerdictRun};
use tallow_protocol::message::read::{Answer, Read, ReadReply};
use tallow_protocol::message::view::ViewQuery;
use tallow_protocol::{Claim, Edition, Event, Fingerprint, Map, Message, NoJob, NodeId, Position, View};

const POLL_CALM: Duration = Duration::from_millis(20);
const POLL_LOST: Duration = Duration::from_millis(2);
const VERDICT_TIMEOUT: Duration = Duration::from_millis(500);
const BUSY_PAUSE: Duration = Duration::from_millis(5);
const MESSAGE_CLAIMS_MAX: usize = 1024;

struct Payment {
    claim: Claim,
    answers_awaited: usize,
    absent_at: Position,
    /// Whether an input holds our spend id, once one has been found.
    won: Option<bool>,
    /// Set if the answers settle nothing and allow no claim.
    read_again: Option<Position>,
}

pub struct Signer {
    bank: Fingerprint,
    reads: Reads,
    payments: Map<u64, Payment>,
    unclaimed: Vec<u64>,
    /// One for each tag from `first_tag`. The payment is gone once it has a verdict.
    claimed: VecDeque<(Duration, Option<u64>)>,
    first_tag: u64,
    leader: Option<NodeId>,
    term: u64,
    position: Position,
    polled_at: Duration,
    paused_until: Duration,
    retries: u64,
}

impl Signer {
    pub fn new(view: &View, zone: usize) -> Self {
        Self {
            bank: view.charter.bank,
            reads: Reads::new(view, zone),
            payments: Map::default(),
            unclaimed: Vec::new(),
            claimed: VecDeque::new(),
            first_tag: 0,
            leader: None,
            term: 0,
            position: 0,
            polled_at: Duration::ZERO,
            paused_until: Duration::ZERO,
            retries: 0,
        }
    }

    fn start_read(&mut self, number: u64, claim: Claim, position_min: Position) {
        self.reads.push(number, &claim, position_min);
        let answers_awaited = claim.writes.len();
        let payment = Payment { claim, answers_awaited, absent_at: Position::MAX, won: None, read_again: None };
        self.payments.insert(number, payment);
    }

    fn read_again(&mut self, number: u64, position_min: Position) {
        self.retries += 1;
        let claim = self.payments.remove(&number).unwrap().claim;
        self.start_read(number, claim, position_min);
    }

    fn handle_answers(&mut self, from: NodeId, reply: ReadReply, outcomes: &mut Vec<Outcome>, now: Duration) {
        for (number, answer) in self.reads.handle(from, &reply, now).into_iter().zip(reply.answers) {
            let payment = self.payments.get_mut(&number).unwrap();
            match answer {
                Answer::Absent => payment.absent_at = payment.absent_at.min(reply.mark.position),
                Answer::Found(record) if record.spend.is_some() => {
                    payment.won = Some(record.spend == Some(payment.claim.spend));
                }
                _ => payment.read_again = payment.read_again.max(Some(reply.position_after)),
            }
            payment.answers_awaited -= 1;
            match (payment.answers_awaited, payment.won, payment.read_again) {
                (0, Some(won), _) => self.settle(number, won, outcomes),
                (0, None, Some(position)) => self.read_again(number, position),
                (0, None, None) => self.unclaimed.push(number),
                _ => {}
            }
        }
    }

    fn settle(&mut self, number: u64, won: bool, outcomes: &mut Vec<Outcome>) {
        self.payments.remove(&number);
        outcomes.push(Outcome::Settled { number, won });
    }

    fn handle_verdict(&mut self, from: NodeId, run: VerdictRun, outcomes: &mut Vec<Outcome>, now: Duration) {
        for tag in run.first_tag.max(self.first_tag)..run.first_tag + u64::from(run.count) {
            let Some(number) = self.claimed[(tag - self.first_tag) as usize].1.take() else { continue };
            match run.verdict {
                Verdict::Committed => self.settle(number, true, outcomes),
                Verdict::ReadAgain(position) => self.read_again(number, position),
                Verdict::NotLeader | Verdict::Busy => self.read_again(number, 0),
                Verdict::Alarm(objection) => panic!("{objection}"),
            }
        }
        match run.verdict {
            Verdict::NotLeader => self.lose(from),
            Verdict::Busy => self.paused_until = now + BUSY_PAUSE,
            _ => {}
        }
    }

    fn lose(&mut self, node: NodeId) {
        if self.leader.take_if(|leader| *leader == node).is_some() {
            self.give_up_claims(Duration::MAX);
        }
    }

    fn give_up_claims(&mut self, sent_before: Duration) {
        while let Some((_, number)) = self.claimed.pop_front_if(|(at, number)| number.is_none() || *at < sent_before) {
            self.first_tag += 1;
            number.into_iter().for_each(|number| self.read_again(number, 0));
        }
    }

    fn send_claims(&mut self, leader: NodeId, cx: &mut Context) {
        for numbers in self.unclaimed.chunks(MESSAGE_CLAIMS_MAX) {
            let (first_tag, mut claims) = (self.first_tag + self.claimed.len() as u64, ClaimList::default());
            for &number in numbers {
                let payment = &self.payments[&number];
                claims.push(payment.absent_at, &payment.claim);
                self.claimed.push_back((cx.now, Some(number)));
            }
            cx.send(
                leader,
                Claims {
                    bank: self.bank,
                    marks: Vec::new(),
                    first_tag,
                    claims,
                    local_follower: None,
                    patience: Default::default(),
                },
            );
        }
        self.unclaimed.clear();
    }
}

impl Client for Signer {
    fn pay(&mut self, number: u64, claim: Claim) {
        self.start_read(number, claim, 0);
    }

    fn read(&mut self, range: usize, read: Read, cx: &mut Context) {
        cx.send(self.reads.choose(range), read);
    }

    fn handle(&mut self, event: Event<NoJob>, outcomes: &mut Vec<Outcome>, cx: &mut Context) {
        match event {
            Event::Message(_, Message::ReadReply(reply)) if reply.id >= FIRST_READ_ID => {
                outcomes.push(Outcome::Read(reply));
            }
            Event::Message(from, Message::ReadReply(reply)) => self.handle_answers(from.node, reply, outcomes, cx.now),
            Event::Message(from, Message::Verdicts(verdicts)) => {
                verdicts.runs.into_iter().for_each(|run| self.handle_verdict(from.node, run, outcomes, cx.now));
            }
            Event::Message(from, Message::ViewReply(reply)) if reply.leads && reply.term >= self.term => {
                if reply.term > self.term {
                    self.give_up_claims(Duration::MAX);
                }
                (self.leader, self.term, self.position) = (Some(from.node), reply.term, reply.stamp.mark.position);
            }
            Event::Unreachable(peer) => {
                self.lose(peer.node);
                self.reads.lose(peer.node, cx);
            }
            _ => {}
        }
    }

    fn flush(&mut self, cx: &mut Context) {
        if cx.now >= self.polled_at + if self.leader.is_some() { POLL_CALM } else { POLL_LOST } {
            self.polled_at = cx.now;
            (1..=3).for_each(|id| cx.send(NodeId(id), ViewQuery { edition: Edition::MAX, ..Default::default() }));
        }
        self.give_up_claims(cx.now.saturating_sub(VERDICT_TIMEOUT));
        if let Some(leader) = self.leader.filter(|_| cx.now >= self.paused_until) {
            self.send_claims(leader, cx);
        }
        self.reads.flush(self.position, cx);
    }

    fn retries(&self) -> u64 {
        self.retries
    }
}
