//! The model's traffic, and an engine that takes it. Epochs last a week: 13 can be spent, 4 more are expired, the rest archived.

use anyhow::{Result, ensure};
use rustix::time::{ClockId, clock_gettime};
use std::collections::VecDeque;
use tallow_cashu::{Denomination, Hex, SpendId};
use tallow_protocol::message::read::{Answer, Lookup, Scope};
use tallow_protocol::{Command, EpochNumber, Job, Key, Kind, Metrics, Record, Schedule, View, fixture, sale_epoch};
use tallow_runs::{Engine, Probe};
use twox_hash::XxHash3_128;

const DAY: u64 = 24 * 3600;
const WEEK: u64 = 7 * DAY;
const TAG_BYTES: usize = 4;
const SAMPLES: u64 = 20_000;

#[derive(clap::Args, Clone, Copy, Debug)]
pub struct Traffic {
    /// Coins spent in a week
    #[arg(long, default_value_t = 100_000)]
    pub coins: u64,
    /// How many slots they fall in. At four billion coins a day, a slot gets 427,246 a week
    #[arg(long, default_value_t = 1 << 16)]
    slots: u32,
    /// Names of sales for each coin spent
    #[arg(long, default_value_t = 0.0)]
    sales: f64,
    /// The names expire after a day
    #[arg(long)]
    expiring: bool,
    /// The share of spent coins that are of the active keyset. The others' ages fall off by 0.6 a week
    #[arg(long, default_value_t = 0.5)]
    fresh: f64,
    /// The bytes of each serial's witness. One signature takes 67
    #[arg(long, default_value_t = 0)]
    witness: usize,
}

pub struct Store {
    pub engine: Engine,
    pub view: View,
    pub traffic: Traffic,
    spent: u64,
    /// The main thread's seconds for each finished task, with the tasks that it then hands out, look-ups and a snapshot.
    pub pauses: Vec<f64>,
}

pub fn cpu_seconds() -> f64 {
    let time = clock_gettime(ClockId::ThreadCPUTime);
    time.tv_sec as f64 + time.tv_nsec as f64 / 1e9
}

pub fn on_epoch_table(record: Record) -> Lookup {
    Lookup { key: record.key, scope: Scope::EpochTable(record.epoch_table()) }
}

pub fn anywhere(record: Record) -> Lookup {
    Lookup { key: record.key, scope: Scope::AllSerials }
}

impl Store {
    pub fn new(engine: Engine, traffic: Traffic) -> Self {
        let View { charter, mut terms, epochs, treasury_keys, members, placement, time, .. } = fixture::view(1);
        terms.schedule = Schedule { active: WEEK, spendable: 12 * WEEK, retry_window: 30 * DAY };
        let mut view = View::genesis(charter, terms, epochs[0].seed, treasury_keys[0], members, placement, time);
        view.apply(1, &Command::Time(time + WEEK - 1));
        Self { engine, view, traffic, spent: 0, pauses: Vec::new() }
    }

    pub fn week(&self) -> EpochNumber {
        self.view.active_epoch().number
    }

    pub fn begin_next_week(&mut self) {
        self.view.apply(1, &Command::Time(self.view.time + WEEK));
        self.engine.set_stages(self.view.stages(|_| true));
    }

    pub fn record(&self, kind: Kind, epoch: EpochNumber, n: u64) -> Record {
        let hash = XxHash3_128::oneshot(&(u128::from(n) << 64 | kind as u128).to_le_bytes()).to_le_bytes();
        let (mut spend, mut key) = ([0; 32], Key([0; Key::BYTES]));
        spend.copy_from_slice([hash, XxHash3_128::oneshot(&hash).to_le_bytes()].as_flattened());
        key.0.copy_from_slice(&spend[..Key::BYTES]);
        let slot = (u32::from(key.slot()) % self.traffic.slots) as u16;
        key.0[..2].copy_from_slice(&slot.to_be_bytes());
        let denomination = Denomination::from_exponent(n as u8 % 16).expect("it is small");
        Record {
            epoch,
            key,
            kind,
            denomination,
            spend: (kind == Kind::Coin).then_some(SpendId(Hex(spend))),
            witness: (kind == Kind::Output).then(|| spend[Key::BYTES..][..TAG_BYTES].into()),
        }
    }

    /// The `n`th coin, if it is spent this week.
    fn coin(&self, n: u64) -> Record {
        let (chance, fresh) =
            (f64::from(XxHash3_128::oneshot(&n.to_le_bytes()) as u32) / 2f64.powi(32), self.traffic.fresh);
        let age = if chance < fresh { 0 } else { 1 + ((1.0 - chance) / (1.0 - fresh)).log(0.6) as u32 };
        self.record(Kind::Coin, self.week() - age.min(12).min(self.week() - 1), n)
    }

    pub fn unspent(&self, n: u64) -> Record {
        self.coin(u64::MAX - n)
    }

    pub fn lately_spent(&self, n: u64) -> Record {
        self.coin(self.spent - 1 - n % (self.traffic.coins / 2))
    }

    pub fn pay(&mut self, coins: u64) -> Result<()> {
        let Traffic { sales, expiring, witness, .. } = self.traffic;
        let sale_epoch = sale_epoch(expiring.then_some(self.view.time + DAY), self.view.time);
        for n in self.spent..self.spent + coins {
            self.engine.insert(Record { witness: (witness > 0).then(|| vec![1; witness].into()), ..self.coin(n) });
            self.engine.insert(self.record(Kind::Output, self.week(), n));
            for sale in (n as f64 * sales) as u64..((n + 1) as f64 * sales) as u64 {
                self.engine.insert(Record {
                    denomination: fixture::write(Kind::Output, 0, 0, 1).denomination,
                    ..self.record(Kind::Output, sale_epoch, sale)
                });
            }
        }
        self.spent += coins;
        self.settle()
    }

    /// Makes a checkpoint, and runs tasks until there are none.
    pub fn settle(&mut self) -> Result<()> {
        self.engine.checkpoint(Vec::new());
        let mut tasks = VecDeque::from_iter(std::iter::from_fn(|| self.engine.next_task()));
        while let Some(task) = tasks.pop_front() {
            let (done, started) = (task.run(), cpu_seconds());
            self.engine.finish(done)?;
            tasks.extend(std::iter::from_fn(|| self.engine.next_task()));
            // The first look-ups after a change arrange the runs again.
            for lookup in [on_epoch_table, anywhere].map(|scope| scope(self.unspent(0))) {
                self.engine.lookup(&lookup);
            }
            std::hint::black_box((self.engine.usage(), self.engine.snapshot()));
            self.pauses.push(cpu_seconds() - started);
        }
        Ok(())
    }

    pub fn metric(&self, name: &str) -> f64 {
        let mut metrics = Metrics::default();
        self.engine.report(&mut metrics);
        metrics.samples.iter().filter(|sample| sample.name == name).map(|sample| sample.value).sum()
    }

    /// The blocks read for each of some look-ups, whose answers it checks.
    pub fn reads(&mut self, is_found: bool, lookup: impl Fn(&Self, u64) -> Lookup) -> Result<f64> {
        let before = self.metric("runs_block_reads");
        for n in 0..SAMPLES {
            let answer = match self.engine.lookup(&lookup(self, n)) {
                Probe::Ready(answer) => answer,
                Probe::Cold(read) => self.engine.finish_read(read.run()),
            };
            ensure!(if is_found { matches!(answer, Answer::Found(_)) } else { answer == Answer::Absent }, "{answer:?}");
        }
        Ok((self.metric("runs_block_reads") - before) / SAMPLES as f64)
    }
}
