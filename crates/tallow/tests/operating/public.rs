//! The public side as operators set it up: behind the proxies of `deploy/`, and with a certificate that runs out.

use crate::bank::{Bank, PATIENCE, exchange, free_ports, page, until, within};
use crate::monitoring::{Tool, read};
use crate::rig::Rig;
use rustix::process::Signal;
use serde_json::{Value, json};
use std::fs;
use std::io::{Read, Write};
use std::net::TcpStream;
use std::os::unix::fs::PermissionsExt;
use std::path::Path;
use std::process::Command;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};
use std::time::{Duration, SystemTime};
use tallow_cashu::Hex;
use tallow_cashu::limits::BODY_BYTES_MAX;
use tallow_cashu::request::{PaymentRequest, Transport};
use tallow_wallet::{Client, Output, Swap, random, serial};
use tokio_tungstenite::tungstenite;

const DAY: Duration = Duration::from_secs(86_400);

/// Writes a certificate for 90 days, which began so many days ago.
fn write_certificate(folder: &Path, age_days: u32) {
    let (key, mut params) =
        (rcgen::KeyPair::generate().unwrap(), rcgen::CertificateParams::new(["127.0.0.1".into()]).unwrap());
    let from = SystemTime::now() - age_days * DAY;
    (params.not_before, params.not_after) = (from.into(), (from + 90 * DAY).into());
    let (chain, key) = (params.self_signed(&key).unwrap().pem(), key.serialize_pem());
    for (name, text) in [("public-and-key.pem", chain.clone() + &key), ("public.pem", chain), ("public.key", key)] {
        tallow_setup::write_atomically(&folder.join(name), text.as_bytes()).unwrap();
    }
}

type Connection = rustls::StreamOwned<rustls::ClientConnection, TcpStream>;

/// A bank whose gateways end TLS themselves.
fn bank_with_tls(flags: &[&str]) -> Bank {
    let mut bank = Bank::start(&[]);
    bank.stop();
    write_certificate(bank.dir(), 1);
    let (certificate, key) = (bank.dir().join("public.pem"), bank.dir().join("public.key"));
    let public = format!("certificate = {certificate:?}\nkey = {key:?}\nauthority = 'public.pem'");
    bank.edit_plan(|plan| plan.replace("proxy = true", &public));
    bank.restart(flags);
    bank
}

/// `openssl req -x509` makes such a certificate unless it is told not to.
#[test]
fn a_certificate_that_wallets_refuse_is_an_alarm() {
    let mut bank = bank_with_tls(&[]);
    bank.await_health();
    bank.stop();
    let (key, mut params) =
        (rcgen::KeyPair::generate().unwrap(), rcgen::CertificateParams::new(["127.0.0.1".into()]).unwrap());
    params.is_ca = rcgen::IsCa::Ca(rcgen::BasicConstraints::Unconstrained);
    fs::write(bank.dir().join("public.pem"), params.self_signed(&key).unwrap().pem()).unwrap();
    fs::write(bank.dir().join("public.key"), key.serialize_pem()).unwrap();
    bank.restart(&[]);
    // `status` gives the handshake a second, and takes silence for an address that is out of the operator's reach.
    until("the alarm", || {
        let status = crate::bank::tallow(bank.dir(), &["status"]);
        let is_named = String::from_utf8_lossy(&status.stdout).contains("CA:FALSE");
        assert!(!is_named || !status.status.success(), "{status:?}");
        is_named
    });
}

/// spec-20. A gateway plays the payee, so any answer to the post shows that its certificate was accepted.
#[test]
fn a_payees_authority_is_the_machines_and_not_the_banks() {
    let bank = bank_with_tls(&[]);
    let url = bank.gateways()[0].replace("http:", "https:");
    bank.run(&["wallet", "init", "--url", &url, "--ca=public.pem"]);
    bank.run(&["wallet", "receive", &bank.run(&["issue", "21"])]);
    let (unit, transports) = (Some("sat".into()), vec![Transport::post(&url, Vec::new())]);
    let request = PaymentRequest { amount: Some(21), unit, transports, ..PaymentRequest::default() }.to_string();
    for (file, remark) in [("", "SSL_CERT_FILE"), ("public.pem", "the payee")] {
        until("the payee's certificate to be judged", || {
            let mut pay = Command::new(crate::bank::TALLOW);
            pay.current_dir(bank.dir()).args(["wallet", "pay", &request, "--patience=1s"]).env("SSL_CERT_FILE", file);
            String::from_utf8_lossy(&pay.output().unwrap().stderr).contains(remark)
        });
    }
}

