//! Takes small tasks a step further on a computing thread, together with the cryptography that the step needs.
//!
//! A signer has one main thread, and every reply from a store or the leader waits for it. So the rules of small swaps and status
//! queries run where their cryptography does: the task itself goes into the job, and comes back with its next need.
//!
//! No rule is here, and the tasks are the ordinary ones. They see the bank as the signer knew it when the job was made. That is as
//! if the step had been taken at that moment and its need had then been delayed, which any need may be.

use crate::TaskId;
use crate::compact::Few;
use crate::keyring::KeyName;
use crate::link::moves_outside_money;
use crate::outcomes::Gist;
use crate::task::{self, Batch, Known, Need, Progress, Request, Task, V2Feed};
use crate::work::{Raw, Tools};
use std::cell::RefCell;
use std::collections::VecDeque;
use std::ops::Range;
use std::sync::Arc;
use std::time::Duration;
use tallow_curve::{Fault, Point};
use tallow_protocol::message::encoded::Posted;
use tallow_protocol::message::operation::{Outcome, RequestId};
use tallow_protocol::message::watch::Tag;
use tallow_protocol::{Position, Timestamp, View};

/// What a task does on a computing thread.
#[derive(Debug)]
pub(crate) enum Step {
    /// As [`Task::start`].
    Start(Posted, [u64; 2]),
    /// As [`Task::advance`].
    Advance(Box<Task>, Progress),
}

/// A step, and whose it is.
#[derive(Debug)]
pub(crate) struct Queued {
    id: TaskId,
    step: Step,
    since: Duration,
    pub weight: usize,
    items: usize,
}

/// Steps that wait for a thread. A job takes each of them whole.
#[derive(Default)]
pub(crate) struct StepQueue {
    waiting: VecDeque<Queued>,
    weight: usize,
    items: usize,
}

impl StepQueue {
    /// `items` counts the task's inputs, outputs and serials.
    pub fn push(&mut self, id: TaskId, step: Step, (weight, items): (usize, usize), now: Duration) {
        let weight = weight.max(1);
        (self.weight, self.items) = (self.weight + weight, self.items + items);
        self.waiting.push_back(Queued { id, step, since: now, weight, items });
    }

    /// The inputs, outputs and serials of all the tasks that are waiting.
    pub fn items(&self) -> usize {
        self.items
    }

    pub fn weight(&self) -> usize {
        self.weight
    }

    /// When the step that is next joined the line.
    pub fn waiting_since(&self) -> Option<Duration> {
        self.waiting.front().map(|next| next.since)
    }

    pub fn next_task(&self) -> Option<TaskId> {
        self.waiting.front().map(|next| next.id)
    }

    /// Takes steps until they weigh `limit`, dropping those of tasks that are gone.
    pub fn take(&mut self, limit: usize, is_alive: impl Fn(TaskId) -> bool) -> Vec<Queued> {
        let expected = self.waiting.len() * limit.min(self.weight) / self.weight.max(1);
        let (mut steps, mut taken) = (Vec::with_capacity(expected + 1), 0);
        while let Some(next) = self.waiting.pop_front_if(|_| taken < limit) {
            (self.weight, self.items) = (self.weight - next.weight, self.items - next.items);
            if is_alive(next.id) {
                taken += next.weight;
                steps.push(next);
            }
        }
        steps
    }
}

/// All of [`Known`] that is not in [`Tools`], in a form that can go to another thread.
#[derive(Clone, Debug)]
pub(crate) struct Snapshot {
    pub view: Arc<View>,
    pub position: Position,
    pub is_synced: bool,
    pub clock: Timestamp,
    pub now: Duration,
    pub is_v1_bank: bool,
    pub has_lost_nothing: bool,
}

impl Snapshot {
    pub fn known<'a>(&'a self, tools: &'a Tools, v2_feed: &'a RefCell<V2Feed>) -> Known<'a> {
        let Self { ref view, position, is_synced, clock, now, is_v1_bank, has_lost_nothing } = *self;
        let Tools { keyring, secrets, .. } = tools;
        Known { view, position, is_synced, clock, now, is_v1_bank, has_lost_nothing, v2_feed, keyring, secrets }
    }
}

/// What has become of a task, or of a query in a batch.
#[derive(Debug)]
#[expect(clippy::large_enum_variant, reason = "a box would cost each step an allocation")]
pub(crate) enum Stepped {
    /// The task goes on.
    Needs(Box<Task>, Need),
    /// The task has its outcome. It was freed on the computing thread, which had it in its cache.
    Ended(Encoded),
    /// A query with so many serials has left its batch with an outcome.
    Answered(RequestId, usize, Encoded),
    /// A query has left its batch, and must start again alone.
    Doubtful(Request),
    /// Every query has left the batch.
    Disbanded,
    /// The gateway's bytes were no swap.
    Malformed,
}

