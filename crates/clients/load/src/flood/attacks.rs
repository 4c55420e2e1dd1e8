//! What a hostile client does on each of its connections. It connects again whenever the gateway closes one.

use super::bystander::{Timings, pay};
use super::coins::{Issuer, body, melt, secrets, serials};
use crate::args::Kind;
use crate::subscription;
use crate::transport::{Link, http2_sender};
use anyhow::{Context, Result, bail};
use bytes::Bytes;
use futures_util::future::try_join_all;
use futures_util::{SinkExt, StreamExt};
use h2::client::SendRequest;
use serde_json::json;
use std::cell::{Cell, RefCell};
use std::collections::BTreeMap;
use std::future::poll_fn;
use std::net::Ipv4Addr;
use std::rc::Rc;
use std::sync::Arc;
use std::time::Duration;
use tallow_cashu::SwapRequest;
use tallow_runtime::Pace;
use tokio::io::{AsyncReadExt, AsyncWriteExt};
use tokio::task::{spawn_local, yield_now};
use tokio::time::sleep;

/// The address from which a flood that plays a proxy connects.
const PROXY: Ipv4Addr = Ipv4Addr::new(127, 0, 0, 2);
/// Nearly as many requests as one HTTP/2 connection may carry.
const STREAMS: usize = 4000;

impl Kind {
    pub fn connections(self) -> usize {
        match self {
            Self::None => 0,
            Self::SigAll | Self::Melts | Self::JunkByProxy | Self::ForgeriesByProxy => 4,
            Self::UnreadLargeReplies | Self::Replays | Self::LargeReplays | Self::Status => 8,
            Self::UnfinishedBodies | Self::UnreadReplies | Self::Junk | Self::Resets => 32,
            Self::Subscriptions | Self::Reconnections => 500,
            Self::Forgeries | Self::ManyAddresses | Self::Pipelining => 12_000,
            Self::UnfinishedMessages | Self::SlowHeaders | Self::IdleConnections => 70_000,
        }
    }
}

/// A flood, with the bodies that it sends in turn.
pub struct Attack {
    kind: Kind,
    issuer: Arc<Issuer>,
    path: &'static str,
    bodies: Vec<Bytes>,
    sent: Cell<usize>,
    /// How often each thing has happened to the hostile client.
    outcomes: RefCell<BTreeMap<String, u64>>,
    /// The honest payments on a proxy's connections.
    neighbour: RefCell<Timings>,
}

