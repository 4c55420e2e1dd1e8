//! What a scenario acts on: a bank, and the clients that record it.

use super::bank::Bank;
use crate::record::{Loss, Service};
use crate::recorder::{Load, Recorder, Target};
use anyhow::{Result, ensure};
use std::path::PathBuf;
use std::time::Duration;

pub const SWEEP_TIME_MAX: Duration = Duration::from_secs(120);

pub struct Stage {
    pub bank: Bank,
    pub recorder: Recorder,
    pub outage: Duration,
    target: Target,
    load: Load,
    /// Oldest first. Each accepted loss ends one and begins another.
    records: Vec<PathBuf>,
}

impl Stage {
    pub fn new(bank: Bank, target: Target, load: Load, outage: Duration) -> Result<Self> {
        let record = bank.folder.join("record.jsonl");
        let recorder = Recorder::start(&target, load, &record)?;
        Ok(Self { bank, recorder, outage, target, load, records: vec![record] })
    }

    /// Notes in the record, and in the list of faults, that a new part of the run begins.
    pub fn phase(&self, name: &str, expect: Service) {
        self.bank.note(format_args!("phase: {}", name.trim()));
        self.recorder.phase(name, expect);
    }

    /// Lets the load run for as long as a short fault lasts.
    pub fn linger(&self) {
        std::thread::sleep((self.outage / 10).max(Duration::from_millis(1500)));
    }

    /// Ends every fault, and waits until the bank is healthy and has worked for a moment.
    pub fn heal(&mut self, expect: Service) -> Result<()> {
        self.phase("  healing", expect);
        self.bank.heal()?;
        ensure!(self.recorder.can_pay(), "`tallow status` is green, but no payment clears");
        std::thread::sleep(Duration::from_secs(1));
        Ok(())
    }

    /// Ends the record with a census of what was lost, and starts new wallets on a new one.
    pub fn record_loss(&mut self, loss: Loss) -> Result<()> {
        self.target.payouts_before = self.recorder.finish_with_loss(loss, SWEEP_TIME_MAX)?;
        let record = self.bank.folder.join(format!("record-{}.jsonl", self.records.len() + 1));
        self.recorder = Recorder::start(&self.target, self.load, &record)?;
        self.records.push(record);
        self.linger();
        Ok(())
    }

    /// Makes the closing sweep, and returns the bank and its records.
    pub fn finish(self, patience: Duration) -> Result<(Bank, Vec<PathBuf>)> {
        self.recorder.finish(patience)?;
        Ok((self.bank, self.records))
    }
}
