//! Images of a sequencer's whole machine, with its running process, as a hypervisor takes them.
//!
//! A machine cannot be cloned. But it is a pure function of its disks and its inputs, so a second one that starts from
//! the same disks and is given the same inputs reaches the same state, down to its random numbers.

use super::process::{Conclusion, Input, JobId, Process, Runner, Spawned, Turn};
use super::tape::{Recording, Tape};
use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;
use tallow_archive::{Archive, SimBucket};
use tallow_disk::SimDisk;
use tallow_protocol::{Context, Metrics, Uptime};
use tallow_sequencer::{Config, Error, Sequencer};

/// All that it takes to bring a sequencer's process to the state that it had at some time.
#[derive(Clone)]
pub(crate) struct Image {
    config: Config,
    /// The disk and the memory folder as the process found them.
    disks: (SimDisk, SimDisk),
    /// The seed and the clocks of its context.
    start: (u64, Duration, Uptime),
    steps: Vec<Step>,
    /// What its archive's bucket answered in those steps.
    answers: Option<Recording>,
}

#[derive(Clone)]
enum Step {
    Turn(Duration, Duration, Uptime, Vec<Input>),
    Job(JobId),
}

/// A process that has been brought back from an image.
pub(super) struct Resumed {
    pub process: Box<dyn Process>,
    pub disks: (SimDisk, SimDisk),
    /// What its steady clock read at its last turn.
    pub age: Duration,
    /// The jobs that had not run, and those whose results it had not been given.
    pub waiting: BTreeMap<JobId, Spawned>,
    pub finished: Vec<JobId>,
}

/// A process that keeps its image up to date.
struct Recorder(Box<dyn Process>, Image, Option<Arc<Tape>>);

impl Image {
    /// Begins with the disks as they are now.
    pub fn new(config: Config, disk: &SimDisk, memory: &SimDisk, start: (u64, Duration, Uptime)) -> Self {
        Self { config, disks: (disk.copy(), memory.copy()), start, steps: Vec::new(), answers: None }
    }

    /// Has the process keep its archive in this bucket, if any.
    pub fn with_bucket(self, bucket: Option<SimBucket>) -> Self {
        Self { answers: bucket.map(Recording::blank), ..self }
    }

    /// Starts the process that this is to be an image of.
    pub fn record(self, disk: &SimDisk, memory: &SimDisk) -> Result<Box<dyn Process>, Error> {
        let tape = self.answers.as_ref().map(Recording::play);
        Ok(Box::new(Recorder(self.open(disk, memory, tape.clone())?, self, tape)))
    }

    fn open(&self, disk: &SimDisk, memory: &SimDisk, tape: Option<Arc<Tape>>) -> Result<Box<dyn Process>, Error> {
        let (seed, wall_clock, uptime) = self.start;
        let mut cx = Context { wall_clock, uptime, ..Context::new(seed) };
        let config = Config { archive: tape.map(|tape| Archive::new(tape, SimBucket::key())), ..self.config.clone() };
        Ok(Runner::boxed(Sequencer::open(config, disk.mount(), memory.mount(), &mut cx)?, cx))
    }

    /// The original must have met no disk fault, since the image does not hold those.
    pub(super) fn resume(&self) -> Resumed {
        let disks = (self.disks.0.copy(), self.disks.1.copy());
        let process =
            self.open(&disks.0, &disks.1, self.answers.as_ref().map(Recording::play)).expect("the original started");
        let (age, waiting, finished) = Default::default();
        let mut resumed = Resumed { process, disks, age, waiting, finished };
        for step in self.steps.iter().cloned() {
            match step {
                Step::Turn(now, wall_clock, uptime, inputs) => {
                    resumed
                        .finished
                        .retain(|job| !inputs.iter().any(|it| matches!(it, Input::Done(done) if done == job)));
                    let jobs = resumed.process.turn(now, wall_clock, uptime, inputs).jobs;
                    resumed.waiting.extend(jobs.into_iter().map(|job| (job.id, job)));
                    resumed.age = now;
                }
                Step::Job(job) => {
                    resumed.process.run_job(job);
                    resumed.waiting.remove(&job);
                    resumed.finished.push(job);
                }
            }
        }
        resumed
    }
}

impl Process for Recorder {
    fn turn(&mut self, now: Duration, wall_clock: Duration, uptime: Uptime, inputs: Vec<Input>) -> Turn {
        self.1.steps.push(Step::Turn(now, wall_clock, uptime, inputs.clone()));
        self.0.turn(now, wall_clock, uptime, inputs)
    }

    fn run_job(&mut self, job: JobId) {
        self.1.steps.push(Step::Job(job));
        self.0.run_job(job);
    }

    fn is_ready(&self) -> bool {
        self.0.is_ready()
    }

    fn report(&self, metrics: &mut Metrics) {
        self.0.report(metrics);
    }

    fn conclude(self: Box<Self>) -> Option<Conclusion> {
        None
    }

    fn image(&self) -> Option<Image> {
        Some(Image { answers: self.2.as_deref().map(Tape::recording), ..self.1.clone() })
    }
}
