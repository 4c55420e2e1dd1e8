//! A proxy on every link between two nodes, so that links can be cut without privileges.
//!
//! A cut holds bytes back without a sign to either end, as a lost route does, and a heal delivers them late.

use anyhow::Result;
use std::collections::{BTreeMap, BTreeSet};
use std::net::{Ipv4Addr, SocketAddr};
use std::time::Duration;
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
    /// The bytes a second that each connection carries in these directions.
    rates: BTreeMap<Direction, u32>,
}

/// The proxies, which end when this is dropped.
pub struct Network {
    runtime: Runtime,
    conditions: watch::Sender<Conditions>,
}

impl Network {
    /// A network with no links yet.
    pub fn new() -> Result<Self> {
        let runtime = tokio::runtime::Builder::new_multi_thread().worker_threads(2).enable_all().build()?;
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

    /// Lets each connection carry only so many bytes a second from one node to another, until the network is healed.
    pub fn narrow(&self, sender: &str, receiver: &str, rate: u32) {
        self.conditions.send_modify(|conditions| _ = conditions.rates.insert((sender.into(), receiver.into()), rate));
    }

    /// Closes every connection with a direction that is cut, so that what it holds never arrives.
    pub fn lose_held_bytes(&self) {
        self.conditions.send_modify(|conditions| conditions.losses += 1);
    }

    /// Ends every cut, and widens every link.
    pub fn heal(&self) {
        self.conditions.send_modify(|conditions| (conditions.cut, conditions.rates) = Default::default());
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
        let rate = conditions.borrow().rates.get(&direction).copied();
        // A narrow link carries a steady trickle, which nobody takes for silence.
        let room = rate.map_or(buffer.len(), |rate| (rate as usize / 50).clamp(1, buffer.len()));
        // The end of the stream is news too, and must wait like any other.
        let length = source.read(&mut buffer[..room]).await.unwrap_or(0);
        if let Some(rate) = rate {
            tokio::time::sleep(Duration::from_secs(length as u64) / rate).await;
        }
        let losses = conditions.borrow().losses;
        let is_lost =
            conditions.wait_for(|now| now.losses > losses || !now.cut.contains(&direction)).await?.losses > losses;
        if length == 0 || is_lost {
            return Ok(());
        }
        sink.write_all(&buffer[..length]).await?;
    }
}
