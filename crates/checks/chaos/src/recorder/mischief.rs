//! Races, double spends and forgeries.

use super::deal::{Backing, Coin, Deal, random_text, worth};
use super::wallet::Wallet;
use crate::crypto::{Hex, Point, hash_to_curve, random_key};
use crate::seed;
use std::sync::Arc;
use std::thread;

impl Wallet {
    /// Sends the deals at the same moment, and keeps the coins of one that wins.
    pub fn race<const N: usize>(&mut self, deals: [Arc<Deal>; N]) {
        let results = thread::scope(|scope| {
            let racers = deals.map(|deal| (deal, self.client.clone()));
            let racers = racers.map(|(deal, mut client)| scope.spawn(seed::inherit(move || client.send(&deal))));
            racers.map(|racer| racer.join().expect("no wallet panics"))
        });
        self.client.calls += N as u32;
        self.keep(results.into_iter().flatten().find(|coins| !coins.is_empty()).unwrap_or_default());
    }

    /// Three spends whose inputs overlap: the middle one conflicts with both others.
    pub fn race_rivals(&mut self) {
        let (first, second) = (self.take(1), self.take(1));
        let both = [first.clone(), second.clone()].concat();
        self.race([first, both, second].map(|inputs| self.draft(inputs, 1)));
    }

    pub fn race_copies(&mut self) {
        let inputs = self.take(2);
        let deal = self.draft(inputs, 2);
        self.race([deal.clone(), deal.clone(), deal]);
    }

    /// Two spends of different coins that share one output.
    pub fn race_for_an_output(&mut self) {
        let common = self.blanks(1, 1);
        let deal = || Deal::swap(vec![self.note(2)], [common.clone(), self.blanks(1, 1)].concat());
        self.race([deal(), deal()].map(|deal| self.client.shared.enter(deal)));
    }

    /// Asks about a spend while it is in flight, when an answer could show half of it.
    pub fn race_a_query(&mut self) {
        let inputs = self.take(4);
        let (deal, mut asker) = (self.draft(inputs, 6), self.client.clone());
        thread::scope(|scope| {
            scope.spawn(seed::inherit(|| (0..3).for_each(|_| Self::ask_about(&mut asker, &deal))));
            self.complete(&deal);
        });
        self.client.calls += 3;
    }

    pub fn spend_again(&mut self, deal: &Deal) {
        let mut inputs: Vec<_> = fastrand::choice(&deal.inputs).cloned().into_iter().collect();
        if inputs.is_empty() || fastrand::bool() {
            inputs.extend(self.take(1));
        }
        self.complete(&self.draft(inputs, 1));
    }

    pub fn reuse_an_output(&mut self, deal: &Deal) {
        let Some(mut old) = fastrand::choice(&deal.outputs).cloned() else { return };
        // A second signature on it at another amount would be a second coin too.
        old.item.amount = if fastrand::bool() { old.item.amount } else { 2 };
        let inputs = vec![self.note(old.item.amount), self.note(1)];
        self.client.send(&self.client.shared.enter(Deal::swap(inputs, [vec![old], self.blanks(1, 1)].concat())));
    }

    /// Names a keyset that may be yet to open, or long gone.
    pub fn use_any_keyset(&mut self) {
        let shared = self.client.shared.clone();
        let keyset = shared.keysets.any();
        let deal = if fastrand::bool() {
            Deal::swap(vec![self.note(2)], self.blanks_in(keyset, 2, 2))
        } else {
            Deal::swap(vec![Coin::note(keyset, 2, &shared.treasury)], self.blanks(2, 2))
        };
        self.complete(&shared.enter(deal));
    }

    /// Sends a swap that must be refused, and then spends its coin, which the refusal must have left alone.
    pub fn cheat(&mut self) {
        let honest = self.take(1);
        let (mut inputs, amount) = (honest.clone(), worth(&honest));
        let mut outputs = self.blanks(2 * amount, 2);
        match fastrand::u8(..7) {
            0 => {}
            1 => inputs.push(honest[0].clone()),
            2 => inputs[0].item.amount *= 2,
            3 => inputs.push(Coin::note(honest[0].item.keyset, amount, &random_key())),
            4 => {
                let backing = Backing::Bank(Point::of(hash_to_curve(&random_text())));
                inputs.push(Coin { backing, ..self.note(amount) });
            }
            5 => {
                inputs.push(self.note(amount));
                outputs[1] = outputs[0].clone();
            }
            _ => {
                inputs.push(self.note(amount));
                outputs[0].item.keyset = Hex([1; 33]);
            }
        }
        self.client.send(&self.client.shared.enter(Deal::swap(inputs, outputs)));
        self.complete(&self.draft(honest, 1));
    }
}
