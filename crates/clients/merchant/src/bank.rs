//! Carrying a partition's requests to its bank, again and again until each is answered.

use crate::lock;
use crate::metrics::METRICS;
use crate::partition::Message;
use crate::problem::{Code, Problem, Reply};
use std::collections::{BTreeMap, HashMap, VecDeque};
use std::sync::mpsc::Sender;
use std::sync::{Arc, Mutex};
use std::time::{Duration, Instant};
use tallow_cashu::Point;
use tallow_client::{ClientError, attempt_limit};
use tallow_wallet::cli::Line;
use tallow_wallet::{Answer, Batch, Client, Error, Outcome, Request, Subject, Ticket, Turn, backoff, seeded};
use tokio::runtime::Handle;

/// How many HTTP requests one partition has at the bank.
const IN_FLIGHT_MAX: usize = 32;
/// Each takes two threads and their memory, so it has more than so many only while they take longer than this.
const PROMPT_MAX: usize = 6;
const PROMPT: Duration = Duration::from_millis(40);
/// A line may be slow and not dead, so an attempt gets twice as long after so many failures.
const FAILURES_PER_DOUBLING: u32 = 8;
/// The log tells of a bank that does not answer so often at most.
const WARNING_EVERY: Duration = Duration::from_secs(10);
/// A subject that has not failed for this long has ended, or is answered again.
const SETBACK_LASTS: Duration = Duration::from_secs(60);

/// A bank, and the gateways by which it is reached.
pub struct Bank {
    /// Signs its receipts.
    pub key: Point,
    route: Mutex<(Line, Arc<Client>)>,
}

pub fn connect(line: &Line, patience: Duration) -> Result<Client, ClientError> {
    Ok(Client::new(&line.urls, line.ca.as_deref())?.with_patience(patience))
}

impl Bank {
    pub fn new(key: Point, line: &Line) -> Result<Self, ClientError> {
        Ok(Self { key, route: Mutex::new((line.clone(), connect(line, Duration::ZERO)?.into())) })
    }

    pub fn is(&self, key: Point, line: &Line) -> bool {
        let own = &lock(&self.route).0;
        (self.key, &own.urls, &own.ca) == (key, &line.urls, &line.ca)
    }

    pub fn set_line(&self, line: &Line) -> Result<(), ClientError> {
        *lock(&self.route) = (line.clone(), connect(line, Duration::ZERO)?.into());
        Ok(())
    }

    /// It makes one attempt at each call.
    pub fn client(&self) -> Arc<Client> {
        lock(&self.route).1.clone()
    }
}

pub fn not_known_yet() -> Problem {
    Code::BankUnavailable.because("the bank has not answered yet, so send the same request again")
}

/// The answer to a question that a request has put to the bank itself, and that the bank has no cause to refuse.
pub fn heard<T>(outcome: Outcome<T>) -> Reply<T> {
    outcome.into_result().map_err(|_| not_known_yet())
}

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
            let (pause, inbox) = (backoff(failures, &mut seeded()), self.inbox.clone());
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
