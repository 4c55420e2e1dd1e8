//! The part of a spend that redeems expired coins.
//!
//! A redemption is a swap whose inputs are filed in their keysets' [epochs of redemptions](redemptions_of). Retries, rivals,
//! locks and twins therefore work as in any swap. This module adds what differs: each coin must also be absent from its own
//! keyset, as of a position at which that keyset had expired and so could take no more spends.
//!
//! A redemption that the treasury repeats after a loss is verified like a new one. But its holder has the new coins already,
//! so it is claimed as a retry, which passes the hold on redemptions and may write to a keyset that no longer signs.

use crate::keyring::KeyName;
use crate::task::spend::deal::Deal;
use crate::task::{Known, Need, Stop, treasury};
use crate::work::Check;
use tallow_cashu::treasury::{self as api, ArchivedKeys, ExpiredKeyset, ExpiredKeysets};
use tallow_cashu::{Backing, Code, KeysetId, Refusal};
use tallow_protocol::message::operation::{Doubt, Outcome};
use tallow_protocol::message::read::{Answer, Lookup, Scope};
use tallow_protocol::{
    Claim, EpochState, EpochTable, Restriction, Service, Table, View, Write, redeemed_keyset, redemptions_of,
};

/// A note is no coin, and a blinding factor serves only a revoked keyset.
pub(in crate::task) fn check_inputs(deal: Deal) -> Result<(), Refusal> {
    if deal.is_redemption() && deal.inputs().iter().any(|input| !matches!(input.backing, Backing::Coin(_))) {
        return Err(Refusal::new(Code::Malformed, "a redemption takes only coins, without their blinding factors"));
    }
    Ok(())
}

/// Moves the inputs of a redemption, which are its first writes, out of their keysets.
pub(in crate::task) fn file_inputs(deal: Deal, writes: &mut [Write]) {
    writes[..coin_count(deal)].iter_mut().for_each(|write| write.epoch = redemptions_of(write.epoch));
}

/// How many coins the deal redeems.
pub(in crate::task) fn coin_count(deal: Deal) -> usize {
    if deal.is_redemption() { deal.inputs().len() } else { 0 }
}

/// Looks for each redeemed coin in its own keyset.
pub(in crate::task) fn lookups(deal: Deal, claim: &Claim) -> impl Iterator<Item = Lookup> {
    claim.writes[..coin_count(deal)].iter().map(|write| {
        let epoch = redeemed_keyset(write.epoch).expect("the inputs are filed as redeemed");
        Lookup { key: write.key, scope: Scope::EpochTable(EpochTable { epoch, table: Table::Serials }) }
    })
}

/// Whether the answers to those [`lookups`] show a coin that was spent before it expired.
pub(in crate::task) fn was_spent(answers: &[Answer]) -> bool {
    answers.iter().any(|answer| !matches!(answer, Answer::Absent | Answer::Archived))
}

/// Whether the search for the twins of these locked coins has found one of the coins itself, as redeemed.
pub(in crate::task) fn was_redeemed(coins: impl Iterator<Item = KeyName>, twins: &[Answer]) -> bool {
    coins.zip(twins).any(|(coin, twin)| matches!(twin, Answer::Found(it) if it.epoch == redemptions_of(coin.epoch)))
}

/// What the keysets of the redeemed coins have against it. `names` begins with those coins'.
pub(in crate::task) fn objection(deal: Deal, names: &[KeyName], view: &View) -> Option<Outcome> {
    let keysets = || names[..coin_count(deal)].iter().map(|name| view.epoch(name.epoch));
    if keysets().flatten().any(|keyset| keyset.revoked) {
        Some(Outcome::Refused(Refusal::new(Code::KeysetRevoked, "an input's keyset is revoked")))
    } else if !keysets().all(|keyset| keyset.is_some_and(|it| it.is_redeemable())) {
        Some(Outcome::Unknown(Doubt::NotExpired))
    } else if deal.is_repeated_redemption() && view.paused.contains(&Service::Payments) {
        // The leader lets a retry's claim pass. This one rests on a treasury key, whose replacement the loss may have undone.
        Some(Outcome::Unknown(Restriction::Paused(Service::Payments).into()))
    } else {
        (deal.is_redemption() && view.freezes_redemptions()).then_some(Outcome::Unknown(Doubt::Frozen))
    }
}

/// The treasury's signature on a redemption.
pub(in crate::task) fn authority(deal: Deal, claim: &Claim, view: &View) -> Option<Check> {
    let Deal::Redemption(it) = deal else { return None };
    Some(Check::treasury(
        view,
        api::Redemption::digest(&view.charter.receipt_key, &claim.spend, it.again),
        it.signature,
    ))
}

/// The reply that lists the expired keysets.
pub(in crate::task) fn list_keysets(known: &Known) -> Need {
    let expired = known.view.epochs.iter().filter(|epoch| epoch.state >= EpochState::Expired);
    let keysets =
        expired.filter_map(|it| Some(ExpiredKeyset { id: known.keyring.id_of(it.number)?, revoked: it.revoked }));
    treasury::reply(api::Answer::ExpiredKeysets(ExpiredKeysets { keysets: keysets.collect() }))
}

/// The reply that gives a keyset's public keys, whatever its state.
pub(in crate::task) fn list_keys(id: &KeysetId, known: &Known) -> Result<Need, Stop> {
    let keys = known.keyring.public_keys(known.epoch_of(id)?).collect();
    Ok(treasury::reply(api::Answer::ArchivedKeys(ArchivedKeys { keys })))
}
