//! A wallet's conversation with the bank: what it asks, and how each answer moves its deals on.

use super::Wallet;
use super::state::State;
use crate::deal::{Cause, Deal, Means, Question, Reply, Task};
use crate::purse::{Entry, Purse, value};
use crate::{Answer, Call, Closing, Error, Failure, Id, Outcome, Request, Ticket};
use std::collections::BTreeSet;
use tallow_cashu::Code;
use tallow_client::Source;

impl Wallet {
    /// Every question that it needs answered. The caller chooses when to repeat them: see [`backoff`](crate::backoff).
    pub fn requests(&mut self) -> Result<Vec<Request>, Error> {
        self.requests_but(&BTreeSet::new())
    }

    /// The same without those that the caller has in flight, which take curve arithmetic to build again.
    pub fn requests_but(&mut self, in_flight: &BTreeSet<Ticket>) -> Result<Vec<Request>, Error> {
        self.plan(None);
        self.save()?;
        let about_keysets = match &self.listing {
            None => vec![Call::Keysets],
            Some(_) if self.is_informed() && self.awaits_listing() => vec![Call::Keysets],
            Some(_) => self.unfetched().map(|info| Call::Keys(info.clone())).collect(),
        };
        let about_keysets = about_keysets
            .into_iter()
            .zip(0..)
            .map(|(call, round)| Request { ticket: Ticket { deal: None, round }, call });
        let about_time = self.wants_time().then(|| Request { ticket: self.time_ticket(), call: Call::Time });
        // Probes wait for those of earlier rotations. At a bank that is behind, each rotation would otherwise add to the load.
        let turn = |deal: &Deal| if let Task::Probe(probe) = &deal.task { Some(probe.turn) } else { None };
        let first_turn = self.state.deals.values().filter_map(turn).min();
        let due = self.state.deals.iter().filter(|(_, deal)| turn(deal).is_none_or(|it| Some(it) == first_turn));
        let of_deals = due.filter_map(|(id, deal)| {
            let (round, question) = deal.asked.as_ref()?;
            let ticket =
                Some(Ticket { deal: Some(*id), round: *round }).filter(|ticket| !in_flight.contains(ticket))?;
            let archived = self.state.purse.any_archived(question.input_keysets().into_iter(), self.time.unwrap_or(0));
            Some(Request { ticket, call: question.call(archived) })
        });
        let about_bank = about_keysets.chain(about_time).filter(|request| !in_flight.contains(&request.ticket));
        let mut requests: Vec<_> = about_bank.chain(of_deals).collect();
        // A restore takes longest, and a caller may send one request at a time.
        requests.sort_by_key(|request| matches!(request.call, Call::Restore(_)));
        Ok(requests)
    }

    /// Takes in the outcome of a request. If that is no answer after all, returns why: the request stays.
    ///
    /// `now` is Unix time by the wallet's clock. It counts only at a mint that does not give its own time.
    pub fn handle(&mut self, ticket: Ticket, outcome: Outcome<Answer>, now: u64) -> Result<Option<String>, Error> {
        let mut fresh_time = None;
        let shows_clock = matches!(&outcome, Outcome::Cleared(answer) if answer.shows_a_clock());
        self.unsaved |= shows_clock && !std::mem::replace(&mut self.state.has_bank_clock, true);
        let doubt = match (ticket.deal, outcome) {
            (None, Outcome::Unknown(reason)) => Some(reason),
            (Some(id), Outcome::Unknown(reason)) => {
                let State { deals, purse, .. } = &mut self.state;
                let is_asked = |deal: &&mut Deal| deal.asked.as_ref().is_some_and(|(round, _)| *round == ticket.round);
                let time = self.time.unwrap_or(0).saturating_add(self.lag);
                self.unsaved |= deals.get_mut(&id).filter(is_asked).is_some_and(|deal| deal.ask_less(purse, time));
                self.race_if_frozen(id);
                Some(reason)
            }
            (Some(id), outcome) => self.answer_deal(id, ticket.round, outcome)?,
            (None, Outcome::Cleared(Answer::Time(None))) if self.state.has_bank_clock || self.listing.is_none() => {
                Some("the bank's time was not found at this gateway".into())
            }
            (None, Outcome::Cleared(Answer::Time(time))) => {
                fresh_time = self.take_time(ticket, time.unwrap_or(now), 0);
                None
            }
            (None, Outcome::Cleared(Answer::LaggingTime { time, lag })) => {
                // A lock that was dated by the bank's time would run out while that catches up.
                fresh_time = self.take_time(ticket, time, lag);
                None
            }
            (None, Outcome::Cleared(Answer::OldTime(time))) => {
                if std::mem::take(&mut self.is_time_due) {
                    (self.time, self.is_time_old) = (self.time.max(Some(time)), true);
                }
                self.wants_time().then(|| "a lock needs the time, and the bank is in doubt of it or cut off".into())
            }
            (None, Outcome::Cleared(Answer::Keysets(listing))) => self.take_listing(listing, false),
            (None, Outcome::Cleared(Answer::OldKeysets(listing))) => self.take_listing(listing, true),
            (None, Outcome::Cleared(Answer::Keys(keyset))) if keyset.matches_id() => self.take_keys(keyset)?,
            (None, _) => {
                self.listing = None;
                Some("the bank did not give its time, or the keys of a keyset that it lists".into())
            }
        };
        if let Some(time) = fresh_time {
            self.turn_out_old_tokens(time);
        }
        self.plan(fresh_time);
        self.save()?;
        Ok(doubt)
    }

