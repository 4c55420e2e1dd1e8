//! The command line.

use crate::shape::Shape;
use anyhow::Result;
use std::num::{NonZeroU32, NonZeroUsize};
use std::path::{Path, PathBuf};
use std::time::Duration;
use tallow_cashu::limits::BATCH_SWAPS_MAX;

/// Send payments to a Cashu mint, time them, and check every answer.
#[derive(Debug, clap::Args)]
pub struct Args {
    #[command(subcommand)]
    pub(crate) mode: Mode,
}

impl Args {
    /// The folder of a bank on this machine, if one was named. The caller turns it into a [`OwnBank`](crate::OwnBank).
    pub fn dir(&self) -> Option<&Path> {
        match &self.mode {
            Mode::Run(load) | Mode::Soak(load) | Mode::Search { load, .. } | Mode::Storm { load, .. } => {
                load.dir.as_deref()
            }
            Mode::Flood(flood) => Some(&flood.dir),
            Mode::Merge { .. } => None,
        }
    }

    /// Whether the run may be funded with money that a real bank will owe.
    pub fn may_issue_real_money(&self) -> bool {
        match &self.mode {
            Mode::Run(load) | Mode::Soak(load) | Mode::Search { load, .. } | Mode::Storm { load, .. } => {
                load.real_money
            }
            Mode::Flood(_) | Mode::Merge { .. } => false,
        }
    }
}

#[derive(Debug, clap::Subcommand)]
pub(crate) enum Mode {
    /// Hold one rate. Requests are built before the timed phase and checked after it.
    Run(Load),
    /// Find the best rate that keeps p99 within a limit, starting from --rate, with --duration for each try.
    Search {
        #[command(flatten)]
        load: Load,
        /// The most that the slowest 1% of payments may wait.
        #[arg(long, default_value = "50ms", value_parser = tallow_time::parse_duration)]
        p99: Duration,
    },
    /// Hold one rate for a long time in constant memory, checking answers and respending coins on the way.
    Soak(Load),
    /// Cut every wallet off while payments keep falling due, then bring them all back at once.
    Storm {
        #[command(flatten)]
        load: Load,
        #[command(flatten)]
        storm: Storm,
    },
    /// Play one hostile client against a bank of your own, and time some honest requests beside it.
    Flood(Flood),
    /// Add up the JSON reports of instances that ran with the same --start-at.
    Merge {
        /// The reports.
        #[arg(required = true)]
        reports: Vec<PathBuf>,
        /// Write the merged report to this file.
        #[arg(long, value_name = "FILE")]
        json: Option<PathBuf>,
    },
}

#[derive(Clone, Debug, clap::Args)]
pub(crate) struct Load {
    /// A bank's folder. Gives the treasury key that funds the run, and the gateways unless --url names them.
    #[arg(long)]
    pub dir: Option<PathBuf>,
    /// Let --dir name a bank without `dev = true`. Its books will owe the run's money until those coins expire.
    #[arg(long, requires = "dir")]
    pub real_money: bool,
    /// A gateway. Repeat it, or separate several with commas.
    #[arg(long = "url", value_name = "URL", value_delimiter = ',', required_unless_present = "dir")]
    pub urls: Vec<String>,
    /// Fund the run with the token in this file. All of its money is used up.
    #[arg(long, value_name = "FILE", conflicts_with_all = ["dir", "quote"])]
    pub token: Option<PathBuf>,
    /// Fund the run by NUT-04 quotes of this method, on a test mint that pays them itself.
    #[arg(long, value_name = "METHOD", num_args = 0..=1, default_missing_value = "bolt11", conflicts_with = "dir")]
    pub quote: Option<String>,
    /// Trust these PEM certificates in place of the public web's.
    #[arg(long, value_name = "FILE")]
    pub ca: Option<PathBuf>,

    /// Payments a second.
    #[arg(long, default_value = "1000")]
    pub rate: NonZeroU32,
    /// The length of the timed phase.
    #[arg(long, default_value = "10s", value_parser = tallow_time::parse_duration)]
    pub duration: Duration,
    /// Start the timed phase at this Unix time, in seconds, so that several instances run together.
    #[arg(long, value_name = "SECONDS")]
    pub start_at: Option<u32>,
    /// Once prepared, print "ready" and read that Unix time from standard input.
    #[arg(long, conflicts_with = "start_at")]
    pub wait: bool,
    /// The size of each payment.
    #[arg(long, value_enum, default_value_t = Shape::OneCoin)]
    pub shape: Shape,
    /// Have this many payments fall due together, and send them to /v1/swaps in one request.
    #[arg(long, value_name = "SWAPS", value_parser = clap::value_parser!(u16).range(1..=BATCH_SWAPS_MAX as i64))]
    pub batch: Option<u16>,
    /// Send batches in the binary encoding.
    #[arg(long, requires = "batch")]
    pub binary: bool,
    /// Spread the plain coins over this many keysets. The run waits for the mint to rotate after each but the last.
    #[arg(long, default_value = "1", value_name = "COUNT")]
    pub keysets: NonZeroU32,
    /// How payments are spread over time [default: bursty for the uneven shape, and otherwise poisson]
    #[arg(long, value_enum, default_value_t = Pattern::Poisson, default_value_if("shape", "uneven", "bursty"))]
    #[arg(hide_default_value = true)]
    pub arrivals: Pattern,
    #[command(flatten)]
    pub mix: Mix,
    #[command(flatten)]
    pub phones: Phones,
    /// Connections that are held beside the payments, each of which asks about a coin twice a minute.
    #[arg(long, default_value_t = 0, value_name = "COUNT")]
    pub merchants: usize,
    /// WebSockets that are held beside the payments, each with a subscription to one coin.
    #[arg(long, default_value_t = 0, value_name = "COUNT")]
    pub subscribers: usize,

