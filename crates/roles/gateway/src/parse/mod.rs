//! From request bodies to operations.
//!
//! JSON is first read into shapes that borrow from the body and accept any string or number, so that each bad value
//! can then get its own error code. Whatever needs keys or the ledger (points on the curve, denominations, balance,
//! duplicates, the state of a keyset) is left to the signer.

pub(crate) mod binary;
pub(crate) mod treasury;
mod unquoted;

use serde::de::{self, Deserialize, Deserializer, IgnoredAny, SeqAccess, Visitor};
use std::borrow::Cow;
use std::fmt;
use std::marker::PhantomData;
use tallow_cashu::limits::{ARRAY_ITEMS_MAX, SECRET_BYTES_MAX, WITNESS_BYTES_MAX};
use tallow_cashu::{Backing, BlindedMessage, Code, Hex, KeysetId, Proof, Refusal};
use tallow_cashu::{RestoreRequest, Sale, SaleNames, SalesRequest, StatusRequest, SwapRequest};
use tallow_protocol::message::operation::Operation;

/// The JSON library quotes the input in its errors, and the input may be megabytes long.
const DETAIL_CHARS_MAX: usize = 200;
/// Most arrays have no more items than this. They are kept on the heap, since the library moves each value several times.
const ITEMS_USUAL: usize = 7;

/// A request that has been read.
pub(crate) struct Parsed {
    pub(crate) operation: Operation,
    /// Each Y as the client spelled it, if any is not in lower case. Wallets match states by the exact string.
    pub(crate) spelling: Option<Vec<String>>,
}

impl From<Operation> for Parsed {
    fn from(operation: Operation) -> Self {
        Self { operation, spelling: None }
    }
}

/// Reads the body of `POST /v1/swap`.
pub(crate) fn swap(body: &[u8]) -> Result<Parsed, Refusal> {
    #[derive(serde::Deserialize)]
    #[serde(bound = "'de: 'a", expecting = "an object with inputs and outputs")]
    struct Body<'a> {
        inputs: Items<Input<'a>>,
        outputs: Items<Output<'a, Amount>>,
        sale: Option<Text<'a>>,
        sale_expiry: Option<u64>,
        more_sales: Option<Items<Text<'a>>>,
    }

    let Body { inputs, outputs, sale, sale_expiry, more_sales } = json(body)?;
    let more = more_sales.map(|names| names.convert(Code::Malformed, "more_sales", |name| hex(&name.0, "sale")));
    let sale = match (sale, more.transpose()?.unwrap_or_default()) {
        (Some(sale), more) => Some(SaleNames { first: Name { sale, sale_expiry }.convert()?, more }),
        (None, more) if sale_expiry.is_none() && more.is_empty() => None,
        (None, _) => return Err(malformed("sale_expiry and more_sales need a sale")),
    };
    let inputs = inputs.convert(Code::TooManyInputs, "inputs", Input::convert)?;
    Ok(Operation::Swap(SwapRequest { inputs, outputs: outputs.outputs()?, sale }).into())
}

/// Splits the body of `POST /v1/swaps` into those of its swaps, each of which may yet be malformed.
pub(crate) fn batch(body: &[u8]) -> Result<Vec<&[u8]>, Refusal> {
    #[derive(serde::Deserialize)]
    #[serde(bound = "'de: 'a", expecting = "an object with swaps")]
    struct Body<'a> {
        swaps: Items<&'a serde_json::value::RawValue>,
    }

    json::<Body>(body)?.swaps.convert(Code::TooManyInputs, "swaps", |swap| Ok(swap.get().as_bytes()))
}

/// Reads the body of `POST /v1/restore`, whose amounts are dummies.
pub(crate) fn restore(body: &[u8]) -> Result<Parsed, Refusal> {
    #[derive(serde::Deserialize)]
    #[serde(bound = "'de: 'a", expecting = "an object with outputs")]
    struct Body<'a> {
        outputs: Items<Output<'a, Option<IgnoredAny>>>,
    }

    let Body { outputs } = json(body)?;
    let outputs = outputs.convert(Code::TooManyOutputs, "outputs", |output| output.convert(0))?;
    Ok(Operation::Restore(RestoreRequest { outputs }).into())
}