/// An outcome in [`Results::bytes`].
#[derive(Debug)]
pub(crate) struct Encoded(pub Gist, pub Range<usize>);

/// The results of some steps.
#[derive(Debug)]
pub(crate) struct Results {
    pub tasks: Vec<(TaskId, Stepped)>,
    pub bytes: Vec<u8>,
    /// The coins of the swaps that have ended well.
    pub spent: Vec<Tag>,
}

/// Takes each step, and meets in one batch the needs for decoding and signing that follow.
pub(crate) fn run(steps: Vec<Queued>, snapshot: &Snapshot, tools: &Tools) -> Result<Results, Fault> {
    // Only the treasury's calls use the index of the deposit feed, and they take no step here.
    let no_feed = Default::default();
    let known = &snapshot.known(tools, &no_feed);
    let mut results = Results { tasks: Vec::with_capacity(steps.len()), bytes: Vec::new(), spent: Vec::new() };
    let (mut to_decode, mut to_sign) = (Column::<Raw>::default(), Column::<(KeyName, Point)>::default());
    for Queued { id, step, .. } in steps {
        let (task, need) = match step {
            Step::Start(posted, unique) => {
                let Some(operation) = posted.decode() else {
                    results.tasks.push((id, Stepped::Malformed));
                    continue;
                };
                let (task, need) = Task::start(operation, unique, known);
                (Box::new(task), need)
            }
            Step::Advance(mut task, progress) => {
                let need = task.advance(progress, known);
                (task, need)
            }
        };
        match need {
            Need::Decode(items) => to_decode.push(id, task, items),
            Need::Sign(items) => to_sign.push(id, task, items),
            need => results.push(id, task, need),
        }
    }
    to_decode.meet(|items| Ok(tools.decode(items)), Progress::Decoded, known, &mut results)?;
    to_sign.meet(|items| tools.sign(items), Progress::Signed, known, &mut results)?;
    Ok(results)
}

impl Results {
    fn push(&mut self, id: TaskId, mut task: Box<Task>, need: Need) {
        for ((request, charge, operation), outcome) in task.batch().into_iter().flat_map(Batch::take_leavers) {
            let stepped = match outcome {
                Some(outcome) => Stepped::Answered(request, task::size(&operation), self.encode(&outcome)),
                None => Stepped::Doubtful((request, charge, operation)),
            };
            self.tasks.push((id, stepped));
        }
        let stepped = match need {
            Need::Disband => Stepped::Disbanded,
            // The main thread may have to reword a doubt, and holds back what moves money outside the bank.
            Need::Reply(outcome)
                if !matches!(outcome, Outcome::Unknown(_)) && !moves_outside_money(task.operation(), &outcome) =>
            {
                self.spent.extend(task.spent(&outcome));
                Stepped::Ended(self.encode(&outcome))
            }
            need => Stepped::Needs(task, need),
        };
        self.tasks.push((id, stepped));
    }

    fn encode(&mut self, outcome: &Outcome) -> Encoded {
        let start = self.bytes.len();
        outcome.encode(&mut self.bytes);
        Encoded(Gist::of(outcome), start..self.bytes.len())
    }
}

/// The items of several tasks in one list, and how many each task has.
struct Column<I> {
    tasks: Vec<(TaskId, Box<Task>, usize)>,
    items: Vec<I>,
}

impl<I> Default for Column<I> {
    fn default() -> Self {
        Self { tasks: Vec::new(), items: Vec::new() }
    }
}

impl<I> Column<I> {
    fn push(&mut self, id: TaskId, task: Box<Task>, items: Few<I>) {
        self.tasks.push((id, task, items.len()));
        self.items.extend(items);
    }

    /// Computes the results, and hands each task its own.
    fn meet<O>(
        self,
        compute: impl FnOnce(&[I]) -> Result<Vec<O>, Fault>,
        progress: impl Fn(Few<O>) -> Progress,
        known: &Known,
        results: &mut Results,
    ) -> Result<(), Fault> {
        if self.tasks.is_empty() {
            return Ok(());
        }
        let mut computed = compute(&self.items)?.into_iter();
        assert_eq!(computed.len(), self.items.len(), "each item has one result");
        for (id, mut task, count) in self.tasks {
            let need = task.advance(progress(computed.by_ref().take(count).collect()), known);
            results.push(id, task, need);
        }
        Ok(())
    }
}

#[cfg(test)]
impl Snapshot {
    pub fn fixture() -> Self {
        let (view, now) = (Arc::new(tallow_protocol::fixture::view(1)), Duration::ZERO);
        Self { view, position: 0, is_synced: true, clock: 0, now, is_v1_bank: false, has_lost_nothing: true }
    }
}
