//! Turns an old wallet's deals into orders.
//!
//! Every swap that may have been sent is kept unchanged. A deal that may be given again with another result, such as a payment
//! that failed for want of money, becomes no order.

use super::files::{self, Closing, Deal, Stage, State};
use crate::orders::{Ending, Key, Order, Payment, Reason, Receive, Settling, Task};
use crate::{Id, Invoice};
use std::collections::{BTreeMap, BTreeSet};
use tallow_cashu::token::Coin;
use tallow_cashu::{Code, KeysetId, fee};
use tallow_client::{Keyset, Output, Refused, Source, Swap};

/// Old closings say these only in words.
const CALLED_OFF: &str = "it was called off";
const RECEIVED_BY_A_COPY: &str = "another copy of this wallet has received these coins";

pub struct Converter<'a> {
    state: &'a State,
    keys: &'a BTreeMap<KeysetId, Keyset>,
    /// The deal that paid each invoice, from the files `paid-ID.json`.
    payers: &'a BTreeMap<Id, Id>,
    may_be_copy: bool,
    /// For each invoice and amount that a token has cleared for: whether a copy of the wallet took it.
    sales: BTreeMap<(Id, u64), bool>,
    /// The deals whose swap is still to be answered.
    in_doubt: BTreeSet<Id>,
    pub coins: Vec<Coin>,
    pub misplaced: BTreeSet<String>,
    pub orders: BTreeMap<Key, Order>,
    pub aliases: Vec<(Key, Key)>,
    pub unreported: BTreeSet<Key>,
    /// One more than the highest counter of the outputs that may yet be signed.
    pub counters_held: BTreeMap<KeysetId, u64>,
}

impl<'a> Converter<'a> {
    pub fn new(
        state: &'a State,
        keys: &'a BTreeMap<KeysetId, Keyset>,
        payers: &'a BTreeMap<Id, Id>,
        may_be_copy: bool,
    ) -> Self {
        let (sales, in_doubt, orders, aliases, unreported, counters_held) = Default::default();
        let (coins, misplaced) = (state.purse.coins.clone(), state.purse.misplaced.clone());
        Self {
            state,
            keys,
            payers,
            may_be_copy,
            sales,
            in_doubt,
            coins,
            misplaced,
            orders,
            aliases,
            unreported,
            counters_held,
        }
    }

    pub fn add_deals(&mut self, filed: &BTreeMap<Id, Deal>) {
        let state = self.state;
        for (id, deal) in &state.deals {
            let own = match &deal.task {
                files::Task::Pay(payment) => &payment.inputs[..],
                files::Task::Refresh(refresh) => &refresh.coins,
                _ => &[],
            };
            self.coins.extend(own.iter().filter(|coin| !state.purse.spent.contains(&coin.secret)).cloned());
            if !filed.get(id).is_some_and(|file| is_later(file, deal)) {
                self.add(*id, deal, filed.get(id));
            }
        }
        let counts = |(id, file): &(&Id, &Deal)| state.deals.get(id).is_none_or(|deal| is_later(file, deal));
        filed.iter().filter(counts).for_each(|(id, file)| self.add(*id, file, None));
    }

    /// If an invoice is paid: whether a copy of the wallet took the token.
    pub fn payment_of(&self, invoice: &Invoice) -> Option<bool> {
        let by_file = self.payers.get(&invoice.id()).is_some_and(|deal| !self.in_doubt.contains(deal));
        self.sales.get(&(invoice.id(), invoice.amount)).copied().or(by_file.then_some(true))
    }

    /// Converts outputs that may yet be signed.
    pub fn outputs(&mut self, outputs: &[files::Output]) -> Vec<Output> {
        let convert = |files::Output { message, secret, r, source }: &files::Output| {
            if let Source::Counter(counter) = source {
                let held = self.counters_held.entry(message.id).or_default();
                *held = (counter + 1).max(*held);
            }
            Output { message: *message, secret: secret.clone(), r: *r, source: *source }
        };
        outputs.iter().map(convert).collect()
    }

    fn swap(&mut self, swap: &files::Swap) -> Swap {
        Swap { sale: swap.sale.map(Into::into), ..Swap::new(swap.inputs.clone(), self.outputs(&swap.outputs)) }
    }

