//! Finding a seed's coins at the bank (NUT-09 and NUT-13), and bringing the purse into agreement with them.
//!
//! A scan walks each keyset's counters, and asks about every coin that it finds or the purse has. A shop scans from the
//! start when it is restored or told to. When an answer shows that a copy of it has been at work, it scans only the counters
//! that it does not know to be signed. A scan only finds money: no sale or payment is decided by what it misses.
//!
//! A lost copy's last swaps may clear at any point of a scan. So a scan goes in rounds, each a check of the purse and then the
//! walks, and ends with a round that has neither dropped a coin nor found one.

use super::counters::{GAP, HIGH_START};
use super::database::Table;
use super::keysets::{Entry, Walk};
use super::losses::floor_under;
use super::purse::{Belief, key_of};
use super::question::{Heard, Pause, Question, Step};
use super::shop::Exchange;
use super::{Error, Key, Shop, Subject, Task};
use crate::{Origin, Output, Source};
use serde::{Deserialize, Serialize};
use tallow_cashu::KeysetId;
use tallow_cashu::limits::ARRAY_ITEMS_MAX;
use tallow_cashu::token::Coin;

/// The smallest restore, of 31 outputs, costs a bank about as much as a large swap.
const HALVINGS_MAX: u32 = 5;
/// A scan walks so many keysets at once, so that a lost request holds up only a part of it.
const WALKS_MAX: usize = 4;

/// Whether past payees may know unsigned counters of the seed, and could take any coin that is made from them.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub enum Leaks {
    /// They cannot.
    #[default]
    None,
    /// They may in some keysets, where the shop has moved to counters from [`HIGH_START`].
    Avoided,
    /// They may in any keyset that the bank has now. The shop moves in all of them, with its coins.
    Possible,
}

impl Leaks {
    pub(super) fn walk_whole(self, entry: &mut Entry) {
        entry.walks.clear();
        entry.walk_from(0, 0);
        entry.walk_floors_above(0);
        if self != Self::None {
            entry.walk_from(HIGH_START, HIGH_START);
        }
    }
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Scan {
    /// A walk ends after this many unsigned counters in a row.
    gap: u64,
    /// A sign of a copy has come since this round began. Starting again for each, it might never end.
    #[serde(default)]
    is_to_repeat: bool,
    /// Whether it has had a confirmed list of keysets. A lost copy cannot have used a later one, and those may open faster
    /// than they are walked. This is not saved, since the wallet may be a snapshot when it is next opened.
    #[serde(skip)]
    pub has_all_keysets: bool,
}

impl Shop<'_> {
    /// Begins the scan of a shop that has just been made from words that were used before.
    pub fn restore(&mut self, origin: Origin, gap: u64) -> Result<(), Error> {
        if origin == Origin::Unknown {
            self.note_leaks(Leaks::Possible);
        }
        self.rescan(gap)
    }

    pub(super) fn note_leaks(&mut self, leaks: Leaks) {
        let stored = &mut self.memory.stored;
        stored.leaks = stored.leaks.max(leaks);
        if leaks == Leaks::Possible {
            stored.keysets.0.values_mut().for_each(Entry::go_high);
            self.relist();
        }
    }

    /// Checks its coins and old withdrawals against the bank and looks for other coins, until `gap` counters in a row are
    /// unsigned. A scan that is under way with a longer gap goes on with this one.
    pub fn rescan(&mut self, gap: u64) -> Result<(), Error> {
        if self.scan_gap().is_none_or(|longer| longer <= gap) {
            let leaks = self.memory.stored.leaks;
            self.memory.stored.keysets.0.values_mut().for_each(|entry| leaks.walk_whole(entry));
        }
        self.begin_scan(gap);
        self.memory.exchanges.retain(|subject, _| !subject.is_of_scan());
        self.rows.list(Table::PaidOut, &[], usize::MAX)?.into_iter().try_for_each(|key: Key| self.check(key))
    }

