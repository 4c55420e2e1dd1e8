//! Sends one kind of request to a gateway on loopback, as fast as it is answered, and counts the statuses.
//!
//! Its coins are forged. It never pauses and ignores `Retry-After`, like the worst of wallets.

use bytes::Bytes;
use clap::{Parser, ValueEnum};
use rustls::pki_types::{CertificateDer, pem::PemObject};
use std::cell::{Cell, RefCell};
use std::collections::BTreeMap;
use std::error::Error;
use std::rc::Rc;
use std::time::{Duration, Instant};
use tokio::io::{AsyncRead, AsyncReadExt, AsyncWrite, AsyncWriteExt};
use tokio::net::TcpStream;
use tokio::task::spawn_local;
use tokio_rustls::TlsConnector;

#[global_allocator]
static ALLOCATOR: mimalloc::MiMalloc = mimalloc::MiMalloc;

#[derive(Parser)]
struct Args {
    port: u16,
    kind: Kind,
    /// Coins in each request.
    #[arg(long, default_value_t = 1)]
    coins: usize,
    #[arg(long, default_value_t = 256)]
    connections: usize,
    /// Speaks HTTP/2, with this many requests at once on each connection.
    #[arg(long)]
    streams: Option<usize>,
    #[arg(long, default_value_t = 5)]
    seconds: u64,
    #[arg(long, default_value_t = "01".repeat(33))]
    keyset: String,
    /// Speaks TLS, trusting this certificate for `localhost`.
    #[arg(long, conflicts_with = "streams")]
    ca: Option<String>,
    /// Sends one request on each connection, and then leaves it open.
    #[arg(long)]
    once: bool,
}

#[derive(Clone, Copy, ValueEnum)]
enum Kind {
    Swap,
    Status,
    Restore,
    /// A swap that is cut short.
    Broken,
}

/// Stands where each request puts its own number.
const NUMBER: &str = "################";

struct Flood {
    port: u16,
    path: &'static str,
    body: String,
    tls: Option<TlsConnector>,
    once: bool,
    started: Instant,
    /// When the last answer came, and the longest that any took.
    times: Cell<(Duration, Duration)>,
    sent: Cell<u64>,
    statuses: RefCell<BTreeMap<u16, u64>>,
}

