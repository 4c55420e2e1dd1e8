//! A batch of payments, with everything that is sent about them and everything that comes back.

use crate::args::Mix;
use crate::coins::{Coin, Secrets, serials_of};
use crate::locks::Locked;
use crate::shape::{Exponent, Payment};
use crate::tally::Kind;
use std::ops::Range;
use tallow_cashu::Point;
use tallow_curve::Signed;

/// A retry or a poll follows its payment by up to this power of two of payments, so some overlap it and some do not.
const LAG_BITS: u32 = 9;
/// This many spends of a hot coin are sent at once. The rest follow.
const HOT_AT_ONCE: usize = 16;

/// Flat arrays, so that a one-coin payment takes about 200 bytes.
pub struct Batch {
    /// By payment.
    pub inputs: Vec<Coin>,
    /// Where each payment's inputs begin, and the last one's end.
    input_starts: Vec<u32>,
    /// For each payment, its locks. It is empty if none has any.
    locks: Vec<Option<Locked>>,
    /// See [`Mix::poll_extra`].
    poll_extra: usize,
    /// By payment.
    pub serials: Vec<Point>,
    /// For each payment, the number of the first answer that showed its coins spent.
    pub seen_spent: Vec<Option<u32>>,
    /// How many answers have been judged.
    pub answers: u32,
    /// Each payment's own spend, followed by its rivals.
    pub spends: Vec<Spend>,
    /// The number of the first output's secret.
    pub first_secret: u64,
    /// By spend.
    pub outputs: Vec<Point>,
    /// By spend.
    pub exponents: Vec<Exponent>,
    /// Where each spend's outputs begin, and the last one's end.
    output_starts: Vec<u32>,
    /// By spend. They mean something once it has cleared.
    pub signatures: Vec<Signed>,
    /// The requests, in the order in which they fall due.
    pub steps: Vec<Step>,
}

/// One set of outputs for a payment's coins.
#[derive(Clone, Copy, Debug)]
pub struct Spend {
    pub payment: u32,
    /// The outputs' keyset, chosen when they are first sent.
    pub keyset: Option<u32>,
    pub state: State,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum State {
    Unsent,
    InDoubt,
    Cleared,
    /// Refused because another spend has the coins.
    Lost,
    /// Refused for any other reason.
    Refused,
}

/// One request. Only a [`Kind::Payment`] takes a turn of the arrivals; the others fall due with the one before.
#[derive(Clone, Copy, Debug)]
pub struct Step {
    pub kind: Kind,
    pub spend: u32,
}

impl Batch {
    /// Does all the cryptography for the payments that were `drawn`. `inputs` are the coins that they call for, in order.
    pub fn build(
        drawn: &[Payment],
        inputs: Vec<Coin>,
        locks: Vec<Option<Locked>>,
        mix: Mix,
        secrets: &Secrets,
        random: &mut fastrand::Rng,
    ) -> Self {
        let payments = drawn.len();
        let mut spends = Vec::with_capacity(payments);
        let mut steps = Vec::with_capacity(payments);
        for payment in 0..payments {
            let mut add_spend = || {
                spends.push(Spend { payment: payment as u32, keyset: None, state: State::Unsent });
                spends.len() as u32 - 1
            };
            let own = add_spend();
            steps.push((payment, Step { kind: Kind::Payment, spend: own }));
            for _ in 0..draw(mix.rivals, random) {
                steps.push((payment, Step { kind: Kind::Rival, spend: add_spend() }));
            }
            for n in 0..if payment == 0 { draw(mix.hot * payments as f64, random) } else { 0 } {
                let place = if n < HOT_AT_ONCE { 0 } else { random.usize(..payments) };
                steps.push((place, Step { kind: Kind::Rival, spend: add_spend() }));
            }
            for (kind, share) in [(Kind::Retry, mix.retries), (Kind::Poll, mix.polls)] {
                for _ in 0..draw(share, random) {
                    let lag_max = (1 << random.u32(..=LAG_BITS)).min(payments - payment);
                    steps.push((payment + random.usize(..lag_max), Step { kind, spend: own }));
                }
            }
        }
        steps.sort_by_key(|(place, step)| (*place, step.kind != Kind::Payment));
        let input_starts = starts(drawn.iter().map(|payment| payment.inputs.len()));
        let plain: Vec<_> = inputs.iter().map(|coin| secrets.text(coin.secret)).collect();
        let mut texts: Vec<_> = plain.iter().map(|text| &text[..]).collect();
        for (&start, locked) in input_starts.iter().zip(&locks) {
            for (text, [secret, _]) in texts[start as usize..].iter_mut().zip(locked.iter().flat_map(|it| &it.coins)) {
                *text = secret.as_bytes();
            }
        }
        let serials = serials_of(texts.into_iter());
        let outputs_of_each = || spends.iter().map(|spend| &drawn[spend.payment as usize].outputs);
        let exponents: Vec<_> = outputs_of_each().flatten().copied().collect();
        let (first_secret, outputs) = secrets.outputs(exponents.len());
        Self {
            input_starts,
            output_starts: starts(outputs_of_each().map(Vec::len)),
            exponents,
            serials,
            locks,
            poll_extra: mix.poll_extra.into(),
            inputs,
            seen_spent: vec![None; payments],
            answers: 0,
            // Not zero, so that the pages are faulted in now and not while the clock runs.
            signatures: vec![Signed { c: [1; 33], e: [1; 32], s: [1; 32] }; outputs.len()],
            spends,
            first_secret,
            outputs,
            steps: steps.iter().map(|(_, step)| *step).collect(),
        }
    }

    /// The places of a spend's coins in `inputs` and `serials`.
    pub fn input_span(&self, spend: u32) -> Range<usize> {
        span(&self.input_starts, self.spends[spend as usize].payment)
    }

    /// The places in `serials` that a poll of a spend asks about. The spend's own come last.
    pub fn polled_span(&self, spend: u32) -> Range<usize> {
        let own = self.input_span(spend);
        own.start.saturating_sub(self.poll_extra)..own.end
    }

    /// The payment that spends the coin at a place in `inputs`.
    pub fn payment_at(&self, place: usize) -> usize {
        self.input_starts.partition_point(|&start| start as usize <= place) - 1
    }

    pub fn locked(&self, spend: u32) -> Option<&Locked> {
        self.locks.get(self.spends[spend as usize].payment as usize)?.as_ref()
    }

    /// The places of a spend's outputs in `outputs`, `exponents` and `signatures`.
    pub fn output_span(&self, spend: u32) -> Range<usize> {
        span(&self.output_starts, spend)
    }
}

fn starts(lengths: impl Iterator<Item = usize>) -> Vec<u32> {
    let mut end = 0;
    let ends = lengths.map(|length| {
        end += length as u32;
        end
    });
    std::iter::once(0).chain(ends).collect()
}

fn span(starts: &[u32], index: u32) -> Range<usize> {
    starts[index as usize] as usize..starts[index as usize + 1] as usize
}

/// A whole number whose mean is `mean`.
fn draw(mean: f64, random: &mut fastrand::Rng) -> usize {
    (mean + random.f64()) as usize
}
