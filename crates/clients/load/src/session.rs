//! The phases of a run: fund, build, send, check.

use crate::args::{Load, Storm};
use crate::arrivals::Arrivals;
use crate::bank::Bank;
use crate::batch::Batch;
use crate::coins::{Purse, Secrets};
use crate::driver::{Wiring, drive};
use crate::fund::Source;
use crate::keysets::{Keysets, Known};
use crate::limits::open_files_max;
use crate::merchants::Merchants;
use crate::progress::{self, in_parallel, join};
use crate::report::{Offer, Report};
use crate::schedule::{Schedule, Supply, Timetable};
use crate::tally::Tally;
use crate::transport::Gateway;
use crate::{OwnBank, check, fund};
use anyhow::{Context, Result, ensure};
use parking_lot::Mutex;
use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;
use std::sync::atomic::{AtomicBool, AtomicUsize};
use std::thread::{self, ScopedJoinHandle};
use std::time::{Duration, SystemTime};
use tallow_cashu::limits::ARRAY_ITEMS_MAX;
use tallow_wallet::{Client, seeded};
use tokio::time::Instant;

/// About half of what a thread can send on a busy virtual machine. More threads would only wake each other's cores.
const REQUESTS_PER_THREAD: f64 = 12_000.0;
/// A thread is busy for about a tenth of a second with this many TLS handshakes, and reads no reply meanwhile.
const HANDSHAKES_PER_THREAD: usize = 400;
/// A phone's handshake costs the generator as much as this many requests on a kept connection.
const REQUESTS_PER_PHONE: f64 = 20.0;
/// A thread of merchants opens this many connections in a few seconds.
const MERCHANTS_PER_THREAD: usize = 4000;
/// The default number of connections carries this much traffic at once. With less than a payment's wait, payments would queue
/// in the generator, and leave the bank idle.
const IN_FLIGHT_S: f64 = 0.06;
/// A gateway serves each connection on one thread, so even HTTP/2 needs several.
const CONNECTIONS_MIN: usize = 48;
/// By default, well within the local ports that one destination allows.
const CONNECTIONS_PER_GATEWAY_MAX: usize = 8192;
/// The most that one phase prepares. They take about 30 GB.
const OUTPUTS_MAX: f64 = 1e8;
/// Open files kept back for everything but the timed connections.
const SPARE_FILES: usize = 300;
/// Time to open the connections before the clock starts.
const CONNECT_TIME: Duration = Duration::from_secs(1);
/// A soak's coins go round in about this long.
const SOAK_POOL_S: f64 = 4.0;
const WATCH_KEYSETS_EVERY: Duration = Duration::from_millis(200);
const NAP: Duration = Duration::from_millis(5);

/// One timed phase.
#[derive(Clone, Copy, Default)]
pub struct Phase {
    pub rate: u32,
    pub storm: Option<Storm>,
    /// Check and rebuild batches while the clock runs.
    pub soak: bool,
    pub send_delay_max: Option<Duration>,
}

/// A connection to a mint, and the coins that earlier phases left.
pub struct Session<'a> {
    load: &'a Load,
    bank: Arc<Bank>,
    source: Source,
    threads: usize,
    coins: Mutex<Purse>,
}

impl<'a> Session<'a> {
    pub fn new(load: &'a Load, local: Option<OwnBank>) -> Result<Self> {
        ensure!(!load.duration.is_zero() && !load.timeout.is_zero(), "--duration and --timeout must not be zero");
        let authority = load.ca.clone().or_else(|| local.as_ref()?.authority.clone());
        let (urls, treasury) = local.map(|local| (local.gateways, local.treasury)).unzip();
        let urls = urls.filter(|_| load.urls.is_empty()).unwrap_or_else(|| load.urls.clone());
        if let Some(variable) = urls.iter().find_map(|url| tallow_wallet::proxy_variable(url)) {
            eprintln!("warning: a load goes straight to the mint, and not through the proxy in {variable}");
        }
        let connect = |patience| anyhow::Ok(Client::direct(&urls, authority.as_deref())?.with_patience(patience));
        let keyset = connect(load.timeout)?.active_keyset().into_result().context("cannot reach the mint")?;
        let client = connect(load.patience)?;
        let gateway = |url: &String| Gateway::new(url, authority.as_deref(), load.http2.then_some(load.streams.get()));
        Ok(Self {
            load,
            source: fund::source(load, treasury, &client)?,
            threads: load.threads.map_or_else(thread::available_parallelism, Ok)?.get(),
            coins: Mutex::default(),
            bank: Arc::new(Bank {
                gateways: client.gateways().iter().map(gateway).collect::<Result<_>>()?,
                client,
                keysets: Keysets::new(Known::new(keyset, load.shape.denominations())?),
                secrets: Secrets::new(&tallow_wallet::random()),
            }),
        })
    }

