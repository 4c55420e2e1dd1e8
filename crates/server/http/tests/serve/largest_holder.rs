//! When memory is short, the client that holds most pays, and its neighbours do not.

use crate::{Bank, HOUR, Y, exchange, states, status_of, until, with_limits};
use bytes::Bytes;
use futures_util::future::{join_all, select_all};
use futures_util::{FutureExt, StreamExt};
use h2::client::{ResponseFuture, SendRequest};
use h2::{RecvStream, SendStream};
use hyper::Request;
use serde_json::json;
use tallow_http::Limits;
use tokio::io::{AsyncReadExt, AsyncWriteExt};
use tokio::task::spawn_local;

fn with_little_memory(test: impl AsyncFnOnce(&Bank) + 'static) {
    with_limits(None, Limits { memory_bytes: 4 << 20, body_time: HOUR, idle_time: HOUR, ..Limits::default() }, test);
}

/// An HTTP/2 connection that takes 20 KB of each reply before it is read.
async fn proxy(bank: &Bank) -> SendRequest<Bytes> {
    let mut builder = h2::client::Builder::new();
    builder.initial_window_size(20_000).initial_connection_window_size(1 << 30);
    let (sender, connection) = builder.handshake(bank.connect().await).await.unwrap();
    spawn_local(connection);
    sender
}

/// Sends a status query but for the end of its stream.
async fn begin(proxy: &SendRequest<Bytes>, client: Option<&str>, coins: usize) -> (ResponseFuture, SendStream<Bytes>) {
    let head = Request::post("http://localhost/v1/checkstate");
    let head = client.into_iter().fold(head, |head, client| head.header("x-forwarded-for", client));
    let (reply, mut upload) = proxy.clone().ready().await.unwrap().send_request(head.body(()).unwrap(), false).unwrap();
    upload.send_data(json!({ "Ys": vec![Y; coins] }).to_string().into(), false).unwrap();
    (reply, upload)
}

async fn finish((reply, mut upload): (ResponseFuture, SendStream<Bytes>)) -> Result<RecvStream, h2::Error> {
    _ = upload.send_data(Bytes::new(), true);
    reply.await.inspect(|reply| assert_eq!(reply.status(), 200)).map(|reply| reply.into_body())
}

async fn count_states(mut body: RecvStream) -> Result<usize, h2::Error> {
    let mut whole = Vec::new();
    while let Some(chunk) = body.data().await.transpose()? {
        body.flow_control().release_capacity(chunk.len())?;
        whole.extend_from_slice(&chunk);
    }
    Ok(serde_json::from_slice::<serde_json::Value>(&whole).unwrap()["states"].as_array().unwrap().len())
}

#[test]
fn a_stream_that_is_reset_is_withdrawn_and_its_neighbour_is_answered() {
    with_little_memory(async |bank| {
        bank.hold(true);
        let proxy = proxy(bank).await;
        let mut streams = Vec::new();
        for coins in [1, 2] {
            let head = Request::post("http://localhost/v1/checkstate").body(()).unwrap();
            let (reply, mut upload) = proxy.clone().ready().await.unwrap().send_request(head, false).unwrap();
            upload.send_data(json!({ "Ys": vec![Y; coins] }).to_string().into(), true).unwrap();
            streams.push((reply, upload));
        }
        until(async || bank.sizes_held() == 2).await;
        streams[0].1.send_reset(h2::Reason::CANCEL);
        until(async || bank.sizes_held() == 1).await;
        bank.hold(false);
        assert_eq!(count_states(streams.remove(1).0.await.unwrap().into_body()).await.unwrap(), 2);
    });
}

#[test]
fn unfinished_bodies_are_evicted_and_an_older_larger_one_of_another_client_is_not() {
    with_little_memory(async |bank| {
        let proxy = proxy(bank).await;
        let honest = begin(&proxy, Some("192.0.2.1"), 1000).await;
        let mut hostile = join_all((0..400).map(|_| begin(&proxy, Some("192.0.2.2"), 300))).await;
        let (evicted, ..) = select_all(hostile.iter_mut().map(|(reply, _)| reply)).await;
        assert!(evicted.unwrap_err().is_reset());
        assert_eq!(count_states(finish(honest).await.unwrap()).await.unwrap(), 1000);
    });
}

#[test]
fn unread_replies_are_evicted_and_their_connection_goes_on_serving_others() {
    with_little_memory(async |bank| {
        let (proxy, mut unread) = (proxy(bank).await, Vec::new());
        for _ in 0..100 {
            unread.push(finish(begin(&proxy, None, 1000).await).await.unwrap());
        }
        assert_eq!(count_states(finish(begin(&proxy, None, 1000).await).await.unwrap()).await.unwrap(), 1000);
        let kept = join_all(unread.into_iter().map(count_states)).await.into_iter().flatten().count();
        assert!((1..=40).contains(&kept), "{kept} replies of 100 KB were kept in 4 MiB");
    });
}

#[test]
fn unfinished_headers_and_messages_are_charged_though_only_the_libraries_hold_them() {
    // A masked frame of 65,535 bytes, which stops after its head.
    let message = vec![0x81, 0xfe, 0xff, 0xff, 0, 0, 0, 0];
    let head = format!("POST /v1/swap HTTP/1.1\r\nx: {}", "x".repeat(60_000)).into_bytes();
    for (is_websocket, bytes) in [(true, message), (false, head)] {
        with_little_memory(async move |bank| {
            let hold = async |_| {
                let mut socket = bank.connect().await;
                if is_websocket {
                    socket = tokio_tungstenite::client_async("ws://localhost/v1/ws", socket).await.ok()?.0.into_inner();
                }
                socket.write_all(&bytes).await.ok()?;
                socket.read(&mut [0]).await.ok()
            };
            // Each thread gets 50, which would fit if they sent nothing.
            let mut held: futures_util::stream::FuturesUnordered<_> = (0..100).map(|n| hold(n).map(drop)).collect();
            assert_eq!(held.by_ref().take(20).count().await, 20);
            assert_eq!(states(&exchange(bank.connect().await, false, status_of(1000)).await), 1000);
        });
    }
}

/// port-4. Each body is longer than a client's credit, and no response comes that could be charged instead.
#[test]
fn a_client_behind_an_http1_proxy_is_charged_for_its_requests() {
    let limits = Limits { connections: 20, idle_time: HOUR, grace_time: HOUR, ..Limits::default() };
    with_limits(None, limits, async |bank| {
        bank.hold(true);
        let request = crate::sound_requests::status(1000, "x-forwarded-for: 192.0.2.2\r\n");
        let flood = (0..60).map(|_| Box::pin(bank.raw(request.as_bytes())));
        let (response, ..) = select_all(flood).await;
        assert_eq!(response, "", "one that waits without credit makes room");
    });
}