    // A one-coin request then costs the HTTP server 7 µs in place of 10. It is off since phones do not share
    // connections, and not every mint speaks it, so turn it on to stand for a proxy or a large merchant. See
    // journal/http-cost.md.
    /// Speak HTTP/2 in place of HTTP/1.1.
    #[arg(long)]
    pub http2: bool,
    /// Requests in flight on each HTTP/2 connection.
    #[arg(long, default_value = "64", requires = "http2")]
    pub streams: NonZeroUsize,
    /// Connections to keep open [default: enough for 60 ms of requests]
    #[arg(long)]
    pub connections: Option<NonZeroUsize>,
    /// Threads to use [default: one for each core]
    #[arg(long)]
    pub threads: Option<NonZeroUsize>,
    /// Send a request again, by another gateway, after this long without a reply. A phone waits from a fifth of it to all.
    #[arg(long, default_value = "10s", value_parser = tallow_time::parse_duration)]
    pub timeout: Duration,
    /// Also send a request to a second gateway after this long, if its own has fallen silent. At most one in ten is.
    #[arg(long, default_value = "100ms", value_parser = tallow_time::parse_duration)]
    pub hedge_after: Duration,
    /// Count a request as unanswered this long after it was due.
    #[arg(long, default_value = "2m", value_parser = tallow_time::parse_duration)]
    pub patience: Duration,
    /// Also drop a request that is still in flight when --patience runs out, as a client that has left does.
    #[arg(long)]
    pub give_up: bool,
    // It spares an overloaded bank most repeats, as Tallow's own wallet and merchant's server do. It is off since stock
    // wallets ignore the header, so turn it on to stand for clients that obey it. See journal/clients-failover.md.
    /// Wait for as long as a 503's Retry-After says. Stock wallets do not.
    #[arg(long)]
    pub polite: bool,
    // A gateway on a slow host then gets fewer requests, which shortens the tail. It is off since wallets cannot see each other's
    // requests, so turn it on to stand for a load balancer that can. See journal/clients-failover.md.
    /// Prefer the gateways that have the fewest requests in flight, as a load balancer can. Not for phones.
    #[arg(long)]
    pub least_busy: bool,
    /// The share of spent coins whose status is checked afterwards.
    #[arg(long, default_value_t = 1.0, value_name = "SHARE", value_parser = share::<1>)]
    pub audit: f64,
    /// Write the report, with figures for each second, to this file.
    #[arg(long, value_name = "FILE")]
    pub json: Option<PathBuf>,
}

/// Requests on top of the payments, each as a number for one payment.
#[derive(Clone, Copy, Debug, Default, clap::Args)]
pub(crate) struct Mix {
    /// Identical retries for each payment, sent during or soon after it.
    #[arg(long, default_value_t = 0.0, value_name = "SHARE", value_parser = share::<10>)]
    pub retries: f64,
    /// Rival spends for each payment, sent at the same instant with other outputs.
    #[arg(long, default_value_t = 0.0, value_name = "SHARE", value_parser = share::<10>)]
    pub rivals: f64,
    /// Spends of a few hot coins for each payment.
    #[arg(long, default_value_t = 0.0, value_name = "SHARE", value_parser = share::<10>)]
    pub hot: f64,
    /// Status polls for each payment [default: 5 for the peak, and otherwise 0]
    #[arg(long, default_value_t = 0.0, default_value_if("shape", "peak", "5"), hide_default_value = true)]
    #[arg(value_name = "SHARE", value_parser = share::<250>)]
    pub polls: f64,
    /// Coins of earlier payments that each poll asks about too, as far as its thousand has any.
    #[arg(long, default_value_t = 0, value_name = "COUNT", value_parser = clap::value_parser!(u16).range(..=960))]
    pub poll_extra: u16,
}

