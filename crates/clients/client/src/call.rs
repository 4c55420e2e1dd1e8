//! What a wallet asks of the bank, and what it takes for an answer. The driver carries them, by HTTP or otherwise.

use crate::{Keyset, KeysetInfo, Outcome, States};
use serde::de::DeserializeOwned;
use serde::{Deserialize, Serialize};
use std::collections::BTreeMap;
use tallow_cashu::limits::{BODY_BYTES_MAX, SECRET_BYTES_MAX, WITNESS_BYTES_MAX};
use tallow_cashu::token::Coin;
use tallow_cashu::treasury::{METHOD, MeltQuote, MeltQuoteResponse, MeltRequest, RefundQuery};
use tallow_cashu::treasury::{MintQuote, MintQuoteResponse, MintRequest};
use tallow_cashu::{KeysetId, Point, RestoreRequest, RestoreResponse, Spent, StatusRequest, SwapRequest, SwapResponse};
use tallow_cashu::{Proof, SaleState, SalesRequest, SalesResponse};

/// An operation of the bank's public API.
#[derive(Clone, Debug, PartialEq, Eq)]
pub enum Call {
    /// `GET /v1/keysets`.
    Keysets,
    /// `GET /v1/keys/{id}`.
    Keys(KeysetInfo),
    /// `GET /v1/time`.
    Time,
    /// `POST /v1/swap`.
    Swap(SwapRequest),
    /// `POST /v1/swaps`.
    Swaps(Vec<SwapRequest>),
    /// `POST /v1/checkstate`.
    Status(StatusRequest),
    /// `POST /v1/restore`.
    Restore(RestoreRequest),
    /// `POST /v1/sales`.
    Sales(SalesRequest),
    /// `GET /v1/mint/quote/treasury/{quote}`.
    MintQuote(MintQuote),
    /// `POST /v1/mint/treasury`. Its answer is [`Answer::Swap`].
    Mint(MintRequest),
    /// `GET /v1/melt/quote/treasury/{quote}`.
    MeltQuote(MeltQuote),
    /// `POST /v1/melt/refund/treasury`. Its answer is [`Answer::MeltQuote`].
    Refund(RefundQuery),
    /// `POST /v1/melt/treasury`. Its answer is [`Answer::MeltQuote`].
    Melt(MeltRequest),
}

/// The reply to the [`Call`] of the same name.
#[derive(Clone, Debug, PartialEq, Eq)]
pub enum Answer {
    /// Every keyset that the bank lists.
    Keysets(Vec<KeysetInfo>),
    /// The same from a gateway that could not confirm its list, so that the newest keysets may be missing.
    OldKeysets(Vec<KeysetInfo>),
    /// One keyset.
    Keys(Keyset),
    /// The time by which the bank opens locks, in seconds since 1970.
    Time(u64),
    /// The same from a bank whose time is catching up, as it does after an outage.
    LaggingTime {
        /// The time by which it opens locks.
        time: u64,
        /// How many seconds that is behind.
        lag: u64,
    },
    /// A time that the bank has reached, from a gateway that cannot say how long ago.
    OldTime(u64),
    /// The signatures.
    Swap(SwapResponse),
    /// The same, checked and unblinded. No reply is read as this.
    Coins(Vec<Coin>),
    /// The outcome of each swap, in order.
    Swaps(Vec<Outcome<SwapResponse>>),
    /// For each serial, in order: `None` if it is not spent.
    Status(Vec<Option<Spent>>),
    /// The outputs that were signed.
    Restore(RestoreResponse),
    /// For each name, in order.
    Sales(Vec<SaleState>),
    /// Where a deposit stands.
    MintQuote(MintQuoteResponse),
    /// Where a payout stands.
    MeltQuote(MeltQuoteResponse),
}

impl Answer {
    /// Whether its gateway says that it may be cut off from the rest of the bank.
    pub fn is_old(&self) -> bool {
        matches!(self, Self::OldTime(_) | Self::OldKeysets(_))
    }
}

