//! The other texts that people hand to Tallow: quotes, durations and `bank.toml`.
#![no_main]

use std::fmt::Display;
use std::str::FromStr;
use tallow_cashu::treasury::{DepositRequest, MeltQuote, MintQuote};

fn round_trip<T: FromStr + Display>(text: &str) {
    if let Ok(written) = text.parse::<T>().map(|value| value.to_string()) {
        assert_eq!(written.parse::<T>().ok().map(|value| value.to_string()), Some(written));
    }
}

libfuzzer_sys::fuzz_target!(|text: &str| {
    round_trip::<MintQuote>(text);
    round_trip::<MeltQuote>(text);
    round_trip::<DepositRequest>(text);
    _ = tallow_time::parse_duration(text);
    _ = tallow_setup::Plan::parse(text);
});
