//! What a client may conclude from a reply, or from the lack of one.

use crate::delivery::is_web_page;
use serde::de::DeserializeOwned;
use serde::{Deserialize, Serialize};
use tallow_cashu::{Code, Reason, Refusal, Unanswered};

/// The doubt of a request that will never have an answer.
const TOO_OLD: &str = "too old to tell, since the bank has archived the keyset";

/// What became of a request.
#[derive(Clone, Debug, PartialEq, Eq)]
#[must_use]
pub enum Outcome<T> {
    /// The bank did it.
    Cleared(T),
    /// The bank has not done it and never will. The outputs may be thrown away.
    Refused(Refused),
    /// It may have been done, or may yet be. Keep the request and send it again.
    Unknown(String),
}

/// A final refusal. Unlike the bank's own [`Refusal`], it can hold the codes of other mints.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error, Serialize, Deserialize)]
#[error("{} (code {code})", crate::text::quoted(detail))]
pub struct Refused {
    /// The specification's error code.
    pub code: u32,
    /// The bank's explanation.
    pub detail: String,
}

impl Refused {
    /// Whether it was refused for this reason.
    pub fn is(&self, code: Code) -> bool {
        self.code == code.number()
    }
}

impl From<Refusal> for Refused {
    fn from(Refusal { code, detail }: Refusal) -> Self {
        Self { code: code.number(), detail }
    }
}

/// An [`Outcome`] other than cleared, as an error.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
pub enum Failure {
    /// See [`Outcome::Refused`].
    #[error("refused for good: {0}")]
    Refused(Refused),
    /// See [`Outcome::Unknown`].
    #[error("not known yet: {0}")]
    Unknown(String),
}

/// The bank's codes, and those with which other mints refuse a swap. A proxy may have numbers of its own, such as 400 or
/// 40001. Other mints send 11002 and 11004 while a rival request, or an earlier copy of this one, is still running.
fn is_final(code: u32) -> bool {
    let is_of_a_swap = matches!(code, 10000..=10003 | 11000 | 11001 | 11003 | 11005..=11017 | 12000..=12003);
    is_of_a_swap || matches!(code, 20002 | 20006 | 20008 | 20009 | 90001..=90004)
}

/// What the bank says, if a request has met a limit or a pause. Only an operator can end those, so a prompt retry is no use.
pub(crate) fn restriction(status: u16, body: &[u8]) -> Option<String> {
    let Unanswered { detail, reason, .. } = (status == 503).then(|| serde_json::from_slice(body).ok())??;
    matches!(reason, Reason::Limit | Reason::Paused).then(|| crate::text::quoted(&detail).to_string())
}

fn is_archived(status: u16, body: &[u8]) -> bool {
    status == 503 && serde_json::from_slice(body).is_ok_and(|it: Unanswered| it.reason == Reason::Archived)
}

impl<T: DeserializeOwned> Outcome<T> {
    /// Reads an HTTP reply. Only a 400 that carries one of Cashu's codes is final: a proxy can produce anything else.
    pub fn from_http(status: u16, body: &[u8]) -> Self {
        if status == 200 {
            return serde_json::from_slice(body).map_or_else(
                |error| {
                    Self::Unknown(format!("the reply is unreadable: {:.200}", crate::text::escaped(&error.to_string())))
                },
                Self::Cleared,
            );
        }
        match serde_json::from_slice::<Refused>(body) {
            Ok(refused) if status == 400 && is_final(refused.code) => Self::Refused(refused),
            _ if let Some(why) = restriction(status, body) => Self::Unknown(why),
            _ if is_archived(status, body) => Self::Unknown(TOO_OLD.into()),
            _ if is_web_page(body) => Self::Unknown(format!("HTTP {status}, with a web page")),
            _ => Self::Unknown(format!("HTTP {status}: {:?}", String::from_utf8_lossy(&body[..body.len().min(200)]))),
        }
    }
}

impl<T> Outcome<T> {
    /// [`Code::Malformed`] is a round number that proxies use too, and a request can be damaged on its way. So it is no
    /// answer to a request that its sender can see to be sound, of which another copy may have cleared.
    pub(crate) fn unless_groundless(self, is_sound: impl FnOnce() -> bool) -> Self {
        match self {
            Self::Refused(refused) if refused.is(Code::Malformed) && is_sound() => {
                Self::Unknown(format!("a sound request was called malformed: {refused}"))
            }
            outcome => outcome,
        }
    }

    /// Whether the bank says that it will never answer, since the request names an archived keyset.
    pub fn is_too_old(&self) -> bool {
        matches!(self, Self::Unknown(doubt) if doubt.contains(TOO_OLD))
    }

    /// Carries on from a cleared request.
    pub fn and_then<U>(self, next: impl FnOnce(T) -> Outcome<U>) -> Outcome<U> {
        match self {
            Self::Cleared(value) => next(value),
            Self::Refused(refused) => Outcome::Refused(refused),
            Self::Unknown(reason) => Outcome::Unknown(reason),
        }
    }

    /// Converts what a cleared request gave.
    pub fn map<U>(self, convert: impl FnOnce(T) -> U) -> Outcome<U> {
        self.and_then(|value| Outcome::Cleared(convert(value)))
    }

    /// For a caller that can only go on if the request cleared.
    pub fn into_result(self) -> Result<T, Failure> {
        match self {
            Self::Cleared(value) => Ok(value),
            Self::Refused(refused) => Err(Failure::Refused(refused)),
            Self::Unknown(reason) => Err(Failure::Unknown(reason)),
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn only_a_400_with_a_final_code_is_a_refusal() {
        let read = |status, body: &str| Outcome::<u8>::from_http(status, body.as_bytes());
        let spent = r#"{"code":11001,"detail":"spent"}"#;
        assert_eq!(read(200, "7"), Outcome::Cleared(7));
        assert!(matches!(read(400, spent), Outcome::Refused(refused) if refused.is(Code::AlreadySpent)));
        let [pending, proxys] = [11002, 400].map(|code| format!(r#"{{"code":{code},"detail":""}}"#));
        for (status, body) in [(503, spent), (400, "<html>"), (200, "{"), (400, &pending), (400, &proxys)] {
            assert!(matches!(read(status, body), Outcome::Unknown(_)), "{status} {body}");
        }
    }

    /// pocket-27
    #[test]
    fn a_huge_reply_is_not_repeated() {
        let read = Outcome::<u8>::from_http(200, format!("\"{}\"", "x".repeat(100_000)).as_bytes());
        assert!(matches!(read, Outcome::Unknown(doubt) if doubt.len() < 300));
    }

    /// line-2
    #[test]
    fn every_code_of_the_banks_is_final_and_no_proxys() {
        let is_refusal = |code: u32| {
            let body = format!(r#"{{"code":{code},"detail":""}}"#);
            matches!(Outcome::<u8>::from_http(400, body.as_bytes()), Outcome::Refused(_))
        };
        // Borsh numbers the variants from 0, so this has any that is added.
        let own: Vec<_> = (0..=u8::MAX).filter_map(|tag| borsh::from_slice(&[tag]).ok()).map(Code::number).collect();
        assert!(own.len() > 20 && own.into_iter().all(is_refusal));
        for code in [0, 3, 400, 10400, 11004, 20001, 30001, 31004, 40000, 40001, 50000, 99999] {
            assert!(!is_refusal(code), "{code}");
        }
    }
}
