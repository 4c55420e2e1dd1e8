//! Requests and responses, with only the parts of HTTP that the bank looks at.

use bytes::Bytes;
use serde_json::json;
use std::time::Duration;
use tallow_cashu::{Code, Refusal, Signature, Unanswered, limits};
use tallow_protocol::message::operation::{Doubt, RequestId};

/// How long a request is held before it gets a 503. The least patient stock wallet waits for a minute.
pub const HOLD_MAX: Duration = Duration::from_secs(55);

/// The query that asks the bank to name itself in its response.
pub const BANK_QUERY: &str = "bank";

/// A client's request. It has no `Debug`, because its body holds coins.
#[derive(Clone, Copy)]
pub struct Request<'a> {
    /// The HTTP method, in upper case.
    pub method: &'a str,
    /// The path, without the query.
    pub path: &'a str,
    /// Whether it has the `Client-version` header, which only Nutshell sends.
    pub has_client_version: bool,
    /// Whether its query is [`BANK_QUERY`].
    pub asks_for_bank: bool,
    /// The whole body.
    pub body: &'a [u8],
    /// Where it came from.
    pub caller: Caller,
}

/// Tells clients apart, so that each gets its share. It is never logged.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub struct Caller {
    /// Counts up with each connection. Behind a trusted proxy it is a keyed hash of the client's address instead.
    pub connection: u64,
    /// A keyed hash of the client's network.
    pub network: u64,
}

/// What becomes of a request.
#[derive(Debug)]
pub enum Answer {
    /// It needs nothing from the rest of the bank.
    Now(Response),
    /// Exactly one response will bear this ticket, unless it is cancelled first.
    Later(Ticket),
}

/// Names a request that is being held.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub struct Ticket {
    pub(crate) number: u64,
    /// The operation that it waits for, if it waits for one.
    pub(crate) call: Option<RequestId>,
}

impl Ticket {
    /// It is above that of every earlier ticket.
    pub fn number(self) -> u64 {
        self.number
    }
}

/// A response.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Response {
    /// 200 is an answer, 400 a final refusal with a Cashu code, and 503 no answer. 403, 404 and 405 are as in HTTP.
    pub status: u16,
    /// The body.
    pub body: Bytes,
    /// Whether the body is [binary](tallow_cashu::binary). Otherwise it is JSON.
    pub is_binary: bool,
    /// With a 405, the methods that the path takes.
    pub allow: Option<&'static str>,
    /// With a 200 whose body is `{}`, the bank's signature, for the header `Tallow-Signature`.
    pub signature: Option<Box<Signature>>,
}

impl Response {
    pub(crate) fn new(status: u16, body: impl Into<Bytes>) -> Self {
        Self { status, body: body.into(), is_binary: false, allow: None, signature: None }
    }

    /// An error of HTTP, which is not the bank's verdict on a spend and so has no Cashu code. It is never a 503.
    pub fn error(status: u16, detail: &str) -> Self {
        Self::new(status, json!({ "detail": detail }).to_string())
    }

    /// Sheds a request, without allocating.
    pub fn busy() -> Self {
        Self::new(
            503,
            r#"{"detail":"the bank is overloaded; send the same request again later","reason":"overloaded"}"#,
        )
    }

    /// Says that there is no answer, for a cause that is likely to pass soon.
    pub fn unavailable(cause: &str) -> Self {
        Unanswered { detail: format!("the bank cannot answer now: {cause}"), ..Doubt::Unavailable.into() }.into()
    }

    /// Turns away the core system's credentials. It is no 400, since the same call can succeed under another signature.
    pub(crate) fn unauthorized(detail: String) -> Self {
        Self { status: 403, ..Refusal::new(Code::SignatureInvalid, detail).into() }
    }

    /// Refuses a body past the limit. A server uses this to do so without reading it.
    pub fn too_large() -> Self {
        Refusal::new(Code::Malformed, format!("the body is longer than {} bytes", limits::BODY_BYTES_MAX)).into()
    }
}

impl From<Refusal> for Response {
    fn from(refusal: Refusal) -> Self {
        Self::new(400, json!({ "code": refusal.code.number(), "detail": refusal.detail }).to_string())
    }
}

impl From<Doubt> for Response {
    fn from(doubt: Doubt) -> Self {
        if doubt == Doubt::Busy { Self::busy() } else { Unanswered::from(doubt).into() }
    }
}

impl From<Unanswered> for Response {
    fn from(unanswered: Unanswered) -> Self {
        Self::new(503, json!(unanswered).to_string())
    }
}
