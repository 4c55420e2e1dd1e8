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
use tokio::net::{TcpSocket, TcpStream};
use tokio::sync::Notify;
use tokio::time::Instant;

#[derive(Clone, Copy, PartialEq)]
enum Health {
    Sound,
    /// Refuses connections.
    Dead,
    /// Refuses connections until some gateway has had a swap.
    Starting,
    /// Drops its first connection at the first request, as if it had restarted.
    Restarted,
    /// Answers nothing.
    Mute,
}

/// What one gateway has seen.
#[derive(Default)]
struct Seen {
    connections: AtomicUsize,
    swaps: AtomicUsize,
}

/// Refuses every swap as spent, which is a final answer that needs no keys.
async fn answer(socket: TcpStream, health: Health, seen: Arc<Seen>, had_swap: Arc<Notify>) -> Option<()> {
    let is_doomed = seen.connections.fetch_add(1, Relaxed) == 0 && health == Health::Restarted;
    // On a busy machine, many requests are given up before they are read, which the library would take for an attack.
    let handshake = h2::server::Builder::new().max_pending_accept_reset_streams(usize::MAX).handshake(socket);
    let (mut connection, mut held) = (handshake.await.ok()?, Vec::new());
    loop {
        let (request, mut reply) = connection.accept().await.filter(|_| !is_doomed)?.ok()?;
        let is_swap = request.uri().path() == "/v1/swap";
        seen.swaps.fetch_add(is_swap.into(), Relaxed);
        had_swap.notify_one();
        if health == Health::Mute {
            held.push((request, reply));
            continue;
        }
        let head = http::Response::builder().status(if is_swap { 400 } else { 200 }).body(()).unwrap();
        let mut body = reply.send_response(head, false).ok()?;
        body.send_data(Bytes::from_static(br#"{"code": 11001, "detail": ""}"#), true).ok()?;
    }
}

async fn serve(socket: TcpSocket, health: Health, seen: Arc<Seen>, had_swap: Arc<Notify>) {
    match health {
        Health::Dead => std::future::pending().await,
        Health::Starting => had_swap.notified().await,
        _ => {}
    }
    let listener = socket.listen(1024).unwrap();
    while let Ok((socket, _)) = listener.accept().await {
        tokio::spawn(answer(socket, health, Arc::clone(&seen), Arc::clone(&had_swap)));
    }
}

#[derive(Clone, Copy)]
struct Trial {
    connections: usize,
    streams: usize,
    seconds: u64,
    give_up_after: Option<Duration>,
    prefers_least_busy: bool,
}

const TRIAL: Trial =
    Trial { connections: 1, streams: 4096, seconds: 1, give_up_after: None, prefers_least_busy: false };

/// Sends 500 payments a second. Returns the connections and the swaps that each gateway had, and the unanswered payments.
fn run<const N: usize>(healths: [Health; N], trial: Trial) -> ([usize; N], [usize; N], u64) {
    let Trial { connections, streams, seconds, give_up_after, prefers_least_busy } = trial;
    let runtime = tokio::runtime::Builder::new_current_thread().enable_all().build().unwrap();
    let (mut urls, had_swap) = (Vec::new(), Arc::new(Notify::new()));
    let seen = healths.map(|health| {
        let (socket, seen) = (TcpSocket::new_v4().unwrap(), Arc::new(Seen::default()));
        socket.bind(([127, 0, 0, 1], 0).into()).unwrap();
        urls.push(format!("http://{}", socket.local_addr().unwrap()));
        runtime.spawn(serve(socket, health, Arc::clone(&seen), Arc::clone(&had_swap)));
        seen
    });
    // The gateways listen before the first connection is dialled.
    runtime.block_on(runtime.spawn(async {})).unwrap();
    let bank = Arc::new(Bank {
        client: Client::direct(&urls, None).unwrap(),
        gateways: urls.iter().map(|url| Gateway::new(url, None, Some(streams)).unwrap()).collect(),
        keysets: keysets(),
        secrets: Secrets::new(&[7; 32]),
    });
    let wiring = Wiring {
        first_gateway: 0,
        connections,
        timeout: Duration::from_secs(60),
        give_up_after,
        batch: None,
        is_binary: false,
        prefers_least_busy,
        cut: Duration::ZERO..Duration::ZERO,
        storm_at_once: 0,
        storm_later: 0,
        phones: Phones { share: 0.0, leaving: Leaving::Close, stay: Duration::ZERO },
        phone_files: 0,
    };
    let (supply, tally) = (Arc::new(Supply::default()), Arc::new(Mutex::new(Tally::default())));
    supply.fresh.lock().push_back(batch(600 * seconds as usize, Shape::OneCoin, Mix::default(), &bank.secrets));
    let shared = Arc::clone(&tally);
    let send = move || {
        let arrivals = Arrivals::new(Pattern::Even, 500.0, fastrand::Rng::with_seed(1));
        let mut timetable = timetable(N, Duration::from_secs(seconds));
        (timetable.patience, timetable.hedge_after) = (give_up_after.unwrap_or(wiring.timeout), wiring.timeout);
        let schedule = Schedule::new(timetable, supply, arrivals, fastrand::Rng::new());
        drive(bank, schedule, wiring, Instant::now() + Duration::from_millis(200), &shared)
    };
    runtime.block_on(runtime.spawn_blocking(send)).unwrap().unwrap();
    let unanswered = tally.lock().count(Count::Unanswered);
    let each = |count: fn(&Seen) -> &AtomicUsize| seen.each_ref().map(|seen| count(seen).load(Relaxed));
    (each(|seen| &seen.connections), each(|seen| &seen.swaps), unanswered)
}

/// The lost connection has far more idle streams than the run has payments, so they would never all fail (tail-1).
#[test]
fn a_lost_connection_is_dialled_again_at_once() {
    let (connections, _, unanswered) = run([Health::Restarted, Health::Sound], Trial { connections: 2, ..TRIAL });
    assert_eq!((connections, unanswered), ([2, 1], 0));
}

/// Each gateway is the home of 40 connections (tail-1).
#[test]
fn a_dead_gateways_connections_spread_over_all_the_others() {
    let trial = Trial { connections: 120, streams: 1, ..TRIAL };
    let ([_, second, third], _, unanswered) = run([Health::Dead, Health::Sound, Health::Sound], trial);
    assert!(second > 40 && third > 40 && unanswered == 0, "{second} and {third}");
}

/// Otherwise a second fault finds every connection in the zones that the first one spared (load-9).
#[test]
fn a_gateway_that_is_back_gets_its_connections_and_payments_again() {
    let (_, [swaps, _], unanswered) =
        run([Health::Starting, Health::Sound], Trial { connections: 2, seconds: 4, ..TRIAL });
    assert!(swaps > 0 && unanswered == 0);
}

#[test]
fn a_client_that_gives_up_repeats_nothing_and_keeps_its_connection() {
    let trial = Trial { give_up_after: Some(Duration::from_millis(300)), ..TRIAL };
    let ([connections], [swaps], unanswered) = run([Health::Mute], trial);
    assert!(connections == 1 && swaps <= 500 && unanswered == 500, "{connections}, {swaps} and {unanswered}");
}

/// Nothing is hedged within the trial, so only the count of requests in flight shows which gateway is stuck.
#[test]
fn a_balancer_sends_less_to_a_gateway_whose_requests_pile_up() {
    let stuck_swaps = |prefers_least_busy| {
        let trial = Trial {
            connections: 2,
            seconds: 2,
            give_up_after: Some(Duration::from_secs(2)),
            prefers_least_busy,
            ..TRIAL
        };
        let (_, [stuck, sound], _) = run([Health::Mute, Health::Sound], trial);
        100 * stuck / (stuck + sound)
    };
    let [even, balanced] = [false, true].map(stuck_swaps);
    assert!(even >= 40 && balanced <= 30, "it got {even}% and {balanced}%");
}