#[derive(Clone, Copy, Debug, clap::Args)]
#[group(skip)]
pub(crate) struct Phones {
    /// The share of requests that come from phones, each on a new connection and from an address of its own.
    #[arg(long = "phones", default_value_t = 0.0, value_name = "SHARE", value_parser = share::<1>)]
    pub share: f64,
    /// How a phone leaves, once it has its answer or has given up.
    #[arg(long = "phones-leave", value_enum, default_value_t = Leaving::Close, value_name = "HOW")]
    pub leaving: Leaving,
    /// Keep the sockets of phones that vanished open, and put off the checks, until this long after the start.
    #[arg(long = "phones-stay", default_value = "0s", value_parser = tallow_time::parse_duration, value_name = "TIME")]
    pub stay: Duration,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, clap::ValueEnum)]
pub(crate) enum Leaving {
    /// It closes its connection.
    Close,
    /// It falls silent, and the gateway sees no close.
    Vanish,
}

#[derive(Clone, Copy, Debug, clap::Args)]
#[group(skip)]
pub(crate) struct Storm {
    /// When the wallets are cut off.
    #[arg(long, default_value = "5s", value_parser = tallow_time::parse_duration)]
    pub cut_at: Duration,
    /// For how long.
    #[arg(long, default_value = "30s", value_parser = tallow_time::parse_duration)]
    pub cut_for: Duration,
    /// New and overdue payments a second once they are back [default: three times --rate]
    #[arg(long)]
    pub storm_rate: Option<NonZeroU32>,
    /// New connections once they are back. Those beyond the limit on open files follow as others close.
    #[arg(long, default_value = "200000")]
    pub storm_connections: NonZeroUsize,
    // It makes a storm of true retries, whose spends have committed. It is a kind of trial, and gains nothing. It is
    // off since a partition also loses requests and connections, so turn it on to time the path of a retry. See
    // journal/starved-parts.md.
    /// Lose only the replies: connections stay open, and requests still reach the mint.
    #[arg(long, conflicts_with = "storm_connections")]
    pub lose_replies: bool,
    /// How many times each request that was held up is sent once they are back.
    #[arg(long, default_value = "1", value_name = "TIMES", value_parser = clap::value_parser!(u8).range(1..))]
    pub resend: u8,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, clap::ValueEnum)]
pub(crate) enum Pattern {
    /// At equal intervals.
    Even,
    /// Independently of each other.
    Poisson,
    /// As Poisson, at three times the rate for 20 ms of every 100 and at half the rate between.
    Bursty,
}

fn share<const MAX: u8>(text: &str) -> Result<f64, String> {
    let in_range = |share: &f64| (0.0..=f64::from(MAX)).contains(share);
    text.parse().ok().filter(in_range).ok_or(format!("expected a number from 0 to {MAX}, such as 0.05"))
}

#[derive(Clone, Debug, clap::Args)]
pub(crate) struct Flood {
    /// What the hostile client does.
    #[arg(value_enum)]
    pub kind: Kind,
    /// The folder of a bank that is only for trials. Its first gateway is the target.
    #[arg(long)]
    pub dir: PathBuf,
    /// How long the flood lasts.
    #[arg(long, default_value = "10s", value_parser = tallow_time::parse_duration)]
    pub duration: Duration,
    /// Connections to keep open [default: depends on the kind]
    #[arg(long)]
    pub connections: Option<usize>,
    /// Once ready, wait for a line on standard input before beginning.
    #[arg(long)]
    pub wait: bool,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, clap::ValueEnum)]
pub enum Kind {
    /// Sends nothing, as a base for comparison.
    None,
    /// Leaves 4,000 bodies unfinished on each HTTP/2 connection.
    UnfinishedBodies,
    /// Asks for replies of 30 KB, and reads none.
    UnreadReplies,
    /// Asks for replies of 1 MB, and reads none.
    UnreadLargeReplies,
    /// Leaves a WebSocket message unfinished on each connection.
    UnfinishedMessages,
    /// Replays a swap of 30 coins, in changing order and with a changing field that the bank ignores.
    Replays,
    /// Replays a swap of 1,000 coins in the same way.
    LargeReplays,
    /// Sends broken JSON, short and long.
    Junk,
    /// Sends broken JSON through a proxy's connections, which also carry honest payments.
    JunkByProxy,
    /// Sends forged coins, one at a time on each of many connections.
    Forgeries,
    /// Sends forged coins through a proxy at 127.0.0.2, which names the forger and also carries honest payments.
    ForgeriesByProxy,
    /// Sends forged coins from a loopback address of its own on each connection.
    ManyAddresses,
    /// Swaps 1,000 coins under one SIG_ALL witness, again and again.
    SigAll,
    /// Melts 10,500 coins that the core system does not collect.
    Melts,
    /// Leaves 60 KB of headers unfinished on each connection.
    SlowHeaders,
    /// Opens connections and sends nothing.
    IdleConnections,
    /// Opens connections and closes them at once.
    Reconnections,
    /// Sends forged coins, and resets each stream at once.
    Resets,
    /// Sends requests for keys without waiting, and reads the replies on only some connections.
    Pipelining,
    /// Asks for the status of 1,000 coins, with receipts.
    Status,
    /// Subscribes to 1,000 coins on each connection, and does so again on half of them without pause.
    Subscriptions,
}
