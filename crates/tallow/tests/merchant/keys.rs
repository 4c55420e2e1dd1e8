//! Calls that are under way when a shop's key is replaced.

use crate::rig::{Market, Till, text};
use serde_json::{Value, json};
use std::io::{Read, Write};
use std::net::TcpStream;

/// Returns once the server has accepted the key of a `PUT`. The function sends its body, and gives the reply.
fn begin_put(till: &Till, path: &str, body: &Value) -> impl FnOnce() -> String + use<> {
    let mut socket = TcpStream::connect(till.address("api").trim_start_matches("http://")).unwrap();
    let (path, key, body) = (till.full_path(path), &till.key, body.to_string());
    let fields = format!("authorization: Bearer {key}\r\ncontent-length: {}\r\nexpect: 100-continue", body.len());
    write!(socket, "PUT {path} HTTP/1.1\r\nhost: shop\r\nconnection: close\r\n{fields}\r\n\r\n").unwrap();
    let mut interim = [0; 25];
    socket.read_exact(&mut interim).unwrap();
    assert_eq!(&interim, b"HTTP/1.1 100 Continue\r\n\r\n");
    move || {
        socket.write_all(body.as_bytes()).unwrap();
        std::io::read_to_string(socket).unwrap()
    }
}

/// ferrule-1
#[test]
fn a_call_that_began_with_a_replaced_key_spends_nothing() {
    let (market, mut till) = Market::with_shop(&[]);
    till.sell("1", 100, &market.issue(100));
    let withdrawal = json!({ "amount": 60, "destination": "account 7" });
    for (path, body) in [("withdrawals/w", withdrawal), ("orders/1/refunds/r", json!({ "amount": 5 }))] {
        let finish = begin_put(&till, path, &body);
        till.key = text(&market.merchant(&["configure", "cafe", "--new-key"])["key"]).into();
        let reply = finish();
        assert!(reply.starts_with("HTTP/1.1 401"), "{path}: {reply}");
        till.ok("PUT", path, body);
    }
}