/// Reads the body of `POST /v1/checkstate`.
pub(crate) fn status(body: &[u8]) -> Result<Parsed, Refusal> {
    #[derive(serde::Deserialize)]
    #[serde(bound = "'de: 'a", expecting = "an object with Ys")]
    struct Body<'a> {
        #[serde(rename = "Ys")]
        ys: Items<Text<'a>>,
        keyset: Option<Text<'a>>,
        receipts: Option<bool>,
    }

    let Body { ys, keyset: id, receipts } = json(body)?;
    // Without an early exit, the compiler tests many bytes at once.
    let has_upper_case = ys.items.iter().any(|y| y.0.bytes().fold(false, |any, byte| any | byte.is_ascii_uppercase()));
    let spelling = has_upper_case.then(|| ys.items.iter().map(|y| y.0.to_string()).collect());
    let request = StatusRequest {
        ys: ys.convert(Code::TooManyInputs, "Ys", |y| hex(&y.0, "Y"))?,
        keyset: id.map(|id| keyset(&id.0)).transpose()?,
        receipts: receipts.unwrap_or(false),
    };
    Ok(Parsed { operation: Operation::Status(request), spelling })
}

/// Reads the body of `POST /v1/sales`.
pub(crate) fn sales(body: &[u8]) -> Result<Parsed, Refusal> {
    #[derive(serde::Deserialize)]
    #[serde(bound = "'de: 'a", expecting = "an object with sales")]
    struct Body<'a> {
        sales: Items<Name<'a>>,
    }

    let Body { sales } = json(body)?;
    Ok(Operation::Sales(SalesRequest { sales: sales.convert(Code::TooManyInputs, "sales", Name::convert)? }).into())
}

/// Reads a keyset id. One that is not even well formed is certainly not the bank's.
pub(crate) fn keyset(text: &str) -> Result<KeysetId, Refusal> {
    text.parse().map_err(|_| Refusal::new(Code::KeysetUnknown, "the keyset is not known"))
}

/// Reads the hex string in the field `name`.
pub(crate) fn hex<const N: usize>(text: &str, name: &str) -> Result<Hex<N>, Refusal> {
    text.parse().map_err(|_| malformed(format!("{name} must be {} hex digits", 2 * N)))
}

/// Reads a JSON document.
pub(crate) fn json<'a, T: Deserialize<'a>>(body: &'a [u8]) -> Result<T, Refusal> {
    // One pass over the whole body is cheaper than the library's check of each string.
    let text = str::from_utf8(body).map_err(|_| malformed("the body is not UTF-8"))?;
    let mut reader = serde_json::Deserializer::from_str(text);
    T::deserialize(unquoted::Unquoted(&mut reader))
        .and_then(|value| reader.end().map(|()| value))
        .map_err(|error| malformed(format!("the body cannot be read: {:.DETAIL_CHARS_MAX$}", error.to_string())))
}

fn malformed(detail: impl Into<String>) -> Refusal {
    Refusal::new(Code::Malformed, detail)
}

#[derive(serde::Deserialize)]
#[serde(bound = "'de: 'a", expecting = "an input")]
struct Input<'a> {
    id: Text<'a>,
    amount: Amount,
    secret: Text<'a>,
    #[serde(rename = "C")]
    c: Option<Text<'a>>,
    note: Option<Text<'a>>,
    recoup: Option<Box<Recoup<'a>>>,
    witness: Option<Text<'a>>,
}

#[derive(serde::Deserialize)]
#[serde(bound = "'de: 'a", expecting = "a signature and a blinding factor")]
struct Recoup<'a> {
    #[serde(rename = "C")]
    c: Text<'a>,
    r: Text<'a>,
}

impl Input<'_> {
    fn convert(self) -> Result<Proof, Refusal> {
        let backing = match (&self.c, &self.note, &self.recoup) {
            (Some(c), None, None) => Backing::Coin(hex(&c.0, "C")?),
            (None, Some(note), None) => Backing::Note(hex(&note.0, "note")?),
            (None, None, Some(it)) => Backing::Recoup { c: hex(&it.c.0, "C")?, r: hex(&it.r.0, "r")? },
            _ => return Err(malformed("an input needs either C or note or recoup")),
        };
        Ok(Proof {
            id: keyset(&self.id.0)?,
            amount: self.amount.value()?,
            secret: self.secret.at_most(SECRET_BYTES_MAX, "secret")?,
            backing,
            witness: self.witness.map(|witness| cut_past(witness.0, WITNESS_BYTES_MAX)),
        })
    }
}