    /// Prepares, times and checks one phase.
    pub fn measure(&self, phase: Phase) -> Result<Report> {
        let (load, rate) = (self.load, f64::from(phase.rate));
        let handshakes = phase
            .storm
            .filter(|storm| !storm.lose_replies)
            .map_or(0, |storm| storm.storm_connections.get().div_ceil(HANDSHAKES_PER_THREAD));
        let work = self.requests(peak_rate(phase)) * (1.0 + load.phones.share * REQUESTS_PER_PHONE);
        let work = work * load.arrivals.crowding(0.0);
        let drivers = (work / REQUESTS_PER_THREAD).ceil() as usize;
        let drivers = drivers.max(handshakes).min(self.threads);
        let batch_payments = ((rate / drivers as f64 / 4.0) as usize).clamp(1, ARRAY_ITEMS_MAX / load.shape.width());
        let expected = rate * if phase.soak { SOAK_POOL_S } else { load.duration.as_secs_f64() };
        let outputs = expected * load.shape.width() as f64 * (1.0 + load.mix.rivals + load.mix.hot);
        ensure!(
            outputs <= OUTPUTS_MAX,
            "this would hold over {OUTPUTS_MAX} coins in memory; use soak, or several machines"
        );
        // Should chance or bursts bring more than this, a helper builds further batches while the clock runs.
        let batches =
            ((expected + 0.05 * rate + 6.0 * expected.sqrt()) as usize).div_ceil(batch_payments) + 2 * drivers;

        let (supply, tally) = (Arc::new(Supply::default()), Mutex::new(Tally::default()));
        let build = || self.build(batch_payments, &supply);
        self.fund_in_several_keysets(batches, batch_payments)?;
        // These threads mostly wait for the mint, unless earlier phases have left coins.
        in_parallel("building", 2 * self.threads, batches, |_| build())?;

        let check = || {
            let batch = supply.finished.lock().pop_front();
            batch.map(|batch| self.check(batch, &tally)).is_some()
        };
        let refill = || {
            let low = if phase.soak { check() } else { supply.fresh.lock().is_empty() };
            if phase.soak {
                self.coins.lock().trim(outputs as usize);
            }
            if !low {
                thread::sleep(NAP);
                return Ok(());
            }
            build()
        };
        let helpers = if phase.soak { 2 * self.threads } else { 1 };
        let (timetable, wiring) = self.share(phase, drivers)?;
        let send = || self.send(phase, (drivers, &timetable, &wiring), &supply, &tally, (helpers, &refill));
        let offer = self.beside_merchants(&tally, send)?;

        let finished = supply.finished.lock().len();
        in_parallel("checking", 2 * self.threads, finished, |_| {
            check();
            Ok(())
        })?;
        supply.fresh.lock().drain(..).for_each(|unused| self.coins.lock().put(unused.inputs));
        Ok(Report::new(offer, phase.rate.into(), tally.into_inner()))
    }

    fn requests(&self, payments: f64) -> f64 {
        let mix = self.load.mix;
        payments * (1.0 + mix.retries + mix.rivals + mix.hot + mix.polls)
    }