/// A proxy in front of a bank's gateways.
struct Proxy {
    _tool: Tool,
    port: u16,
    client: Client,
}

impl Proxy {
    /// Takes a configuration from `deploy/`, and changes only its addresses and paths.
    fn start(bank: &Bank, program: &str, mut config: String) -> Self {
        let ([port, inner_port], folder) = (free_ports(), bank.dir().to_str().unwrap());
        write_certificate(bank.dir(), 1);
        for (index, (zone, url)) in ["a", "b", "c"].into_iter().zip(bank.gateways()).enumerate() {
            let metrics = bank.node(&format!("{zone}-gateway")).metrics_url.replace("/metrics", "");
            let (example, address) = (format!("10.0.{index}.1:3338"), url.trim_start_matches("http://"));
            let checked = format!("{address} port {}", metrics.rsplit(':').next().unwrap());
            config = config.replace(&format!("{example} port 3339"), &checked).replace(&example, address);
        }
        let config = config.replace("/etc/tallow-public", folder).replace(" :443 ", &format!(" 127.0.0.1:{port} "));
        let (flag, config) = match program {
            "nginx" => {
                let own = format!("daemon off; master_process off; pid {folder}/nginx.pid;");
                let temporary = ["client_body", "proxy", "fastcgi", "uwsgi", "scgi"]
                    .map(|it| format!("{it}_temp_path {folder}/{it};"));
                let config = config
                    .replace(" 443;", &format!(" 127.0.0.1:{port};"))
                    .replace(":8443 ", &format!(":{inner_port} "))
                    .replace("\nhttp {", &format!("\nhttp {{ {}", temporary.concat()));
                ("-c", config.replace("user www-data;", &own))
            }
            _ => ("-f", config),
        };
        let path = bank.dir().join("proxy.conf");
        fs::write(&path, config).unwrap();
        let log = fs::File::options().append(true).create(true).open(format!("{folder}/{program}.log")).unwrap();
        let _tool = Tool(Command::new(program).arg(flag).arg(path).stderr(log).spawn().unwrap());
        let client = Client::new(&[format!("https://127.0.0.1:{port}")], Some(&bank.dir().join("public.pem"))).unwrap();
        until("the proxy", || client.attempt("/v1/info", None, PATIENCE).is_ok_and(|(status, _)| status == 200));
        Self { _tool, port, client: client.with_patience(Duration::ZERO) }
    }

    fn connect(&self, bank: &Bank, protocol: &str) -> Connection {
        let mut roots = rustls::RootCertStore::empty();
        roots.add_parsable_certificates(tallow_wallet::tls::read_authority(&bank.dir().join("public.pem")).unwrap());
        let config = rustls::ClientConfig::builder_with_provider(tallow_wallet::tls::provider());
        let config = config.with_safe_default_protocol_versions().unwrap().with_root_certificates(roots);
        let mut config = config.with_no_client_auth();
        config.alpn_protocols = vec![protocol.into()];
        let session = rustls::ClientConnection::new(Arc::new(config), "127.0.0.1".try_into().unwrap());
        let socket = TcpStream::connect(("127.0.0.1", self.port)).unwrap();
        socket.set_read_timeout(Some(PATIENCE)).unwrap();
        rustls::StreamOwned::new(session.unwrap(), socket)
    }

    fn websocket(&self, bank: &Bank) -> tungstenite::WebSocket<Connection> {
        tungstenite::client("wss://127.0.0.1/v1/ws", self.connect(bank, "http/1.1")).unwrap().0
    }