    /// `file` is what the deal's own file holds, if the state has the deal too.
    fn add(&mut self, id: Id, deal: &Deal, file: Option<&Deal>) {
        let mut swaps = deal.swaps().filter(|_| deal.closing.is_none()).map(|(_, swap)| swap);
        match &deal.task {
            files::Task::Pay(payment) => {
                let own = swaps.next();
                self.add_payment(id, payment, deal.closing.as_ref(), own, file);
                // It raced its own swap, to free coins that a freeze held up.
                swaps.for_each(|rival| self.add_refresh(crate::invoice::id_of(&[b"race", &id.0]), rival));
            }
            files::Task::Receive(receive) => self.add_receive(id, receive, deal, file),
            files::Task::Refresh(_) => swaps.for_each(|swap| self.add_refresh(id, swap)),
            files::Task::Scan(_) | files::Task::Probe(_) => {}
        }
    }

    fn add_refresh(&mut self, id: Id, swap: &files::Swap) {
        let swap = Some(self.swap(swap));
        self.orders.insert(Key::Out(id), Order { swap, ..Order::new(None, 0, Task::Refresh) });
    }

    fn add_payment(
        &mut self,
        id: Id,
        old: &files::Payment,
        closing: Option<&Closing>,
        swap: Option<&files::Swap>,
        file: Option<&Deal>,
    ) {
        let deadline = self.state.deadlines.get(&id).copied();
        let mut payment = Payment { amount: old.amount, invoice: old.invoice.clone(), deadline, ..Payment::default() };
        // Without a name, nothing would stop a second token.
        let untraced = if old.is_named { Ending::MadeByCopy } else { Ending::Unproven };
        let ending = match (closing, &old.stage) {
            (Some(Closing::Back { amount }), _) => Some(Ending::Back { amount: *amount }),
            (Some(Closing::Taken { evidence, back }), _) => {
                Some(Ending::Taken { spends: evidence.coins.clone(), back: *back })
            }
            (Some(Closing::Refused { refusal, evidence }), _) => Some(Ending::Refused(reason(refusal, evidence))),
            (Some(Closing::NotPaid { reason }), _) if reason == CALLED_OFF => Some(Ending::CalledOff),
            (Some(Closing::Untraced), _) => Some(untraced),
            (Some(Closing::Unproven), _) => Some(Ending::Unproven),
            (Some(Closing::NotPaid { .. } | Closing::Cleared { .. }), _) | (None, Stage::Failed(_)) => return,
            (None, Stage::Making { called_off, .. } | Stage::Sifting { called_off }) => {
                payment.settling = called_off.then(Settling::default);
                if let (Stage::Making { token_coins, .. }, Some(_)) = (&old.stage, swap) {
                    payment.token_outputs = *token_coins;
                }
                let may_be_paid = swap.is_none() && !old.is_named && (old.is_copied || self.may_be_copy);
                if may_be_paid {
                    payment.reserved = old.inputs.clone();
                }
                (may_be_paid && old.inputs.is_empty()).then_some(untraced)
            }
            (None, Stage::Handed(coins)) => {
                payment.token = coins.clone();
                None
            }
            (None, Stage::Settling(left)) => {
                // The state has only the coins whose fate is open, and the file still has the whole token.
                payment.token = file.and_then(handed).unwrap_or(&left.coins).to_vec();
                let is_left = |secret: &String| left.coins.iter().any(|coin| coin.secret == *secret);
                let is_taken = |secret: &String| left.receipts.iter().any(|spent| spent.secret == *secret);
                let gone =
                    payment.token.iter().map(|coin| coin.secret.clone()).filter(|it| !is_left(it) && !is_taken(it));
                let (is_overdue, returned) =
                    (self.state.overdue.contains(&id), gone.filter(|_| left.back > 0).collect());
                let (back, goes_singly) = (left.back, left.goes_singly);
                payment.settling = Some(Settling { is_overdue, returned, back, goes_singly, ..Settling::default() });
                payment.token.is_empty().then(|| match left.taken {
                    true => Ending::Taken { spends: left.receipts.clone(), back },
                    false => Ending::Back { amount: back },
                })
            }
        };
        let swap = swap.map(|swap| self.swap(swap));
        self.orders.insert(Key::Out(id), Order { swap, ending, ..Order::new(None, 0, Task::Pay(payment)) });
    }

