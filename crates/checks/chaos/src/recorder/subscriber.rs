//! A wallet that waits on a WebSocket to hear of a spend.
//!
//! Each notice is written down as if it were the answer to a status query that was sent when the subscription was, so
//! the rules about status judge it. A notice that is due and does not come is a call without an answer.

use super::wallet::Wallet;
use crate::crypto::Point;
use anyhow::{Context, Result, anyhow, bail, ensure};
use serde_json::{Value, json};
use std::net::TcpStream;
use std::time::{Duration, Instant};
use tokio_tungstenite::tungstenite::{self, WebSocket};

const PATH: &str = "/v1/ws";

struct Subscription {
    socket: WebSocket<TcpStream>,
    patience: Duration,
}

impl Subscription {
    fn open(address: &str, y: Point, patience: Duration) -> Result<Self> {
        let stream = TcpStream::connect_timeout(&address.parse()?, patience)?;
        stream.set_read_timeout(Some(patience))?;
        let opened = tungstenite::client(format!("ws://{address}{PATH}"), stream);
        let (mut socket, _) = opened.map_err(|error| anyhow!("{error}"))?;
        let params = json!({ "kind": "proof_state", "subId": "coin", "filters": [y] });
        socket
            .send(json!({ "jsonrpc": "2.0", "id": 0, "method": "subscribe", "params": params }).to_string().into())?;
        let mut subscription = Self { socket, patience };
        let answer = subscription.read()?;
        ensure!(answer["result"]["status"] == "OK", "{answer}");
        Ok(subscription)
    }

    fn read(&mut self) -> Result<Value> {
        // Pings would keep the socket's own timeout from ever running out.
        let deadline = Instant::now() + self.patience;
        while Instant::now() < deadline {
            if let tungstenite::Message::Text(text) = self.socket.read()? {
                return Ok(serde_json::from_str(&text)?);
            }
        }
        bail!("no message came in {:?}", self.patience)
    }

    fn next_state(&mut self) -> Result<Value> {
        Ok(self.read()?.pointer_mut("/params/payload").context("a notice has no payload")?.take())
    }
}

impl Wallet {
    /// Subscribes to a coin, spends it, and waits for the notice. It passes over gateways that need TLS or a name.
    pub fn subscribe(&mut self) {
        let (gateway, shared) = (self.client.pick_gateway(), self.client.shared.clone());
        let address = shared.gateways[gateway].strip_prefix("http://");
        let Some(address) = address.filter(|it| it.parse::<std::net::SocketAddr>().is_ok()) else { return };
        let deal = self.draft(vec![self.note(1)], 1);
        let (y, sent) = (deal.inputs[0].item.point, shared.record.now());
        let note = |wallet: &mut Self, state: Result<Value>| {
            let result = state.map(|state| (200, json!({ "states": [state] }).to_string()));
            wallet.client.write(gateway, sent, PATH, json!({ "Ys": [y] }).to_string(), result);
        };
        let opened = Subscription::open(address, y, self.client.patience).and_then(|mut it| Ok((it.next_state()?, it)));
        match opened {
            Err(error) => note(self, Err(error)),
            Ok((first, mut subscription)) => {
                // Another wallet may have sent the deal already, and then no second notice is due.
                let is_unspent = first["state"] == "UNSPENT";
                note(self, Ok(first));
                if !self.press(&deal).is_empty() && is_unspent {
                    let spent = subscription.next_state().and_then(|state| {
                        ensure!(state["state"] == "SPENT", "the second notice was {state}");
                        Ok(state)
                    });
                    note(self, spent);
                }
            }
        }
    }
}
