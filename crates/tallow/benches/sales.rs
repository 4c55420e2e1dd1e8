//! Sales a second through one `tallow merchant serve` on a few cores, with a three-zone bank on the others.
//!
//! A sale is the shop's `PUT` of an order and then the payer's `POST` of its coins to the public port, timed from when it
//! was due. Amounts are 1 to 1,000, which is five coins on average, each with its proof. Every answer is checked, and
//! afterwards every shop's feed and balance.
#![allow(clippy::unwrap_used, reason = "a benchmark may panic")]

#[path = "../tests/merchant/rig.rs"]
#[expect(dead_code, reason = "the tests use the rest")]
mod rig;

use clap::Parser;
use rig::{Market, PROGRAM, Till, in_parallel, link, text, unequally};
use rustix::thread::{CpuSet, sched_getaffinity, sched_setaffinity};
use serde_json::json;
use std::collections::BTreeSet;
use std::process::Command;
use std::time::{Duration, Instant};

#[derive(Parser)]
struct Options {
    /// Each is SHOPS:RATE:SECONDS. They run in turn, on one folder. The nth shop gets 1/n of the first's sales
    #[arg(default_values = ["1000:5000:20", "1:2000:20"], value_parser = Round::parse)]
    rounds: Vec<Round>,
    /// How many processors the server has
    #[arg(long, default_value_t = 4)]
    cores: usize,
    /// How many sales can be under way
    #[arg(long, default_value_t = 600)]
    payers: usize,
    /// The build of tallow that serves the shops
    #[arg(long, value_name = "PROGRAM", default_value = PROGRAM)]
    server: String,
    /// Afterwards time this build of bench/cdk-wallet, on the same processors and bank
    #[arg(long, value_name = "PROGRAM")]
    cdk: Option<String>,
    #[arg(long, hide = true)]
    bench: bool,
}

#[derive(Clone, Copy)]
struct Round {
    shops: usize,
    rate: usize,
    seconds: usize,
}

impl Round {
    fn parse(text: &str) -> Result<Self, &'static str> {
        match text.split(':').map(str::parse).collect::<Result<Vec<_>, _>>().as_deref() {
            Ok(&[shops @ 1..=usize::MAX, rate @ 1..=usize::MAX, seconds @ 1..=usize::MAX]) => {
                Ok(Self { shops, rate, seconds })
            }
            _ => Err("write SHOPS:RATE:SECONDS"),
        }
    }
}

struct Sale {
    shop: usize,
    id: String,
    amount: u64,
    payment: String,
}

fn main() {
    let options = Options::parse();
    tallow_runtime::process::raise_file_limit();
    let mut others = sched_getaffinity(None).unwrap();
    let own: Vec<_> = (0..CpuSet::MAX_CPU).filter(|cpu| others.is_set(*cpu)).take(options.cores).collect();
    own.iter().for_each(|cpu| others.unset(*cpu));
    sched_setaffinity(None, &others).expect("the bank needs processors too");

    println!("arithmetic: {}", tallow_curve::Backend::fastest().name());
    let (market, shops) = (Market::start(&[]), options.rounds.iter().map(|round| round.shops).max().unwrap());
    let pinned = |program: &str| {
        let mut command = Command::new("taskset");
        command.args(["-c", &own.iter().map(usize::to_string).collect::<Vec<_>>().join(","), program]);
        command
    };
    let serve = || market.serve_by(pinned(&options.server));
    let add = |number: usize| market.add_shop(&format!("shop-{number}"), &market.client.gateways().join(","), &[]);
    let mut tills = vec![add(0)];
    serve();
    tills.extend(in_parallel(16, shops - 1, |_, number| add(number + 1)));

    let mut sold = Vec::new();
    let restart = |sold: &mut Vec<Sale>| {
        let sale = prepare(&market, 1, 1).remove(0);
        market.kill();
        let (began, server) = (Instant::now(), serve());
        sell(&tills[0], &tills[0].agent, &sale);
        println!("after {} sales, from kill -9 to the next: {:.0?}", sold.len(), began.elapsed());
        sold.push(sale);
        server
    };
    let server = restart(&mut sold);
    for round in options.rounds {
        let sales = prepare(&market, round.shops, round.rate * round.seconds);
        let counted_before = counters(&tills[0]);
        let (cpu_before, began) = (cpu_time(server), Instant::now() + Duration::from_millis(500));
        let times = in_parallel(options.payers, sales.len(), |agent, number| {
            let due = began + Duration::from_secs(number as u64) / round.rate as u32;
            std::thread::sleep(due.saturating_duration_since(Instant::now()));
            let paying = sell(&tills[sales[number].shop], agent, &sales[number]);
            (due.elapsed(), paying)
        });
        let (rate, cpu) =
            (sales.len() as f64 / began.elapsed().as_secs_f64(), (cpu_time(server) - cpu_before) / sales.len() as u32);
        let counted = counters(&tills[0]);
        let [turns, requests] = [0, 1].map(|it| (counted[it] - counted_before[it]) / sales.len() as f64);
        let (whole, paying) = times.into_iter().unzip();
        let Round { shops, rate: offered, .. } = round;
        println!(
            "{shops} shops, {rate:.0} of {offered}/s, {} µs, {turns:.2} turns, {requests:.2} requests; sale {}; payment {}",
            cpu.as_micros(),
            summary(whole),
            summary(paying)
        );
        sold.extend(sales.into_iter().map(|sale| Sale { payment: String::new(), ..sale }));
    }
    let status = std::fs::read_to_string(format!("/proc/{server}/status")).unwrap();
    let memory = status.lines().find_map(|line| line.strip_prefix("VmHWM:")).unwrap().trim();
    let disk = Command::new("du").arg("-sh").current_dir(market.path("merchant")).output().unwrap().stdout;
    println!("peak memory {memory}, disk {}", String::from_utf8(disk).unwrap().split('\t').next().unwrap());
    restart(&mut sold);
    in_parallel(8, shops, |_, shop| check_books(&tills[shop], sold.iter().filter(|sale| sale.shop == shop)));
    market.kill();
    options.cdk.inspect(|program| time_cdk(&market, || pinned(program)));
}