    /// Sends a status query, whose headers end with `rest`.
    fn begin_query(&self, bank: &Bank, rest: &str) -> Connection {
        let mut connection = self.connect(bank, "http/1.1");
        connection.write_all(format!("POST /v1/checkstate HTTP/1.1\r\nhost: bank\r\n{rest}").as_bytes()).unwrap();
        connection.flush().unwrap();
        connection
    }
}

#[test]
#[ignore = "needs nginx and HAProxy"]
fn each_proxy_carries_large_payments_and_subscriptions() {
    let bank = Bank::start(&[]);
    for (program, file) in [("nginx", "deploy/nginx.conf"), ("haproxy", "deploy/haproxy.cfg")] {
        let proxy = Proxy::start(&bank, program, read(file));
        let (client, coins, mut socket) = (&proxy.client, bank.issue(1000), proxy.websocket(&bank));
        let params = json!({ "kind": "proof_state", "subId": "a", "filters": [serial(&coins[0].secret)] });
        socket
            .send(json!({ "jsonrpc": "2.0", "id": 0, "method": "subscribe", "params": params }).to_string().into())
            .unwrap();
        let mut expect = |pointer, expected: &str| {
            let message = std::iter::repeat_with(|| socket.read().unwrap()).find(|message| message.is_text()).unwrap();
            let message: Value = serde_json::from_slice(&message.into_data()).unwrap();
            assert_eq!(message.pointer(pointer).unwrap(), expected, "through {program}");
        };
        expect("/result/status", "OK");
        expect("/params/payload/state", "UNSPENT");

        let keyset = client.active_keyset().into_result().unwrap();
        let outputs =
            |secret: fn() -> String| (0..1000).map(|_| Output::new(keyset.info.id, 1, secret(), random())).collect();
        let long = Swap::unlocking(&coins, outputs(|| Hex(random()).to_string().repeat(15)), &[]).unwrap();
        let coins = client.swap(&long, &keyset).into_result().unwrap();
        expect("/params/payload/state", "SPENT");
        let large = Swap::unlocking(&coins, outputs(|| Hex(random()).to_string()), &[]).unwrap();
        assert!(serde_json::to_vec(&large.request()).unwrap().len() > 1_200_000);
        assert_eq!(client.swap(&large, &keyset).into_result().unwrap().len(), 1000);
    }
}

#[test]
#[ignore = "needs HAProxy"]
fn a_gateway_that_stops_behind_haproxy_fails_no_payment() {
    let bank = Bank::start(&["--no-restart"]);
    // HAProxy's own defaults, which check slowly and never try another gateway.
    let config = read("deploy/haproxy.cfg").replace(" inter 1s fall 2 rise 2", "");
    let config = config.lines().filter(|line| !line.contains("retry-on") && !line.contains("redispatch"));
    let proxy = Proxy::start(&bank, "haproxy", config.map(|line| format!("{line}\n")).collect());
    let is_over = AtomicBool::new(false);
    std::thread::scope(|scope| {
        for mut coins in [(); 4].map(|()| bank.issue(1)) {
            let (client, is_over) = (&proxy.client, &is_over);
            scope.spawn(move || {
                while !is_over.load(Relaxed) {
                    coins = exchange(client, &coins).into_result().unwrap();
                }
            });
        }
        // Time for the checks of every gateway to begin.
        std::thread::sleep(Duration::from_secs(3));
        bank.end("a-gateway", Signal::TERM);
        is_over.store(true, Relaxed);
    });
}

/// leads-2.
#[test]
#[ignore = "needs nginx"]
fn nginx_uses_a_gateway_as_soon_as_it_is_back_and_logs_no_client() {
    let mut rig = Rig::new(&[]);
    let proxy = Proxy::start(&rig, "nginx", read("deploy/nginx.conf"));
    let ask = || proxy.client.attempt("/v1/keysets", None, PATIENCE).unwrap().0;
    // A rolling restart bans each gateway in turn. This bans them at once, however slow the machine is.
    rig.end("gateway", Signal::KILL);
    assert_eq!(ask(), 502);
    rig.start("a-gateway");
    until("the gateway", || page(&rig.node("a-gateway"), "/ready").is_some());
    assert_eq!(ask(), 200);
    let log = fs::read_to_string(rig.dir().join("nginx.log")).unwrap();
    assert!(!log.contains("client:") && !log.contains("/v1/"), "{log}");
}