impl Call {
    /// Where it goes.
    pub fn path(&self) -> String {
        match self {
            Self::Keysets => "/v1/keysets".into(),
            Self::Keys(info) => format!("/v1/keys/{}", info.id),
            Self::Time => "/v1/time".into(),
            Self::Swap(_) => "/v1/swap".into(),
            Self::Swaps(_) => "/v1/swaps".into(),
            Self::Status(_) => "/v1/checkstate".into(),
            Self::Restore(_) => "/v1/restore".into(),
            Self::Sales(_) => "/v1/sales".into(),
            Self::MintQuote(quote) => format!("/v1/mint/quote/{METHOD}/{quote}"),
            Self::Mint(_) => format!("/v1/mint/{METHOD}"),
            Self::MeltQuote(quote) => format!("/v1/melt/quote/{METHOD}/{quote}"),
            Self::Refund(_) => format!("/v1/melt/refund/{METHOD}"),
            Self::Melt(_) => format!("/v1/melt/{METHOD}"),
        }
    }

    /// What to post, or `None` for a GET.
    pub fn body(&self) -> Option<Vec<u8>> {
        match self {
            Self::Keysets | Self::Keys(_) | Self::Time | Self::MintQuote(_) | Self::MeltQuote(_) => None,
            Self::Sales(request) => Some(to_json(request)),
            Self::Mint(request) => Some(to_json(request)),
            Self::Refund(query) => Some(to_json(query)),
            Self::Melt(request) => Some(to_json(request)),
            Self::Swap(request) => Some(to_json(request)),
            Self::Swaps(swaps) => Some(to_json(&BTreeMap::from([("swaps", swaps)]))),
            Self::Status(request) => Some(to_json(request)),
            Self::Restore(request) => Some(to_json(request)),
        }
    }

    /// Reads its HTTP reply.
    pub fn read(&self, status: u16, body: &[u8]) -> Outcome<Answer> {
        match self {
            Self::Keysets => read_plain(status, body).map(|page: Page<_>| match page.current {
                Some(false) => Answer::OldKeysets(page.into_listing()),
                _ => Answer::Keysets(page.into_listing()),
            }),
            Self::Keys(info) => read_keys(info, status, body).map(Answer::Keys),
            Self::Time => read_plain(status, body).map(|clock| match clock {
                Clock { time, current: false, .. } => Answer::OldTime(time),
                Clock { time, lag: Some(lag), .. } => Answer::LaggingTime { time, lag },
                Clock { time, .. } => Answer::Time(time),
            }),
            Self::Swap(request) => read_swap(request, status, body).map(Answer::Swap),
            Self::Swaps(swaps) => read_swaps(swaps, status, body).map(Answer::Swaps),
            Self::Status(request) => read_status(request, status, body).map(Answer::Status),
            Self::Restore(request) => Outcome::from_http(status, body)
                .unless_groundless(|| request.outputs.iter().all(|output| is_on_curve(&output.b)) && fits(request))
                .map(Answer::Restore),
            Self::Sales(_) => read_plain(status, body).map(|SalesResponse { states }| Answer::Sales(states)),
            Self::MintQuote(_) => read_plain(status, body).map(Answer::MintQuote),
            Self::Mint(_) => read_plain(status, body).map(Answer::Swap),
            Self::MeltQuote(_) | Self::Refund(_) | Self::Melt(_) => read_plain(status, body).map(Answer::MeltQuote),
        }
    }
}

#[derive(Deserialize)]
struct Clock {
    time: u64,
    current: bool,
    lag: Option<u64>,
}

#[derive(Deserialize)]
struct Page<T> {
    keysets: Vec<T>,
    current: Option<bool>,
    #[serde(default)]
    generation: u32,
}

impl Page<KeysetInfo> {
    fn into_listing(self) -> Vec<KeysetInfo> {
        self.keysets.into_iter().map(|info| KeysetInfo { generation: self.generation, ..info }).collect()
    }
}

