//! Finding a seed's coins at the bank (NUT-09 and NUT-13), and bringing the purse into agreement with them.
//!
//! A wallet scans when it is restored from its words, when version 0.1.0 wrote its folder, and when the folder may be
//! an old copy. Other deals wait for counters meanwhile, since a lost copy may have used them. But a scan can take any
//! time, so those that save coins from expiring go on beside it: with random outputs, unless they pay an invoice.

use super::{Batch, Closing, Means, Move, Question, Reply};
use crate::Error;
use crate::counters::{GAP, GAP_LEGACY, HIGH_START};
use crate::purse::{Entry, Leaks, Purse};
use crate::strays::Row;
use serde::{Deserialize, Serialize};
use std::collections::BTreeSet;
use tallow_cashu::KeysetId;
use tallow_cashu::limits::ARRAY_ITEMS_MAX;
use tallow_cashu::token::Coin;

/// Version 0.1.0 skipped this many counters on finding that its folder was an old copy. A gap so long may be that
/// trace, and is in any case more than some wallets' restores can cross.
const GAP_SUSPECT: u64 = 50;

/// Why a wallet scans.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub enum Cause {
    /// It has only its words.
    #[default]
    Words,
    /// Version 0.1.0 wrote its folder.
    Upgrade {
        /// The folder holds a payment of a locked invoice.
        has_leaked: bool,
        /// That version made it from words, which went back over leaked counters and may have left coins on them.
        was_restored: bool,
    },
    /// Its folder may be out of date.
    Copy,
}

/// The defaults let a restore of version 0.1.0 be read. It is then begun again.
#[derive(Debug, Default, Serialize, Deserialize)]
#[serde(default)]
pub struct Scan {
    pub cause: Cause,
    /// A walk ends after this many unsigned counters in a row.
    pub gap: u64,
    /// The secrets of coins that other deals have, or are waiting for. They stay out of the purse. The wallet
    /// sets this before each answer.
    #[serde(skip)]
    pub held: BTreeSet<String>,
    /// The keysets to walk, once a list from after the scan began is confirmed. A lost copy cannot have used a later one,
    /// and those may open faster than they are walked. This is not saved, since the folder may be a snapshot's next time.
    #[serde(skip)]
    keysets: Option<BTreeSet<KeysetId>>,
    /// The keyset and first counter of each walk that has ended.
    walked: BTreeSet<(KeysetId, u64)>,
    walk: Option<Walk>,
    /// Signed, and perhaps spent.
    pub found: Vec<Coin>,
    /// The secrets of the unspent coins at high counters.
    high: BTreeSet<String>,
    signs: Signs,
    /// When the keyset expires that was active as the scan began.
    first_active: Option<u64>,
    pub(super) batch: Batch,
}

/// A walk along one keyset's counters.
#[derive(Debug, Serialize, Deserialize)]
struct Walk {
    keyset: KeysetId,
    start: u64,
    next: u64,
    signed_end: u64,
    #[serde(default)]
    row: Row,
}

/// What a scan has seen that bears on leaked counters.
#[derive(Clone, Copy, Debug, Default, Serialize, Deserialize)]
struct Signs {
    /// The seed has done something that the folder does not know of.
    unknown_history: bool,
    /// The seed has spent a coin, so it may have paid a locked invoice.
    spending: bool,
    long_gap: bool,
}

impl Scan {
    pub fn new(cause: Cause, gap: u64) -> Self {
        let unknown_history = matches!(cause, Cause::Upgrade { was_restored: true, .. });
        Self { cause, gap, signs: Signs { unknown_history, ..Signs::default() }, ..Self::default() }
    }

    /// Begins again, keeping what it has learnt about leaks.
    ///
    /// It first asks about the purse's misplaced coins, since no walk finds those that have random outputs.
    pub fn restart(&mut self, purse: &Purse) {
        let found = purse.coins.iter().filter(|coin| purse.misplaced.contains(&coin.secret)).cloned().collect();
        *self = Self { found, signs: self.signs, ..Self::new(self.cause, self.gap) };
    }

