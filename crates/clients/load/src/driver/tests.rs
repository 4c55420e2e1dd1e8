//! Drives one thread's connections against gateways that are only HTTP/2 servers on loopback.

use super::{Wiring, drive};
use crate::args::{Leaving, Mix, Pattern, Phones};
use crate::arrivals::Arrivals;
use crate::bank::Bank;
use crate::coins::Secrets;
use crate::schedule::{Schedule, Supply};
use crate::shape::Shape;
use crate::tally::{Count, Tally};
use crate::tests::{batch, keysets, timetable};
use crate::transport::Gateway;
use bytes::Bytes;
use parking_lot::Mutex;
use std::sync::Arc;
use std::sync::atomic::{AtomicUsize, Ordering::Relaxed};
use std::time::Duration;
use tallow_wallet::Client;
use tokio::net::{TcpListener, TcpSocket, TcpStream};
use tokio::time::Instant;

#[derive(Clone, Copy, PartialEq)]
enum Health {
    Sound,
    /// Refuses connections.
    Dead,
    /// Drops its first connection at the first request, as if it had restarted.
    Restarted,
}

/// Refuses every swap as spent, which is a final answer that needs no keys.
async fn answer(socket: TcpStream, is_doomed: bool) -> Option<()> {
    let mut connection = h2::server::handshake(socket).await.ok()?;
    loop {
        let (_, mut reply) = connection.accept().await.filter(|_| !is_doomed)?.ok()?;
        let mut body = reply.send_response(http::Response::builder().status(400).body(()).unwrap(), false).ok()?;
        body.send_data(Bytes::from_static(br#"{"code": 11001, "detail": ""}"#), true).ok()?;
    }
}

async fn serve(listener: TcpListener, health: Health, accepted: Arc<AtomicUsize>) {
    while let Ok((socket, _)) = listener.accept().await {
        tokio::spawn(answer(socket, accepted.fetch_add(1, Relaxed) == 0 && health == Health::Restarted));
    }
}

/// Sends 500 payments in a second. Returns the connections that each gateway accepted.
fn connections_after<const N: usize>(healths: [Health; N], connections: usize, streams: usize) -> [usize; N] {
    let runtime = tokio::runtime::Builder::new_current_thread().enable_all().build().unwrap();
    let _entered = runtime.enter();
    let (mut urls, mut unheard) = (Vec::new(), Vec::new());
    let accepted = healths.map(|health| {
        let (socket, accepted) = (TcpSocket::new_v4().unwrap(), Arc::new(AtomicUsize::new(0)));
        socket.bind(([127, 0, 0, 1], 0).into()).unwrap();
        urls.push(format!("http://{}", socket.local_addr().unwrap()));
        match health {
            Health::Dead => unheard.push(socket),
            _ => _ = runtime.spawn(serve(socket.listen(1024).unwrap(), health, Arc::clone(&accepted))),
        }
        accepted
    });
    let bank = Arc::new(Bank {
        client: Client::direct(&urls, None).unwrap(),
        gateways: urls.iter().map(|url| Gateway::new(url, None, Some(streams)).unwrap()).collect(),
        keysets: keysets(),
        secrets: Secrets::new(&[7; 32]),
    });
    let wiring = Wiring {
        first_gateway: 0,
        connections,
        timeout: Duration::from_secs(10),
        hedge_after: Duration::from_secs(10),
        batch: None,
        is_binary: false,
        cut: Duration::ZERO..Duration::ZERO,
        storm_at_once: 0,
        storm_later: 0,
        phones: Phones { share: 0.0, leaving: Leaving::Close, stay: Duration::ZERO },
        phone_files: 0,
    };
    let (supply, tally) = (Arc::new(Supply::default()), Arc::new(Mutex::new(Tally::default())));
    supply.fresh.lock().push_back(batch(600, Shape::OneCoin, Mix::default(), &bank.secrets));
    let shared = Arc::clone(&tally);
    let send = move || {
        let arrivals = Arrivals::new(Pattern::Even, 500.0, fastrand::Rng::with_seed(1));
        let schedule = Schedule::new(timetable(N, Duration::from_secs(1)), supply, arrivals, fastrand::Rng::new());
        drive(bank, schedule, wiring, Instant::now() + Duration::from_millis(200), &shared)
    };
    runtime.block_on(runtime.spawn_blocking(send)).unwrap().unwrap();
    assert_eq!(tally.lock().count(Count::Unanswered), 0);
    accepted.map(|accepted| accepted.load(Relaxed))
}

/// The connection has far more idle streams than the run has payments, so it cannot wait for each to fail (tail-1).
#[test]
fn a_lost_connection_is_dialled_again_at_once() {
    assert_eq!(connections_after([Health::Restarted], 1, 4096), [2]);
}

/// Each gateway is the home of 40 connections (tail-1).
#[test]
fn a_dead_gateways_connections_spread_over_all_the_others() {
    let [_, second, third] = connections_after([Health::Dead, Health::Sound, Health::Sound], 120, 1);
    assert!(second > 40 && third > 40, "{second} and {third}");
}
