//! Batches of swaps. Each result must be what its swap would get alone, so each is recorded as a call of its own.

use super::deal::Deal;
use super::wallet::Wallet;
use serde::Deserialize;
use std::sync::Arc;
use std::time::Duration;

pub const PATH: &str = "/v1/swaps";
const SWAP: &str = "/v1/swap";

impl Wallet {
    /// Sends new swaps together with a copy of one, a rival of another and a retry of anyone's. At times it hangs up first.
    pub fn send_a_batch(&mut self) {
        if !self.client.shared.takes_batches {
            return;
        }
        let mut deals = Vec::new();
        for _ in 0..fastrand::usize(2..=8) {
            let inputs = self.take(fastrand::usize(1..=2));
            deals.push(self.draft(inputs, 2));
        }
        deals.extend([deals[0].clone(), self.draft(deals[1].inputs.clone(), 1)]);
        deals.extend(self.client.shared.recall(100).filter(|deal| deal.path == SWAP));
        fastrand::shuffle(&mut deals);
        let patience = self.client.patience;
        if fastrand::u8(..8) == 0 {
            self.client.patience = Duration::from_micros(fastrand::u64(200..5000));
        }
        self.send_together(&deals);
        self.client.patience = patience;
    }

    fn send_together(&mut self, deals: &[Arc<Deal>]) {
        let (gateway, shared) = (self.client.pick_gateway(), self.client.shared.clone());
        let bodies: Vec<_> = deals.iter().map(|deal| deal.body()).collect();
        let (url, request) =
            (format!("{}{PATH}", shared.gateways[gateway]), format!(r#"{{"swaps":[{}]}}"#, bodies.join(",")));
        let sent = shared.record.now();
        let response = shared.http.call(&url, &request, self.client.patience).map_err(|error| error.to_string());
        for (place, (body, result)) in bodies.into_iter().zip(results(response, deals.len())).enumerate() {
            let (deal, reply) = (&deals[place], self.client.write(gateway, sent, SWAP, body, result));
            deal.note(&reply);
            if !deals[..place].iter().any(|earlier| Arc::ptr_eq(earlier, deal)) {
                self.keep(self.client.coins_of(deal, &reply).unwrap_or_default());
            }
        }
    }
}

/// The result of each swap. Any other response counts for all of them, which leaves a wrong one to the checker.
fn results(response: Result<(u16, String), String>, count: usize) -> Vec<Result<(u16, String), String>> {
    #[derive(Deserialize)]
    struct Batch {
        results: Vec<Part>,
    }
    #[derive(Deserialize)]
    struct Part {
        status: u16,
        body: Box<serde_json::value::RawValue>,
    }
    if let Ok((200, body)) = &response
        && let Ok(Batch { results }) = serde_json::from_str(body)
        && results.len() == count
    {
        return results.into_iter().map(|part| Ok((part.status, part.body.to_string()))).collect();
    }
    vec![response; count]
}
