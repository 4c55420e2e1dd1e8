//! Decides which cryptography runs next, and in how large a batch.
//!
//! Bulk work has threads of its own, at a lower priority. So a payment never waits for a batch of it, however slow the
//! arithmetic is, and bulk work still gets all the time that payments leave.

use crate::keyring::KeyName;
use crate::queue::{Batch, Item, Queue, SIGN_WEIGHT};
use crate::steps::{self, Queued, Snapshot, StepQueue};
use crate::task::Progress;
use crate::work::{Check, Checked, Decoded, Raw, Tools};
use crate::{Context, TaskId, batching};
use std::time::Duration;
use tallow_cashu::{Digest, Signature};
use tallow_curve::{Fault, Point, Signed};
use tallow_protocol::{Class, Pool};

/// Batches gain little from growing past this, and every payment in one waits for all of it.
const BATCH_WEIGHT_MAX: usize = 256 * SIGN_WEIGHT;
/// Signing stops gaining from a larger batch sooner than verifying does.
const SIGNING_WEIGHT_MAX: usize = 128 * SIGN_WEIGHT;
/// Smaller for bulk work, so that an honest large spend does not wait long for its turns beside a flood.
const BULK_WEIGHT_MAX: usize = 64 * SIGN_WEIGHT;
/// Work is split among idle threads only down to batches of this size.
const BATCH_WEIGHT_SPLIT: usize = 16 * SIGN_WEIGHT;
/// A wallet's usual payment stays within this at each step.
const BRIEF_WEIGHT_MAX: usize = 16 * SIGN_WEIGHT;
/// Status queries that weigh no more than this together cost the main thread less than sending them away and taking them back.
const BRIEF_QUERIES_WEIGHT_MAX: usize = 32;
/// New work goes ahead of signing a spend that began less than this long before it.
///
/// That is about the time of a read and a commit on a busy bank, which then pass while the threads sign. If signing always went
/// first, the threads would run out of it just as the new work was leaving for the stores. See `journal/waits-near-the-ceiling.md`.
const HEAD_START: Duration = Duration::from_millis(12);

/// A batch of cryptography for a computing thread.
#[derive(Debug)]
pub(crate) struct Job {
    tools: Tools,
    class: Class,
    work: Work,
}

#[derive(Debug)]
enum Work {
    Decode(Batch<Raw>),
    Check(Batch<Check>),
    Sign(Line, Batch<(KeyName, Point)>),
    Attest(Batch<Digest>),
    Steps(Vec<Queued>, Snapshot),
}

impl Work {
    fn weight(&self) -> usize {
        fn weight<I: Item>(batch: &Batch<I>) -> usize {
            batch.items.iter().map(I::weight).sum()
        }
        match self {
            Self::Decode(batch) => weight(batch),
            Self::Check(batch) => weight(batch),
            Self::Sign(_, batch) => weight(batch),
            Self::Attest(batch) => weight(batch),
            Self::Steps(steps, _) => steps.iter().map(|step| step.weight).sum(),
        }
    }
}

/// The results of a [`Job`].
#[derive(Debug)]
pub(crate) struct Done(Class, Result<Results, Fault>);

#[derive(Debug)]
enum Results {
    Decoded(Batch<Option<Decoded>>),
    Checked(Batch<Checked>),
    Signed(Line, Batch<Signed>),
    Attested(Batch<Signature>),
    Stepped(steps::Results),
}

impl tallow_protocol::Job for Job {
    type Done = Done;

    fn pool(&self) -> Pool {
        if self.class == Class::Payment { Pool::Compute } else { Pool::Background }
    }

    /// A unit of weight is about a microsecond.
    fn cost(&self) -> Option<Duration> {
        Some(Duration::from_micros(self.work.weight() as u64))
    }

