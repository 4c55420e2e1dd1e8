//! The keysets that a run has met, numbered so that a coin names its own in four bytes.

use anyhow::{Context, Result, ensure};
use parking_lot::Mutex;
use std::time::SystemTime;
use tallow_curve::Point;
use tallow_wallet::{Client, Keyset};

/// The bank's log time and this machine's clock may differ by this much.
const CLOCK_SLACK_S: u64 = 5;

/// A keyset in the forms that the hot paths need.
pub struct Known {
    pub keyset: Keyset,
    pub id_text: String,
    /// The key for each exponent that the payments use.
    pub keys: Vec<Point>,
}

impl Known {
    pub fn new(keyset: Keyset, denominations: usize) -> Result<Self> {
        ensure!(keyset.info.input_fee_ppk == 0, "the mint charges a fee for each input; use one that charges none");
        let key = |exponent| Point::parse(&keyset.keys.get(&crate::coins::amount(exponent))?.0);
        let keys = (0..)
            .take(denominations)
            .map(key)
            .collect::<Option<_>>()
            .context("the mint lacks keys for small amounts")?;
        Ok(Self { id_text: keyset.info.id.to_string(), keys, keyset })
    }

    /// Whether the bank may by now refuse its coins as expired.
    pub fn may_have_expired(&self) -> bool {
        let now = SystemTime::UNIX_EPOCH.elapsed().unwrap_or_default().as_secs();
        self.keyset.info.final_expiry.is_some_and(|expiry| expiry <= now + CLOCK_SLACK_S)
    }
}

/// Each keyset that has been the active one, in order. Every thread reads this several times for each payment, so a read
/// must write no shared memory, as taking a lock would.
pub struct Keysets {
    known: boxcar::Vec<Known>,
    adding: Mutex<()>,
}

impl Keysets {
    pub fn new(first: Known) -> Self {
        Self { known: boxcar::vec![first], adding: Mutex::default() }
    }

    pub fn active(&self) -> u32 {
        self.known.count() as u32 - 1
    }

    pub fn get(&self, index: u32) -> &Known {
        &self.known[index as usize]
    }

    /// Follows a rotation. A gateway that lags and lists an earlier keyset changes nothing.
    pub fn refresh(&self, client: &Client) -> Result<()> {
        let unit = &self.get(0).keyset.info.unit;
        let mut listed = client.keysets().into_result()?.into_iter();
        let active = listed.find(|info| info.active && info.unit == *unit).context("no keyset is active")?;
        let id = active.id;
        let is_new = || self.known.iter().all(|(_, known)| known.keyset.info.id != id);
        if is_new() {
            let fresh = Known::new(client.keyset(active).into_result()?, self.get(0).keys.len())?;
            let _adding = self.adding.lock();
            if is_new() {
                self.known.push(fresh);
            }
        }
        Ok(())
    }
}
