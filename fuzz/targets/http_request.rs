//! A request to a gateway: its path on the first line, and then its body.
#![no_main]

use tallow_gateway::{Answer, Caller, Gateway, Request};
use tallow_protocol::{Context, Machine, NodeId, fixture};

libfuzzer_sys::fuzz_target!(|bytes: &[u8]| {
    let mut parts = bytes.splitn(2, |&byte| byte == b'\n');
    let (Some(Ok(path)), Some(body)) = (parts.next().map(str::from_utf8), parts.next()) else { return };
    let (mut gateway, mut cx) = (Gateway::new(NodeId(7), &fixture::view(1).members, 0), Context::new(0));
    if path == "/v1/ws" {
        gateway.socket_message(0, Caller::default(), body, &mut cx);
    }
    let method = if body.is_empty() { "GET" } else { "POST" };
    let request =
        Request { method, path, has_client_version: false, asks_for_bank: false, body, caller: Caller::default() };
    if let Answer::Now(response) = gateway.request(&request, &mut cx) {
        assert!(matches!(response.status, 200 | 400 | 404 | 405), "an idle gateway answered {}", response.status);
    }
    gateway.flush(&mut cx);
});
