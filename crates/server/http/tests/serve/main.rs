//! The server on real sockets, in front of a stand-in signer.
#![allow(clippy::unwrap_used, reason = "the helpers of a test may panic too")]

mod bad_requests;
mod between_requests;
mod crowd;
mod full_thread;
mod h2_library;
mod largest_holder;
mod sound_requests;

use bytes::Bytes;
use futures_util::future::join_all;
use futures_util::{SinkExt, StreamExt};
use http_body_util::{BodyExt, Full};
use hyper::client::conn::{http1, http2};
use hyper::{Request, Response};
use hyper_util::rt::{TokioExecutor, TokioIo};
use serde_json::{Value, json};
use std::collections::BTreeSet;
use std::net::{IpAddr, Ipv4Addr, SocketAddr, TcpListener};
use std::sync::Arc;
use std::time::Duration;
use tallow_http::{Config, Limits, Tls};
use tallow_protocol::flow::Rooms;
use tallow_protocol::message::operation::{Operation, Outcome, Pong, Replies, RequestId};
use tallow_protocol::{Context, Event, Halt, Machine, Message, Metrics, NoJob, NodeId, Peer, Role, fixture};
use tallow_runtime::{Authority, Credentials, Driver, Handle, Identity, Remote, Settings, block_on, new_context};
use tokio::io::{AsyncRead, AsyncReadExt, AsyncWrite, AsyncWriteExt};
use tokio::net::TcpStream;
use tokio::task::{JoinHandle, spawn_blocking, spawn_local};

const WORKERS: usize = 2;
const PROXY: IpAddr = IpAddr::V4(Ipv4Addr::LOCALHOST);
const HOUR: Duration = Duration::from_secs(3600);
/// The generator of the curve.
const Y: &str = "0279be667ef9dcbbac55a06295ce870b07029bfcdb2dce28d959f2815b16f81798";

/// Says that every coin is unspent, unless it is told to hold its answers.
#[derive(Default)]
struct Signer {
    holds: bool,
    held: Vec<(Peer, RequestId, usize)>,
}

impl Machine for Signer {
    type Job = NoJob;

    fn handle(&mut self, event: Event<NoJob>, cx: &mut Context<NoJob>) {
        match event {
            Event::Message(peer, Message::Ping(ping)) => {
                let (id, seeds) = (ping.id, Vec::new());
                cx.reply(
                    peer,
                    Pong {
                        edition: Default::default(),
                        id,
                        boot: 0,
                        steady_millis: 0,
                        leader_millis: 0,
                        ready: true,
                        stoppage: None,
                        time: 0,
                        present: None,
                        may_lack_keysets: false,
                        threads: 1,
                        rooms: Rooms { work: [u32::MAX; _], ..Rooms::default() },
                        stall_micros: 0,
                        seeds,
                        catalogue: None,
                    },
                );
            }
            Event::Message(peer, Message::Requests(requests)) => {
                for (id, _, posted) in requests.start {
                    let operation = posted.decode().expect("a gateway posts whole operations");
                    let Operation::Status(status) = &*operation else { unreachable!("only status is asked for") };
                    self.held.push((peer, id, status.ys.len()));
                }
                self.held.retain(|(_, id, _)| !requests.cancel.contains(id));
            }
            _ => {}
        }
    }

    fn flush(&mut self, cx: &mut Context<NoJob>) -> Duration {
        for (peer, id, coins) in self.held.extract_if(.., |_| !self.holds) {
            cx.reply(peer, Replies::from_iter([(id, Outcome::Status(vec![None; coins]))]));
        }
        Duration::MAX
    }

    fn is_ready(&self) -> bool {
        true
    }

    fn report(&self, _: &mut Metrics) {}
}

struct Bank {
    address: SocketAddr,
    signer: Handle<Signer>,
    remote: Remote,
    server: JoinHandle<std::io::Result<Halt>>,
}

/// Runs a test against a fresh server, and then stops that.
fn with_bank(tls: Option<Tls>, test: impl AsyncFnOnce(&Bank) + 'static) {
    with_limits(tls, Limits::default(), test);
}