fn holds_a_request(gateway: &tallow::ClusterNode) -> bool {
    let page = page(gateway, "/metrics").unwrap_or_default();
    page.lines().any(|line| line.starts_with("tallow_gateway_held") && !line.ends_with(" 0"))
}

/// leads-11.
#[test]
#[ignore = "needs nginx and HAProxy"]
fn each_proxy_passes_on_that_a_client_has_gone() {
    let mut rig = Rig::new(&[]);
    for (program, file) in [("nginx", "deploy/nginx.conf"), ("haproxy", "deploy/haproxy.cfg")] {
        let proxy = Proxy::start(&rig, program, read(file));
        rig.signal("store", Signal::STOP);
        let is_held = || rig.pick("gateway").iter().any(holds_a_request);
        let body = json!({ "Ys": [serial("a")] }).to_string();
        let connection = proxy.begin_query(&rig, &format!("content-length: {}\r\n\r\n{body}", body.len()));
        until("the request", is_held);
        drop(connection);
        // The gateway gives up by itself after 55 s.
        assert!(within(Duration::from_secs(30), || !is_held()), "{program} kept the request");
        rig.signal("store", Signal::CONT);
    }
}

/// Sends so many status queries at once, as streams of one HTTP/2 connection.
fn send_streams(connection: &mut Connection, count: u32) {
    const SETTINGS: u8 = 4;
    const HEADERS_END: [u8; 2] = [1, 4];
    const DATA_END: [u8; 2] = [0, 1];
    let frame = |[kind, flags]: [u8; 2], stream: u32, payload: &[u8]| {
        [&(payload.len() as u32).to_be_bytes()[1..], &[kind, flags], &stream.to_be_bytes(), payload].concat()
    };
    let mut bytes = [&b"PRI * HTTP/2.0\r\n\r\nSM\r\n\r\n"[..], &frame([SETTINGS, 0], 0, &[])].concat();
    for stream in (0..count).map(|index| 2 * index + 1) {
        // In HPACK: POST, https, the path and the host.
        bytes.extend(frame(HEADERS_END, stream, b"\x83\x87\x04\x0e/v1/checkstate\x01\x04bank"));
        bytes.extend(frame(DATA_END, stream, json!({ "Ys": [serial(&stream.to_string())] }).to_string().as_bytes()));
    }
    connection.write_all(&bytes).and_then(|()| connection.flush()).unwrap();
}

/// Reads HTTP/2 frames until one begins a reply's body. Returns whether that is the proxy's own page, and not the bank's JSON.
fn is_next_reply_a_page(connection: &mut Connection) -> bool {
    loop {
        let mut head = [0; 9];
        connection.read_exact(&mut head).unwrap();
        let mut payload = vec![0; u32::from_be_bytes([0, head[0], head[1], head[2]]) as usize];
        connection.read_exact(&mut payload).unwrap();
        if head[3] == 0 && (payload.starts_with(b"<html") || payload.starts_with(b"{")) {
            return payload.starts_with(b"<html");
        }
    }
}

/// Each request in progress takes one of the proxy's places, and one HTTP/2 connection can hold a hundred (port-10).
#[test]
#[ignore = "needs nginx and HAProxy"]
fn each_proxy_limits_an_addresss_requests_and_not_only_its_connections() {
    let mut rig = Rig::new(&[]);
    for (program, file) in [("nginx", "deploy/nginx.conf"), ("haproxy", "deploy/haproxy.cfg")] {
        let proxy = Proxy::start(&rig, program, read(file).replace(" 2000", " 20"));
        // With no store, the gateways hold every request that reaches them.
        rig.signal("store", Signal::STOP);
        let mut connection = proxy.connect(&rig, "h2");
        send_streams(&mut connection, 60);
        assert!((0..40).all(|_| is_next_reply_a_page(&mut connection)), "{program} passed on too many requests");
        rig.signal("store", Signal::CONT);
        assert!((0..20).all(|_| !is_next_reply_a_page(&mut connection)), "{program} refused too many requests");
    }
}

