//! Money in and out: the wallets' side, and the core system's.

use super::Shared;
use super::client::Client;
use super::deal::{CANCEL, DEPOSIT, Deal, MELT, random_text, split};
use super::wallet::Wallet;
use crate::crypto::{Point, Schnorr, random_key, sha256, sign};
use crate::record::SECOND;
use serde::Deserialize;
use serde_json::{Value, json};
use std::sync::OnceLock;
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};

#[derive(Deserialize)]
struct Quote {
    quote: String,
    request: String,
}

impl Shared {
    fn order(&self, tag: &str, fields: &[&[u8]]) -> Schnorr {
        sign(&self.treasury, sha256(&[tag.as_bytes(), &self.bank.0, &fields.concat()]))
    }

    /// The report that `payment` has paid `request`.
    fn payment_of(&self, request: &str, amount: u64, payment: &str) -> Option<Deal> {
        let (hash, length) = (hash_of(request)?, (payment.len() as u32).to_le_bytes());
        let signature = self.order("Tallow_Deposit_v1", &[&amount.to_le_bytes(), &hash, &length, payment.as_bytes()]);
        let fields = json!({ "request": request, "payment": payment, "signature": signature });
        Some(Deal::new(DEPOSIT, Vec::new(), Vec::new(), fields))
    }

    fn cancellation_of(&self, request: &str, amount: u64) -> Option<Deal> {
        let (hash, expiry) = (hash_of(request)?, u64::MAX);
        let signature = self.order("Tallow_Cancel_v1", &[&amount.to_le_bytes(), &hash, &expiry.to_le_bytes()]);
        let fields = json!({ "request": request, "expiry": expiry, "signature": signature });
        Some(Deal::new(CANCEL, Vec::new(), Vec::new(), fields))
    }
}

fn hash_of(request: &str) -> Option<Vec<u8>> {
    const_hex::decode(request.rsplit('-').next()?).ok()
}

impl Wallet {
    /// A mint that comes too early, two payments that are each reported for two requests, and two mints of one request,
    /// which sometimes race its cancellation.
    pub fn deposit(&mut self) {
        let (amount, shared) = (fastrand::u64(1..64), self.client.shared.clone());
        let owner = random_key();
        let asked = json!({ "amount": amount, "unit": "sat", "pubkey": Point::of(owner.public_key()) }).to_string();
        let quotes = [(); 2].map(|()| self.client.call("/v1/mint/quote/treasury", asked.clone()).parse());
        let [Some(Quote { quote, request }), Some(other)] = quotes else { return };
        let (one, two) = (random_text(), random_text());
        let reports = [(&request, &one), (&request, &two), (&other.request, &one), (&other.request, &two)];
        let reports = reports.map(|(request, payment)| shared.payment_of(request, amount, payment));
        let [Some(first), Some(second), Some(reused), Some(late)] = reports else { return };
        let mint = || Deal::mint(&quote, owner, self.blanks(amount, 1));
        let [first, second, mint, rival] = [first, second, mint(), mint()].map(|deal| shared.enter(deal));
        self.client.send(&mint);
        if shared.has_deposit_feed {
            self.race([first, second, shared.enter(reused)]);
            self.client.send(&shared.enter(late));
        } else {
            self.race([first, second]);
        }
        Self::ask_about(&mut self.client, &mint);
        match shared.cancellation_of(&request, amount).filter(|_| shared.can_cancel && fastrand::bool()) {
            Some(cancellation) => self.race([shared.enter(cancellation), mint.clone(), rival]),
            None => self.race([mint.clone(), rival]),
        }
        Self::ask_about(&mut self.client, &mint);
    }

    /// A melt, against a swap of its coins or another melt of its quote. Where there is a fee it has change, which its
    /// retries try to raise.
    pub fn melt(&mut self) {
        let (inputs, shared) = (self.take(1), self.client.shared.clone());
        let worth = self.net_worth(&inputs);
        let amount = if shared.keysets.has_fee() { fastrand::u64(1..=worth) } else { worth };
        let asked = json!({ "amount": amount, "unit": "sat", "request": random_text() }).to_string();
        let Some(Quote { quote, .. }) = self.client.call("/v1/melt/quote/treasury", asked).parse() else { return };
        let melt = |inputs, blanks| shared.enter(Deal::new(MELT, inputs, blanks, json!({ "quote": quote })));
        let notes = || split(amount, 1).into_iter().map(|amount| self.note(amount)).collect();
        let rival = if fastrand::bool() { self.draft(inputs.clone(), 1) } else { melt(notes(), Vec::new()) };
        let melt = melt(inputs, self.blanks(worth - amount, 1));
        self.race([melt.clone(), rival]);
        if amount < worth {
            (0..3).for_each(|_| _ = self.client.send_as(&melt, melt.disguised()));
        }
    }
}