/// The body of a request.
pub fn to_json(request: &impl Serialize) -> Vec<u8> {
    serde_json::to_vec(request).expect("requests have only string keys")
}

/// Reads the reply to a call that has nothing in it which could be malformed.
pub fn read_plain<T: DeserializeOwned>(status: u16, body: &[u8]) -> Outcome<T> {
    Outcome::from_http(status, body).unless_groundless(|| true)
}

fn fits(request: &impl Serialize) -> bool {
    to_json(request).len() <= BODY_BYTES_MAX
}

fn is_on_curve(point: &Point) -> bool {
    tallow_curve::Point::parse(&point.0).is_some()
}

#[cfg(feature = "http")]
pub fn read_keysets(status: u16, body: &[u8]) -> Outcome<Vec<KeysetInfo>> {
    read_plain(status, body).map(Page::into_listing)
}

pub fn read_keys(info: &KeysetInfo, status: u16, body: &[u8]) -> Outcome<Keyset> {
    #[derive(Deserialize)]
    struct Keys {
        id: KeysetId,
        keys: BTreeMap<u64, Point>,
    }
    read_plain(status, body).and_then(|page: Page<Keys>| {
        let keys = page.keysets.into_iter().find(|keys| keys.id == info.id);
        let keyset = keys.map(|Keys { keys, .. }| Keyset { info: info.clone(), keys }).filter(Keyset::matches_id);
        keyset
            .map_or_else(|| Outcome::Unknown("the bank's keys do not match their keyset's id".into()), Outcome::Cleared)
    })
}

pub fn read_swap(request: &SwapRequest, status: u16, body: &[u8]) -> Outcome<SwapResponse> {
    Outcome::from_http(status, body).unless_groundless(|| is_sound(request))
}

fn read_swaps(swaps: &[SwapRequest], status: u16, body: &[u8]) -> Outcome<Vec<Outcome<SwapResponse>>> {
    #[derive(Deserialize)]
    struct Results {
        results: Vec<Reply>,
    }
    #[derive(Deserialize)]
    struct Reply {
        status: u16,
        body: Box<serde_json::value::RawValue>,
    }
    match Outcome::from_http(status, body) {
        Outcome::Cleared(Results { results }) if results.len() == swaps.len() => {
            let read = |(swap, reply): (_, Reply)| read_swap(swap, reply.status, reply.body.get().as_bytes());
            Outcome::Cleared(swaps.iter().zip(results).map(read).collect())
        }
        Outcome::Cleared(_) => Outcome::Unknown("the bank answered about other swaps".into()),
        // The refusal of a batch says nothing of any swap in it.
        Outcome::Refused(refusal) => Outcome::Unknown(refusal.to_string()),
        Outcome::Unknown(doubt) => Outcome::Unknown(doubt),
    }
}

/// Whether it has none of the flaws for which the bank calls a swap malformed.
fn is_sound(request: &SwapRequest) -> bool {
    let is_sound = |input: &Proof| {
        input.secret.len() <= SECRET_BYTES_MAX
            && input.witness.as_ref().is_none_or(|witness| witness.len() <= WITNESS_BYTES_MAX)
            && input.backing.coin().is_none_or(is_on_curve)
    };
    request.inputs.iter().all(is_sound) && request.outputs.iter().all(|output| is_on_curve(&output.b)) && fits(request)
}

pub fn read_status(request: &StatusRequest, status: u16, body: &[u8]) -> Outcome<Vec<Option<Spent>>> {
    let is_sound = || request.ys.iter().all(is_on_curve) && fits(request);
    Outcome::from_http(status, body).unless_groundless(is_sound).and_then(|states: States| {
        let states = states.about(&request.ys);
        states.map_or_else(|| Outcome::Unknown("the bank answered about other coins".into()), Outcome::Cleared)
    })
}
