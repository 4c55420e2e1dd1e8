//! Amounts as people read and type them. The protocol counts a currency's minor unit (NUT-01), so 150 in `usd` is 1.50.

use std::str::FromStr;

/// Stablecoins count the minor unit of the currency that they are pegged to. No standard lists them.
const PEGS: [(&str, &[&str]); 3] = [
    ("USD", &["usdt", "usdc", "usdp", "usds", "usdg", "tusd", "gusd", "pyusd", "rlusd", "fdusd", "dai"]),
    ("EUR", &["eurc", "eurt", "eurs", "eure"]),
    ("JPY", &["gyen", "jpyc"]),
];

/// How many decimal places an amount of this unit has. A unit that is no known currency has none.
pub fn decimals(unit: &str) -> u32 {
    let peg = PEGS.iter().find(|(_, coins)| coins.contains(&unit));
    match peg.map_or_else(|| unit.to_ascii_uppercase(), |(currency, _)| (*currency).into()).as_str() {
        "BTC" => 8,
        code => iso_currency::Currency::from_code(code).and_then(|currency| currency.exponent()).map_or(0, u32::from),
    }
}

/// An amount at its value, without the unit: `1.50`.
pub fn figure(amount: impl Into<u128>, unit: &str) -> String {
    let (amount, places) = (amount.into(), decimals(unit));
    let whole = 10u128.pow(places);
    match places as usize {
        0 => amount.to_string(),
        width => format!("{}.{:0width$}", amount / whole, amount % whole),
    }
}

/// An amount at its value, with the unit: `1.50 usd`.
pub fn show(amount: impl Into<u128>, unit: &str) -> String {
    format!("{} {}", figure(amount, unit), unit.escape_debug())
}

/// An amount from a command line. A whole number counts the minor unit, and a number with a point is the value: in `usd`,
/// `150`, `1.50` and `1.5` are the same.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Typed {
    digits: u64,
    /// How many of the digits follow the point.
    places: u32,
}

/// Why typed text is no amount.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
pub enum AmountError {
    /// It is not digits with at most one point among them.
    #[error("an amount is a whole number of the smallest unit, such as 1250, or a value with a point, such as 12.50")]
    Unreadable,
    /// It has more decimal places than the unit.
    #[error("an amount of {} has {} decimal places", .0.escape_debug(), decimals(.0))]
    TooFine(String),
    /// It does not fit in 64 bits.
    #[error("the amount is too large")]
    TooLarge,
}

impl Typed {
    /// How many of the minor unit it stands for.
    pub fn in_unit(self, unit: &str) -> Result<u64, AmountError> {
        if self.places == 0 {
            return Ok(self.digits);
        }
        let missing = decimals(unit).checked_sub(self.places).ok_or_else(|| AmountError::TooFine(unit.into()))?;
        self.digits.checked_mul(10u64.pow(missing)).ok_or(AmountError::TooLarge)
    }

    /// Whether it is nothing, in any unit.
    pub fn is_zero(self) -> bool {
        self.digits == 0
    }
}

impl FromStr for Typed {
    type Err = AmountError;

    fn from_str(text: &str) -> Result<Self, AmountError> {
        let parts: Vec<_> = text.strip_prefix('+').unwrap_or(text).splitn(2, '.').collect();
        if parts.iter().any(|part| part.is_empty() || !part.bytes().all(|byte| byte.is_ascii_digit())) {
            return Err(AmountError::Unreadable);
        }
        let places = parts.get(1).map_or(0, |fraction| fraction.len()).try_into().unwrap_or(u32::MAX);
        Ok(Self { digits: parts.concat().parse().map_err(|_| AmountError::TooLarge)?, places })
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn read(text: &str, unit: &str) -> Result<u64, AmountError> {
        text.parse::<Typed>()?.in_unit(unit)
    }

    #[test]
    fn each_unit_is_shown_at_its_value() {
        let shown =
            ["usd", "jpy", "bhd", "btc", "eurc", "gyen", "sat", "msat", "points"].map(|unit| figure(150u8, unit));
        assert_eq!(shown, ["1.50", "150", "0.150", "0.00000150", "1.50", "150", "150", "150", "150"]);
        assert_eq!(show(5u8, "eur"), "0.05 eur");
    }

    #[test]
    fn only_a_point_makes_a_number_a_value() {
        assert_eq!(["150", "1.50", "1.5"].map(|text| read(text, "usd")), [Ok(150), Ok(150), Ok(150)]);
        assert_eq!(read("1.000", "eur"), Err(AmountError::TooFine("eur".into())));
        assert_eq!(read("12.0", "sat"), Err(AmountError::TooFine("sat".into())));
        assert_eq!(read("1844674407370955161.5", "usd"), Err(AmountError::TooLarge));
        for text in ["", ".", "12.", ".5", "12,50", "-1", "1.2.3", "1e3", "1.+5"] {
            assert_eq!(read(text, "usd"), Err(AmountError::Unreadable), "{text}");
        }
    }

    proptest::proptest! {
        #[test]
        fn what_is_shown_can_be_typed(amount: u64, unit in "usd|jpy|bhd|btc|sat") {
            assert_eq!(read(&figure(amount, &unit), &unit), Ok(amount));
        }
    }
}
