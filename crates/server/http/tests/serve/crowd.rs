//! A full server keeps what is in use, and spends nothing on those who have left.

use crate::{Bank, HOUR, WORKERS, Y, exchange, states, status_of, until, with_bank, with_limits};
use futures_util::future::join_all;
use futures_util::{SinkExt, StreamExt};
use serde_json::json;
use std::sync::Arc;
use tallow_http::{Limits, Tls};
use tokio::io::{AsyncReadExt, AsyncWriteExt};
use tokio::task::spawn_local;

const PREFLIGHT: &[u8] = b"OPTIONS /v1/swap HTTP/1.1\r\n\r\n";

fn subscription(name: &str) -> String {
    let params = json!({ "kind": "proof_state", "subId": name, "filters": [Y] });
    json!({ "jsonrpc": "2.0", "id": 0, "method": "subscribe", "params": params }).to_string()
}

async fn is_overloaded(bank: &Bank) -> bool {
    let reports = bank.remote.reports().await.unwrap();
    reports.iter().flat_map(|report| &report.metrics.concerns).any(|concern| concern.starts_with("overloaded"))
}

#[test]
fn phones_that_linger_go_before_any_subscriber_or_request() {
    let limits = Limits { memory_bytes: 2 << 20, body_time: HOUR, idle_time: HOUR, ..Limits::default() };
    with_limits(None, limits, async |bank| {
        let (mut subscriber, _) =
            tokio_tungstenite::client_async("ws://localhost/v1/ws", bank.connect().await).await.unwrap();
        subscriber.send(subscription("a").into()).await.unwrap();
        assert_eq!(subscriber.by_ref().take(2).count().await, 2);
        bank.hold(true);
        let waiting = spawn_local(exchange(bank.connect().await, false, status_of(1000)));

        // About three times as many as fit, and the first of them is the longest idle.
        let mut phones = Vec::new();
        for _ in 0..400 {
            let mut phone = bank.connect().await;
            phone.write_all(PREFLIGHT).await.unwrap();
            assert!(phone.read(&mut [0; 1024]).await.unwrap() > 0);
            phones.push(phone);
        }
        assert_eq!(phones[0].read(&mut [0; 1024]).await.unwrap(), 0);

        bank.hold(false);
        assert_eq!(states(&waiting.await.unwrap()), 1000);
        subscriber.send(subscription("b").into()).await.unwrap();
        assert!(subscriber.next().await.unwrap().unwrap().to_text().unwrap().contains("OK"));
    });
}

#[test]
fn a_full_server_says_so_and_signs_no_hello_whose_sender_gave_up() {
    let made = rcgen::generate_simple_self_signed(["localhost".into()]).unwrap();
    let tls = Tls::new(&made.cert.pem(), &made.signing_key.serialize_pem()).unwrap();
    with_limits(Some(tls), Limits { connections: 1, grace_time: HOUR, ..Limits::default() }, async |bank| {
        let config = rustls::ClientConfig::builder_with_provider(rustls::crypto::aws_lc_rs::default_provider().into());
        let config = config
            .with_safe_default_protocol_versions()
            .unwrap()
            .with_root_certificates(rustls::RootCertStore::empty());
        let mut client =
            rustls::ClientConnection::new(Arc::new(config.with_no_client_auth()), "localhost".try_into().unwrap())
                .unwrap();
        let mut hello = Vec::new();
        client.write_tls(&mut hello).unwrap();

        let silent = join_all((0..2 * WORKERS).map(|_| bank.connect())).await;
        until(async || is_overloaded(bank).await).await;
        let (mut gone, mut patient) = (bank.connect().await, bank.connect().await);
        gone.write_all(&hello).await.unwrap();
        gone.shutdown().await.unwrap();
        patient.write_all(&hello).await.unwrap();
        drop(silent);
        assert_eq!(gone.read(&mut [0]).await.unwrap_or(0), 0);
        assert_eq!(patient.read(&mut [0]).await.unwrap(), 1);
        drop(patient);
        until(async || !is_overloaded(bank).await).await;
    });
}

#[test]
fn a_message_in_the_same_packet_as_the_upgrade_is_answered() {
    with_bank(None, async |bank| {
        let head = "GET /v1/ws HTTP/1.1\r\nhost: x\r\nconnection: upgrade\r\nupgrade: websocket\r\n\
                    sec-websocket-version: 13\r\nsec-websocket-key: AAAAAAAAAAAAAAAAAAAAAA==\r\n\r\n";
        // A text frame with a mask of zeros.
        let (message, mut socket) = (subscription("a"), bank.connect().await);
        let frame = [&[0x81, 0xfe, 0, message.len() as u8, 0, 0, 0, 0], message.as_bytes()].concat();
        socket.write_all(&[head.as_bytes(), &frame].concat()).await.unwrap();
        let mut heard = Vec::new();
        while !String::from_utf8_lossy(&heard).contains("UNSPENT") {
            assert!(socket.read_buf(&mut heard).await.unwrap() > 0);
        }
    });
}