    /// Asks whether the next of its [old](super::Ending::PaidOut) withdrawals has been rejected, and returns its key.
    pub fn check_paid_out(&mut self, after: Option<Key>) -> Result<Option<Key>, Error> {
        let next = self.rows.list(Table::PaidOut, &after.map(super::shop::bytes).unwrap_or_default(), 1)?.pop();
        next.map_or(Ok(()), |key| self.check(key)).map(|()| next)
    }

    /// Tells it that the wallet has been copied since it was last used, so that the original may have gone on.
    pub fn suspect_copy(&mut self) -> Result<(), Error> {
        for (key, job) in self.memory.jobs.iter_mut().filter(|(_, job)| job.order.swap.is_some()) {
            if let Task::Receive(receive) = &mut job.order.task {
                receive.may_be_copys = true;
                self.memory.exchanges.remove(&Subject::Order(*key));
            }
        }
        let changed: Vec<_> = self.working().map(|(key, order)| (key, order.clone())).collect();
        changed.into_iter().try_for_each(|(key, order)| self.file(key, order))?;
        self.scan_unknown();
        Ok(())
    }

    /// Scans because an answer has shown that a copy of the wallet has been at work.
    pub(super) fn suspect(&mut self) {
        self.memory.was_surprised |= self.memory.stored.scan.is_none();
        match &mut self.memory.stored.scan {
            Some(scan) => scan.is_to_repeat = true,
            None => self.scan_unknown(),
        }
    }

    fn scan_unknown(&mut self) {
        let stored = &mut self.memory.stored;
        for entry in stored.keysets.0.values_mut() {
            entry.walk_unknown();
            if stored.leaks != Leaks::None && entry.floor == 0 {
                entry.walk_from(HIGH_START, HIGH_START);
            }
        }
        match self.memory.stored.scan {
            Some(_) => self.memory.purse.doubt_all(),
            None => self.begin_scan(self.memory.stored.reach + 1),
        }
    }

    fn begin_scan(&mut self, gap: u64) {
        self.memory.stored.scan = Some(Scan { gap, is_to_repeat: false, has_all_keysets: false });
        self.memory.stored.has_scanned = true;
        // A copy may learn what it is only after it has heard of a recovery.
        self.memory.stored.keysets.0.values_mut().for_each(|entry| entry.next_floor = entry.floor_for_copies);
        self.end_rest_of_search();
        self.memory.purse.doubt_all();
        self.relist();
    }

    /// The gap of the scan that is under way.
    pub fn scan_gap(&self) -> Option<u64> {
        self.memory.stored.scan.map(|scan| scan.gap)
    }

    /// Whether its balance may be wrong until the bank has answered: it is scanning, or has coins that a copy may have spent.
    pub fn is_scanning(&self) -> bool {
        self.scan_gap().is_some() || self.unchecked().next().is_some()
    }

    /// Whether an answer has made it scan since it was opened.
    pub fn was_surprised(&self) -> bool {
        self.memory.was_surprised
    }

    pub(super) fn scan_awaits_listing(&self) -> bool {
        self.memory.stored.scan.is_some_and(|scan| !scan.has_all_keysets)
    }

    /// Whether there are coins to ask about, and that is not being done.
    pub(super) fn is_scan_idle(&self) -> bool {
        !self.has_asked(Subject::Scan) && self.unchecked().next().is_some()
    }

    /// Swaps wait for the active keyset's walk. After it, coins that expire first are looked for first.
    pub(super) fn keysets_to_walk(&self) -> Vec<KeysetId> {
        if let Some(id) = self.keyset_of_first_pass() {
            return vec![id];
        }
        let due = self.keysets().0.values().filter(|it| !it.walks.is_empty() && (it.has_keys || !it.is_listed));
        let mut due: Vec<_> = due.collect();
        due.sort_by_key(|it| (!(it.info.active && it.awaits_walk()), it.info.expired, it.expiry()));
        due.iter().take(if self.scan_gap().is_some() { WALKS_MAX } else { 1 }).map(|entry| entry.info.id).collect()
    }