    fn run(self) -> Done {
        fn each<I, O>(batch: Batch<I>, work: impl FnOnce(&[I]) -> Vec<O>) -> Batch<O> {
            let results = work(&batch.items);
            batch.with(results)
        }
        let Self { tools, class, work } = self;
        Done(
            class,
            match work {
                Work::Decode(batch) => Ok(Results::Decoded(each(batch, |items| tools.decode(items)))),
                Work::Check(batch) => Ok(Results::Checked(each(batch, |items| tools.check(items)))),
                Work::Attest(batch) => Ok(Results::Attested(each(batch, |items| tools.attest(items)))),
                Work::Steps(steps, snapshot) => steps::run(steps, &snapshot, &tools).map(Results::Stepped),
                Work::Sign(line, batch) => {
                    tools.sign(&batch.items).map(|signed| Results::Signed(line, batch.with(signed)))
                }
            },
        )
    }
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
enum Line {
    FirstSteps,
    LastSteps,
    Queries,
    Decode,
    Check,
    Sign,
    Restore,
    Attest,
}

/// All that waits for a computing thread.
#[derive(Default)]
pub(crate) struct Compute {
    classes: [Lines; Class::ALL.len()],
    /// The inputs and outputs of the payments under way. Queries do not count, so a flood of them delays no payment.
    pub payment_items: usize,
}

/// The waiting lines of one class. They are served oldest first, and a spend to sign is as old as its request, less [`HEAD_START`].
#[derive(Default)]
pub(crate) struct Lines {
    /// Small tasks, which go to a thread whole: new swaps, committed ones, and status queries.
    pub first_steps: StepQueue,
    pub last_steps: StepQueue,
    pub queries: StepQueue,
    pub decode: Queue<Raw, Option<Decoded>>,
    pub check: Queue<Check, Checked>,
    pub sign: Queue<(KeyName, Point), Signed>,
    pub restore: Queue<(KeyName, Point), Signed>,
    pub attest: Queue<Digest, Signature>,
    /// The jobs that have been taken from these lines, and have not finished.
    running: usize,
}

impl Compute {
    pub fn lines(&mut self, class: Class) -> &mut Lines {
        &mut self.classes[class as usize]
    }

    /// Starts jobs until the threads are busy or nothing is ready. Returns when it next needs a turn.
    ///
    /// `began_at` gives `None` for a task that is gone.
    pub fn flush(
        &mut self,
        threads: usize,
        tools: (&Tools, &Snapshot),
        began_at: impl Fn(TaskId) -> Option<Duration>,
        cx: &mut Context,
    ) -> Duration {
        for (class, weight_max) in Class::ALL.into_iter().zip([BATCH_WEIGHT_MAX, BULK_WEIGHT_MAX]) {
            while let Some((line, weight)) = self.next_line(class, cx.now, &began_at) {
                let is_signing = matches!(line, Line::Sign | Line::LastSteps);
                let weight_max = if is_signing { weight_max.min(SIGNING_WEIGHT_MAX) } else { weight_max };
                let running = self.lines(class).running;
                let idle = threads.saturating_sub(running);
                // A full batch may queue behind a running job, so that its thread need not wait for our next turn.
                if idle == 0 && (weight < weight_max || running >= 2 * threads) {
                    break;
                }
                // Equal parts: one for each idle thread, or for a batch as few as can be.
                let parts = if batching::size(self.payment_items) > 0 { weight.div_ceil(weight_max) } else { idle };
                let limit = weight.div_ceil(parts.max(1)).next_multiple_of(BATCH_WEIGHT_SPLIT);
                let limit = limit.clamp(BATCH_WEIGHT_SPLIT, weight_max);
                let job = self.take((class, line), limit, tools, cx.now, |id| began_at(id).is_some());
                cx.spawn(job.into());
            }
        }
        let sets_off = self.lines(Class::Payment).first_steps.waiting_since().map(|since| since + batching::WAIT);
        sets_off.filter(|&at| at > cx.now).unwrap_or(Duration::MAX)
    }