    /// Buys the plain coins for so many batches, an equal share in each of `--keysets`, and shuffles them.
    fn fund_in_several_keysets(&self, batches: usize, payments: usize) -> Result<()> {
        let (Load { shape, keysets, patience, .. }, bank) = (self.load, &self.bank);
        if bank.keysets.active() + 1 >= keysets.get() {
            return Ok(());
        }
        let share = (1.0 - shape.lock().map_or(0.0, |(_, share)| share)) / f64::from(keysets.get());
        for keyset in 0..keysets.get() {
            let deadline = Instant::now() + *patience;
            if bank.keysets.active() < keyset {
                eprintln!("waiting for a new keyset");
            }
            while bank.keysets.active() < keyset {
                ensure!(Instant::now() < deadline, "the mint has not rotated its keyset, as --keysets needs");
                thread::sleep(WATCH_KEYSETS_EVERY);
                bank.keysets.refresh(&bank.client)?;
            }
            in_parallel("funding", 2 * self.threads, (batches as f64 * share).ceil() as usize, |_| {
                let mut random = seeded();
                let inputs = (0..payments).flat_map(|_| shape.draw(&mut random).inputs);
                self.source.fund(bank, &inputs.collect::<Vec<_>>()).map(|coins| self.coins.lock().put(coins))
            })?;
        }
        self.coins.lock().shuffle(&mut seeded());
        Ok(())
    }

    /// Draws so many payments, and pays for them with coins in hand, or else with new ones.
    fn build(&self, payments: usize, supply: &Supply) -> Result<()> {
        let mut random = seeded();
        let payments: Vec<_> = (0..payments).map(|_| self.load.shape.draw(&mut random)).collect();
        let lock = self.load.shape.lock().map(|(lock, _)| lock);
        let inputs_if =
            |is_locked| payments.iter().filter(move |it| it.is_locked == is_locked).map(|it| &it.inputs[..]);
        let fund_locked = |lock| self.source.fund_locked(&self.bank, lock, &inputs_if(true).collect::<Vec<_>>());
        let (locks, locked_coins) = lock.map(fund_locked).transpose()?.unwrap_or_default();
        let wanted = || inputs_if(false).flatten().copied();
        let mut purse = self.coins.lock();
        let in_hand: Vec<_> = wanted().map(|exponent| purse.take(exponent)).collect();
        drop(purse);
        let lacking = wanted().zip(&in_hand).filter(|(_, coin)| coin.is_none()).map(|(exponent, _)| exponent);
        let mut funded = self.source.fund(&self.bank, &lacking.collect::<Vec<_>>())?.into_iter();
        let plain_coins: Vec<_> = in_hand.into_iter().filter_map(|coin| coin.or_else(|| funded.next())).collect();
        let (mut coins, mut locks) = ([plain_coins, locked_coins].map(Vec::into_iter), locks.into_iter());
        let mut inputs = Vec::with_capacity(coins[0].len() + coins[1].len());
        for payment in &payments {
            inputs.extend(coins[usize::from(payment.is_locked)].by_ref().take(payment.inputs.len()));
        }
        let locks = payments.iter().filter(|_| lock.is_some()).map(|it| it.is_locked.then(|| locks.next())?).collect();
        let batch = Batch::build(&payments, inputs, locks, self.load.mix, &self.bank.secrets, &mut random);
        supply.fresh.lock().push_back(batch);
        Ok(())
    }

    fn check(&self, mut batch: Batch, shared: &Mutex<Tally>) {
        let mut tally = Tally::default();
        let (winners, coins) = check::check_answers(&batch, &self.bank.keysets, &mut tally);
        if seeded().f64() < self.load.audit {
            check::audit(&batch, &winners, &self.bank, &mut tally);
        }
        if let Some(&spend) = winners.last().filter(|_| self.load.mix.retries > 0.0) {
            check::retry_late(&mut batch, spend, &self.bank, &mut tally);
        }
        self.coins.lock().put(coins);
        shared.lock().merge(tally);
    }