#[derive(serde::Deserialize)]
#[serde(bound = "'de: 'a, A: Deserialize<'de>", expecting = "an output")]
struct Output<'a, A> {
    id: Text<'a>,
    amount: A,
    #[serde(rename = "B_")]
    b: Text<'a>,
}

impl<A> Output<'_, A> {
    fn convert(&self, amount: u64) -> Result<BlindedMessage, Refusal> {
        Ok(BlindedMessage { id: keyset(&self.id.0)?, amount, b: hex(&self.b.0, "B_")? })
    }
}

impl Items<Output<'_, Amount>> {
    fn outputs(self) -> Result<Vec<BlindedMessage>, Refusal> {
        self.convert(Code::TooManyOutputs, "outputs", |output| output.convert(output.amount.value()?))
    }
}

#[derive(serde::Deserialize)]
#[serde(bound = "'de: 'a", expecting = "an object with a sale")]
struct Name<'a> {
    sale: Text<'a>,
    sale_expiry: Option<u64>,
}

impl Name<'_> {
    fn convert(self) -> Result<Sale, Refusal> {
        Ok(Sale { name: hex(&self.sale.0, "sale")?, expiry: self.sale_expiry })
    }
}

/// A string, which is copied only if it has escapes.
#[derive(serde::Deserialize)]
#[serde(transparent)]
struct Text<'a>(#[serde(borrow)] Cow<'a, str>);

impl Text<'_> {
    fn at_most(self, bytes_max: usize, name: &str) -> Result<String, Refusal> {
        at_most(&self.0, bytes_max, name).map(|()| self.0.into_owned())
    }
}

/// Keeps only as much of a long text as shows the signer that it is too long.
fn cut_past(text: Cow<str>, bytes_max: usize) -> String {
    if text.len() <= bytes_max { text.into_owned() } else { text[..text.ceil_char_boundary(bytes_max + 1)].to_owned() }
}

fn count_at_most(count: usize, code: Code, name: &str) -> Result<(), Refusal> {
    if count > ARRAY_ITEMS_MAX {
        return Err(Refusal::new(code, format!("there are more than {ARRAY_ITEMS_MAX} {name}")));
    }
    Ok(())
}

fn at_most(text: &str, bytes_max: usize, name: &str) -> Result<(), Refusal> {
    if text.len() > bytes_max {
        return Err(malformed(format!("a {name} is longer than {bytes_max} bytes")));
    }
    Ok(())
}

/// Any JSON number.
#[derive(serde::Deserialize)]
#[serde(transparent)]
struct Amount(serde_json::Number);

impl Amount {
    fn value(&self) -> Result<u64, Refusal> {
        let refusal = || Refusal::new(Code::AmountOutOfRange, "an amount must be a whole number that fits in 64 bits");
        self.0.as_u64().ok_or_else(refusal)
    }
}

/// An array of which at most [`ARRAY_ITEMS_MAX`] items are kept.
struct Items<T> {
    items: Vec<T>,
    too_many: bool,
}

impl<T> Items<T> {
    fn convert<U>(self, code: Code, name: &str, each: impl Fn(T) -> Result<U, Refusal>) -> Result<Vec<U>, Refusal> {
        count_at_most(self.items.len() + usize::from(self.too_many), code, name)?;
        let mut converted = Vec::with_capacity(self.items.len());
        for item in self.items {
            converted.push(each(item)?);
        }
        Ok(converted)
    }
}

impl<'de, T: Deserialize<'de>> Deserialize<'de> for Items<T> {
    fn deserialize<D: Deserializer<'de>>(deserializer: D) -> Result<Self, D::Error> {
        struct Array<T>(PhantomData<T>);

        impl<'de, T: Deserialize<'de>> Visitor<'de> for Array<T> {
            type Value = Items<T>;

            fn expecting(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
                f.write_str("an array")
            }

            fn visit_seq<A: SeqAccess<'de>>(self, mut array: A) -> Result<Items<T>, A::Error> {
                let mut items = Vec::with_capacity(ITEMS_USUAL);
                while items.len() < ARRAY_ITEMS_MAX {
                    match array.next_element()? {
                        Some(item) => items.push(item),
                        None => return Ok(Items { items, too_many: false }),
                    }
                }
                let mut too_many = false;
                while array.next_element::<de::IgnoredAny>()?.is_some() {
                    too_many = true;
                }
                Ok(Items { items, too_many })
            }
        }

        deserializer.deserialize_seq(Array(PhantomData))
    }
}