    /// Notes that another deal has found a coin of the folder's spent, which the scan may now not see in the purse.
    pub fn note_surprise(&mut self) {
        (self.signs.unknown_history, self.signs.spending) = (true, true);
    }

    pub fn is_at_start(&self) -> bool {
        self.walked.is_empty() && self.walk.as_ref().is_some_and(|walk| walk.next == walk.start)
    }

    pub fn plan(&mut self, Means { purse, seed, is_listing_old, .. }: &mut Means) -> Result<Move, Error> {
        let active_expiry = purse.active()?.expiry();
        self.first_active.get_or_insert(active_expiry);
        // The wallet asks for the list again after the first answer.
        let has_begun = !self.walked.is_empty() || self.walk.as_ref().is_some_and(|walk| walk.next > walk.start);
        if has_begun && !*is_listing_old {
            self.keysets.get_or_insert_with(|| purse.keysets.keys().copied().collect());
        }
        if !self.found.is_empty() {
            let coins = self.found.iter().take(ARRAY_ITEMS_MAX).cloned().collect();
            return Ok(Move::Ask(Question::status(coins, false)));
        }
        loop {
            self.walk = self.walk.take().or_else(|| self.next_walk(purse));
            let Some(Walk { keyset, start, next, signed_end, .. }) = self.walk else {
                if self.must_go_further(purse) {
                    (self.gap, self.walked) = (GAP_LEGACY, BTreeSet::new());
                    continue;
                }
                if *is_listing_old {
                    return Err(Error::NotReady);
                }
                return Ok(Move::Close(self.conclude(purse, active_expiry)));
            };
            let entry = &purse.keysets[&keyset];
            let is_walking_the_counter = entry.counters.is_high() == (start == HIGH_START);
            let used_end = if is_walking_the_counter { entry.counters.next().max(signed_end) } else { signed_end };
            // Only low counters can have long gaps, and those matter only in a keyset that has been active and is alive.
            let may_be_long = start == 0 && entry.expiry() <= active_expiry && !entry.expired;
            let end = used_end.saturating_add(if may_be_long { self.gap } else { self.gap.min(GAP) });
            if next < end && !entry.is_gone() {
                let counters = (next..end).take(self.batch.size()).map(|counter| (counter, 1));
                return Ok(Move::Ask(Question::Restore(seed.outputs(keyset, counters))));
            }
            self.signs.long_gap |= !entry.expired && used_end - signed_end >= GAP_SUSPECT;
            self.walked.insert((keyset, start));
            self.walk = None;
        }
    }

    fn next_walk(&self, purse: &Purse) -> Option<Walk> {
        let starts: &[u64] = if purse.leaks == Leaks::None { &[0] } else { &[0, HIGH_START] };
        let keysets = purse.keysets.keys().filter(|id| self.keysets.as_ref().is_none_or(|all| all.contains(id)));
        let walks = keysets.flat_map(|&keyset| starts.iter().map(move |&start| (keyset, start)));
        // The coins that will expire first are looked for first, and those that have expired last.
        let urgency = |(keyset, _): &(KeysetId, u64)| (purse.keysets[keyset].expired, purse.keysets[keyset].expiry());
        let (keyset, start) = walks.filter(|walk| !self.walked.contains(walk)).min_by_key(urgency)?;
        Some(Walk { keyset, start, next: start, signed_end: start, row: Row::default() })
    }

    /// Whether the folder has turned out to miss some of what version 0.1.0 may have done, with its long gaps.
    fn must_go_further(&self, purse: &Purse) -> bool {
        purse.leaks == Leaks::Possible
            && self.signs.unknown_history
            && self.cause != Cause::Words
            && self.gap < GAP_LEGACY
    }