    /// Lets the merchants connect, and keeps them for as long as `work` takes.
    fn beside_merchants<T>(&self, tally: &Mutex<Tally>, work: impl FnOnce() -> Result<T>) -> Result<T> {
        let count = self.load.merchants + self.load.subscribers;
        let threads = count.div_ceil(MERCHANTS_PER_THREAD).min(self.threads);
        let merchants = &Arc::new(Merchants {
            bank: Arc::clone(&self.bank),
            timeout: self.load.timeout,
            subscribers: self.load.subscribers,
            arrived: AtomicUsize::new(0),
            is_over: AtomicBool::new(false),
            tally: Mutex::default(),
        });
        let result = thread::scope(|scope| {
            let play = |first| scope.spawn(move || merchants.play((first..count).step_by(threads)));
            let players: Vec<_> = (0..threads).map(play).collect();
            while merchants.arrived.load(Relaxed) < count && !players.iter().any(ScopedJoinHandle::is_finished) {
                thread::sleep(NAP);
            }
            let result = work();
            merchants.is_over.store(true, Relaxed);
            players.into_iter().try_for_each(join).and(result)
        });
        tally.lock().merge(std::mem::take(&mut merchants.tally.lock()));
        result
    }

    /// The timed phase. Meanwhile, so many threads call `refill` over and over.
    fn send(
        &self,
        phase: Phase,
        (drivers, timetable, wiring): (usize, &Timetable, &Wiring),
        supply: &Arc<Supply>,
        tally: &Mutex<Tally>,
        (helpers, refill): (usize, &(dyn Fn() -> Result<()> + Sync)),
    ) -> Result<Offer> {
        let load = self.load;
        let (start, started_at) = start_time(if load.wait { Some(ask_start()?) } else { load.start_at })?;
        let done = AtomicBool::new(false);
        thread::scope(|scope| {
            let driver = |index| {
                let (timetable, wiring) =
                    (timetable.clone(), Wiring { first_gateway: index * wiring.connections, ..wiring.clone() });
                scope.spawn(move || {
                    thread::sleep((start - Instant::now()).saturating_sub(CONNECT_TIME));
                    let arrivals = Arrivals::in_groups(
                        load.batch.unwrap_or(1),
                        load.arrivals,
                        f64::from(phase.rate) / drivers as f64,
                        seeded(),
                    );
                    let schedule = Schedule::new(timetable, Arc::clone(supply), arrivals, seeded());
                    drive(Arc::clone(&self.bank), schedule, wiring, start, tally)
                })
            };
            let drivers: Vec<_> = (0..drivers).map(driver).collect();
            let repeat = |work: &dyn Fn() -> Result<()>| {
                while !done.load(Relaxed) {
                    work().inspect_err(|_| supply.failed.store(true, Relaxed))?;
                }
                anyhow::Ok(())
            };
            let mut helpers: Vec<_> = (0..helpers).map(|_| scope.spawn(move || repeat(refill))).collect();
            // A failure here shows soon enough, as refusals of the old keyset.
            let watch =
                || self.bank.keysets.refresh(&self.bank.client).or(Ok(())).map(|()| thread::sleep(WATCH_KEYSETS_EVERY));
            helpers.push(scope.spawn(move || repeat(&watch)));

            let mut second = 0;
            while !drivers.iter().all(ScopedJoinHandle::is_finished) {
                thread::sleep(4 * NAP);
                if start.elapsed() > Duration::from_millis(1000 * second + 1250) {
                    let line = progress::line(&tally.lock(), second);
                    eprintln!("{line}");
                    second += 1;
                }
            }
            done.store(true, Relaxed);
            drivers.into_iter().try_for_each(join)?;
            helpers.into_iter().try_for_each(join)
        })?;
        Ok(Offer {
            shape: load.shape,
            started_at_ms: started_at.as_millis() as u64,
            duration_s: load.duration.as_secs_f64(),
            healed_s: phase.storm.map(|_| timetable.cut.end.as_secs_f64()),
        })
    }

