//! All that a signer does on other threads.

use crate::compute;
use std::io;
use std::time::Duration;
use tallow_protocol::Pool;

/// A signer's slow work.
#[derive(Debug)]
pub struct Job(Work);

#[derive(Debug)]
enum Work {
    Compute(compute::Job),
    SaveMarks(tallow_seen::Write),
}

/// The result of a [`Job`].
#[derive(Debug)]
pub struct Done(pub(crate) Finished);

#[derive(Debug)]
pub(crate) enum Finished {
    Compute(compute::Done),
    SaveMarks(io::Result<()>),
}

impl From<compute::Job> for Job {
    fn from(job: compute::Job) -> Self {
        Self(Work::Compute(job))
    }
}

impl From<tallow_seen::Write> for Job {
    fn from(write: tallow_seen::Write) -> Self {
        Self(Work::SaveMarks(write))
    }
}

impl tallow_protocol::Job for Job {
    type Done = Done;

    fn pool(&self) -> Pool {
        match &self.0 {
            Work::Compute(job) => job.pool(),
            Work::SaveMarks(_) => Pool::Disk,
        }
    }

    fn cost(&self) -> Option<Duration> {
        match &self.0 {
            Work::Compute(job) => job.cost(),
            Work::SaveMarks(_) => None,
        }
    }

    fn run(self) -> Done {
        Done(match self.0 {
            Work::Compute(job) => Finished::Compute(job.run()),
            Work::SaveMarks(write) => Finished::SaveMarks(write.run()),
        })
    }
}