fn with_limits(tls: Option<Tls>, limits: Limits, test: impl AsyncFnOnce(&Bank) + 'static) {
    let run = async move {
        let (view, authority) = (fixture::view(1), Authority::generate().unwrap());
        let listener = tallow_runtime::listen("127.0.0.1:0".parse().unwrap()).unwrap();
        let mut members = view.members.clone();
        members.retain(|member| [4, 7].contains(&member.id.0));
        members[0].address = listener.local_addr().unwrap().to_string();
        let settings = |role, id| {
            let identity = Identity { bank: view.charter.bank, role, id: NodeId(id) };
            let (root, own) = (authority.export().unwrap().certificate, authority.issue(identity).unwrap());
            let (credentials, members) = (Credentials::new(identity, &root, &own).unwrap(), members.clone());
            Settings { credentials, members, routes: Default::default(), threads: WORKERS, remote: Remote::default() }
        };
        let driver = Driver::new(Signer::default(), new_context(), settings(Role::Signer, 4)).listening(listener);
        let (signer, settings) = (driver.handle(), settings(Role::Gateway, 7));
        spawn_local(driver.run());
        // The port is free for a moment, and on a shared address another test could take it.
        let own = Ipv4Addr::new(127, fastrand::u8(1..128), fastrand::u8(..), fastrand::u8(1..255));
        let address = TcpListener::bind((own, 0)).unwrap().local_addr().unwrap();
        let remote = settings.remote.clone();
        let config = Config { listen: address, tls, limits, trusted_proxies: vec![PROXY.into()], is_demo: false };
        let server = spawn_blocking(move || tallow_http::serve(config, settings));
        until(async || call_and_leave(address).await.is_ok()).await;
        // By the time that every worker has reported, none counts that call any more.
        until(async || remote.reports().await.is_some_and(|reports| reports.len() == WORKERS)).await;

        let bank = Bank { address, signer, remote, server };
        test(&bank).await;
        bank.remote.stop().await;
        assert_eq!(bank.server.await.unwrap().unwrap(), Halt::Finished);
    };
    block_on(async { tokio::time::timeout(Duration::from_secs(50), run).await }).unwrap().expect("the test hangs");
}

async fn call_and_leave(address: SocketAddr) -> std::io::Result<usize> {
    let mut socket = TcpStream::connect(address).await?;
    socket.shutdown().await?;
    socket.read(&mut [0]).await
}

async fn until(condition: impl AsyncFn() -> bool) {
    while !condition().await {
        tokio::time::sleep(Duration::from_millis(5)).await;
    }
}

impl Bank {
    async fn connect(&self) -> TcpStream {
        TcpStream::connect(self.address).await.unwrap()
    }

    fn hold(&self, holds: bool) {
        self.signer.with(|signer, _| signer.holds = holds);
    }

    async fn until_signer_has_work(&self, has_work: bool) {
        until(async || self.signer.peek(|signer| signer.held.is_empty() != has_work)).await;
    }

    /// How many different numbers of coins the signer is being asked about. A hedge adds none.
    fn sizes_held(&self) -> usize {
        self.signer.peek(|signer| signer.held.iter().map(|(.., coins)| coins).collect::<BTreeSet<_>>().len())
    }

    /// Sends these bytes, and reads until the server closes the connection.
    async fn raw(&self, request: &[u8]) -> String {
        let (mut socket, mut response) = (self.connect().await, Vec::new());
        // The server may close before it has read everything, which resets the connection.
        _ = socket.write_all(request).await;
        _ = socket.read_to_end(&mut response).await;
        String::from_utf8(response).unwrap()
    }
}

fn status_of(coins: usize) -> Request<Full<Bytes>> {
    let body = json!({ "Ys": vec![Y; coins] }).to_string();
    Request::post("http://localhost/v1/checkstate").body(body.into()).unwrap()
}