    /// No query can show which counters payees have seen. So a wallet that cannot rule out leaked counters ahead of its
    /// own, or under its coins, leaves the low ones altogether.
    fn conclude(&self, purse: &mut Purse, active_expiry: u64) -> Closing {
        let Signs { unknown_history, spending, long_gap } = self.signs;
        let is_upgrade = matches!(self.cause, Cause::Upgrade { .. });
        if purse.leaks == Leaks::Possible {
            let must_move = unknown_history && spending || long_gap && is_upgrade;
            if must_move {
                purse.keysets.values_mut().for_each(|entry| entry.counters.move_high());
            }
            if must_move || self.cause == Cause::Words {
                purse.leaks = Leaks::Avoided;
            }
        }
        let is_low = |coin: &&Coin| purse.keysets[&coin.id].counters.is_high() && !self.high.contains(&coin.secret);
        purse.misplaced.extend(purse.coins.iter().filter(is_low).map(|coin| coin.secret.clone()));
        if matches!(self.cause, Cause::Upgrade { has_leaked: true, .. }) {
            seal_leaked_counters(purse);
        }
        if !is_upgrade || unknown_history {
            let used = purse.keysets.values_mut().filter(|entry| entry.expiry() <= active_expiry);
            used.for_each(|entry| entry.counters.avoid_lost_invoices());
        }
        // A keyset that was walked while it was active still needs its probe. This may be a snapshot from the middle
        // of the scan, whose lost self went on to use that keyset.
        purse.keysets.values_mut().for_each(|entry| entry.probed |= Some(entry.expiry()) < self.first_active);
        Closing::Cleared { amount: purse.value_where(|entry| !entry.expired) }
    }

    pub fn hear(&mut self, reply: Reply, purse: &mut Purse, round: u64) {
        match reply {
            Reply::Restored { asked, mut found } => {
                let Some(walk) = &mut self.walk else { return };
                found.sort_by_key(|(place, _)| *place);
                let is_alive = !purse.keysets[&walk.keyset].expired;
                let Entry { counters, strays, .. } = purse.keysets.get_mut(&walk.keyset).expect("it is being walked");
                for (place, coin) in &found {
                    let counter = walk.next + *place as u64;
                    let row = walk.row.advance(counter, coin.amount);
                    match (counters.is_unsigned(counter), self.held.contains(&coin.secret)) {
                        (true, true) => strays.note_awaited(counter, row, round),
                        (true, false) => strays.note(row, round),
                        (false, _) => {}
                    }
                    self.signs.unknown_history |= counter >= counters.next();
                    self.signs.long_gap |= is_alive && counter - walk.signed_end >= GAP_SUSPECT;
                    counters.note_found(counter);
                    walk.signed_end = counter + 1;
                }
                walk.next += asked as u64;
                self.batch.grow();
                self.found = found.into_iter().map(|(_, coin)| coin).collect();
            }
            Reply::Status { mut unspent, .. } => {
                let asked = ..self.found.len().min(ARRAY_ITEMS_MAX);
                let mut spent: BTreeSet<_> = self.found.drain(asked).map(|coin| coin.secret).collect();
                unspent.iter().for_each(|coin| _ = spent.remove(&coin.secret));
                if self.walk.as_ref().is_some_and(|walk| walk.start == HIGH_START) {
                    self.high.extend(unspent.iter().map(|coin| coin.secret.clone()));
                }
                unspent.retain(|coin| !self.held.contains(&coin.secret));
                let count_before = purse.coins.len();
                purse.coins.retain(|coin| !spent.contains(&coin.secret));
                let count_kept = purse.coins.len();
                purse.add(unspent);
                self.signs.spending |= !spent.is_empty();
                purse.spent.extend(spent);
                self.signs.unknown_history |= count_kept != count_before || count_kept != purse.coins.len();
            }
            Reply::Swapped(_) | Reply::Refused { .. } => unreachable!("only a swap is ever answered so"),
        }
    }
}

/// Another wallet that is given the words carries on after the last signed counter. Swapping one coin puts a signed
/// counter after those that may have leaked.
fn seal_leaked_counters(purse: &mut Purse) {
    if purse.active().is_ok_and(|entry| entry.counters.ends_unsigned()) {
        let smallest = purse.coins.iter().filter(|coin| purse.worth(coin) >= 1000).min_by_key(|coin| coin.amount);
        purse.misplaced.extend(smallest.map(|coin| coin.secret.clone()));
    }
}
