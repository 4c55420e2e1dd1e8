//! The checks on a spend that need no record and no key. They give the same result at any signer, at any time.

use crate::compact::{Few, try_collect};
use crate::keyring::KeyName;
use crate::task::spend::deal::{Booking, Deal};
use crate::task::{Known, Stop, within_limit};
use smallvec::SmallVec;
use tallow_cashu::limits::SECRET_BYTES_MAX;
use tallow_cashu::treasury::{DESTINATION_BYTES_MAX, MeltQuote};
use tallow_cashu::{BlindedMessage, Code, Denomination, KeysetId, Refusal, fee};
use tallow_protocol::EpochNumber;

/// Checks sizes, repeats, amounts and keysets, and names the key of each input and then of each output.
pub(in crate::task) fn key_names(deal: Deal, change: u64, known: &Known) -> Result<Few<KeyName>, Stop> {
    within_limits(deal)?;
    distinct(deal)?;
    crate::task::spend::redemption::check_inputs(deal)?;
    let inputs = deal.inputs().iter().map(|input| (&input.id, input.amount));
    let name = |(id, amount): (&KeysetId, u64)| {
        let denomination = Denomination::of(amount)
            .ok_or_else(|| Refusal::new(Code::AmountOutOfRange, "every amount must be a power of two"))?;
        Ok(KeyName { epoch: known.epoch_of(id)?, denomination })
    };
    let names = inputs.chain(deal.outputs().iter().map(|output| (&output.id, output.amount))).map(name);
    let names = try_collect::<_, Stop>(deal.inputs().len() + deal.outputs().len(), names)?;
    balanced(deal, change, fee_of(deal, names.iter().map(|name| name.epoch), known))?;
    Ok(names)
}

pub(in crate::task) fn positive(amount: u64) -> Result<(), Refusal> {
    if amount == 0 {
        return Err(Refusal::new(Code::AmountOutOfRange, "the amount must be at least 1"));
    }
    Ok(())
}

pub(in crate::task) fn destination(text: &str) -> Result<(), Refusal> {
    if !MeltQuote::is_destination(text) {
        let detail = format!("a destination must have 1 to {DESTINATION_BYTES_MAX} bytes and no control characters");
        return Err(Refusal::new(Code::Malformed, detail));
    }
    Ok(())
}

fn within_limits(deal: Deal) -> Result<(), Refusal> {
    within_limit(deal.inputs().len(), Code::TooManyInputs, "inputs")?;
    within_limit(deal.outputs().len(), Code::TooManyOutputs, "outputs")?;
    for booking in [deal.booked_input(), deal.booked_output()].into_iter().flatten() {
        positive(booking.amount)?;
    }
    if let Deal::Melt(melt) = deal {
        destination(&melt.quote.destination)?;
    }
    if deal.inputs().is_empty() && deal.booked_input().is_none() {
        return Err(Refusal::new(Code::Unbalanced, "there are no inputs"));
    }
    if deal.inputs().iter().any(|input| input.secret.len() > SECRET_BYTES_MAX) {
        return Err(Refusal::new(Code::Malformed, "a secret is too long"));
    }
    Ok(())
}

/// A serial is a secret within a keyset. An output has one encoding, since others are refused as off the curve.
fn distinct(deal: Deal) -> Result<(), Refusal> {
    if repeats(deal.inputs().iter().map(|input| (&input.secret, &input.id))) {
        return Err(Refusal::new(Code::DuplicateInputs, "an input appears twice"));
    }
    distinct_outputs(deal.outputs())
}

pub(in crate::task) fn distinct_outputs(outputs: &[BlindedMessage]) -> Result<(), Refusal> {
    if repeats(outputs.iter().map(|output| &output.b)) {
        return Err(Refusal::new(Code::DuplicateOutputs, "an output appears twice"));
    }
    Ok(())
}

fn repeats<T: Ord>(items: impl ExactSizeIterator<Item = T>) -> bool {
    items.len() > 1 && {
        let mut items: SmallVec<[T; 16]> = items.collect();
        items.sort_unstable();
        items.windows(2).any(|pair| pair[0] == pair[1])
    }
}

fn balanced(deal: Deal, change: u64, fee: u128) -> Result<(), Refusal> {
    let (inputs, outputs) = sums(deal)?;
    if u128::from(inputs) != u128::from(outputs) + u128::from(change) + fee {
        let mut detail = format!("inputs of {inputs} do not equal outputs of {outputs} plus a fee of {fee}");
        if let (Deal::Melt(_), Some(excess)) = (deal, excess(deal, fee)) {
            detail += &format!(", and change of {excess} needs {} blank outputs", excess.count_ones());
        }
        return Err(Refusal::new(Code::Unbalanced, detail));
    }
    Ok(())
}

/// What the inputs are worth beyond the outputs and the fee, unless they are worth less.
pub(in crate::task) fn excess(deal: Deal, fee: u128) -> Option<u64> {
    let (inputs, outputs) = sums(deal).ok()?;
    inputs.checked_sub(outputs)?.checked_sub(fee.try_into().ok()?)
}

/// What its coins pay, given the epoch of each input. Notes and redemptions pay nothing.
pub(in crate::task) fn fee_of(deal: Deal, epochs: impl IntoIterator<Item = EpochNumber>, known: &Known) -> u128 {
    if deal.is_redemption() {
        return 0;
    }
    let coins = deal.inputs().iter().zip(epochs).filter(|(input, _)| input.backing.coin().is_some());
    fee(coins.filter_map(|(_, epoch)| known.view.epoch(epoch)).map(|epoch| epoch.fee_ppk))
}

/// The worth of the inputs, and that of the outputs without change.
fn sums(deal: Deal) -> Result<(u64, u64), Refusal> {
    fn sum(mut amounts: impl Iterator<Item = u64>) -> Result<u64, Refusal> {
        let overflow = || Refusal::new(Code::AmountOutOfRange, "the amounts add up to more than 64 bits");
        amounts.try_fold(0, u64::checked_add).ok_or_else(overflow)
    }
    let booked = |booking: Option<Booking>| booking.map(|booking| booking.amount);
    let inputs = sum(deal.inputs().iter().map(|input| input.amount).chain(booked(deal.booked_input())))?;
    let outputs = sum(deal.outputs().iter().map(|output| output.amount).chain(booked(deal.booked_output())))?;
    Ok((inputs, outputs))
}