    fn race_if_frozen(&mut self, id: Id) {
        if self.is_informed()
            && let Some(mut deal) = self.state.deals.remove(&id)
        {
            let round = self.state.next_serial();
            self.unsaved |= deal.race_if_frozen(&mut self.means(), round);
            self.state.deals.insert(id, deal);
        }
    }

    /// These tickets count down from the top, so that they differ from those about keysets.
    fn time_ticket(&self) -> Ticket {
        Ticket { deal: None, round: u64::MAX - self.time_readings }
    }

    fn wants_time(&self) -> bool {
        let needs_time = |deal: &Deal| deal.asked.is_none() && matches!(&deal.task, Task::Pay(pay) if pay.needs_time());
        let can_lock = || self.check_ready().is_ok() && !self.state.awaits_counters();
        self.is_time_due || self.state.deals.values().any(needs_time) && can_lock()
    }

    fn answer_deal(&mut self, id: Id, round: u64, outcome: Outcome<Answer>) -> Result<Option<String>, Error> {
        let asked = self.state.deals.get(&id).and_then(|deal| deal.asked.as_ref()).filter(|(asked, _)| *asked == round);
        let Some(outputs) = asked.map(|(_, question)| question.output_keyset()) else { return Ok(None) };
        if outputs.is_some_and(|id| self.lost_keys.contains(&id)) && matches!(outcome, Outcome::Cleared(_)) {
            return Ok(Some("the wallet must first fetch a keyset's keys again".into()));
        }
        let Some(outcome) = self.gather(id, outcome) else { return Ok(None) };
        let keyset =
            outputs.filter(|_| matches!(outcome, Outcome::Cleared(_))).map(|id| self.keyset(id)).transpose()?;
        let deal = &self.state.deals[&id];
        let (_, question) = deal.asked.as_ref().expect("found above");
        let inputs = question.input_keysets();
        let is_by_restore = matches!(outcome, Outcome::Cleared(Answer::Restore(_)));
        let mut reply = match outcome.into_result() {
            Ok(answer) => match question.check(answer, keyset.as_deref(), &self.settings.receipt_key) {
                Ok(reply) => reply,
                Err(reason) => return Ok(Some(reason)),
            },
            Err(Failure::Refused(refusal)) if !inputs.is_empty() => {
                Reply::Refused { refusal, try_other_outputs: false }
            }
            Err(failure) => return Ok(Some(failure.to_string())),
        };
        let receive = if let Task::Receive(receive) = &deal.task { Some(receive) } else { None };
        let own_invoice = receive.and_then(|receive| receive.invoice_of_outputs());
        let mut is_unproven = is_by_restore && matches!(reply, Reply::Swapped(_)) && deal.has_token_at_stake();
        if let (Reply::Swapped(_), Some(receive)) = (&reply, receive)
            && let Some(invoice) = receive.own_invoice()
        {
            // Unless the bank guards the invoice by the sale's name, a payment that may have been made counts as one.
            let is_guarded = is_unproven && deal.swap().is_some_and(|swap| swap.sale.is_some());
            let is_late = is_by_restore && receive.is_forestalled
                || match is_guarded {
                    true => self.payer_of(invoice)?.is_some_and(|first| first != id),
                    false => !self.credit_once(invoice, id)?,
                };
            if is_by_restore && is_late && own_invoice.is_some() {
                (reply, is_unproven) = (Reply::already_paid(), false);
            }
        }
        let were_signed = matches!(&reply, Reply::Refused { refusal, .. } if refusal.is(Code::AlreadySigned));
        let was_collected = matches!(&reply, Reply::Refused { refusal, .. } if refusal.is(Code::SaleCollected));
        let collected = receive.and_then(|receive| receive.own_invoice()).filter(|_| was_collected);
        let mut own_payment = None;
        if let (Reply::Swapped(coins), Some(receive)) = (&reply, receive) {
            if !is_unproven {
                self.index_token(id, receive)?;
                self.note_claim(id, receive)?;
            }
            let closing = if is_unproven { Closing::Unproven } else { Closing::Back { amount: value(coins) } };
            own_payment = self.payment_of(receive)?.map(|payment| (payment, closing));
        }
        let was_copys = receive.filter(|receive| receive.has_lost_to_a_copy(&reply));
        if let Some(invoice) = was_copys.and_then(|receive| receive.own_invoice()) {
            self.credit_once(invoice, id)?;
        }
        let is_surprised = deal.is_surprised_by(&reply, &self.state.purse);
        // A scan that is under way will find whatever became of a spent coin.
        let is_explained = self.state.scan().is_some() && matches!(reply, Reply::Status { .. });
        let is_out_of_date = is_surprised && !is_explained
            || is_unproven
            || self.has_found_unknown_output(deal, &reply)
            || was_copys.is_some_and(|receive| receive.invoice_serial > self.state.shared_below)
            || was_collected && matches!(&deal.task, Task::Pay(payment) if payment.serial > self.state.shared_below)
            || !collected.map_or(Ok(true), |invoice| self.may_have_been_paid(invoice))?
            || were_signed && !own_invoice.map_or(Ok(false), |invoice| self.may_have_been_paid(invoice))?;
        let is_shared = self.is_shared(deal);
        let held = match (&deal.task, &reply) {
            (Task::Scan(_), Reply::Status { .. }) => self.held_from_scan()?,
            (Task::Scan(_), _) => {
                let swaps = self.state.deals.values().flat_map(Deal::swaps_in_doubt);
                swaps.flat_map(|swap| &swap.outputs).map(|output| output.secret.clone()).collect()
            }
            _ => BTreeSet::new(),
        };
        if let Some(scan) = self.state.scan_mut() {
            scan.held = held;
            if is_surprised {
                scan.note_surprise();
            }
        }

        let is_scanning = self.state.scan().is_some();
        let State { purse, deals, .. } = &mut self.state;
        let deal = deals.get_mut(&id).expect("found above");
        match (&deal.asked, &mut reply) {
            (Some((_, Question::Swap(swap))), Reply::Swapped(coins)) => {
                purse.note_signed(swap);
                if let Task::Receive(receive) = &mut deal.task {
                    receive.round = receive.round.max(round);
                    receive.needs_second_swap = coins.iter().any(|coin| purse.misplaced.contains(&coin.secret));
                }
            }
            (Some((_, Question::Swap(swap))), Reply::Refused { refusal, try_other_outputs }) => {
                *try_other_outputs = purse.learn(refusal, &inputs, outputs);
                if own_invoice.is_none() && !were_signed {
                    purse.give_back(&swap.outputs);
                } else if own_invoice.is_none() && is_scanning {
                    purse.note_collision(&swap.outputs);
                }
            }
            (Some((_, Question::Status { coins, .. })), Reply::Status { unspent, .. })
                if matches!(deal.task, Task::Pay(_) | Task::Refresh(_)) =>
            {
                purse.note_status(coins, unspent);
            }
            _ => {}
        }
        // The list may be from before the scan began, or from a mint that does not say when it is old.
        let is_scans_first = matches!(&deal.task, Task::Scan(scan) if scan.is_at_start());
        deal.hear(reply, purse);
        if is_unproven {
            deal.closing = Some(Closing::Unproven);
        }
        if is_scans_first || purse.active().is_err() {
            self.listing = None;
        }
        self.unsaved = true;
        if let Some((payment, closing)) = own_payment {
            self.close_payment(payment, closing)?;
        }
        if is_out_of_date {
            self.scan(Cause::Copy, self.state.gap_of_copies());
        } else if is_shared {
            // The scan left this deal's coins alone, and a lost copy of the wallet may have spent them since.
            self.scan_again(Cause::Copy, self.state.gap_of_copies());
        }
        Ok(None)
    }

