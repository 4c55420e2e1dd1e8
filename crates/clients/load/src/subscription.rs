//! A subscription to the state of coins, over a WebSocket (NUT-17).

use crate::transport::Stream;
use anyhow::{Context, Result, ensure};
use futures_util::{SinkExt, StreamExt};
use serde_json::{Value, json};
use std::time::Duration;
use tallow_cashu::Point;
use tokio::time::timeout;
use tokio_tungstenite::WebSocketStream;

const PATIENCE: Duration = Duration::from_secs(10);

pub type Socket = WebSocketStream<Box<dyn Stream>>;

pub async fn open(stream: Box<dyn Stream>) -> Result<Socket> {
    let config = tokio_tungstenite::tungstenite::protocol::WebSocketConfig::default().read_buffer_size(4096);
    Ok(tokio_tungstenite::client_async_with_config("ws://localhost/v1/ws", stream, Some(config)).await?.0)
}

pub fn request(name: &str, ys: &[Point]) -> String {
    let params = json!({ "kind": "proof_state", "subId": name, "filters": ys });
    json!({ "jsonrpc": "2.0", "id": 0, "method": "subscribe", "params": params }).to_string()
}

/// Subscribes to coins that are unspent, and reads the first notice of each.
pub async fn subscribe(socket: &mut Socket, name: &str, ys: &[Point]) -> Result<()> {
    socket.send(request(name, ys).into()).await?;
    expect(socket, "/result/status", "OK").await?;
    for _ in ys {
        expect(socket, "/params/payload/state", "UNSPENT").await?;
    }
    Ok(())
}

/// Reads the next message, which must have `expected` at `pointer`.
pub async fn expect(socket: &mut Socket, pointer: &str, expected: &str) -> Result<Value> {
    loop {
        let message = timeout(PATIENCE, socket.next()).await?.context("the socket was closed")??;
        if message.is_text() {
            let message: Value = serde_json::from_slice(&message.into_data())?;
            let found = message.pointer(pointer).unwrap_or(&message["error"]["code"]);
            ensure!(found == expected, "{found} in place of {expected}");
            return Ok(message);
        }
    }
}
