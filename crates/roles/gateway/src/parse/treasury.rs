//! The requests of the `treasury` method.

use super::{Amount, Input, Items, Output, Parsed, Text, at_most, json, malformed};
use tallow_cashu::limits::{MARK_BYTES_MAX, UNIT_BYTES_MAX};
use tallow_cashu::treasury::{Call, MeltQuote, MeltQuoteRequest, MeltRequest, MintQuote, MintQuoteRequest};
use tallow_cashu::treasury::{DESTINATION_BYTES_MAX, MintRequest, PAYMENT_BYTES_MAX, Redemption, Unreadable};
use tallow_cashu::{Code, Hex, Refusal};
use tallow_protocol::message::operation::Operation;

/// Reads a body that is just the fields of a call.
pub(crate) fn plain<'a, T: serde::Deserialize<'a>>(body: &'a [u8], call: fn(T) -> Call) -> Result<Parsed, Refusal> {
    json(body).map(|fields| call(fields).into())
}

/// Reads the quote id at the end of a path.
pub(crate) fn quote<T: std::str::FromStr<Err = Unreadable>>(id: &str, call: fn(T) -> Call) -> Result<Parsed, Refusal> {
    id.parse().map(|quote| call(quote).into()).map_err(|error| malformed(error.to_string()))
}

/// Reads the body of `POST /v1/mint/quote/treasury`.
pub(crate) fn mint_quote(body: &[u8]) -> Result<Parsed, Refusal> {
    #[derive(serde::Deserialize)]
    #[serde(bound = "'de: 'a", expecting = "an object with amount and unit")]
    struct Body<'a> {
        amount: Amount,
        unit: String,
        pubkey: Option<Text<'a>>,
    }

    let Body { amount, unit, pubkey } = json(body)?;
    let pubkey = pubkey.map(|key| key.0.parse()).transpose();
    let pubkey = pubkey.map_err(|_| Refusal::new(Code::PubkeyInvalid, "pubkey must be 66 hex digits"))?;
    Ok(Call::NewMintQuote(MintQuoteRequest { amount: amount.value()?, unit, pubkey }).into())
}

/// Reads the body of `POST /v1/melt/quote/treasury`.
pub(crate) fn melt_quote(body: &[u8]) -> Result<Parsed, Refusal> {
    #[derive(serde::Deserialize)]
    #[serde(bound = "'de: 'a", expecting = "an object with unit and request")]
    struct Body<'a> {
        amount: Option<Amount>,
        unit: String,
        request: Text<'a>,
    }

    let Body { amount, unit, request } = json(body)?;
    let amount = amount.map(|amount| amount.value()).transpose()?;
    Ok(Call::NewMeltQuote(MeltQuoteRequest::new(amount, unit, &request.0)?).into())
}

/// Reads the body of `POST /v1/mint/treasury`.
pub(crate) fn mint(body: &[u8]) -> Result<Parsed, Refusal> {
    #[derive(serde::Deserialize)]
    #[serde(bound = "'de: 'a", expecting = "an object with quote and outputs")]
    struct Body<'a> {
        quote: MintQuote,
        outputs: Items<Output<'a, Amount>>,
        signature: Option<Text<'a>>,
    }

    let Body { quote, outputs, signature } = json(body)?;
    // NUT-20 has one code for every signature that is not valid, and the signer gives it if the quote is locked.
    let signature = signature.and_then(|text| text.0.parse().ok());
    Ok(Call::Mint(MintRequest { quote, outputs: outputs.outputs()?, signature }).into())
}

/// Reads the body of `POST /v1/melt/treasury`.
pub(crate) fn melt(body: &[u8]) -> Result<Parsed, Refusal> {
    #[derive(serde::Deserialize)]
    #[serde(bound = "'de: 'a", expecting = "an object with quote and inputs")]
    struct Body<'a> {
        quote: MeltQuote,
        inputs: Items<Input<'a>>,
        outputs: Option<Items<Output<'a, Amount>>>,
    }

    let Body { quote, inputs, outputs } = json(body)?;
    let inputs = inputs.convert(Code::TooManyInputs, "inputs", Input::convert)?;
    Ok(Call::Melt(MeltRequest { quote, inputs, outputs: outputs.map(|items| items.outputs()).transpose()? }).into())
}

/// Reads the body of `POST /v1/treasury/redeem`.
pub(crate) fn redeem(body: &[u8]) -> Result<Parsed, Refusal> {
    #[derive(serde::Deserialize)]
    #[serde(bound = "'de: 'a", expecting = "an object with inputs and outputs")]
    struct Body<'a> {
        inputs: Items<Input<'a>>,
        outputs: Items<Output<'a, Amount>>,
        #[serde(default)]
        again: bool,
        signature: Option<Text<'a>>,
    }

    let Body { inputs, outputs, again, signature } = json(body)?;
    let inputs = inputs.convert(Code::TooManyInputs, "inputs", Input::convert)?;
    // A signature that is missing or cannot be read gets the answer for bad credentials, since zeros verify under no key.
    let signature = signature.and_then(|text| text.0.parse().ok()).unwrap_or(Hex([0; 64]));
    Ok(Call::Redeem(Redemption { inputs, outputs: outputs.outputs()?, again, signature }).into())
}

/// Refuses a call whose text is longer than any that a signer would take.
///
/// Release 0.1.0 took payment ids of any length. So if it may have created the bank, a long one may be a retry.
pub(crate) fn check_lengths(call: &Call, may_be_v1_bank: bool) -> Result<(), Refusal> {
    let unit =
        |text| at_most(text, UNIT_BYTES_MAX, "unit").map_err(|it| Refusal::new(Code::UnitUnsupported, it.detail));
    let destination = |text| at_most(text, DESTINATION_BYTES_MAX, "destination");
    match call {
        Call::NewMintQuote(request) => unit(&request.unit),
        Call::NewMeltQuote(request) => unit(&request.unit).and_then(|()| destination(&request.request)),
        Call::MeltQuote(quote) | Call::Melt(MeltRequest { quote, .. }) => destination(&quote.destination),
        Call::Refund(query) => destination(&query.quote.destination),
        Call::Reject(order) => destination(&order.quote.destination),
        Call::Deposit(_) if may_be_v1_bank => Ok(()),
        Call::Deposit(report) => at_most(&report.payment, PAYMENT_BYTES_MAX, "payment id"),
        Call::Mark(query) => query.seen.iter().try_for_each(|seen| at_most(&seen.mark, MARK_BYTES_MAX, "mark")),
        Call::Redeem(_) | Call::ExpiredKeysets | Call::ArchivedKeys(_) => Ok(()),
        Call::MintQuote(_) | Call::Mint(_) | Call::Cancel(_) | Call::Acknowledge(_) => Ok(()),
        Call::Deposits(_) | Call::Payouts(_) | Call::Doubtful(_) | Call::SumDeposits { .. } | Call::Statements(_) => {
            Ok(())
        }
    }
}

impl From<Call> for Parsed {
    fn from(call: Call) -> Self {
        Operation::Treasury(Box::new(call)).into()
    }
}