impl Flood {
    fn new(args: &Args) -> Self {
        let (id, mut x) = (&args.keyset, 0_u64);
        let on_curve = std::iter::repeat_with(|| {
            x += 1;
            tallow_curve::Backend::library().hash_to_curve(&[&x.to_be_bytes()])[0].to_bytes()
        });
        let points: Vec<_> = on_curve.take(args.coins).map(tallow_cashu::Hex).collect();
        let list =
            |item: &dyn Fn(&tallow_cashu::Point) -> String| points.iter().map(item).collect::<Vec<_>>().join(",");
        let outputs = list(&|b| format!(r#"{{"id":"{id}","amount":1,"B_":"{b}"}}"#));
        let inputs =
            list(&|c| format!(r#"{{"id":"{id}","amount":1,"secret":"{NUMBER}{:.48}","C":"{c}"}}"#, c.to_string()));
        let (path, body) = match args.kind {
            Kind::Swap => ("/v1/swap", format!(r#"{{"inputs":[{inputs}],"outputs":[{outputs}]}}"#)),
            Kind::Broken => ("/v1/swap", format!(r#"{{"inputs":[{inputs}],"outputs":[{outputs}]"#)),
            Kind::Restore => ("/v1/restore", format!(r#"{{"outputs":[{outputs}]}}"#)),
            Kind::Status => ("/v1/checkstate", format!(r#"{{"Ys":[{}]}}"#, list(&|y| format!("\"{y}\"")))),
        };
        Self {
            port: args.port,
            path,
            body,
            tls: args.ca.as_deref().map(connector),
            once: args.once,
            started: Instant::now(),
            times: Cell::default(),
            sent: Cell::new(0),
            statuses: RefCell::default(),
        }
    }

    fn next_body(&self) -> String {
        self.body.replacen(NUMBER, &format!("{:016x}", self.sent.replace(self.sent.get() + 1)), 1)
    }

    fn count(&self, status: u16, sent: Instant) {
        self.times.set((self.started.elapsed(), self.times.get().1.max(sent.elapsed())));
        *self.statuses.borrow_mut().entry(status).or_default() += 1;
    }

    async fn connect(&self) -> std::io::Result<Box<dyn Stream>> {
        let socket = TcpStream::connect(("127.0.0.1", self.port)).await?;
        socket.set_nodelay(true)?;
        socket.set_zero_linger()?;
        Ok(match &self.tls {
            Some(tls) => Box::new(tls.connect("localhost".try_into().expect("a valid name"), socket).await?),
            None => Box::new(socket),
        })
    }

    async fn http1(self: Rc<Self>) -> Result<(), Box<dyn Error>> {
        let (mut socket, mut reply) = (self.connect().await?, Vec::with_capacity(4096));
        let (path, length) = (self.path, self.body.len());
        let head = format!(
            "POST {path} HTTP/1.1\r\nhost: localhost\r\ncontent-type: application/json\r\ncontent-length: {length}\r\n\r\n"
        );
        loop {
            let sent = Instant::now();
            socket.write_all([head.as_str(), &self.next_body()].concat().as_bytes()).await?;
            reply.clear();
            loop {
                if socket.read_buf(&mut reply).await? == 0 {
                    return Err("the connection closed".into());
                }
                let mut headers = [httparse::EMPTY_HEADER; 16];
                let mut response = httparse::Response::new(&mut headers);
                let httparse::Status::Complete(start) = response.parse(&reply)? else { continue };
                let length =
                    response.headers.iter().find(|header| header.name == "content-length").ok_or("no length")?;
                if reply.len() == start + str::from_utf8(length.value)?.parse::<usize>()? {
                    break self.count(response.code.ok_or("no status")?, sent);
                }
            }
            if self.once {
                std::future::pending::<()>().await;
            }
        }
    }

    async fn http2(self: Rc<Self>, mut sender: h2::client::SendRequest<Bytes>) -> Result<(), Box<dyn Error>> {
        let uri: http::Uri = format!("http://localhost{}", self.path).parse()?;
        loop {
            let sent = Instant::now();
            sender = sender.ready().await?;
            let request = http::Request::post(uri.clone()).header("content-length", self.body.len()).body(())?;
            let (response, mut upload) = sender.send_request(request, false)?;
            upload.send_data(self.next_body().into(), true)?;
            let (head, mut download) = response.await?.into_parts();
            while let Some(chunk) = download.data().await {
                download.flow_control().release_capacity(chunk?.len())?;
            }
            self.count(head.status.as_u16(), sent);
        }
    }
}

trait Stream: AsyncRead + AsyncWrite + Unpin {}
impl<S: AsyncRead + AsyncWrite + Unpin> Stream for S {}

fn connector(path: &str) -> TlsConnector {
    let mut roots = rustls::RootCertStore::empty();
    roots.add(CertificateDer::from_pem_file(path).expect("a PEM file")).expect("a certificate");
    let mut provider = rustls::crypto::aws_lc_rs::default_provider();
    provider.kx_groups = vec![rustls::crypto::aws_lc_rs::kx_group::X25519];
    let builder = rustls::ClientConfig::builder_with_provider(provider.into()).with_safe_default_protocol_versions();
    let config = builder.expect("the provider is complete").with_root_certificates(roots).with_no_client_auth();
    std::sync::Arc::new(config).into()
}

fn main() -> Result<(), Box<dyn Error>> {
    let args = Args::parse();
    tallow_runtime::process::raise_file_limit();
    tallow_runtime::block_on(async move {
        let (flood, mut tasks) = (Rc::new(Flood::new(&args)), Vec::new());
        for _ in 0..args.connections {
            let Some(streams) = args.streams else {
                tasks.push(spawn_local(flood.clone().http1()));
                continue;
            };
            let handshake =
                h2::client::Builder::new().initial_connection_window_size(1 << 24).handshake(flood.connect().await?);
            let (sender, connection) = handshake.await?;
            spawn_local(connection);
            tasks.extend((0..streams).map(|_| spawn_local(flood.clone().http2(sender.clone()))));
        }
        tokio::time::sleep(Duration::from_secs(args.seconds)).await;
        for task in tasks.into_iter().filter(|task| task.is_finished()).take(1) {
            task.await??;
        }
        let statuses = flood.statuses.borrow();
        let (last, slowest) = flood.times.get();
        println!(
            "{} answered: {statuses:?}; the last after {last:.2?}; the slowest took {slowest:.2?}",
            statuses.values().sum::<u64>()
        );
        Ok(())
    })?
}
