//! The machine that runs one procedure.

use crate::Survey;
use crate::procedure::{Error, Procedure, Progress, Step};
use std::time::Duration;
use tallow_protocol::{Context, Event, Halt, LastSeen, Machine, Member, Metrics, NoJob, Role, View};

/// Runs a [`Procedure`], and halts when it ends.
#[derive(Debug)]
pub struct Admin<P: Procedure> {
    procedure: P,
    bank: Survey,
    patience: Duration,
    progress: Progress,
    started_at: Option<Duration>,
    advanced_at: Duration,
    round_at: Duration,
    result: Option<Result<P::Output, Error>>,
}

impl<P: Procedure> Admin<P> {
    /// How often it looks at the bank. Each look costs the leader a copy of its books, so a long procedure slows down.
    const ROUND_MIN: Duration = Duration::from_millis(50);
    const ROUND_MAX: Duration = Duration::from_millis(250);

    /// Starts a procedure. `members` need only list one sequencer that is still in the bank.
    pub fn new(procedure: P, members: Vec<Member>) -> Self {
        Self {
            procedure,
            bank: Survey::new(members),
            patience: Duration::from_secs(30),
            progress: Progress::default(),
            started_at: None,
            advanced_at: Duration::ZERO,
            round_at: Duration::ZERO,
            result: None,
        }
    }

    /// Sets how long it may stand still before it gives up. The default is 30 s.
    pub fn with_patience(self, patience: Duration) -> Self {
        Self { patience, ..self }
    }

    /// Names the role of its certificate, if that is not `Admin`. Nodes would drop what that role may not send, and
    /// raise an alarm, so it refuses such a step itself.
    pub fn with_role(mut self, role: Role) -> Self {
        self.bank.role = role;
        self
    }

    /// Has it tell the sequencers of a commit that was seen on an earlier visit. If every machine has gone back in
    /// time together, nobody else can.
    pub fn with_mark(mut self, mark: Option<LastSeen>) -> Self {
        self.bank.remember(mark);
        self
    }

    /// The mark to keep for the next visit, if the leader's latest commit supersedes the one that it was given.
    /// It comes with the view as of that commit.
    pub fn new_mark(&self) -> Option<(&LastSeen, &View)> {
        let latest = self.bank.leader().and_then(|(_, leader)| Some((leader.mark.as_ref()?, &leader.ledger.view)));
        latest.filter(|(latest, _)| self.bank.mark().is_none_or(|known| latest.supersedes(known)))
    }

    /// How far it has got.
    pub fn progress(&self) -> &Progress {
        &self.progress
    }

    /// The members as it last heard of them.
    pub fn members(&self) -> &[Member] {
        self.bank.members()
    }

    /// Whether any sequencer has answered.
    pub fn has_heard_a_sequencer(&self) -> bool {
        self.bank.books().is_some()
    }

    /// What came of it.
    pub fn finish(self) -> Result<P::Output, Error> {
        self.result.unwrap_or(Err(Error::Interrupted))
    }

    fn step(&mut self, cx: &mut Context<NoJob>) -> Option<Result<P::Output, Error>> {
        if let Some(reason) = self.bank.take_refusal() {
            return Some(Err(Error::Refused(reason)));
        }
        let step = self.procedure.step(&mut self.bank, cx);
        if let Some(needed) = cx.messages.iter().map(|(_, it)| it.least_role()).find(|role| *role > self.bank.role) {
            cx.messages.clear();
            let needed = if needed == Role::Operator { "operator/ or admin" } else { needed.name() };
            let reason = format!("{}/ is not enough for this, which takes {needed}/", self.bank.role.name());
            return Some(Err(Error::Refused(reason)));
        }
        match step {
            Ok(Step::Done(output)) => Some(Ok(output)),
            Err(error) => Some(Err(error)),
            Ok(Step::Working(progress)) if progress != self.progress => {
                (self.progress, self.advanced_at) = (progress, cx.now);
                None
            }
            Ok(Step::Working(progress)) => {
                (cx.now >= self.advanced_at + self.patience).then(|| self.procedure.give_up(&self.bank, &progress))
            }
        }
    }
}

impl<P: Procedure> Machine for Admin<P> {
    type Job = NoJob;

    fn handle(&mut self, event: Event<NoJob>, cx: &mut Context<NoJob>) {
        match event {
            Event::Message(from, message) => {
                self.procedure.answer(&message).into_iter().for_each(|answer| cx.reply(from, answer));
                self.procedure.handle(from.node, &message);
                self.bank.handle(from.node, message, cx);
            }
            Event::Unreachable(_) => {}
            Event::Done(never) => match never {},
            Event::Stop => cx.halt(Halt::Finished),
        }
    }

    fn flush(&mut self, cx: &mut Context<NoJob>) -> Duration {
        if self.result.is_none() && cx.now >= self.round_at {
            let started_at = *self.started_at.get_or_insert(cx.now);
            self.round_at = cx.now + ((cx.now - started_at) / 100).clamp(Self::ROUND_MIN, Self::ROUND_MAX);
            self.bank.begin_round(cx);
            self.result = self.step(cx);
        }
        if self.result.is_some() {
            cx.halt(Halt::Finished);
        }
        self.round_at
    }

    fn is_ready(&self) -> bool {
        self.bank.leader().is_some()
    }

    fn report(&self, _: &mut Metrics) {}
}
