//! What a deal works with, and how it makes outputs.

use super::Prospect;
use crate::counters::Purpose;
use crate::purse::{Purse, fewest_coins};
use crate::seed::Random;
use crate::{Error, Output, Seed};
use tallow_cashu::Hex;
use tallow_cashu::lock::Condition;
use tallow_client::Source;

pub struct Means<'a> {
    pub purse: &'a mut Purse,
    pub seed: &'a Seed,
    pub random: &'a mut Random,
    /// The bank's time, if the bank has given it this instant. Only such a reading may date a lock.
    pub fresh_time: Option<u64>,
    /// The bank's time when it was last asked, with what that has yet to catch up.
    pub time: u64,
    /// Whether a swap is in flight that can end now, and so free counters or bring more within reach.
    pub is_swapping: bool,
    /// Whether a scan is under way, so that no counter is known to be unused.
    pub is_scanning: bool,
    /// Whether that scan is the first since version 0.1.0 may have used the seed, so that payees may know any counter.
    pub is_checking_leaks: bool,
    /// Whether a refresh holds coins that will come back.
    pub is_refreshing: bool,
    /// Whether the purse may lack the newest keysets.
    pub is_listing_old: bool,
    /// Whether the deal is a payment that a lost copy of the wallet may have made.
    pub may_be_paid: bool,
    /// About the invoice, if the deal is a sale.
    pub prospect: Prospect,
}

impl Means<'_> {
    /// New plain outputs of the active keyset. They are random if no counters are within reach.
    pub fn outputs(&mut self, amounts: &[u64], purpose: Purpose) -> Result<Vec<Output>, Error> {
        self.on_counters(amounts, purpose)?.map_or_else(|| self.random_outputs(amounts, None), Ok)
    }

    /// The same, or `None` in place of random ones.
    pub fn on_counters(&mut self, amounts: &[u64], purpose: Purpose) -> Result<Option<Vec<Output>>, Error> {
        let id = self.purse.active()?.info.id;
        // The bank refuses a counter that a lost copy has used, but not one that a past payee knows.
        let is_safe = !self.is_scanning || purpose == Purpose::SaleBesideScan && !self.is_checking_leaks;
        let counters = if is_safe { self.purse.counters(id).take(amounts.len(), purpose) } else { None };
        Ok(counters.map(|counters| self.seed.outputs(id, counters.zip(amounts.iter().copied()))))
    }

    /// The fewest new plain outputs worth `amount`.
    pub fn split(&mut self, amount: u64, purpose: Purpose) -> Result<Vec<Output>, Error> {
        self.outputs(&fewest_coins(amount), purpose)
    }

    /// New outputs that no counter stands for. Locked ones must be such: their payee sees their nonce and blinding
    /// factor, and a restore cannot find them, so it would use their counters again.
    pub fn random_outputs(&mut self, amounts: &[u64], lock: Option<&Condition>) -> Result<Vec<Output>, Error> {
        let id = self.purse.active()?.info.id;
        let output = |&amount| {
            let nonce = self.random.draw();
            let secret = lock.map_or_else(|| Ok(Hex(nonce).to_string()), |lock| lock.to_secret(&nonce))?;
            Ok(Output::new(id, amount, secret, self.random.draw()).with_source(Source::Random))
        };
        amounts.iter().map(output).collect()
    }
}
