//! A bucket whose answers are recorded, so that an [image](super::Image) of its user can be brought back.

use bytes::Bytes;
use std::any::Any;
use std::collections::VecDeque;
use std::io;
use std::sync::{Arc, Mutex};
use std::time::Duration;
use tallow_archive::{Bucket, SimBucket};

type Answer = Arc<dyn Any + Send + Sync>;

/// It gives the answers that it was made with, and then asks the bucket.
#[derive(Debug)]
pub(super) struct Tape {
    bucket: SimBucket,
    /// The answers that are still to be repeated, and all that it has given.
    answers: Mutex<(VecDeque<Answer>, Vec<Answer>)>,
}

/// A tape as of some moment.
#[derive(Clone)]
pub(super) struct Recording {
    bucket: SimBucket,
    answers: Vec<Answer>,
}

impl Recording {
    pub fn blank(bucket: SimBucket) -> Self {
        Self { bucket, answers: Vec::new() }
    }

    pub fn play(&self) -> Arc<Tape> {
        Arc::new(Tape { bucket: self.bucket.clone(), answers: Mutex::new((self.answers.clone().into(), Vec::new())) })
    }
}

impl Tape {
    pub fn recording(&self) -> Recording {
        Recording { bucket: self.bucket.clone(), answers: self.answers.lock().expect("one thread uses it").1.clone() }
    }

    fn ask<T: Clone + Send + Sync + 'static>(&self, call: impl FnOnce(&SimBucket) -> io::Result<T>) -> io::Result<T> {
        let (to_repeat, given) = &mut *self.answers.lock().expect("one thread uses it");
        let answer =
            to_repeat.pop_front().unwrap_or_else(|| Arc::new(call(&self.bucket).map_err(|error| error.kind())));
        let answer = given.push_mut(answer).downcast_ref::<Result<T, io::ErrorKind>>();
        Ok(answer.expect("a process that is brought back makes the same calls").clone()?)
    }
}

impl Bucket for Tape {
    fn url(&self) -> &str {
        self.bucket.url()
    }

    fn create(&self, name: &str, bytes: Bytes) -> io::Result<bool> {
        self.ask(|bucket| bucket.create(name, bytes))
    }

    fn read(&self, names: &[String]) -> io::Result<Vec<Option<Bytes>>> {
        self.ask(|bucket| bucket.read(names))
    }

    fn read_start(&self, name: &str, length: usize) -> io::Result<Option<Bytes>> {
        self.ask(|bucket| bucket.read_start(name, length))
    }

    fn list(&self, folder: &str) -> io::Result<Vec<String>> {
        self.ask(|bucket| bucket.list(folder))
    }

    fn remove(&self, name: &str) -> io::Result<()> {
        self.ask(|bucket| bucket.remove(name))
    }

    fn time(&self) -> io::Result<Option<Duration>> {
        self.ask(Bucket::time)
    }

    fn latency(&self) -> Option<Duration> {
        self.bucket.latency()
    }
}