impl Attack {
    pub fn prepare(kind: Kind, issuer: Arc<Issuer>) -> Result<Self> {
        let status = |coins, receipts| {
            let spent = issuer.commit(issuer.sig_all_swap(coins)?)?;
            let ys = serials(spent.inputs.iter().map(|coin| &coin.secret));
            anyhow::Ok(("/v1/checkstate", vec![body(&json!({ "Ys": ys, "receipts": receipts }))]))
        };
        let replays = |coins, count| {
            let SwapRequest { mut inputs, mut outputs, .. } = issuer.commit(issuer.swap(coins)?)?;
            let spelling = |number| {
                fastrand::shuffle(&mut inputs);
                fastrand::shuffle(&mut outputs);
                body(&json!({ "inputs": inputs, "outputs": outputs, "ignored": number }))
            };
            anyhow::Ok(("/v1/swap", (0..count).map(spelling).collect()))
        };
        let junk = |bytes: usize| Bytes::from(format!(r#"{{"ignored":[{}"#, "0,".repeat(bytes / 2)));
        let (path, bodies) = match kind {
            Kind::UnreadReplies => status(24, false)?,
            Kind::UnreadLargeReplies => status(1000, false)?,
            Kind::Status => status(1000, true)?,
            Kind::Replays => replays(30, 8192)?,
            Kind::LargeReplays => replays(1000, 256)?,
            Kind::Junk => ("/v1/swap", vec![junk(300), junk(300), junk(20_000), junk(400_000)]),
            Kind::JunkByProxy => ("/v1/swap", vec![junk(300), junk(20_000)]),
            Kind::UnfinishedBodies => ("/v1/swap", vec![junk(32_000)]),
            Kind::Forgeries | Kind::ForgeriesByProxy | Kind::ManyAddresses | Kind::Resets => {
                ("/v1/swap", (0..50_000).map(|_| body(&issuer.forgery())).collect())
            }
            Kind::SigAll => {
                ("/v1/swap", (0..100).map(|_| Ok(body(&issuer.sig_all_swap(1000)?))).collect::<Result<_>>()?)
            }
            Kind::Melts => {
                let coins = (0..21).map(|_| issuer.coins(secrets(500))).collect::<Result<Vec<_>>>()?;
                ("/v1/melt/treasury", coins.into_iter().flatten().map(melt).collect())
            }
            Kind::Subscriptions => ("", vec![subscription::request("all", &serials(secrets(1000).iter())).into()]),
            Kind::SlowHeaders => ("", vec![format!("POST /v1/swap HTTP/1.1\r\nx: {}", "x".repeat(60_000)).into()]),
            Kind::Pipelining => ("", vec!["GET /v1/keys HTTP/1.1\r\nhost: x\r\n\r\n".repeat(1500).into()]),
            // A masked text frame of 131,000 bytes that is not its message's last, and most of another.
            Kind::UnfinishedMessages => {
                let frame =
                    |opcode| [&[opcode, 0xff][..], &131_000u64.to_be_bytes(), &[0; 4], &[b' '; 131_000]].concat();
                ("", vec![[frame(1), frame(0)].concat()[..262_000].to_vec().into()])
            }
            Kind::None | Kind::IdleConnections | Kind::Reconnections => ("", vec![Bytes::new()]),
        };
        let (sent, outcomes, neighbour) = Default::default();
        Ok(Self { kind, issuer, path, bodies, sent, outcomes, neighbour })
    }

    /// Returns what happened to the hostile client, and to the honest payments on its connections.
    pub async fn run(self, connections: usize, duration: Duration) -> (BTreeMap<String, u64>, Timings) {
        let attack = Rc::new(self);
        for number in 0..connections {
            let attack = attack.clone();
            spawn_local(async move {
                // All at once would overflow the listener's backlog, which is the kernel's to defend.
                sleep(Duration::from_micros(100) * number as u32).await;
                loop {
                    let ended = attack.connection(number).await;
                    attack.count("connections ended");
                    if ended.is_err() {
                        sleep(Duration::from_millis(100 + fastrand::u64(..=connections as u64 / 5))).await;
                    }
                }
            });
        }
        sleep(duration).await;
        (attack.outcomes.take(), attack.neighbour.take())
    }

    fn count(&self, outcome: impl ToString) {
        *self.outcomes.borrow_mut().entry(outcome.to_string()).or_default() += 1;
    }

    fn next_body(&self) -> Bytes {
        self.bodies[self.sent.replace(self.sent.get() + 1) % self.bodies.len()].clone()
    }

    async fn connection(self: &Rc<Self>, number: usize) -> Result<()> {
        let streams = match self.kind {
            Kind::SigAll => 1,
            Kind::LargeReplays | Kind::Status | Kind::Junk | Kind::JunkByProxy | Kind::Melts => 16,
            Kind::UnreadLargeReplies | Kind::Resets => 200,
            Kind::Replays | Kind::ForgeriesByProxy => 1000,
            Kind::UnfinishedBodies | Kind::UnreadReplies => STREAMS,
            _ => return self.http1_connection(number).await,
        };
        let is_proxy = matches!(self.kind, Kind::JunkByProxy | Kind::ForgeriesByProxy);
        let stream = self.issuer.http2.open((self.kind == Kind::ForgeriesByProxy).then_some(PROXY)).await?;
        let window = if matches!(self.kind, Kind::UnreadReplies | Kind::UnreadLargeReplies) { 1 } else { 1 << 20 };
        let sender = http2_sender(stream, Pace::unlimited(), window).await?;
        let hostile = try_join_all((0..streams).map(|_| self.stream(sender.clone())));
        let honest = async {
            loop {
                let (attack, link) = (self.clone(), Link::Http2(sender.clone()));
                spawn_local(async move {
                    let result = pay(&attack.issuer, 1, async { Ok(link) }).await;
                    attack.neighbour.borrow_mut().record(result);
                });
                sleep(Duration::from_millis(20)).await;
            }
        };
        tokio::select! {
            ended = hostile => ended.map(drop),
            () = honest, if is_proxy => Ok(()),
        }
    }

    /// Sends one request after another, until the connection fails.
    async fn stream(&self, mut sender: SendRequest<Bytes>) -> Result<()> {
        loop {
            if matches!(self.kind, Kind::SigAll | Kind::Melts) && self.sent.get() >= self.bodies.len() {
                return std::future::pending().await;
            }
            poll_fn(|cx| sender.poll_ready(cx)).await?;
            match self.request(&mut sender).await {
                Ok(outcome) => self.count(outcome),
                Err(error) if error.is_reset() => self.count("streams reset"),
                Err(error) => return Err(error.into()),
            }
        }
    }

    async fn request(&self, sender: &mut SendRequest<Bytes>) -> Result<String, h2::Error> {
        let (body, is_finished) = (self.next_body(), self.kind != Kind::UnfinishedBodies);
        let request = http::Request::post(self.issuer.http2.url_of(self.path))
            .header("content-length", body.len() + usize::from(!is_finished))
            .header("x-forwarded-for", "192.0.2.1");
        let (reply, mut upload) = sender.send_request(request.body(()).expect("the head is valid"), false)?;
        upload.send_data(body, is_finished)?;
        if self.kind == Kind::Resets {
            yield_now().await;
            upload.send_reset(h2::Reason::CANCEL);
            return Ok("streams withdrawn".into());
        }
        let (head, mut download) = reply.await?.into_parts();
        let is_read = head.status != 200 || !matches!(self.kind, Kind::UnreadReplies | Kind::UnreadLargeReplies);
        while let Some(chunk) = download.data().await.transpose()? {
            if is_read {
                download.flow_control().release_capacity(chunk.len())?;
            }
        }
        Ok(head.status.as_str().into())
    }

    async fn http1_connection(&self, number: usize) -> Result<()> {
        let own_address = Ipv4Addr::from_bits(Ipv4Addr::new(127, 1, 0, 0).to_bits() + number as u32);
        let mut stream = self.issuer.http1.open((self.kind == Kind::ManyAddresses).then_some(own_address)).await?;
        match self.kind {
            Kind::Reconnections => return Ok(()),
            Kind::Forgeries | Kind::ManyAddresses => {
                let mut link = Link::Http1(stream);
                loop {
                    self.count(link.post(&self.issuer.http1, self.path, &mut self.next_body().to_vec()).await?.status);
                }
            }
            Kind::Subscriptions => {
                let (mut socket, all) =
                    (subscription::open(stream).await?, String::from_utf8(self.next_body().into())?);
                let none = json!({ "id": 0, "method": "unsubscribe", "params": { "subId": "all" } }).to_string();
                for message in [&all, &none].into_iter().cycle() {
                    socket.send(message.as_str().into()).await?;
                    self.count("messages");
                    while !socket.next().await.context("closed")??.to_text()?.contains(r#""id":0"#) || number % 2 == 1 {
                    }
                }
            }
            Kind::Pipelining => {
                let (mut replies, mut requests) = tokio::io::split(stream);
                let write = async {
                    loop {
                        requests.write_all(&self.next_body()).await?;
                    }
                };
                let mut nowhere = tokio::io::sink();
                return tokio::select! {
                    failed = write => failed,
                    read = tokio::io::copy(&mut replies, &mut nowhere), if number.is_multiple_of(10) => Ok(read.map(drop)?),
                };
            }
            _ => {
                if self.kind == Kind::UnfinishedMessages {
                    stream = subscription::open(stream).await?.into_inner();
                }
                stream.write_all(&self.next_body()).await?;
                stream.flush().await?;
                while stream.read(&mut [0; 256]).await? > 0 {}
            }
        }
        bail!("the gateway closed the connection")
    }
}
