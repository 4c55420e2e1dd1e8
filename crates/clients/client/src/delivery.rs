//! Posting a payment to the URL that its request names (NUT-18).

use crate::{Link, attempt_limit, backoff, seeded};
use std::time::Duration;
use web_time::Instant;

/// So much of a payee's reply is passed on.
const REPLY_CHARS_MAX: usize = 200;
/// An attempt gets this long, however little patience is left.
const ATTEMPT_MIN: Duration = Duration::from_secs(2);

/// What a payee made of a payment. Only the bank can say who has the coins.
#[derive(Clone, Debug, PartialEq, Eq)]
pub enum Delivery {
    /// It answered with a 2xx other than 202, which promises nothing, and with no web page.
    Accepted,
    /// It answered with a 4xx and a JSON object. The reason is a stranger's text.
    Refused(String),
    /// It gave none, for this reason.
    Unknown(String),
}

impl Delivery {
    /// Posts the body until the answer is final or `patience` runs out.
    pub async fn post<L: Link>(link: &L, payee: &L::Payee, body: &[u8], patience: Duration) -> Self {
        let (began, mut jitter, mut failures) = (Instant::now(), seeded(), 0);
        loop {
            let limit = patience.saturating_sub(began.elapsed()).clamp(ATTEMPT_MIN, attempt_limit(1));
            let doubt = match link.post_to(payee, body, limit).await {
                Ok((status @ (202 | 408 | 429 | 500..), _)) => format!("the payee answered with HTTP {status}"),
                Ok((200..300, reply)) if is_web_page(&reply) => {
                    return Self::Unknown("the payee's address answered with a web page".into());
                }
                Ok((200..300, _)) => return Self::Accepted,
                Ok((status, reply)) => {
                    let json: serde_json::Value = serde_json::from_slice(&reply).unwrap_or_default();
                    // A redirect or a web page may be a proxy's, or come after the payee has kept the coins.
                    if status < 400 || !json.is_object() {
                        return Self::Unknown(format!(
                            "the payee's address answered with HTTP {status}, and no refusal in JSON"
                        ));
                    }
                    let detail = json["detail"].as_str().map(|detail| format!("{detail:.REPLY_CHARS_MAX$}"));
                    return Self::Refused(detail.unwrap_or(format!("HTTP {status}")));
                }
                Err(doubt) => doubt,
            };
            failures += 1;
            let pause = backoff(failures, &mut jitter);
            if began.elapsed() + pause >= patience {
                return Self::Unknown(doubt);
            }
            link.sleep(pause).await;
        }
    }
}

/// A captive portal or a site's catch-all route answers any request with 200 and a page.
pub(crate) fn is_web_page(reply: &[u8]) -> bool {
    reply.strip_prefix("\u{feff}".as_bytes()).unwrap_or(reply).trim_ascii_start().starts_with(b"<")
}
