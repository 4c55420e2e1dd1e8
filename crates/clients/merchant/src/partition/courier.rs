//! Carries a partition's questions to the bank, and the answers back.

use super::Message;
use crate::bank::{Bank, FAILURES_PER_DOUBLING, IN_FLIGHT_MAX, PROMPT, PROMPT_MAX, SETBACK_LASTS, WARNING_EVERY};
use crate::metrics::METRICS;
use std::collections::{BTreeMap, HashMap, VecDeque};
use std::sync::Arc;
use std::sync::mpsc::Sender;
use std::time::Instant;
use tallow_client::attempt_limit;
use tallow_wallet::{Answer, Batch, Error, Outcome, Request, Subject, Ticket, Turn};
use tokio::runtime::Handle;

pub struct Courier {
    bank: Arc<Bank>,
    inbox: Sender<Message>,
    runtime: Handle,
    /// When each batch that is out was sent, by its first ticket.
    unanswered: BTreeMap<Ticket, Instant>,
    /// Those that wait for a place, and the requests that have come since they were made.
    batches: VecDeque<Batch>,
    backlog: Vec<Request>,
    /// How many attempts in a row have had no answer, and when the last did.
    setbacks: HashMap<Subject, (u32, Instant)>,
    warned_at: Option<Instant>,
}

impl Courier {
    pub fn new(bank: Arc<Bank>, inbox: Sender<Message>) -> Self {
        Self {
            bank,
            inbox,
            runtime: Handle::current(),
            batches: VecDeque::new(),
            unanswered: BTreeMap::new(),
            backlog: Vec::new(),
            setbacks: HashMap::new(),
            warned_at: None,
        }
    }

    /// The outcomes come back as [`Message::Answers`]. While the bank has its fill, requests gather into larger batches.
    pub fn send(&mut self, mut requests: Vec<Request>) {
        self.backlog.append(&mut requests);
        if self.batches.is_empty() && self.has_room() {
            self.batches = Batch::of(std::mem::take(&mut self.backlog)).into();
        }
        while self.has_room()
            && let Some(batch) = self.batches.pop_front()
        {
            self.unanswered.insert(batch.requests()[0].ticket, Instant::now());
            let failures = batch.requests().iter().map(|request| self.failures(request.ticket)).min().unwrap_or(0);
            let limit = attempt_limit(failures / FAILURES_PER_DOUBLING);
            let (bank, inbox) = (self.bank.clone(), self.inbox.clone());
            METRICS.bank_requests.add(1);
            self.runtime.spawn_blocking(move || {
                _ = inbox.send(Message::Answers(batch.perform(&bank.client(), limit, &bank.key)));
            });
        }
    }

    fn has_room(&self) -> bool {
        self.unanswered.len() < IN_FLIGHT_MAX
            && self.unanswered.values().filter(|sent| sent.elapsed() < PROMPT).count() < PROMPT_MAX
    }

    /// When to call [`send`](Self::send) again, if no answer has come by then.
    pub fn next(&self) -> Option<Instant> {
        (self.batches.len() + self.backlog.len() > 0).then(|| Instant::now() + PROMPT / 4)
    }

    /// Hands a batch's outcomes to their shops. Those that are no answer come back, after a pause, as [`Message::Retry`].
    pub fn deliver(&mut self, turn: &mut Turn, answers: Vec<(Ticket, Outcome<Answer>)>) -> Result<(), Error> {
        self.unanswered.remove(&answers[0].0);
        let (mut is_gateway_useless, mut doubtful) = (false, Vec::new());
        for (ticket, outcome) in answers {
            // The client leaves a gateway by itself if that is silent or cut off.
            let has_moved_on =
                matches!(outcome, Outcome::Unknown(_)) || matches!(&outcome, Outcome::Cleared(it) if it.is_old());
            match turn.answer(ticket, outcome)? {
                None => _ = self.setbacks.remove(&ticket.subject),
                Some(doubt) => {
                    is_gateway_useless |= !has_moved_on;
                    self.note_failure(ticket, &doubt);
                    doubtful.push(ticket);
                }
            }
        }
        if is_gateway_useless {
            self.bank.client().try_next_gateway();
        }
        if let Some(failures) = doubtful.iter().map(|ticket| self.failures(*ticket)).min() {
            let (pause, inbox) = (self.bank.client().pause(failures), self.inbox.clone());
            self.runtime.spawn(async move {
                tokio::time::sleep(pause).await;
                _ = inbox.send(Message::Retry(doubtful));
            });
        }
        Ok(())
    }

    fn failures(&self, ticket: Ticket) -> u32 {
        self.setbacks.get(&ticket.subject).map_or(0, |(failures, _)| *failures)
    }

    fn note_failure(&mut self, ticket: Ticket, doubt: &str) {
        METRICS.bank_doubts.add(1);
        let now = Instant::now();
        if self.warned_at.is_none_or(|at| now - at > WARNING_EVERY) {
            tracing::warn!(doubt, "the bank has not answered, and will be asked again");
            self.warned_at = Some(now);
            self.setbacks.retain(|_, (_, at)| now - *at < SETBACK_LASTS);
        }
        self.setbacks.insert(ticket.subject, (self.failures(ticket).saturating_add(1), now));
    }
}