    fn add_receive(&mut self, id: Id, old: &files::Receive, deal: &Deal, file: Option<&Deal>) {
        let State { copied_at, is_copy_recent, .. } = *self.state;
        // Coins that were spent before the swap cannot be spent by it, so the bank is asked afresh who has them.
        let swap = deal.swaps().next().filter(|_| deal.closing.is_none() && !old.was_spent);
        let round = old.round.max(swap.map_or(0, |(round, _)| round));
        let may_be_copys = if round == 0 { is_copy_recent } else { round < copied_at || round > self.state.serial };
        let receive = Receive {
            coins: old.coins.clone(),
            amount: self.net(&old.coins),
            invoice: old.named,
            short_lock: old.short_lock,
            may_be_copys: may_be_copys && swap.is_some(),
            ..Receive::default()
        };
        let amount = receive.amount;
        let ending = match deal.closing.as_ref().or(old.closing.as_ref()) {
            None => None,
            Some(Closing::Cleared { .. }) => {
                Some(Ending::Cleared { amount, by_copy: old.was_spent || old.is_second || deal.closing.is_none() })
            }
            Some(Closing::Refused { .. }) if old.named.is_some_and(|it| self.payers.get(&it) == Some(&id)) => {
                Some(Ending::Cleared { amount, by_copy: true })
            }
            Some(Closing::Refused { refusal, evidence }) if is_final(refusal) => {
                Some(Ending::Refused(reason(refusal, evidence)))
            }
            Some(Closing::Unproven) => Some(Ending::Unproven),
            Some(_) => return,
        };
        let key = receive.key();
        let is_unreported = match &ending {
            None => !file.is_some_and(is_reported),
            Some(Ending::Cleared { by_copy: false, .. }) => old.is_unreported && !may_be_copys,
            Some(_) => false,
        };
        self.unreported.extend(is_unreported.then_some(key));
        self.in_doubt.extend(swap.map(|_| id));
        if let (Some(Ending::Cleared { by_copy, .. }), Some(invoice), false) = (&ending, old.named, old.was_spent) {
            self.sales.entry((invoice, amount)).or_insert(*by_copy);
        }
        let swap = swap.map(|(_, swap)| self.swap(swap));
        self.orders.insert(key, Order { swap, ending, ..Order::new(None, 0, Task::Receive(receive)) });
    }

    /// What coins buy.
    fn net(&self, coins: &[Coin]) -> u64 {
        let info = |id| self.state.purse.keysets.get(id).map(|it| &it.info).or(self.keys.get(id).map(|it| &it.info));
        let fee = fee(coins.iter().map(|coin| info(&coin.id).map_or(0, |info| info.input_fee_ppk)));
        let value: u128 = coins.iter().map(|coin| u128::from(coin.amount)).sum();
        value.saturating_sub(fee).try_into().unwrap_or(u64::MAX)
    }
}

/// Whether a deal's file is from later than the state that has the deal open, as when a backup was copied over the folder. It
/// can also be one step ahead after a crash, and the state's swap then repeats that step.
fn is_later(file: &Deal, open: &Deal) -> bool {
    match &open.task {
        files::Task::Pay(payment) if !matches!(payment.stage, Stage::Handed(_) | Stage::Settling(_)) => {
            let mut outputs = open.swaps().flat_map(|(_, swap)| &swap.outputs);
            match (&file.closing, handed(file)) {
                (Some(Closing::NotPaid { .. }), _) => false,
                (None, Some([first, ..])) => !outputs.any(|output| output.secret == first.secret),
                _ => true,
            }
        }
        files::Task::Receive(_) => {
            open.swaps().next().is_none() && matches!(file.closing, Some(Closing::Cleared { .. }))
        }
        _ => false,
    }
}

fn handed(deal: &Deal) -> Option<&[Coin]> {
    let files::Task::Pay(payment) = &deal.task else { return None };
    if let Stage::Handed(coins) = &payment.stage { Some(coins) } else { None }
}

fn is_reported(deal: &Deal) -> bool {
    matches!((&deal.task, &deal.closing), (files::Task::Receive(it), Some(Closing::Cleared { .. })) if !it.is_unreported)
}

/// The others refused a damaged copy of the token, came from another bank, or were an old release's guess.
fn is_final(refusal: &Refused) -> bool {
    let passing = [Code::ProofInvalid, Code::Malformed, Code::KeysetInactive, Code::KeysetUnknown];
    !passing.into_iter().any(|code| refusal.is(code)) && refusal.detail != RECEIVED_BY_A_COPY
}

fn reason(refusal: &Refused, evidence: &files::Evidence) -> Reason {
    match refusal {
        _ if refusal.is(Code::AlreadySpent) => Reason::Spent(evidence.coins.clone()),
        _ if refusal.is(Code::AlreadySigned) => Reason::SalePaid,
        _ if refusal.is(Code::KeysetExpired) => Reason::Expired,
        _ => Reason::Bank(refusal.clone()),
    }
}
