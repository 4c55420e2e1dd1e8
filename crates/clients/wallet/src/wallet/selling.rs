//! Whether a token may pay its invoice.
//!
//! The bank decides: each swap for an invoice names its sale, and only one is made. Releases up to 0.3.0 named none, so
//! every copy of the wallet also collects on the invoice's own outputs for as long as the bank can sign them. Only an
//! invoice of such a release that has no such outputs is judged here, afresh before each step of its deal.

use super::Wallet;
use super::receiving::names;
use crate::deal::{Deal, OtherPayment, Prospect, RECALLED, Receive, Task};
use crate::purse::{Entry, fewest_coins};
use crate::{Error, Id, Invoice, Output, Seed};
use std::ops::Range;
use tallow_client::Source;

/// So many counters are searched at a time for an invoice's outputs.
const SEARCHED_TOGETHER: usize = 2000;

impl Wallet {
    /// What stands in the way of a deal, if it is a sale. The deal must be out of the state.
    pub(super) fn prospect(&mut self, id: Id, deal: &mut Deal) -> Result<Prospect, Error> {
        let Task::Receive(receive) = &mut deal.task else { return Ok(Prospect::default()) };
        let Some(invoice) = receive.own_invoice() else {
            return Ok(Prospect { is_own_payment: self.payment_of(receive)?.is_some(), ..Prospect::default() });
        };
        if self.payer_of(invoice)?.is_some_and(|payer| payer != id) {
            return Ok(Prospect { other: OtherPayment::Certain, ..Prospect::default() });
        }
        if receive.is_undecided() && !receive.look_first {
            self.choose_outputs(receive)?;
            // A past payee may know its outputs, and its coins might not outlast the scan that tells.
            let means = self.means();
            receive.is_redirected |=
                means.is_checking_leaks && receive.is_left_to_bank() && receive.is_stale(means.purse, means.time);
        }
        let own = receive.invoice.as_ref().map_or(&[][..], |(_, outputs)| outputs);
        let is_rival = |other: &Deal| match receive.is_redirected {
            true => names(other, invoice) && other.swaps_in_doubt().next().is_some(),
            false => receive.invoice_serial == RECALLED && own.iter().any(|output| has_in_flight(other, output)),
        };
        let has_rival = self.state.deals.values().any(is_rival);
        let is_unguarded = receive.is_redirected && !receive.is_left_to_bank();
        let other = if is_unguarded { self.payment_to_a_copy(receive) } else { OtherPayment::None };
        Ok(Prospect { other, has_rival, is_own_payment: false })
    }

    /// Finds the outputs of a recalled invoice. Nothing has kept their counters for it, so it gives them up if some are signed.
    fn choose_outputs(&mut self, receive: &mut Receive) -> Result<(), Error> {
        let (is_scanning, round) = (self.state.scan().is_some(), self.state.next_serial());
        let time = self.time.unwrap_or(0).saturating_add(self.lag);
        let purse = &mut self.state.purse;
        let (active, can_wait) = (purse.active()?.info.id, is_scanning && !receive.is_stale(purse, time));
        let Receive { invoice: Some((invoice, outputs)), invoice_serial, is_redirected, is_searched, .. } = receive
        else {
            return Ok(());
        };
        let Some(Entry { counters, expired, strays, .. }) = purse.keysets.get_mut(&invoice.keyset) else {
            // The invoice is later than the state, and its keyset is archived, if the list is right.
            *is_redirected |= !self.is_listing_old;
            return is_redirected.then_some(()).ok_or(Error::NotReady);
        };
        if *invoice_serial != RECALLED {
            return Ok(());
        }
        if outputs.is_empty() {
            if *is_searched || *expired || can_wait {
                return Ok(());
            }
            *is_searched = !is_scanning;
            let searched = counters.of_lost_invoices(is_scanning);
            let Some(found) = find_outputs(&self.settings.seed, invoice, searched) else { return Ok(()) };
            (*outputs, *is_redirected) = (found, false);
        } else if invoice.mark_key().is_none() && !*is_redirected {
            // Early releases gave invoices no serial, and kept no note that they were paid.
            return Ok(());
        }
        let Source::Counter(first) = outputs[0].source else { return Ok(()) };
        let own = first..first + outputs.len() as u64;
        // A scan of 0.3.0 noted neither its gaps nor its rows, so only the bank can say whether that release was paid on these.
        let found = counters.found_by_scans();
        let is_unnoted = invoice.mark_key().is_none() && strays.is_empty() && found.contains(&(own.end - 1));
        let is_taken = !is_unnoted && own.clone().any(|counter| !counters.is_unsigned(counter));
        *is_redirected |= is_taken || *expired;
        if !is_scanning {
            counters.keep_clear_of(own.end);
            // A copy could collect on other outputs only once these were taken, and scans have found nothing that late.
            if is_taken && invoice.keyset == active && first >= found.end {
                *invoice_serial = round;
            }
        }
        Ok(())
    }

    /// What scans say of a payment on other outputs than the invoice's.
    fn payment_to_a_copy(&self, receive: &Receive) -> OtherPayment {
        let Some((invoice, _)) = &receive.invoice else { return OtherPayment::None };
        let (keysets, serial) = (&self.state.purse.keysets, receive.invoice_serial);
        let earliest = keysets.get(&invoice.keyset).map_or(0, Entry::expiry);
        let in_keyset = |Entry { info, strays, .. }: &Entry| {
            let is_awaited = |counter| {
                let mut outputs = self.state.deals.values().flat_map(Deal::swaps_in_doubt).flat_map(|it| &it.outputs);
                outputs.any(|output| (output.message.id, output.source) == (info.id, Source::Counter(counter)))
            };
            strays.payment(invoice.amount, serial, is_awaited)
        };
        let found = keysets.values().filter(|entry| entry.expiry() >= earliest).map(in_keyset).max();
        match found.unwrap_or_default() {
            found if self.state.scan().is_none() => found,
            // The outputs of a recalled invoice may yet show that the row is another's.
            OtherPayment::Possible if serial != RECALLED => OtherPayment::Possible,
            _ => OtherPayment::Unknown,
        }
    }
}

/// The outputs that an invoice names, if they begin at one of these counters. The latest are tried first.
fn find_outputs(seed: &Seed, invoice: &Invoice, searched: [Range<u64>; 2]) -> Option<Vec<Output>> {
    if invoice.nonce.is_some_and(|nonce| invoice.outputs == seed.digest_of_no_outputs(nonce)) {
        return None;
    }
    let amounts = fewest_coins(invoice.amount);
    let find_below = |(lowest, last): (u64, u64)| {
        let start = (last + 1).saturating_sub(SEARCHED_TOGETHER as u64).max(lowest);
        let all = seed.outputs(invoice.keyset, (start..last + amounts.len() as u64).map(|counter| (counter, 1)));
        let place = all.windows(amounts.len()).position(|row| Output::digest_as(row, &amounts) == invoice.outputs);
        place.map(|place| start + place as u64)
    };
    let parts = |range: Range<u64>| range.clone().rev().step_by(SEARCHED_TOGETHER).map(move |last| (range.start, last));
    let first = searched.into_iter().flat_map(parts).find_map(find_below)?;
    Some(seed.outputs(invoice.keyset, (first..).zip(amounts)))
}

fn has_in_flight(deal: &Deal, output: &Output) -> bool {
    deal.swaps_in_doubt().flat_map(|swap| &swap.outputs).any(|other| other.secret == output.secret)
}
