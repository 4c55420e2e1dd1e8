//! A command's one deadline: how long it goes on asking, and how long each attempt may take.

use super::{Request, Subject};
use crate::{Call, backoff, seeded};
use std::collections::HashMap;
use std::hash::{BuildHasher, RandomState};
use std::mem::{Discriminant, discriminant};
use std::time::Duration;
use tallow_client::{Link, attempt_limit};
use web_time::Instant;

/// Every attempt gets this long, however little patience is left.
const ATTEMPT_MIN: Duration = Duration::from_secs(2);
/// An order may have cause to ask the same again, as before and after a refusal. Beyond this it is going round in a circle.
const REPEATS_MAX: u32 = 4;

/// A subject's requests of one kind share their failures, since a question may be changed after each.
type Kind = (Subject, Discriminant<Call>);

#[derive(Clone, Copy, Debug, Default)]
struct Setbacks {
    failures: u32,
    timeouts: u32,
    /// When the first of them came.
    since: Option<Instant>,
}

pub struct Attempt {
    began: Instant,
    pub limit: Duration,
}

/// It runs from the last progress: a step of a scan, or the first answer to any other question of an order's.
#[derive(Debug)]
pub struct Patience {
    pub length: Duration,
    progress_at: Instant,
    /// Since each kind's last answer.
    setbacks: HashMap<Kind, Setbacks>,
    /// How often each question has been answered, by its hash.
    answers: HashMap<u64, u32>,
    hasher: RandomState,
    was_last_silent: bool,
}

impl Patience {
    pub fn new(length: Duration) -> Self {
        let (setbacks, answers, hasher) = Default::default();
        Self { length, progress_at: Instant::now(), setbacks, answers, hasher, was_last_silent: false }
    }

    pub fn renew(&mut self) {
        *self = Self::new(self.length);
    }

    pub fn is_over(&self) -> bool {
        self.left().is_zero()
    }

    fn left(&self) -> Duration {
        self.length.saturating_sub(self.progress_at.elapsed())
    }

    pub fn failures(&self, request: &Request) -> u32 {
        self.setbacks.get(&kind(request)).map_or(0, |it| it.failures)
    }

    /// Whether a request may be sent. Each gets one try, and the progress of others keeps none going for longer.
    pub fn allows(&self, request: &Request) -> bool {
        let since = self.setbacks.get(&kind(request)).and_then(|it| it.since);
        since.is_none_or(|since| since.elapsed() < self.length && !self.is_over())
    }

    /// How long to sleep before a turn is repeated.
    pub fn pause(&self) -> Duration {
        backoff(4, &mut seeded()).min(self.left())
    }

    /// Whether the last attempt took all the time that it had.
    pub fn was_last_silent(&self) -> bool {
        self.was_last_silent
    }

    /// Whether the same is true of any request that is still unanswered. Each further try would then cost as much.
    pub fn has_met_silence(&self) -> bool {
        self.setbacks.values().any(|it| it.timeouts > 0)
    }

    fn limit(&self, timeouts: u32) -> Duration {
        attempt_limit(timeouts).min(self.left()).max(ATTEMPT_MIN)
    }

    /// Sleeps first, for as long as the link says, if the request has failed before.
    pub async fn begin(&self, request: &Request, link: &impl Link) -> Attempt {
        let Setbacks { failures, timeouts, .. } = self.setbacks.get(&kind(request)).copied().unwrap_or_default();
        if failures > 0 {
            link.sleep(link.pause(failures).min(self.left())).await;
        }
        Attempt { began: Instant::now(), limit: self.limit(timeouts) }
    }

    /// Returns whether the attempt timed out.
    pub fn note_failure(&mut self, request: &Request, attempt: &Attempt) -> bool {
        self.was_last_silent = attempt.began.elapsed() >= attempt.limit;
        self.set_back(request, self.was_last_silent);
        self.was_last_silent
    }

    fn set_back(&mut self, request: &Request, is_timeout: bool) {
        let setbacks = self.setbacks.entry(kind(request)).or_default();
        setbacks.failures += 1;
        setbacks.timeouts += u32::from(is_timeout);
        setbacks.since.get_or_insert_with(Instant::now);
    }

    /// Returns `false` if the question has been answered so often that this counts as a failure. That is never so of
    /// the keysets and the time while the wallet is not `informed`, since every turn asks for them.
    pub fn note_answer(
        &mut self,
        request @ Request { ticket, call, .. }: &Request,
        informed: bool,
        is_scans_step: bool,
    ) -> bool {
        // A swap that goes round in a circle may have new outputs each time.
        let body = match call {
            Call::Swap(swap) => Some(swap.inputs.iter().flat_map(|input| input.secret.bytes()).collect()),
            _ => call.body(),
        };
        let is_routine = ticket.subject.is_of_bank() && !informed;
        let count =
            self.answers.entry(self.hasher.hash_one((ticket.subject, is_routine, call.path(), body))).or_default();
        *count += 1;
        let is_progress = *count == 1 && !ticket.subject.is_of_bank() || is_scans_step;
        let is_circle = *count > REPEATS_MAX && !is_progress && !is_routine;
        if is_progress {
            self.progress_at = Instant::now();
        }
        if is_circle {
            self.set_back(request, false);
        } else {
            self.setbacks.remove(&kind(request));
        }
        self.was_last_silent = false;
        !is_circle
    }
}

fn kind(Request { ticket, call, .. }: &Request) -> Kind {
    // New keysets may keep opening, so all walks share one patience.
    (if ticket.subject.is_of_scan() { Subject::Scan } else { ticket.subject }, discriminant(call))
}
