//! The work that a sequencer hands to other threads.

use crate::Error;
use crate::archive_clock;
use crate::leader::Table;
use crate::log::{Load, Loaded, Tail, Tidied, Tidy, Write};
use crate::shipper;
use std::time::Duration;
use tallow_archive::Archive;
use tallow_protocol::Pool;

/// Some slow work. At most one write, one tidying and a few loads are under way at once.
#[derive(Debug)]
pub struct Job(pub(crate) Work);

/// The result of a [`Job`].
#[derive(Debug)]
pub struct Done(pub(crate) Finished);

#[derive(Debug)]
pub(crate) enum Work {
    Write(Box<Write>),
    Load(Load),
    Tidy(Tidy),
    Archive(Box<shipper::Task>),
    /// Asks the archive's server for the time.
    Time(Archive),
    /// Prepares a table of recent writes of this many bytes.
    Table(usize),
}

#[derive(Debug)]
pub(crate) enum Finished {
    Write(Result<Tail, Error>),
    Load(Loaded),
    Tidy(Tidied),
    Archive(shipper::Done),
    Time(archive_clock::Answer),
    Table(Table),
}

impl tallow_protocol::Job for Job {
    type Done = Done;

    fn pool(&self) -> Pool {
        match self.0 {
            Work::Write(_) => Pool::Disk,
            Work::Archive(_) | Work::Time(_) => Pool::Remote,
            Work::Load(_) | Work::Tidy(_) | Work::Table(_) => Pool::Background,
        }
    }

    fn cost(&self) -> Option<Duration> {
        match &self.0 {
            Work::Archive(task) => task.archive.latency(),
            Work::Time(archive) => archive.latency(),
            _ => None,
        }
    }

    fn run(self) -> Done {
        Done(match self.0 {
            Work::Write(write) => Finished::Write(write.run()),
            Work::Load(load) => Finished::Load(load.run()),
            Work::Tidy(tidy) => Finished::Tidy(tidy.run()),
            Work::Archive(task) => Finished::Archive(task.run()),
            Work::Time(archive) => Finished::Time(archive.time()),
            Work::Table(bytes) => Finished::Table(Table::resident(bytes)),
        })
    }
}