/// Makes one request. The connection stays open until the server closes it or the future is dropped.
async fn exchange(
    stream: impl AsyncRead + AsyncWrite + Unpin + Send + 'static,
    is_http2: bool,
    request: Request<Full<Bytes>>,
) -> Response<Bytes> {
    let response = if is_http2 {
        let (mut sender, connection) = http2::handshake(TokioExecutor::new(), TokioIo::new(stream)).await.unwrap();
        spawn_local(connection);
        sender.send_request(request).await
    } else {
        let (mut sender, connection) = http1::handshake(TokioIo::new(stream)).await.unwrap();
        spawn_local(connection);
        sender.send_request(request).await
    };
    let (head, body) = response.unwrap().into_parts();
    Response::from_parts(head, body.collect().await.unwrap().to_bytes())
}

fn states(response: &Response<Bytes>) -> usize {
    assert_eq!(response.status(), 200);
    assert_eq!(response.headers()["content-type"], "application/json");
    assert_eq!(response.headers()["access-control-allow-origin"], "*");
    serde_json::from_slice::<Value>(response.body()).unwrap()["states"].as_array().unwrap().len()
}

#[test]
fn one_plain_port_speaks_both_versions() {
    with_bank(None, async |bank| {
        for (is_http2, coins) in [(false, 1), (false, 1000), (true, 1), (true, 1000)] {
            assert_eq!(states(&exchange(bank.connect().await, is_http2, status_of(coins)).await), coins);
        }
    });
}

/// A cache before the bank may keep any answer that does not forbid it, such as "this deposit is unpaid" (field-12).
#[test]
fn every_answer_says_how_it_may_be_cached() {
    with_bank(None, async |bank| {
        for is_http2 in [false, true] {
            let ask = async |request| {
                let response = exchange(bank.connect().await, is_http2, request).await;
                let rule = response.headers().get("cache-control").map(|it| it.to_str().unwrap().to_owned());
                (response.status().as_u16(), rule.unwrap_or_default())
            };
            assert_eq!(ask(status_of(1)).await, (200, "no-store".into()));
            for (method, path, status, rule) in [
                ("GET", "/v1/keys/none", 400, "no-store"),
                ("GET", "/v1/none", 404, "no-store"),
                ("HEAD", "/v1/swap", 405, "no-store"),
                ("OPTIONS", "/v1/swap", 204, "max-age=86400"),
            ] {
                let request = Request::builder().method(method).uri(format!("http://localhost{path}"));
                assert_eq!(ask(request.body(Full::default()).unwrap()).await, (status, rule.into()), "{method} {path}");
            }
        }
    });
}

/// reply-1. A request can fit in one frame while its response takes several.
#[test]
fn responses_of_every_size_arrive_whole() {
    with_bank(None, async |bank| {
        for coins in (0..50).chain((50..=1000).step_by(50)) {
            for is_http2 in [false, true] {
                assert_eq!(states(&exchange(bank.connect().await, is_http2, status_of(coins)).await), coins);
            }
        }
    });
}

#[test]
fn tls_speaks_both_versions_and_takes_a_new_certificate() {
    let [old, new] = [(); 2].map(|()| rcgen::generate_simple_self_signed(["localhost".into()]).unwrap());
    let tls = Tls::new(&old.cert.pem(), &old.signing_key.serialize_pem()).unwrap();
    assert!(tls.replace(&new.cert.pem(), &old.signing_key.serialize_pem()).is_err(), "the key must match");
    with_bank(Some(tls.clone()), async move |bank| {
        for (trusted, protocol) in [(&old, "h2"), (&new, "http/1.1")] {
            let mut roots = rustls::RootCertStore::empty();
            roots.add(trusted.cert.der().clone()).unwrap();
            let config =
                rustls::ClientConfig::builder_with_provider(rustls::crypto::aws_lc_rs::default_provider().into());
            let mut config = config
                .with_safe_default_protocol_versions()
                .unwrap()
                .with_root_certificates(roots)
                .with_no_client_auth();
            config.alpn_protocols = vec![protocol.into()];
            let connector = tokio_rustls::TlsConnector::from(Arc::new(config));
            let stream = connector.connect("localhost".try_into().unwrap(), bank.connect().await).await.unwrap();
            assert_eq!(stream.get_ref().1.alpn_protocol(), Some(protocol.as_bytes()));
            assert_eq!(states(&exchange(stream, protocol == "h2", status_of(1)).await), 1);
            tls.replace(&new.cert.pem(), &new.signing_key.serialize_pem()).unwrap();
        }
    });
}