    /// Returns the outcome of a deal's whole question, unless this one only leads to another call.
    fn gather(&mut self, id: Id, mut outcome: Outcome<Answer>) -> Option<Outcome<Answer>> {
        let State { purse, deals, serial, .. } = &mut self.state;
        let deal = deals.get_mut(&id)?;
        let (round, question) = deal.asked.as_mut()?;
        // A recovery can undo a keyset, and releases up to 0.3.0 took in those of any bank that answered.
        if let (Outcome::Refused(refusal), Some(keyset)) = (&outcome, question.subject())
            && refusal.is(Code::KeysetUnknown)
        {
            purse.keysets.entry(keyset).and_modify(Entry::disown);
            (self.listing, self.unsaved) = (None, true);
            let Call::Status(request) = question.call(false) else {
                deal.asked = None;
                return None;
            };
            outcome = Outcome::Cleared(Answer::Status(vec![None; request.ys.len()]));
        }
        let Outcome::Cleared(answer) = outcome else { return Some(outcome) };
        let whole = question.gather(answer);
        if whole.is_none() {
            *serial += 1;
            *round = *serial;
        }
        whole.map(Outcome::Cleared)
    }

    /// Whether a probe has found an output signed that no swap of this wallet's, answered or not, accounts for.
    fn has_found_unknown_output(&self, deal: &Deal, reply: &Reply) -> bool {
        let (Task::Probe(probe), Some((_, Question::Restore(asked))), Reply::Restored { found, .. }) =
            (&deal.task, &deal.asked, reply)
        else {
            return false;
        };
        let counters = &self.state.purse.keysets[&probe.keyset].counters;
        let awaited: BTreeSet<_> = self.state.deals.values().flat_map(Deal::secrets).collect();
        found.iter().map(|(place, _)| &asked[*place]).any(|output| {
            matches!(output.source, Source::Counter(counter) if counters.is_unsigned(counter))
                && !awaited.contains(&output.secret)
        })
    }