/// Whether another gateway answers a query about so many coins, whose body comes late, when the one that has it is killed.
fn haproxy_passes_on_a_dropped_query(count: usize) -> bool {
    let mut rig = Rig::new(&[]);
    let proxy = Proxy::start(&rig, "haproxy", read("deploy/haproxy.cfg"));
    // With no store the request is held, and one gateway has it.
    rig.signal("store", Signal::STOP);
    let body = json!({ "Ys": Vec::from_iter((0..count).map(|it| serial(&format!("{it}")))) }).to_string();
    let mut connection = proxy.begin_query(&rig, &format!("content-length: {}\r\n\r\n", body.len()));
    std::thread::sleep(Duration::from_millis(200));
    connection.write_all(body.as_bytes()).and_then(|()| connection.flush()).unwrap();
    let mut holder = None;
    until("the request", || {
        holder = rig.pick("gateway").into_iter().find(holds_a_request);
        holder.is_some()
    });
    rig.end(&holder.unwrap().name, Signal::KILL);
    rig.signal("store", Signal::CONT);
    let mut status = [0; 12];
    connection.read_exact(&mut status).unwrap();
    match &status {
        // A 503 is a gateway's, on a slow machine. The proxy's own answer to a dropped request is 502.
        b"HTTP/1.1 200" | b"HTTP/1.1 503" => true,
        b"HTTP/1.1 502" => false,
        other => panic!("{}", String::from_utf8_lossy(other)),
    }
}

/// purse-2.
#[test]
#[ignore = "needs HAProxy"]
fn haproxy_passes_on_a_request_that_a_gateway_drops_though_its_body_came_late() {
    for count in [1, 800] {
        assert!(haproxy_passes_on_a_dropped_query(count), "a query about {count} coins got a 502");
    }
}

/// short-1.
#[test]
#[ignore = "needs HAProxy"]
fn haproxy_finds_the_last_gateway_before_its_checks_give_up_the_other_two() {
    let mut rig = Rig::new(&[]);
    let proxy = Proxy::start(&rig, "haproxy", read("deploy/haproxy.cfg").replace(" fall 2 ", " fall 1000 "));
    ["a-gateway", "b-gateway"].into_iter().for_each(|name| rig.end(name, Signal::KILL));
    // The proxy's own answers are not JSON.
    let is_served = || proxy.client.attempt("/v1/info", None, PATIENCE).is_ok_and(|(_, body)| body.starts_with(b"{"));
    // Only requests that overlap can take each other's turn at the last gateway.
    let failures: usize = std::thread::scope(|scope| {
        let clients = [(); 48].map(|()| scope.spawn(|| (0..100).filter(|_| !is_served()).count()));
        clients.into_iter().map(|client| client.join().unwrap()).sum()
    });
    assert_eq!(failures, 0, "requests failed though a gateway was well");
}

/// leads-12.
#[test]
#[ignore = "needs nginx"]
fn nginx_writes_no_chunked_body_to_disk() {
    let bank = Bank::start(&[]);
    let proxy = Proxy::start(&bank, "nginx", read("deploy/nginx.conf"));
    // Without its folder, a request that needs a file gets a 500.
    fs::remove_dir(bank.dir().join("client_body")).unwrap();
    fs::write(bank.dir().join("client_body"), "").unwrap();
    let padding = format!("10\r\n{:16}\r\n", "").repeat(BODY_BYTES_MAX / 16 - 1);
    let rest = format!("transfer-encoding: chunked\r\n\r\n9\r\n{{\"Ys\":[]}}\r\n{padding}0\r\n\r\n");
    let mut status = [0; 12];
    proxy.begin_query(&bank, &rest).read_exact(&mut status).unwrap();
    assert_eq!(&status, b"HTTP/1.1 200");
}