#[test]
fn preflights_and_oversized_requests_are_answered_without_a_signer() {
    with_bank(None, async |bank| {
        bank.hold(true);
        let preflight = bank.raw(b"OPTIONS /v1/swap HTTP/1.1\r\nconnection: close\r\n\r\n").await;
        assert!(preflight.starts_with("HTTP/1.1 204") && preflight.contains("access-control-allow-headers: *"));
        let wrong_method = bank.raw(b"PUT /v1/swap HTTP/1.1\r\nconnection: close\r\n\r\n").await;
        assert!(wrong_method.starts_with("HTTP/1.1 405") && wrong_method.contains("allow: POST"), "{wrong_method}");

        let head = "POST /v1/swap HTTP/1.1\r\nconnection: close\r\n";
        let promised = format!("{head}content-length: 4194305\r\n\r\n");
        let chunked = format!("{head}transfer-encoding: chunked\r\n\r\n400001\r\n{}", " ".repeat(0x400001));
        for request in [promised, chunked] {
            let response = bank.raw(request.as_bytes()).await;
            assert!(response.starts_with("HTTP/1.1 400") && response.contains("longer than 4194304"), "{response}");
        }
    });
}

/// shop-4.
#[test]
fn a_response_to_head_has_no_body() {
    with_bank(None, async |bank| {
        for is_http2 in [false, true] {
            let request = Request::head("http://localhost/v1/swap").body(Full::default()).unwrap();
            let response = exchange(bank.connect().await, is_http2, request).await;
            assert!(response.status() == 405 && response.body().is_empty());
        }
    });
}

#[test]
fn a_failed_upgrade_names_the_protocol_where_http_allows_that() {
    with_bank(None, async |bank| {
        let request = || Request::get("http://localhost/v1/ws").body(Full::default()).unwrap();
        let response = exchange(bank.connect().await, false, request()).await;
        assert!(response.status() == 426 && response.headers()["upgrade"] == "websocket");
        assert_eq!(exchange(bank.connect().await, true, request()).await.status(), 505);
    });
}

#[test]
fn a_request_is_withdrawn_when_its_client_goes() {
    with_bank(None, async |bank| {
        bank.hold(true);
        for is_http2 in [false, true] {
            let client = spawn_local(exchange(bank.connect().await, is_http2, status_of(1)));
            bank.until_signer_has_work(true).await;
            client.abort();
            bank.until_signer_has_work(false).await;
        }
    });
}

#[test]
fn a_stopping_server_closes_its_port_and_finishes_or_sheds_what_it_holds() {
    for (is_http2, signer_answers) in [(false, true), (true, true), (true, false)] {
        with_bank(None, async move |bank| {
            bank.hold(true);
            let client = spawn_local(exchange(bank.connect().await, is_http2, status_of(1)));
            bank.until_signer_has_work(true).await;
            bank.remote.stop().await;
            until(async || TcpStream::connect(bank.address).await.is_err()).await;
            bank.hold(!signer_answers);
            let response = client.await.unwrap();
            if signer_answers {
                assert_eq!(states(&response), 1);
            } else {
                assert!(response.status() == 503 && response.headers().contains_key("retry-after"));
            }
        });
    }
}

#[test]
fn a_websocket_carries_a_subscription_and_is_closed_at_a_stop() {
    with_bank(None, async |bank| {
        let (mut socket, _) =
            tokio_tungstenite::client_async("ws://localhost/v1/ws", bank.connect().await).await.unwrap();
        let params = json!({ "kind": "proof_state", "subId": "a", "filters": [Y] });
        let command = json!({ "jsonrpc": "2.0", "id": 0, "method": "subscribe", "params": params });
        socket.send(command.to_string().into()).await.unwrap();
        for (pointer, expected) in [("/result/status", "OK"), ("/params/payload/state", "UNSPENT")] {
            let message: Value = serde_json::from_slice(&socket.next().await.unwrap().unwrap().into_data()).unwrap();
            assert_eq!(message.pointer(pointer), Some(&json!(expected)));
        }
        bank.remote.stop().await;
        assert!(socket.next().await.unwrap().unwrap().is_close());
    });
}