    /// A job that is too short to be worth waking a thread for. The caller runs it.
    ///
    /// A request that `is_alone` has nobody to share a batch with or to hold up, and is spared every change of thread.
    pub fn take_brief(
        &mut self,
        is_alone: bool,
        tools: (&Tools, &Snapshot),
        now: Duration,
        is_alive: impl Fn(TaskId) -> bool,
    ) -> Option<Job> {
        if (1..=BRIEF_QUERIES_WEIGHT_MAX).contains(&self.lines(Class::Payment).queries.weight()) {
            return Some(self.take((Class::Payment, Line::Queries), BRIEF_QUERIES_WEIGHT_MAX, tools, now, is_alive));
        }
        if !is_alone {
            return None;
        }
        let next = Class::ALL.into_iter().find_map(|class| Some((class, self.next_line(class, now, |_| None)?)));
        let (class, (line, weight)) = next.filter(|&(_, (_, weight))| weight <= BRIEF_WEIGHT_MAX)?;
        Some(self.take((class, line), weight.max(1), tools, now, is_alive))
    }

    fn take(
        &mut self,
        (class, line): (Class, Line),
        limit: usize,
        (tools, snapshot): (&Tools, &Snapshot),
        now: Duration,
        is_alive: impl Fn(TaskId) -> bool,
    ) -> Job {
        let lines = self.lines(class);
        let work = match line {
            Line::FirstSteps => Work::Steps(lines.first_steps.take(limit, is_alive), snapshot.clone()),
            Line::Queries => Work::Steps(lines.queries.take(limit, is_alive), snapshot.clone()),
            Line::LastSteps => Work::Steps(lines.last_steps.take(limit, is_alive), snapshot.clone()),
            Line::Decode => Work::Decode(lines.decode.take(limit, now, is_alive)),
            Line::Check => Work::Check(lines.check.take(limit, now, is_alive)),
            Line::Sign => Work::Sign(line, lines.sign.take(limit, now, is_alive)),
            Line::Restore => Work::Sign(line, lines.restore.take(limit, now, is_alive)),
            Line::Attest => Work::Attest(lines.attest.take(limit, now, is_alive)),
        };
        lines.running += 1;
        Job { tools: tools.clone(), class, work }
    }

    /// Takes in a job's results, and notes each task that now has all of its own. Returns the results of steps.
    pub fn finish(
        &mut self,
        Done(class, results): Done,
        is_alive: impl Fn(TaskId) -> bool,
        ready: &mut Vec<(TaskId, Progress)>,
    ) -> Result<Option<steps::Results>, Fault> {
        let lines = self.lines(class);
        lines.running -= 1;
        match results? {
            Results::Stepped(results) => return Ok(Some(results)),
            Results::Decoded(batch) => {
                lines.decode.put(batch, is_alive, |id, all| ready.push((id, Progress::Decoded(all))))
            }
            Results::Checked(batch) => {
                lines.check.put(batch, is_alive, |id, all| ready.push((id, Progress::Checked(all))))
            }
            Results::Attested(batch) => {
                lines.attest.put(batch, is_alive, |id, all| ready.push((id, Progress::Attested(all))));
            }
            Results::Signed(line, batch) => {
                let queue = if line == Line::Sign { &mut lines.sign } else { &mut lines.restore };
                queue.put(batch, is_alive, |id, all| ready.push((id, Progress::Signed(all))));
            }
        }
        Ok(None)
    }

    /// How long the oldest computation of a class has waited for a thread.
    pub fn delay(&self, class: Class, now: Duration) -> Duration {
        now - self.ready(class, now).map(|(_, since, _)| since).min().unwrap_or(now)
    }

    /// The lines of a class that wait for a thread and not for a batch, each with when it began to and its weight.
    fn ready(&self, class: Class, now: Duration) -> impl Iterator<Item = (Line, Duration, usize)> {
        let lines = &self.classes[class as usize];
        let size = if class == Class::Payment { batching::size(self.payment_items) } else { 0 };
        lines.waiting().filter_map(move |(line, since, weight)| {
            let sets_off = if size > 0 && line == Line::FirstSteps { since + batching::WAIT } else { since };
            (now >= sets_off || lines.first_steps.items() >= size).then_some((line, sets_off.min(now), weight))
        })
    }

