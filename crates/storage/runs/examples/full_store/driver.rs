//! Owns an engine as a store does: one thread that never blocks on the disk, and pools that do.

use crate::gauges::Latencies;
use crate::payments;
use anyhow::ensure;
use std::ops::Range;
use std::sync::mpsc::{Receiver, Sender, channel};
use std::sync::{Arc, Mutex};
use std::time::{Duration, Instant};
use tallow_cashu::Hex;
use tallow_protocol::message::read::{Answer, Lookup, Read};
use tallow_protocol::{EpochState, Job, Pool, Position, Records, Slots};
use tallow_runs::{ColdAnswer, Done, Engine, Findings, Probe};

const TURN_PAYMENTS: usize = 128;
const READS_MAX: usize = 256;

enum Event {
    Done(Done),
    /// With the answer that it should have.
    Read(ColdAnswer, Answer),
}

type Work = Box<dyn FnOnce() -> Event + Send>;

pub struct Driver {
    pub engine: Engine,
    note: Vec<u8>,
    disk: Sender<Work>,
    background: Sender<Work>,
    events: Receiver<Event>,
    tasks: usize,
    reads: usize,
}

fn pool(threads: usize, events: &Sender<Event>) -> Sender<Work> {
    let (sender, receiver) = channel::<Work>();
    let receiver = Arc::new(Mutex::new(receiver));
    for _ in 0..threads {
        let (receiver, events) = (receiver.clone(), events.clone());
        let next = move || receiver.lock().ok()?.recv().ok();
        std::thread::spawn(move || std::iter::from_fn(next).all(|work| events.send(work()).is_ok()));
    }
    sender
}

impl Driver {
    pub fn new(engine: Engine, note: Vec<u8>) -> Self {
        let (sender, events) = channel();
        Self { engine, note, disk: pool(16, &sender), background: pool(2, &sender), events, tasks: 0, reads: 0 }
    }

    /// Looks up and then inserts both keys of each payment, at `rate` or flat out. Returns how long the turns took.
    pub fn pay(&mut self, epoch: u32, numbers: Range<u64>, rate: Option<u64>) -> anyhow::Result<Latencies> {
        let (started, mut turns, mut records) = (Instant::now(), Latencies::default(), Vec::new());
        for first in numbers.clone().step_by(TURN_PAYMENTS) {
            let both = |n| [payments::serial(epoch, n), payments::output(epoch, n)];
            let held = self.engine.held();
            records.extend(
                (first..numbers.end).take(TURN_PAYMENTS).flat_map(both).filter(|record| held.contains(&record.key)),
            );
            if let Some(rate) = rate {
                let due = Duration::from_secs_f64((first - numbers.start) as f64 / rate as f64);
                std::thread::sleep(due.saturating_sub(started.elapsed()));
            }
            while self.engine.is_backlogged() {
                self.wait()?;
            }
            let (lookups, entry) = (records.iter().map(payments::lookup).collect(), records.drain(..).collect());
            let turn = Instant::now();
            self.find_absent(lookups)?;
            // Each run is then of every age up to its store's position, so a replica that catches up is sent all of it.
            self.engine.insert_all(&Records::default(), 1, |_| {});
            self.engine.insert_all(&entry, Position::MAX, |_| {});
            if self.engine.wants_checkpoint() {
                self.engine.checkpoint(self.note.clone());
            }
            while let Ok(event) = self.events.try_recv() {
                self.handle(event)?;
            }
            self.spawn_tasks();
            turns.add(turn.elapsed());
        }
        Ok(turns)
    }

    /// Looks keys up together, as a store does with a small read.
    pub fn find_absent(&mut self, lookups: Vec<Lookup>) -> anyhow::Result<()> {
        let read = Read::new(0, Hex([0; 16]), 0, lookups);
        let mut search = self.engine.search(&read, 0..read.lookups.len(), &Slots::ALL.into());
        search.run(u64::MAX);
        let Findings { answers, cold, .. } = self.engine.finish_search(search);
        let absent = answers.iter().filter(|answer| matches!(answer, Answer::Absent)).count();
        ensure!(absent + cold.len() == answers.len(), "{answers:?} should all be absent");
        cold.into_iter().try_for_each(|(_, read)| self.check(Probe::Cold(read), Answer::Absent))
    }

    /// Starts a look-up, and checks its answer now or later.
    pub fn look_up(&mut self, lookup: Lookup, expected: Answer) -> anyhow::Result<()> {
        let probe = self.engine.lookup(&lookup);
        self.check(probe, expected)
    }

    fn check(&mut self, probe: Probe, expected: Answer) -> anyhow::Result<()> {
        match probe {
            Probe::Ready(answer) => ensure!(answer == expected, "{answer:?} should be {expected:?}"),
            Probe::Cold(read) => {
                self.reads += 1;
                _ = self.disk.send(Box::new(move || Event::Read(read.run(), expected)));
                while self.reads >= READS_MAX {
                    self.wait()?;
                }
            }
        }
        Ok(())
    }

    pub fn advance(&mut self, number: u32, state: EpochState) {
        self.engine.set_stages([(number, state)]);
    }

    pub fn await_reads(&mut self) -> anyhow::Result<()> {
        while self.reads > 0 {
            self.wait()?;
        }
        Ok(())
    }

    /// Saves everything, and waits until the engine has nothing left to do.
    pub fn settle(&mut self) -> anyhow::Result<()> {
        self.engine.checkpoint(self.note.clone());
        self.spawn_tasks();
        while self.tasks + self.reads > 0 {
            self.wait()?;
        }
        Ok(())
    }

    fn wait(&mut self) -> anyhow::Result<()> {
        self.handle(self.events.recv()?)?;
        self.spawn_tasks();
        Ok(())
    }

    fn handle(&mut self, event: Event) -> anyhow::Result<()> {
        match event {
            Event::Done(done) => {
                self.tasks -= 1;
                self.engine.finish(done)?;
            }
            Event::Read(cold, expected) => {
                self.reads -= 1;
                let answer = self.engine.finish_read(cold);
                ensure!(answer == expected, "{answer:?} should be {expected:?}");
            }
        }
        Ok(())
    }

    fn spawn_tasks(&mut self) {
        while let Some(task) = self.engine.next_task() {
            self.tasks += 1;
            let pool = if task.pool() == Pool::Background { &self.background } else { &self.disk };
            _ = pool.send(Box::new(move || Event::Done(task.run())));
        }
    }
}