#[test]
fn idle_and_slow_connections_are_closed_but_not_one_that_waits_for_the_bank() {
    let idle_time = Duration::from_secs(1);
    with_limits(None, Limits { idle_time, ..Limits::default() }, async |bank| {
        bank.hold(true);
        let waiting = spawn_local(exchange(bank.connect().await, false, status_of(1)));
        bank.until_signer_has_work(true).await;
        // Each of these returns only when the server closes it.
        let (silent, half_a_head, answered) = tokio::join!(
            bank.raw(b""),
            bank.raw(b"POST /v1/swap HTTP/1.1\r\nhost:"),
            bank.raw(b"OPTIONS /v1/swap HTTP/1.1\r\n\r\n"),
        );
        assert!(silent.is_empty() && half_a_head.is_empty() && answered.starts_with("HTTP/1.1 204"));
        bank.hold(false);
        let response = waiting.await.unwrap();
        assert_eq!(states(&response), 1);
        assert!(!response.headers().contains_key("connection"), "it was told to close");
    });
}

#[test]
fn past_the_limit_a_connection_waits_until_another_has_gone() {
    with_limits(None, Limits { connections: 2, grace_time: HOUR, ..Limits::default() }, async |bank| {
        bank.hold(true);
        let mut clients = Vec::new();
        for coins in 1..=2 * WORKERS + 1 {
            clients.push(spawn_local(exchange(bank.connect().await, false, status_of(coins))));
        }
        until(async || bank.sizes_held() >= 2 * WORKERS).await;
        // Time for one more to get in, if it could.
        tokio::time::sleep(Duration::from_millis(200)).await;
        assert_eq!(bank.sizes_held(), 2 * WORKERS);
        bank.hold(false);
        for (coins, client) in (1..).zip(clients) {
            assert_eq!(states(&client.await.unwrap()), coins);
        }
    });
}

#[test]
fn in_a_full_server_idle_connections_make_way_sooner() {
    with_limits(None, Limits { connections: 2, idle_time: HOUR, ..Limits::default() }, async |bank| {
        let _silent = join_all((0..2 * WORKERS).map(|_| bank.connect())).await;
        assert_eq!(states(&exchange(bank.connect().await, false, status_of(1)).await), 1);
    });
}

#[test]
fn a_body_that_stops_coming_gets_a_503() {
    with_limits(None, Limits { body_time: Duration::from_millis(100), ..Limits::default() }, async |bank| {
        let response = bank.raw(b"POST /v1/swap HTTP/1.1\r\ncontent-length: 100\r\n\r\n{").await;
        assert!(response.starts_with("HTTP/1.1 503") && response.contains("retry-after"), "{response}");
    });
}

/// port-6. For each of these frames the library visits every open stream.
#[test]
fn a_burst_of_settings_is_not_worked_through() {
    const SETTINGS: &[u8] = &[0, 0, 6, 4, 0, 0, 0, 0, 0, 0, 4, 0, 1, 0, 0];
    const ACKNOWLEDGEMENT: [u8; 2] = [4, 1];
    with_bank(None, async |bank| {
        for (sent, expected) in [(8, 8..=8), (1000, 0..=8)] {
            let (mut socket, mut head, mut applied) = (bank.connect().await, [0; 9], 0);
            socket
                .write_all(&[b"PRI * HTTP/2.0\r\n\r\nSM\r\n\r\n", &SETTINGS.repeat(sent)[..]].concat())
                .await
                .unwrap();
            while applied < sent && socket.read_exact(&mut head).await.is_ok() {
                applied += usize::from(head[3..5] == ACKNOWLEDGEMENT);
                _ = socket.read_exact(&mut vec![0; head[2].into()]).await;
            }
            assert!(expected.contains(&applied), "{applied} of {sent} were applied");
        }
    });
}
