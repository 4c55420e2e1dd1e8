//! A client is charged for what it makes a thread hold, and cannot keep others out by filling it.

use crate::{Bank, HOUR, WORKERS, exchange, states, status_of, until, with_limits};
use futures_util::StreamExt;
use std::cell::Cell;
use std::rc::Rc;
use std::time::Duration;
use tallow_http::Limits;
use tokio::io::{AsyncReadExt, AsyncWriteExt};
use tokio::net::{TcpSocket, TcpStream};
use tokio::task::spawn_local;

/// Frames with a mask of zeros.
const PONG: [u8; 6] = [0x8a, 0x80, 0, 0, 0, 0];
const PING: [u8; 6] = [0x89, 0x80, 0, 0, 0, 0];

/// A connection is charged at least its share of the limit on open files, which is then next to nothing.
fn with_little_memory(test: impl AsyncFnOnce(&Bank) + 'static) {
    with_limits(None, Limits { memory_bytes: 4 << 20, ..Limits::default() }, test);
}

async fn charged(bank: &Bank) -> usize {
    let reports = bank.remote.reports().await.unwrap();
    let samples = reports.iter().flat_map(|report| &report.metrics.samples);
    samples.filter(|sample| sample.name == "http_client_bytes").map(|sample| sample.value as usize).sum()
}

async fn upgrade(socket: TcpStream) -> Option<TcpStream> {
    socket.set_nodelay(true).ok()?;
    Some(tokio_tungstenite::client_async("ws://localhost/v1/ws", socket).await.ok()?.0.into_inner())
}

/// api-2.
#[test]
fn a_message_that_comes_in_pieces_is_charged_for_its_length() {
    with_little_memory(async |bank| {
        let mut socket = upgrade(bank.connect().await).await.unwrap();
        let pieces = [&[0x01, 0x81, 0, 0, 0, 0, b'{'][..], &[0x80, 0x81, 0, 0, 0, 0, b'}']];
        // The answer to each ping shows that what came with it has been read.
        for piece in [[pieces[0], &PING].concat(), [&PING, &pieces[1][..3]].concat(), pieces[1][3..].to_vec()] {
            socket.write_all(&piece).await.unwrap();
            assert!(socket.read(&mut [0; 1024]).await.unwrap() > 0);
        }
        let bytes = charged(bank).await;
        assert!(bytes < 24 << 10, "{bytes} bytes are charged");
    });
}

#[test]
fn a_long_message_is_charged_though_pings_come_between_its_frames() {
    with_little_memory(async |bank| {
        let mut socket = upgrade(bank.connect().await).await.unwrap();
        for opcode in [1].into_iter().chain([0; 999]) {
            socket.write_all(&[&[opcode, 0x80 | 100, 0, 0, 0, 0][..], &[b' '; 100], &PING].concat()).await.unwrap();
            socket.read_exact(&mut [0; 2]).await.unwrap();
        }
        assert!(charged(bank).await > 200_000);
    });
}

/// api-2, over HTTP/1.1.
#[test]
fn an_idle_connection_is_not_charged_for_a_large_request_that_it_once_made() {
    with_little_memory(async |bank| {
        let io = hyper_util::rt::TokioIo::new(bank.connect().await);
        let (mut sender, connection) = hyper::client::conn::http1::handshake(io).await.unwrap();
        spawn_local(connection);
        let body = sender.send_request(status_of(1000)).await.unwrap().into_body();
        http_body_util::BodyStream::new(body).count().await;
        until(async || charged(bank).await < 32 << 10).await;
    });
}

/// Has one address fill the server with connections that each send these bytes, and then another ask it something. With so
/// long a grace, no client is ever too old.
fn assert_a_newcomer_gets_in_beside(is_websocket: bool, bytes: &'static [u8]) {
    let limits = Limits { memory_bytes: 2 << 20, grace_time: HOUR, idle_time: HOUR, ..Limits::default() };
    with_limits(None, limits, async move |bank| {
        // Half as many again as fit, and so few that the kernel takes them all.
        let (clients, connected) = (WORKERS * if is_websocket { 150 } else { 100 }, Rc::new(Cell::new(0)));
        for _ in 0..clients {
            let (address, connected) = (bank.address, connected.clone());
            spawn_local(async move {
                let socket = TcpSocket::new_v4().unwrap();
                socket.bind("127.0.0.9:0".parse().unwrap()).unwrap();
                let mut socket = socket.connect(address).await.unwrap();
                connected.update(|count| count + 1);
                if is_websocket {
                    socket = upgrade(socket).await?;
                }
                socket.write_all(bytes).await.ok()?;
                socket.read_to_end(&mut Vec::new()).await.ok()
            });
        }
        until(async || connected.get() == clients).await;
        let payment = async { exchange(bank.connect().await, false, status_of(1)).await };
        let response = tokio::time::timeout(Duration::from_secs(30), payment).await;
        assert_eq!(states(&response.expect("a newcomer was kept out")), 1);
    });
}

/// api-11.
#[test]
fn one_address_that_fills_the_server_keeps_no_other_out() {
    assert_a_newcomer_gets_in_beside(true, &PONG[..1]);
    assert_a_newcomer_gets_in_beside(false, b"OPTIONS /v1/swap HTTP/1.1\r\n\r\n");
}

fn long_head() -> String {
    format!("OPTIONS /v1/swap HTTP/1.1\r\nx: {}", "x".repeat(9000))
}

/// load-5. These have credit left, and were taken for first requests like any other.
#[test]
fn long_heads_that_never_end_give_way() {
    assert_a_newcomer_gets_in_beside(false, long_head().leak().as_bytes());
}

#[test]
fn long_heads_that_end_are_answered() {
    with_little_memory(async |bank| {
        let mut socket = bank.connect().await;
        for _ in 0..5 {
            socket.write_all((long_head() + "\r\n\r\n").as_bytes()).await.unwrap();
            let mut heard = Vec::new();
            while !heard.ends_with(b"\r\n\r\n") {
                assert!(socket.read_buf(&mut heard).await.unwrap() > 0);
            }
            assert!(heard.starts_with(b"HTTP/1.1 204"));
        }
    });
}