    fn next_line(
        &self,
        class: Class,
        now: Duration,
        began_at: impl Fn(TaskId) -> Option<Duration>,
    ) -> Option<(Line, usize)> {
        let lines = &self.classes[class as usize];
        let signing_due = |task: Option<TaskId>| task.and_then(&began_at).map(|at| at + HEAD_START);
        let due = |line, since| match line {
            Line::LastSteps => signing_due(lines.last_steps.next_task()),
            Line::Sign => signing_due(lines.sign.next_task()),
            _ => Some(since),
        };
        let next = self.ready(class, now).min_by_key(|&(line, since, _)| due(line, since));
        next.map(|(line, _, weight)| (line, weight))
    }
}

impl Lines {
    /// Each line that is not empty, with the age of its first task and its weight.
    fn waiting(&self) -> impl Iterator<Item = (Line, Duration, usize)> {
        fn state<I: Item, O>(line: Line, queue: &Queue<I, O>) -> Option<(Line, Duration, usize)> {
            Some((line, queue.waiting_since()?, queue.weight()))
        }
        let steps = |line, queue: &StepQueue| Some((line, queue.waiting_since()?, queue.weight()));
        let lines = [
            steps(Line::LastSteps, &self.last_steps),
            state(Line::Sign, &self.sign),
            state(Line::Check, &self.check),
            steps(Line::FirstSteps, &self.first_steps),
            steps(Line::Queries, &self.queries),
            state(Line::Decode, &self.decode),
            state(Line::Restore, &self.restore),
            state(Line::Attest, &self.attest),
        ];
        lines.into_iter().flatten()
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::Secrets;
    use std::sync::Arc;
    use tallow_curve::Backend;
    use tallow_protocol::Job as _;

    #[test]
    fn a_payment_starts_at_once_however_much_bulk_work_is_running() {
        let secrets = Arc::new(Secrets::new([1; 32], [2; 32], Vec::new()));
        let tools = Tools { backend: Backend::library(), secrets, keyring: Arc::default() };
        let (mut compute, mut cx) = (Compute::default(), Context::new(1));
        for (class, items, pools) in
            [(Class::Bulk, 1000, &[Pool::Background; 2][..]), (Class::Payment, 1, &[Pool::Compute])]
        {
            compute.lines(class).attest.push(1, vec![tallow_cashu::Hex([0; 32]); items].into(), cx.now);
            compute.flush(1, (&tools, &Snapshot::fixture()), |_| Some(Duration::ZERO), &mut cx);
            assert_eq!(cx.jobs.drain(..).map(|job| job.pool()).collect::<Vec<_>>(), pools);
        }
    }

    #[test]
    fn new_work_passes_a_committed_spend_only_if_that_began_shortly_before_it() {
        let first_after = |gap: Duration| {
            let (mut compute, point) = (Compute::default(), Backend::library().hash_to_curve(&[b"a"])[0]);
            let name = KeyName { epoch: 1, denomination: tallow_cashu::Denomination::of(1).unwrap() };
            let lines = compute.lines(Class::Payment);
            let raw = Raw::Point(tallow_protocol::Table::Outputs, tallow_cashu::Hex(point.to_bytes()));
            lines.decode.push(2, smallvec::smallvec![raw], gap);
            lines.sign.push(1, smallvec::smallvec![(name, point)], 3 * HEAD_START);
            compute.next_line(Class::Payment, 3 * HEAD_START, |_| Some(Duration::ZERO)).unwrap().0
        };
        assert_eq!([HEAD_START / 2, 2 * HEAD_START].map(first_after), [Line::Decode, Line::Sign]);
    }
}