    /// What each of so many threads does.
    fn share(&self, phase: Phase, drivers: usize) -> Result<(Timetable, Wiring)> {
        let (load, rate) = (self.load, f64::from(phase.rate));
        let files = open_files_max().saturating_sub(SPARE_FILES + 2 * self.threads * self.bank.gateways.len());
        let merchants = load.merchants + load.subscribers;
        ensure!(merchants <= files, "the limit on open files allows only {files} merchants and subscribers");
        let files = (files - merchants).max(drivers);
        // A storm that cuts the connections brings new ones of its own.
        let cuts_connections = phase.storm.filter(|storm| !storm.lose_replies);
        let kept_rate = if cuts_connections.is_some() { rate } else { peak_rate(phase) };
        let kept_share = 1.0 - load.phones.share;
        let streams = if load.http2 { load.streams.get() } else { 1 };
        let polls = kept_rate * load.mix.polls;
        let requests = polls + (self.requests(kept_rate) - polls) / f64::from(load.batch.unwrap_or(1));
        let requests = requests * load.arrivals.crowding(IN_FLIGHT_S);
        let enough = ((requests * kept_share * IN_FLIGHT_S) as usize).div_ceil(streams).max(CONNECTIONS_MIN);
        let gateways = self.bank.gateways.len();
        let enough = enough.clamp(gateways, gateways * CONNECTIONS_PER_GATEWAY_MAX).min(files);
        let connections = if kept_share > 0.0 { load.connections.map_or(enough, usize::from) } else { 0 };
        ensure!(connections <= files, "the limit on open files allows only {files} connections");
        let cut =
            phase.storm.map_or(Duration::ZERO..Duration::ZERO, |storm| storm.cut_at..storm.cut_at + storm.cut_for);
        let storm_connections =
            cuts_connections.filter(|_| kept_share > 0.0).map_or(0, |storm| storm.storm_connections.get());
        let storm_at_once = storm_connections.min(((files as f64 * kept_share) as usize).max(1));
        let timetable = Timetable {
            duration: load.duration,
            patience: load.patience,
            send_delay_max: phase.send_delay_max,
            cut: cut.clone(),
            backlog_gap: Duration::from_secs_f64(drivers as f64 / (peak_rate(phase) - rate).max(1.0)),
            loses_replies: cuts_connections.is_none(),
            copies: phase.storm.map_or(0, |storm| storm.resend - 1),
            phone_share: load.phones.share,
            gateways,
            // Enough for all that is in flight to one gateway when it falls silent.
            hedges_max: if gateways > 1 { (connections.max(enough) * streams).div_ceil(drivers) } else { 0 },
            hedge_after: load.hedge_after,
            is_polite: load.polite,
        };
        let wiring = Wiring {
            first_gateway: 0,
            connections: connections.div_ceil(drivers),
            timeout: load.timeout,
            give_up_after: load.give_up.then_some(load.patience),
            is_binary: load.binary,
            prefers_least_busy: load.least_busy,
            batch: load.batch.map(usize::from),
            cut: if cuts_connections.is_some() { cut } else { Duration::ZERO..Duration::ZERO },
            storm_at_once: storm_at_once.div_ceil(drivers),
            storm_later: (storm_connections - storm_at_once).div_ceil(drivers),
            phones: load.phones,
            phone_files: (files - connections.max(storm_at_once)) / drivers,
        };
        Ok((timetable, wiring))
    }
}

fn peak_rate(Phase { rate, storm, .. }: Phase) -> f64 {
    let rate = f64::from(rate);
    storm.map_or(rate, |storm| storm.storm_rate.map_or(3.0 * rate, |peak| peak.get().into()))
}

/// When the timed phase starts, by the monotonic clock and since 1970.
fn start_time(agreed_s: Option<u32>) -> Result<(Instant, Duration)> {
    let now = SystemTime::UNIX_EPOCH.elapsed()?;
    let start = agreed_s.map_or(now + CONNECT_TIME, |agreed_s| Duration::from_secs(agreed_s.into()));
    let ready = now + CONNECT_TIME / 2;
    ensure!(start >= ready, "preparing ended {:.1} s too late for --start-at", (ready - start).as_secs_f64());
    Ok((Instant::now() + (start - now), start))
}

fn ask_start() -> Result<u32> {
    std::io::Write::write_all(&mut std::io::stdout(), b"ready\n")?;
    let line = std::io::stdin().lines().next().context("standard input ended before it gave a time")??;
    line.trim().parse().context("--wait needs a Unix time in whole seconds")
}
