//! A proxy on every link between two nodes, so that links can be cut without privileges.
//!
//! A cut holds bytes back without a sign to either end, as a lost route does, and a heal delivers them late.

use anyhow::Result;
use std::collections::BTreeSet;
use std::net::{Ipv4Addr, SocketAddr};
use tokio::io::{AsyncReadExt, AsyncWriteExt};
use tokio::net::tcp::{ReadHalf, WriteHalf};
use tokio::net::{TcpListener, TcpStream};
use tokio::runtime::Runtime;
use tokio::sync::watch;

/// From one node to another, by name.
type Direction = (String, String);

#[derive(Default)]
struct Conditions {
    cut: BTreeSet<Direction>,
    /// Counts calls of [`Network::lose_held_bytes`].
    losses: u64,
}

/// The proxies, which end when this is dropped.
pub struct Network {
    runtime: Runtime,
    conditions: watch::Sender<Conditions>,
}

impl Network {
    /// A network with no links yet.
    pub fn new() -> Result<Self> {
        let runtime = tokio::runtime::Builder::new_multi_thread().worker_threads(2).enable_io().build()?;
        Ok(Self { runtime, conditions: watch::Sender::default() })
    }

    /// Returns the address that `from` should dial to reach `to`, which listens at `target`.
    pub fn route(&self, from: &str, to: &str, target: SocketAddr) -> Result<SocketAddr> {
        let listener = self.runtime.block_on(TcpListener::bind((Ipv4Addr::LOCALHOST, 0)))?;
        let (address, conditions) = (listener.local_addr()?, self.conditions.subscribe());
        let direction = (from.to_owned(), to.to_owned());
        self.runtime.spawn(async move {
            while let Ok((caller, _)) = listener.accept().await {
                tokio::spawn(relay(caller, target, direction.clone(), conditions.clone()));
            }
        });
        Ok(address)
    }

    /// Holds back all that the first nodes send to the second.
    pub fn cut(&self, senders: &[String], receivers: &[String]) {
        let directions = senders.iter().flat_map(|from| receivers.iter().map(|to| (from.clone(), to.clone())));
        self.conditions.send_modify(|conditions| conditions.cut.extend(directions));
    }

    /// Closes every connection with a direction that is cut, so that what it holds never arrives.
    pub fn lose_held_bytes(&self) {
        self.conditions.send_modify(|conditions| conditions.losses += 1);
    }

    /// Ends every cut.
    pub fn heal(&self) {
        self.conditions.send_modify(|conditions| conditions.cut.clear());
    }
}

async fn relay(
    mut caller: TcpStream,
    target: SocketAddr,
    out: Direction,
    mut conditions: watch::Receiver<Conditions>,
) -> Result<()> {
    conditions.wait_for(|conditions| !conditions.cut.contains(&out)).await?;
    let mut callee = TcpStream::connect(target).await?;
    caller.set_nodelay(true)?;
    callee.set_nodelay(true)?;
    let ((from_caller, to_caller), (from_callee, to_callee)) = (caller.split(), callee.split());
    let back = (out.1.clone(), out.0.clone());
    tokio::select! {
        ended = pump(from_caller, to_callee, out, conditions.clone()) => ended,
        ended = pump(from_callee, to_caller, back, conditions) => ended,
    }
}

async fn pump(
    mut source: ReadHalf<'_>,
    mut sink: WriteHalf<'_>,
    direction: Direction,
    mut conditions: watch::Receiver<Conditions>,
) -> Result<()> {
    let mut buffer = vec![0; 64 << 10];
    loop {
        // The end of the stream is news too, and must wait like any other.
        let length = source.read(&mut buffer).await.unwrap_or(0);
        let losses = conditions.borrow().losses;
        let is_lost =
            conditions.wait_for(|now| now.losses > losses || !now.cut.contains(&direction)).await?.losses > losses;
        if length == 0 || is_lost {
            return Ok(());
        }
        sink.write_all(&buffer[..length]).await?;
    }
}