    /// Moves on each deal that is not waiting for the bank. One that cannot move yet is tried again next time.
    fn plan(&mut self, fresh_time: Option<u64>) {
        if let Ok(time) = self.check_informed() {
            self.was_informed = true;
            self.note_archived(time);
            self.plan_deals(fresh_time, |task| matches!(task, Task::Scan(_)));
        }
        // Only a scan needs every keyset. A swap for outputs of an outdated one is refused, and made again.
        if !self.was_informed {
            return;
        }
        let is_scanning = self.state.scan().is_some();
        self.is_scan_overtaken &= is_scanning;
        if !is_scanning || self.is_scan_overtaken {
            // Refreshes come first: their coins are the nearest to expiry, and a payment may be waiting for them.
            self.plan_deals(fresh_time, |task| matches!(task, Task::Refresh(_)));
            self.plan_deals(fresh_time, |_| true);
        }
        if !is_scanning && self.begin_refreshes(Purse::take_misplaced) {
            self.plan_deals(fresh_time, |task| matches!(task, Task::Refresh(_)));
        }
    }

    /// Notes the bank's time, and returns the present unless it answers an older request.
    fn take_time(&mut self, ticket: Ticket, time: u64, lag: u64) -> Option<u64> {
        (ticket == self.time_ticket()).then(|| {
            (self.time, self.lag, self.time_readings) = (Some(time), lag, self.time_readings + 1);
            (self.is_time_due, self.is_time_old) = (false, false);
            time.saturating_add(lag)
        })
    }

    /// Decides the next move of a deal that is out of the state.
    pub(super) fn plan_deal(&mut self, id: Id, deal: &mut Deal, fresh_time: Option<u64>) -> Result<(), Error> {
        self.yield_to_later_file(id, deal)?;
        if deal.closing.is_some() {
            return Ok(());
        }
        let (prospect, round) = (self.prospect(id, deal)?, self.state.next_serial());
        let may_be_paid = self.may_be_paid(deal);
        deal.plan(id, &mut Means { fresh_time, prospect, may_be_paid, ..self.means() }, round)
    }

    fn plan_deals(&mut self, fresh_time: Option<u64>, is_chosen: impl Fn(&Task) -> bool) {
        let can_move = |deal: &Deal| deal.asked.is_none() && !deal.is_at_rest() && is_chosen(&deal.task);
        let ids: Vec<_> = self.state.deals.iter().filter(|(_, deal)| can_move(deal)).map(|(id, _)| *id).collect();
        for id in ids {
            if self.state.scan().is_none() && self.state.deals[&id].swaps_own_coins() && self.state.awaits_counters() {
                continue;
            }
            let mut deal = self.state.deals.remove(&id).expect("listed above");
            self.unsaved |= self.plan_deal(id, &mut deal, fresh_time).is_ok();
            self.check_taken(&mut deal);
            self.state.deals.insert(id, deal);
        }
    }
}