    pub(super) fn is_first_walk(&self, subject: Subject) -> bool {
        self.keysets_to_walk().first().is_some_and(|id| Subject::Walk(*id) == subject)
    }

    pub(super) fn check_coins_in_doubt(&mut self, heard: &mut Heard) -> Step<()> {
        let is_answered = |coin: &Coin| heard.states.contains_key(&key_of(coin));
        let answered: Vec<_> = self.unchecked().filter(|coin| is_answered(coin)).cloned().collect();
        let look = std::mem::take(heard).look(&answered, false)?;
        look.unspent.iter().for_each(|coin| self.memory.purse.trust(&key_of(coin)));
        self.drop_spent(&look, None)?;
        let step = heard.look(&self.unchecked().cloned().collect::<Vec<_>>(), false);
        if let Err(Pause::Ask(question)) = &step
            && let Question::Status { coins, .. } = &**question
        {
            self.memory.purse.ask_about(coins);
        }
        step.map(drop)
    }

    /// Asks once about a coin of each withheld keyset, since the bank does answer if a recovery has undone that.
    pub(super) fn ask_about_withheld(&mut self, exchange: &mut Exchange) -> Step<()> {
        let due =
            self.keysets().0.values().filter(|it| it.is_withheld() && !it.was_asked_about && self.scan_gap().is_none());
        let Some(coin) =
            due.filter_map(|entry| self.memory.purse.free().find(|coin| coin.id == entry.info.id)).next_back().cloned()
        else {
            return Ok(());
        };
        if exchange.failures == 0 {
            exchange.heard.look(std::slice::from_ref(&coin), false)?;
        }
        self.memory.stored.keysets.entry(coin.id).was_asked_about = true;
        Ok(())
    }

    pub(super) fn walk(&mut self, id: KeysetId, failures: u32) -> Step<()> {
        // The bank may have room for one restore only, which the first walk must get.
        let gives_way = failures > 1 && !self.is_first_walk(Subject::Walk(id));
        // The purse is asked about first, so that a walk finds the change of any coin that is dropped from it.
        let has_doubts = self
            .memory
            .purse
            .iter()
            .any(|kept| kept.belief == Belief::Doubted && !self.keysets()[kept.coin.id].is_withheld());
        if gives_way || has_doubts || self.unchecked().count() > ARRAY_ITEMS_MAX {
            return Err(Pause::Wait);
        }
        while !self.keysets()[id].walks.is_empty() {
            let (place, count_max) = self.next_walk(id);
            let mut counters = self.next_counters(&self.keysets()[id], self.keysets()[id].walks[place]);
            counters.truncate(count_max);
            let walks = &mut self.memory.stored.keysets.entry(id).walks;
            let Some(&first) = counters.first() else {
                walks.remove(place);
                continue;
            };
            walks[place].next = first;
            self.await_rest_of_search(id)?;
            self.await_place_for_walk()?;
            return Err(Pause::ask(Question::Restore(self.seed().outputs(id, counters.into_iter().map(|it| (it, 1))))));
        }
        Ok(())
    }

    pub(super) fn end_scan_if_done(&mut self) {
        if self.memory.stored.scan.is_some_and(|scan| scan.has_all_keysets)
            && self.keysets().0.values().all(|entry| entry.walks.is_empty())
            && self.unchecked().next().is_none()
        {
            let stored = &mut self.memory.stored;
            if let Some(scan) = stored.scan.take().filter(|scan| scan.is_to_repeat) {
                stored.scan = Some(Scan { gap: stored.reach + 1, is_to_repeat: false, ..scan });
                self.scan_unknown();
            }
        }
    }

    pub(super) fn unchecked(&self) -> impl Iterator<Item = &Coin> {
        let doubted = self.memory.purse.odd().filter(|kept| kept.belief != Belief::Sure).map(|kept| &kept.coin);
        doubted.filter(|coin| !self.keysets()[coin.id].is_withheld())
    }