/// operator-16.
#[test]
fn a_gateway_refuses_a_public_key_that_others_can_read() {
    let bank = bank_with_tls(&["--no-restart"]);
    let (gateway, key) = (bank.node("a-gateway"), bank.dir().join("public.key"));
    bank.end("a-gateway", Signal::KILL);
    fs::set_permissions(&key, fs::Permissions::from_mode(0o644)).unwrap();
    let (mut command, log) = (Command::new(&gateway.command[0]), bank.dir().join("refusal.log"));
    command.args(&gateway.command[1..]).stderr(fs::File::create(&log).unwrap());
    let mut process = tallow::Process::spawn(&mut command).unwrap();
    until("the gateway to end or serve", || !process.is_running() || page(&gateway, "/ready").is_some());
    let log = fs::read_to_string(log).unwrap();
    assert!(!process.is_running() && log.contains("public.key") && log.contains("other users"), "it served: {log}");
}

#[test]
fn a_public_certificate_that_is_running_out_shows_in_status_readiness_and_metrics() {
    let bank = bank_with_tls(&[]);
    let gateway = bank.node("a-gateway");
    for (age_days, state, words, is_ready) in
        [(80, "expiring", "expires at", true), (91, "invalid", "expired at", false)]
    {
        bank.await_health();
        write_certificate(bank.dir(), age_days);
        let words = format!("a-gateway: the public certificate {words}");
        until(&words, || bank.status()["alarms"].to_string().contains(&words));
        assert_eq!(page(&gateway, "/ready").is_some(), is_ready);
        let alarm = format!("tallow_http_certificate_alarm{{state=\"{state}\",thread=\"0\"}} 1");
        assert!(page(&gateway, "/metrics").unwrap().contains(&alarm));
        write_certificate(bank.dir(), 1);
        until("the renewal", || page(&gateway, "/ready").is_some_and(|page| page == "ok\n"));
    }
}

/// port-7. The limit is scaled down with the proxy's places, so that the test needs few files.
#[test]
#[ignore = "needs HAProxy"]
fn one_address_cannot_take_all_of_haproxys_places() {
    let bank = Bank::start(&[]);
    let config =
        read("deploy/haproxy.cfg").replace("gt 2000", "gt 20").replace("global\n", "global\n    maxconn 100\n");
    let proxy = Proxy::start(&bank, "haproxy", config.replace("client 2m", "client 1h"));
    let count_open = crowd(&proxy);
    until("most to be closed", || (1..=20).contains(&count_open()));
}

/// port-7.
#[test]
#[ignore = "needs nginx"]
fn one_address_cannot_take_all_of_nginxs_places() {
    let bank = Bank::start(&[]);
    let config = read("deploy/nginx.conf").replace(" 2000;", " 20;");
    let proxy = Proxy::start(&bank, "nginx", config.replace("\nhttp {", "\nhttp { client_header_timeout 1h;"));
    let count_open = crowd(&proxy);
    until("most to be closed", || (1..=20).contains(&count_open()));
}

/// Opens 100 silent connections, and returns a way to count those that are still open.
fn crowd(proxy: &Proxy) -> impl Fn() -> usize {
    let held = Vec::from_iter((0..100).flat_map(|_| TcpStream::connect(("127.0.0.1", proxy.port))));
    held.iter().for_each(|socket| socket.set_nonblocking(true).unwrap());
    let is_open =
        |it: &&TcpStream| it.peek(&mut [0]).is_err_and(|error| error.kind() == std::io::ErrorKind::WouldBlock);
    move || held.iter().filter(is_open).count()
}

/// spec-15
#[test]
fn pem_files_may_begin_with_a_byte_order_mark() {
    let mut bank = bank_with_tls(&[]);
    bank.stop();
    for path in ["public.pem", "public.key"].map(|name| bank.dir().join(name)) {
        fs::write(&path, format!("\u{feff}{}", fs::read_to_string(&path).unwrap())).unwrap();
    }
    bank.restart(&[]);
    bank.run(&["issue", "1"]);
}

/// shift-21
#[test]
fn no_proxy_keeps_its_files_where_a_copy_of_the_bundles_deletes_them() {
    for config in [include_str!("../../../../deploy/haproxy.cfg"), include_str!("../../../../deploy/nginx.conf")] {
        assert!(!config.contains("/etc/tallow/"));
    }
}
