//! What carries a wallet's requests. It is asynchronous, since a browser can neither block nor start a thread.

use crate::outcome::restriction;
use crate::{Answer, Call, ClientError, Outcome, to_json};
use serde::Deserialize;
use std::time::Duration;
use tallow_cashu::Point;

/// How long a question may take whose answer its caller can do without.
const ADVICE_TIMEOUT: Duration = Duration::from_secs(5);

/// A way to one bank's gateways, and to payees.
#[expect(async_fn_in_trait, reason = "a browser's futures cannot be sent between threads")]
pub trait Link {
    /// Where a payment is posted.
    type Payee;

    /// The gateways' URLs, without any user or password.
    fn gateways(&self) -> &[String];

    /// From now on, a reply that [does not name this bank](is_foreign) is no answer.
    fn pin(&self, bank: Point);

    /// Makes one attempt, a POST if there is a body. It leaves a gateway whose reply `read` finds to be no answer.
    async fn ask_bank<T>(
        &self,
        path: &str,
        body: Option<&[u8]>,
        limit: Duration,
        read: impl Fn(u16, &[u8]) -> Outcome<T>,
    ) -> Outcome<T>;

    /// Leaves a gateway whose answer was of no use.
    fn try_next_gateway(&self);

    /// How long to wait before a request that has failed so many times in a row is sent again.
    fn pause(&self, failures: u32) -> Duration;

    /// Checks a payee's URL, and sends nothing.
    fn payee(&self, url: &str) -> Result<Self::Payee, ClientError>;

    /// Makes one attempt, follows no redirect, and returns the reply's status and bytes.
    async fn post_to(&self, payee: &Self::Payee, body: &[u8], limit: Duration) -> Result<(u16, Vec<u8>), String>;

    /// Returns after so long.
    async fn sleep(&self, time: Duration);
}

/// Whether a reply that would be final fails to name this bank. A gateway names its bank if the URL ends in `?bank`.
pub fn is_foreign(bank: &Point, status: u16, body: &[u8]) -> bool {
    #[derive(Deserialize)]
    struct Named {
        bank: Point,
    }
    matches!(status, 200 | 400) && !serde_json::from_slice(body).is_ok_and(|it: Named| it.bank == *bank)
}

pub fn leave_if_cut_off(link: &impl Link, outcome: Outcome<Answer>) -> Outcome<Answer> {
    if matches!(&outcome, Outcome::Cleared(answer) if answer.is_old()) {
        link.try_next_gateway();
    }
    outcome
}

impl Call {
    /// Sends it once.
    pub async fn attempt(&self, link: &impl Link, limit: Duration) -> Outcome<Answer> {
        let read = |status, body: &[u8]| self.read(status, body);
        leave_if_cut_off(link, link.ask_bank(&self.path(), self.body().as_deref(), limit, read).await)
    }
}

/// A way in which money enters or leaves the bank.
#[derive(Clone, Copy, Debug)]
pub enum Transfer {
    /// A mint.
    Deposit,
    /// A melt.
    Payout,
}

impl Transfer {
    /// The limit or the pause that a transfer of this amount would meet now, if the bank says so at the first attempt.
    /// The bank keeps nothing for a quote, so asking for one commits nobody.
    pub async fn restriction(self, link: &impl Link, amount: u64, unit: &str) -> Option<String> {
        let path = match self {
            Self::Deposit => "/v1/mint/quote/treasury",
            Self::Payout => "/v1/melt/quote/treasury",
        };
        let request = to_json(&serde_json::json!({ "amount": amount, "unit": unit, "request": "any" }));
        let read = |status, body: &[u8]| Outcome::Cleared(restriction(status, body));
        link.ask_bank(path, Some(&request), ADVICE_TIMEOUT, read).await.into_result().ok()?
    }
}