    fn next_counters(&self, entry: &Entry, walk: Walk) -> Vec<u64> {
        if entry.is_gone() || entry.is_withheld() || !entry.has_keys {
            return Vec::new();
        }
        // Only low counters can have very long gaps, and those matter only in a keyset that has issued and is alive.
        let has_issued = self.keysets().active().is_ok_and(|active| entry.expiry() <= active.expiry());
        let gap = self.scan_gap().unwrap_or(self.memory.stored.reach + 1);
        let gap = if walk.floor == 0 && has_issued && !entry.info.expired { gap } else { gap.min(GAP) };
        let used_end = if walk.floor == entry.floor { entry.counters.next() } else { 0 };
        // Without cause, the bank is not shown which of its signatures are one shop's.
        let is_wanted = |it: &u64| self.scan_gap().is_some() && *it >= walk.start || entry.counters.is_unsigned(*it);
        let counters = walk.next..walk.signed_end.max(used_end).saturating_add(gap);
        counters.filter(is_wanted).take(ARRAY_ITEMS_MAX >> self.memory.halvings).collect()
    }

    /// A slow bank may never answer the largest restore in time, so repeated silence halves the size and an answer doubles it.
    pub(super) fn ask_less(&mut self, asked: usize) {
        self.memory.halvings = (0..HALVINGS_MAX).find(|it| ARRAY_ITEMS_MAX >> it < asked).unwrap_or(HALVINGS_MAX);
    }

    /// Takes in the answer to a walk's question: the coins that were `found`, each with its place among the `outputs`.
    pub(super) fn take_walked(&mut self, outputs: &[Output], found: Vec<(usize, Coin)>) -> Result<(), Error> {
        let counter = |place: usize| if let Source::Counter(counter) = outputs[place].source { counter } else { 0 };
        let (id, first) = (outputs[0].message.id, counter(0));
        let (is_scanning, has_floors) = (self.scan_gap().is_some(), self.memory.stored.leaks != Leaks::None);
        let floor = floor_under(first).unwrap_or(if has_floors && first >= HIGH_START { HIGH_START } else { 0 });
        self.memory.halvings = self.memory.halvings.saturating_sub(1);
        self.memory.search_rest = Default::default();
        self.memory.first_pass = self.memory.first_pass.map(|left| left.saturating_sub(outputs.len()));
        let walks = self.memory.exchanges.iter_mut().filter(|(subject, _)| matches!(subject, Subject::Walk(_)));
        let resting = walks.map(|(_, exchange)| exchange).find(|it| it.asked.is_none() && it.failures > 1);
        // A bank that answers so many outputs may have room for one more walk.
        resting.filter(|_| outputs.len() > 100).into_iter().for_each(|exchange| exchange.failures = 0);
        let entry = self.memory.stored.keysets.entry(id);
        if let Some(walk) = entry.walks.iter_mut().find(|walk| walk.floor == floor) {
            walk.signed_end = found.last().map_or(0, |(place, _)| counter(*place) + 1).max(walk.signed_end);
            // Otherwise it has been sent back since it asked.
            if walk.next == first {
                walk.next = counter(outputs.len() - 1) + 1;
            }
        }
        if !found.is_empty() && floor > entry.floor {
            if floor > HIGH_START {
                // The copy may have made other coins before it went there, and no later scan walks below the floor.
                entry.walk_from(entry.floor, entry.counters.first_unsigned().max(entry.floor));
            }
            entry.raise_floor(floor);
        }
        let (mut has_news, end) = (false, found.last().map_or(0, |(place, _)| counter(*place) + 1));
        for (place, coin) in found {
            let entry = self.memory.stored.keysets.entry(id);
            let (is_news, is_misplaced) = (entry.counters.is_unsigned(counter(place)), floor < entry.floor);
            if entry.counters.find(counter(place)) && (is_scanning || is_news) {
                has_news |= is_news;
                self.keep(coin, Belief::Found, is_misplaced)?;
            }
        }
        let stored = &mut self.memory.stored;
        stored.keysets.entry(id).follow_below_floor(floor, end, stored.reach);
        if has_news {
            self.suspect();
        }
        Ok(())
    }
}
