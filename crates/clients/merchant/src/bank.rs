//! Carrying a partition's requests to its bank, again and again until each is answered.

use crate::lock;
use crate::metrics::METRICS;
use crate::partition::Message;
use crate::problem::{Code, Problem, Reply};
use std::collections::HashMap;
use std::sync::mpsc::Sender;
use std::sync::{Arc, Mutex};
use std::time::{Duration, Instant};
use tallow_cashu::Point;
use tallow_client::{ClientError, attempt_limit};
use tallow_wallet::cli::Line;
use tallow_wallet::{Answer, Batch, Client, Error, Outcome, Request, Subject, Ticket, Turn, backoff, seeded};
use tokio::runtime::Handle;
use tokio::sync::Semaphore;

/// How many HTTP requests one partition has at the bank.
const IN_FLIGHT_MAX: usize = 32;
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
    places: Arc<Semaphore>,
    /// How many batches are out, or wait for a place.
    unanswered: usize,
    backlog: Vec<Request>,
    /// How many attempts in a row have had no answer, and when the last did.
    setbacks: HashMap<Subject, (u32, Instant)>,
    warned_at: Option<Instant>,
}

impl Courier {
    pub fn new(bank: Arc<Bank>, inbox: Sender<Message>) -> Self {
        let places = Arc::new(Semaphore::new(IN_FLIGHT_MAX));
        Self {
            bank,
            inbox,
            runtime: Handle::current(),
            places,
            unanswered: 0,
            backlog: Vec::new(),
            setbacks: HashMap::new(),
            warned_at: None,
        }
    }

    /// The outcomes come back as [`Message::Answers`]. While the bank has its fill, requests gather into larger batches.
    pub fn send(&mut self, mut requests: Vec<Request>) {
        self.backlog.append(&mut requests);
        if self.unanswered >= IN_FLIGHT_MAX {
            return;
        }
        for batch in Batch::of(std::mem::take(&mut self.backlog)) {
            self.unanswered += 1;
            let failures = batch.requests().iter().map(|request| self.failures(request.ticket)).min().unwrap_or(0);
            let limit = attempt_limit(failures / FAILURES_PER_DOUBLING);
            let (bank, inbox, places) = (self.bank.clone(), self.inbox.clone(), self.places.clone());
            self.runtime.spawn(async move {
                let place = places.acquire_owned().await;
                tokio::task::spawn_blocking(move || {
                    METRICS.bank_requests.add(1);
                    _ = inbox.send(Message::Answers(batch.perform(&bank.client(), limit, &bank.key)));
                    drop(place);
                });
            });
        }
    }

    /// Hands a batch's outcomes to their shops. Those that are no answer come back, after a pause, as [`Message::Retry`].
    pub fn deliver(&mut self, turn: &mut Turn, answers: Vec<(Ticket, Outcome<Answer>)>) -> Result<(), Error> {
        self.unanswered -= 1;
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
