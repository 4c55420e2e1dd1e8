//! The epoch numbers that no keyset has. They file records other than coins.

use crate::EpochNumber;

/// Where deposits and payouts are filed. It has no keys and never expires, but its records and totals are like any
/// epoch's: a deposit is issued into it and spent from it by minting, and a payout is issued into it for good.
pub const BOOKS: EpochNumber = 0;

/// Where payouts are filed. Like [`BOOKS`], it has no keys and never expires. Its totals count records.
pub const PAYOUT_FEED: EpochNumber = EpochNumber::MAX - 3;

/// Where each melt with change notes which blank outputs got it. It is like [`PAYOUT_FEED`].
pub const CHANGE: EpochNumber = EpochNumber::MAX - 4;

/// Where the feed is filed. Like [`BOOKS`](crate::BOOKS), it has no keys and never expires. Its totals are not money.
pub const DEPOSIT_FEED: EpochNumber = EpochNumber::MAX;

/// Where the value of a cancelled deposit goes. It takes only outputs, which can never be spent, and never expires.
pub const CANCELLED: EpochNumber = EpochNumber::MAX - 1;

/// Where vouchers and refunds' stubs are filed. It has no keys and never expires, and its totals count records.
pub const VOUCHERS: EpochNumber = EpochNumber::MAX - 5;

/// Where pooling notes the records that it [cannot take](crate::displaced). Its outputs less its coins were honoured twice.
pub const DISPLACED: EpochNumber = EpochNumber::MAX - 6;

/// Where each melt notes its quote, beside each copy of its payout. It is like [`PAYOUT_FEED`].
pub const QUOTE_INDEX: EpochNumber = EpochNumber::MAX - 7;

/// Where the names that last for ever are filed.
pub const SALES: EpochNumber = EpochNumber::MAX - 2;

/// The epoch of the first period since 1970.
pub(crate) const FIRST_SALE_PERIOD: EpochNumber = 1 << 31;

/// How many numbers are set aside for periods: a million years' worth.
pub(crate) const SALE_PERIODS: EpochNumber = 1 << 20;

/// The numbers that are set aside for redemptions: one for each number that a keyset can have.
const REDEMPTIONS: std::ops::Range<EpochNumber> = 2_200_000_000..4_250_000_000;

/// Where the coins of an expired keyset are filed once they are redeemed. That epoch has no keys and is never archived.
pub fn redemptions_of(keyset: EpochNumber) -> EpochNumber {
    REDEMPTIONS.start + keyset
}

/// Undoes [`redemptions_of`], if this is such an epoch.
#[inline]
pub fn redeemed_keyset(epoch: EpochNumber) -> Option<EpochNumber> {
    REDEMPTIONS.contains(&epoch).then(|| epoch - REDEMPTIONS.start)
}

/// The other epoch in which a coin of this one could be on record: a keyset's redemptions, or the keyset of those.
pub fn counterpart_of(epoch: EpochNumber) -> Option<EpochNumber> {
    redeemed_keyset(epoch).or_else(|| (!is_keyless(epoch)).then(|| redemptions_of(epoch)))
}

/// Whether the epoch holds the names of sales.
#[inline]
pub fn is_sales(epoch: EpochNumber) -> bool {
    epoch == SALES || (FIRST_SALE_PERIOD..FIRST_SALE_PERIOD + SALE_PERIODS).contains(&epoch)
}

/// Whether the epoch has no keyset. The bank files its own records there, and never archives them.
pub fn is_keyless(epoch: EpochNumber) -> bool {
    matches!(epoch, BOOKS | CANCELLED) || !is_money(epoch) || redeemed_keyset(epoch).is_some()
}

/// Whether the epoch's totals are amounts of money. The others only count records.
#[inline]
pub fn is_money(epoch: EpochNumber) -> bool {
    !matches!(epoch, DEPOSIT_FEED | PAYOUT_FEED | CHANGE | VOUCHERS | DISPLACED | QUOTE_INDEX) && !is_sales(epoch)
}