/// The core system's place in the payout feed, and in the deposit feed.
pub struct Feed {
    read: AtomicU64,
    /// The highest number that it has tried to acknowledge.
    acknowledged: AtomicU64,
    deposits: DepositFeed,
}

impl Feed {
    pub fn after(number: u64) -> Self {
        Self { read: number.into(), acknowledged: number.into(), deposits: DepositFeed::default() }
    }

    /// Has the next reading of deposits begin where the record did.
    pub fn rewind_deposits(&self) {
        self.deposits.read.store(0, Relaxed);
    }

    pub fn last_read(&self) -> u64 {
        self.read.load(Relaxed)
    }

    /// Reads all the doubtful payouts, which come highest first.
    pub fn read_doubtful(&self, client: &mut Client) -> Option<()> {
        let mut after = self.follow_payouts(client)??;
        loop {
            let expiry = client.shared.record.now() / SECOND + 3600;
            let signature = client.shared.order("Tallow_Payouts_v1", &[&after.to_le_bytes(), &expiry.to_le_bytes()]);
            let query = json!({ "after": after, "expiry": expiry, "signature": signature });
            let page: Value = client.call("/v1/treasury/doubtful", query.to_string()).parse()?;
            let Some(lowest) = page["payouts"].as_array()?.last() else { return Some(()) };
            after = lowest["number"].as_u64()?.checked_sub(1)?;
        }
    }

    /// Reads a page of each feed. Returns the count of payouts once it has read both to their ends.
    pub fn follow(&self, client: &mut Client) -> Option<u64> {
        let count = self.follow_payouts(client)?;
        let has_read_deposits = !client.shared.has_deposit_feed || self.deposits.follow(client)?;
        count.filter(|_| has_read_deposits)
    }

    /// Reads a page from anywhere that it may, and sometimes acknowledges. An answer has their count if it has read them all.
    fn follow_payouts(&self, client: &mut Client) -> Option<Option<u64>> {
        let shared = client.shared.clone();
        let after = fastrand::u64(self.acknowledged.load(Relaxed)..=self.read.load(Relaxed));
        let expiry = shared.record.now() / SECOND + 3600;
        let signature = shared.order("Tallow_Payouts_v1", &[&after.to_le_bytes(), &expiry.to_le_bytes()]);
        let query = json!({ "after": after, "expiry": expiry, "signature": signature });
        let page: Value = client.call("/v1/treasury/payouts", query.to_string()).parse()?;
        // After an accepted loss the numbers can jump, and the feed may then end at one that no payout has.
        let end = page["payouts"].as_array()?.last().map_or(&page["last"], |payout| &payout["number"]);
        self.read.fetch_max(end.as_u64()?, Relaxed);

        let through = self.read.load(Relaxed);
        if fastrand::u8(..8) == 0 {
            self.acknowledged.store(through, Relaxed);
            let signature = shared.order("Tallow_Acknowledge_v1", &[&through.to_le_bytes()]);
            client.call("/v1/treasury/acknowledge", json!({ "through": through, "signature": signature }).to_string());
        }
        Some((page["last"].as_u64()? <= through).then_some(through))
    }
}

/// The core system's place in the deposit feed.
#[derive(Default)]
struct DepositFeed {
    /// Where the feed ended when the record began.
    start: OnceLock<u64>,
    read: AtomicU64,
}

impl DepositFeed {
    /// Reads on from its place or from a little before, and says whether it has read to the end.
    fn follow(&self, client: &mut Client) -> Option<bool> {
        let resume = |start: &u64| self.read.load(Relaxed).saturating_sub(fastrand::u64(..20)).max(*start);
        let (after, expiry) = (self.start.get().map_or(u64::MAX, resume), client.shared.record.now() / SECOND + 3600);
        let signature = client.shared.order("Tallow_Deposits_v1", &[&after.to_le_bytes(), &expiry.to_le_bytes()]);
        let query = json!({ "after": after, "expiry": expiry, "signature": signature });
        let page: Value = client.call("/v1/treasury/deposits", query.to_string()).parse()?;
        let last = page["last"].as_u64()?;
        self.start.get_or_init(|| last);
        let final_of = |list: &str, field: &str| page[list].as_array()?.last()?[field].as_u64();
        let end = final_of("deposits", "number").max(final_of("missing", "last")).unwrap_or(after.min(last));
        self.read.fetch_max(end, Relaxed);
        Some(end == last)
    }
}
