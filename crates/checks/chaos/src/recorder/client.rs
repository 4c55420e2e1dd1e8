//! One client's way to the bank. Every call through it goes into the record.

use super::Shared;
use super::deal::{Backing, Blank, Coin, Deal};
use crate::crypto::{KeysetId, Point};
use crate::record::{Call, Event, Time};
use serde::Deserialize;
use serde::de::DeserializeOwned;
use serde_json::json;
use std::sync::Arc;
use std::sync::atomic::Ordering;
use std::time::{Duration, Instant};

/// How long a client keeps away from a gateway that failed it.
const SHUN_TIME: Duration = Duration::from_secs(8);
/// A client with less patience than this is one that hangs up on purpose.
const PATIENT: Duration = Duration::from_secs(5);

#[derive(Clone)]
pub struct Client {
    pub shared: Arc<Shared>,
    pub patience: Duration,
    /// The only gateway to use. Otherwise each call picks one at random.
    pub pinned: Option<usize>,
    /// How many calls it has made.
    pub calls: u32,
    failed_at: Vec<Option<Instant>>,
}

pub struct Reply {
    pub status: Option<u16>,
    body: String,
}

impl Reply {
    pub fn parse<T: DeserializeOwned>(&self) -> Option<T> {
        serde_json::from_str(&self.body).ok().filter(|_| self.status == Some(200))
    }

    /// Whether asking again would be pointless.
    pub fn is_last_word(&self) -> bool {
        matches!(self.status, Some(200 | 400)) || self.body.contains("too old to tell")
    }

    pub fn is_not_yet(&self) -> bool {
        self.status == Some(503) && self.body.contains("not yet")
    }
}

impl Deal {
    pub fn note(&self, reply: &Reply) {
        self.settled.fetch_or(reply.is_last_word(), Ordering::Relaxed);
        self.cleared.fetch_or(reply.status == Some(200), Ordering::Relaxed);
    }
}

impl Client {
    pub fn new(shared: Arc<Shared>) -> Self {
        Self { patience: PATIENT, pinned: None, calls: 0, failed_at: vec![None; shared.gateways.len()], shared }
    }

    pub fn call(&mut self, path: &str, request: String) -> Reply {
        let (gateway, Shared { http, gateways, record, .. }) = (self.pick_gateway(), &*self.shared);
        let sent = record.now();
        let result = http.call(&format!("{}{path}", gateways[gateway]), &request, self.patience);
        self.write(gateway, sent, path, request, result)
    }

    /// Writes down a call that has just ended.
    pub fn write(
        &mut self,
        gateway: usize,
        sent: Time,
        path: &str,
        request: String,
        result: Result<(u16, String), impl ToString>,
    ) -> Reply {
        let record = &self.shared.record;
        let done = record.now();
        let (status, body) = result.map_or_else(|error| (None, error.to_string()), |(code, body)| (Some(code), body));
        let (hasty, path, response) = (self.patience < PATIENT, path.into(), body.clone());
        record.write(&Event::Call(Call { sent, done, gateway, hasty, path, request, status, response }));
        let reply = Reply { status, body };
        if !hasty {
            self.failed_at[gateway] = (!reply.is_last_word() && !reply.is_not_yet()).then(Instant::now);
        }
        self.calls += 1;
        reply
    }

    pub fn pick_gateway(&self) -> usize {
        let all = 0..self.failed_at.len();
        let is_good = |&gateway: &usize| self.failed_at[gateway].is_none_or(|at| at.elapsed() > SHUN_TIME);
        let good: Vec<_> = all.clone().filter(is_good).collect();
        self.pinned.or(fastrand::choice(good)).unwrap_or_else(|| fastrand::usize(all))
    }

    /// Sends a deal once, spelled as `body`.
    pub fn send_as(&mut self, deal: &Deal, body: String) -> Reply {
        let reply = self.call(deal.path, body);
        deal.note(&reply);
        reply
    }

    /// Sends a deal once, and returns its new coins unless there was no last word.
    pub fn send(&mut self, deal: &Deal) -> Option<Vec<Coin>> {
        let reply = self.send_as(deal, deal.body());
        self.coins_of(deal, &reply)
    }

    /// The deal's new coins, unless the reply is no last word.
    pub fn coins_of(&self, deal: &Deal, reply: &Reply) -> Option<Vec<Coin>> {
        #[derive(Deserialize)]
        struct Signed {
            #[serde(alias = "change")]
            signatures: Vec<Signature>,
        }
        #[derive(Deserialize)]
        struct Signature {
            #[serde(rename = "C_")]
            point: Point,
        }
        let signatures = reply.parse::<Signed>().map(|signed| signed.signatures).unwrap_or_default();
        let unblind = |(Blank { item, secret, .. }, signature): (&Blank, Signature)| {
            let backing = Backing::Bank(self.shared.keysets.unblind(item.keyset, item.amount, signature.point)?);
            Some(Coin { item: *item, secret: secret.clone(), backing, witness: None })
        };
        reply.is_last_word().then(|| deal.outputs.iter().zip(signatures).filter_map(unblind).collect())
    }

    pub fn status(&mut self, ys: &[Point], keyset: Option<KeysetId>, receipts: bool) -> Reply {
        let mut body = json!({ "Ys": ys, "receipts": receipts });
        if let Some(keyset) = keyset {
            body["keyset"] = json!(keyset);
        }
        self.call("/v1/checkstate", body.to_string())
    }

    pub fn restore<'a>(&mut self, outputs: impl IntoIterator<Item = &'a Blank>) -> Reply {
        let outputs: Vec<_> = outputs.into_iter().map(Blank::json).collect();
        self.call("/v1/restore", json!({ "outputs": outputs }).to_string())
    }
}