fn time_cdk(market: &Market, command: impl Fn() -> Command) {
    for (wallets, in_flight) in [("1", "1"), ("1", "8"), ("32", "1")] {
        let file = market.path(&format!("tokens-{wallets}-{in_flight}"));
        let tokens = in_parallel(32, 1000, |_, amount| market.issue(amount as u64 + 1).to_string());
        std::fs::write(&file, tokens.join("\n")).unwrap();
        let output = command().arg(file).args([wallets, in_flight]).output().unwrap();
        assert!(output.status.success(), "{output:?}");
        println!(
            "cdk, {wallets} wallets with {in_flight} in flight: {}/s",
            String::from_utf8_lossy(&output.stdout).trim()
        );
    }
}

fn prepare(market: &Market, shops: usize, count: usize) -> Vec<Sale> {
    const TOGETHER: usize = 4;
    let prepare_some = |_: &_, batch: usize| {
        let mut random = tallow_wallet::seeded();
        let amounts: Vec<_> = (batch * TOGETHER..count).take(TOGETHER).map(|_| random.u64(1..=1000)).collect();
        let sales = market.issue_many(&amounts).into_iter().zip(amounts).map(|(token, amount)| Sale {
            shop: unequally(shops, random.f64()),
            id: format!("{:032x}", random.u128(..)),
            amount,
            payment: json!({ "mint": token.mint, "unit": token.unit, "proofs": token.coins }).to_string(),
        });
        sales.collect::<Vec<_>>()
    };
    in_parallel(96, count.div_ceil(TOGETHER), prepare_some).into_iter().flatten().collect()
}

/// Returns how long the payer waited.
fn sell(till: &Till, agent: &ureq::Agent, sale: &Sale) -> Duration {
    let order =
        till.send(agent, "PUT", &format!("orders/{}", sale.id), &json!({ "amount": sale.amount }).to_string()).unwrap();
    assert_eq!(order.body["state"], "open", "{order:?}");
    let (began, paid) = (Instant::now(), till.send(agent, "POST", link(&order.body), &sale.payment).unwrap());
    assert_eq!(paid.body["state"], "paid", "{paid:?}");
    began.elapsed()
}

fn check_books<'a>(till: &Till, sales: impl Iterator<Item = &'a Sale>) {
    let (sold, events): (BTreeSet<_>, _) = (sales.map(|sale| (&*sale.id, sale.amount)).collect(), till.events());
    let paid = events.iter().filter(|event| event["kind"] == "paid");
    let told: Vec<_> = paid.map(|event| (text(&event["order"]), event["amount"].as_u64().unwrap())).collect();
    assert!(told.len() == sold.len() && BTreeSet::from_iter(told) == sold, "the feed of {} is wrong", till.name);
    assert_eq!(till.balance(), sold.iter().map(|(_, amount)| amount).sum::<u64>());
}

/// How many turns the wallets have taken, and how many requests they have sent to the bank.
fn counters(till: &Till) -> [f64; 2] {
    let page = till.metrics();
    ["turns", "bank_requests"].map(|name| {
        page.lines().find_map(|line| line.split_once(&format!("merchant_{name}_total "))?.1.parse().ok()).unwrap()
    })
}

fn summary(mut times: Vec<Duration>) -> String {
    times.sort();
    let [median, p99, most] = [50, 99, 100].map(|percent| times[(times.len() - 1) * percent / 100].as_millis());
    format!("p50 {median} p99 {p99} max {most} ms")
}

fn cpu_time(process: u32) -> Duration {
    let status = std::fs::read_to_string(format!("/proc/{process}/stat")).unwrap();
    Duration::from_millis(10)
        * status.split(' ').skip(13).take(2).map(|ticks| ticks.parse::<u32>().unwrap()).sum::<u32>()
}
