//! What a thread knows of one connection or HTTP/2 stream: whose it is, what it holds and what it is doing.

use crate::eviction::Use;
use crate::http2::STREAM_BYTES;
use crate::lines::{Line, Waiter};
use crate::meter::Meter;
use std::time::{Duration, Instant};
use tallow_gateway::{Caller, Credits, Holding};

/// What a client holds is weighed against its credit, in these units. One without any counts as having one.
const CREDIT_UNIT: u64 = 2 << 10;
/// HTTP/2's tables may have this much that no request needs before that counts against their connection.
const SPARE_BYTES_MAX: usize = 32 << 10;
/// No wallet sends a head this long.
const HEAD_BYTES_LONG: usize = 8 << 10;
/// Among clients without credit, a step that may take in a batch counts as so many others.
const BATCH_WEIGHT: u64 = 256;

pub(crate) struct Account {
    pub(crate) caller: Caller,
    pub(crate) kind: Kind,
    pub(crate) opened: Instant,
    /// When it was opened, or last began or ended a request.
    pub(crate) since: Instant,
    /// Its requests in progress, and how many of them wait for the bank. A connection counts its streams' too.
    pub(crate) requests: u32,
    pub(crate) at_bank: u32,
    /// Over HTTP/1.1, how much has come of a head that has yet to end.
    pub(crate) head_bytes: usize,
    /// Whether it is reading a batch, which can cost a thousand times as much as a single request to refuse.
    pub(crate) has_batch: bool,
    /// Whether any of its requests has ended.
    pub(crate) is_served: bool,
    /// Whether it has been told to finish its requests and take no more.
    pub(crate) is_closing: bool,
    /// Memory that it keeps for life, besides what the meter estimates.
    pub(crate) kept_bytes: usize,
    /// What the HTTP/2 library's tables have grown by.
    pub(crate) table_bytes: usize,
    /// The memory of its own request or response, or of its queued notices.
    pub(crate) request_bytes: usize,
    /// The ends of responses that the HTTP/2 library still holds, and their memory.
    pub(crate) unsent: u32,
    pub(crate) unsent_bytes: usize,
    pub(crate) meter: Meter,
}

#[derive(Clone, Copy, PartialEq, Eq)]
pub(crate) enum Kind {
    /// A connection that has not yet been sent our certificate or, without TLS, sent its first bytes.
    Newcomer,
    Client,
    /// A trusted proxy's connection. It speaks for many clients, so it is charged for no step and always stands in front.
    /// Over HTTP/1.1 it is a `Client` for the length of each request that names one.
    Proxy,
    WebSocket,
    Stream,
}

impl Account {
    pub(crate) fn new(caller: Caller, kind: Kind, kept_bytes: usize, since: Instant) -> Self {
        Self {
            caller,
            kind,
            opened: since,
            since,
            requests: 0,
            at_bank: 0,
            head_bytes: 0,
            has_batch: false,
            is_served: false,
            is_closing: false,
            kept_bytes,
            table_bytes: 0,
            request_bytes: 0,
            unsent: 0,
            unsent_bytes: 0,
            meter: Meter::default(),
        }
    }

    /// What it is charged. A connection counts as at least `least`, its share of the limit on open files.
    pub(crate) fn bytes(&self, least: usize) -> usize {
        let library_bytes = self.table_bytes + self.unsent_bytes + self.meter.buffer_bytes();
        let bytes = self.kept_bytes + self.request_bytes + library_bytes;
        if self.kind == Kind::Stream { bytes } else { bytes.max(least) }
    }

    /// A proxy's is its client's doing.
    pub(crate) fn has_long_head(&self) -> bool {
        self.kind == Kind::Client && self.head_bytes >= HEAD_BYTES_LONG
    }

    fn is_midway(&self) -> bool {
        self.requests > 0 || self.unsent_bytes > 0 || self.meter.is_blocked
    }

    /// Notes that it joins a line. A client may connect long before it speaks, and its wait at the door begins only then.
    pub(crate) fn note_ready(&mut self, now: Instant) {
        if self.kind == Kind::Newcomer && !self.is_midway() && !self.meter.has_unfinished() && !self.is_closing {
            self.since = now;
        }
    }

    pub(crate) fn waiter<T>(&self, item: T, now: Instant) -> Waiter<T> {
        let weight = if self.has_batch { BATCH_WEIGHT } else { 1 };
        Waiter { item, caller: self.caller, weight, opened: self.opened, joined: now }
    }

    pub(crate) fn line(&self, credits: &Credits) -> Line {
        let has_credit = credits.has_credit(self.caller);
        match self.kind {
            Kind::Proxy => Line::Front,
            _ if self.has_long_head() => Line::Last,
            _ if !has_credit && credits.is_flooding(self.caller) => Line::Last,
            _ if !has_credit => Line::Back,
            // A crowd that vanished together is told to close together, and nobody waits for that.
            _ if self.is_closing && !self.is_midway() => Line::Back,
            Kind::Newcomer if !self.meter.has_sent_certificate() => Line::Door,
            Kind::Stream => Line::Begun,
            _ => Line::Front,
        }
    }

    /// Describes it for eviction. `is_ready` says whether it waits in a line, and so may have a request unread.
    pub(crate) fn holding<T>(&self, item: T, bytes: usize, is_ready: bool, rules: &Judging) -> (Use, Holding<T>) {
        let (age, is_midway) = (rules.now.saturating_duration_since(self.since), self.is_midway());
        let has_credit = rules.credits.has_credit(self.caller);
        // Only a first request and a wait for the bank end by themselves. A client can keep anything else up for nothing.
        let needed_bytes = SPARE_BYTES_MAX + 2 * self.requests as usize * STREAM_BYTES;
        let is_lean = self.table_bytes <= needed_bytes || self.kind == Kind::Proxy;
        let is_first_or_waiting = self.at_bank > 0 || !self.is_served && self.kind != Kind::Stream;
        let busy = if is_lean && is_first_or_waiting { Use::Active } else { Use::Kept };
        let idle = if rules.credits.is_regular(self.caller) { Use::Regular } else { Use::Idle };
        let it = match (self.at_bank > 0, has_credit) {
            (true, true) => busy,
            (true, false) => Use::Unpaid,
            _ if self.has_long_head() => Use::Slow,
            _ if self.kind == Kind::WebSocket && (!is_midway || has_credit && age < rules.grace) => Use::Subscriber,
            _ if age >= rules.grace && !is_midway && !is_ready => idle,
            (_, true) if age < rules.grace => busy,
            // Its next request has come and has yet to be read, so the silence before that is no stall.
            (_, true) if !is_midway && self.kind != Kind::Newcomer => busy,
            _ => Use::Slow,
        };
        // A connection may carry many clients' streams, so those go before it does.
        let has_streams = self.requests > 0 && self.request_bytes == 0 && self.kind != Kind::WebSocket;
        let own_bytes = match self.kind {
            _ if !has_streams => bytes,
            Kind::Proxy => 0,
            _ => self.unsent_bytes,
        };
        let it = if has_streams && self.kind == Kind::Proxy && it != Use::Active { Use::Carrier } else { it };
        // Honest clients hold much only briefly, and one that pays often will be back before one that has paid once.
        let credit = (rules.credits.balance(self.caller) / CREDIT_UNIT).max(1);
        let weight = own_bytes as u64 * (1 + age.as_millis() as u64) / credit;
        (it, Holding { network: self.caller.network, amount: bytes as u64, weight, item })
    }
}

/// What all accounts are judged by.
pub(crate) struct Judging<'a> {
    pub(crate) now: Instant,
    pub(crate) grace: Duration,
    pub(crate) credits: &'a Credits,
}

#[cfg(test)]
mod tests {
    use super::*;

    const GRACE: Duration = Duration::from_secs(1);

    /// Judges a connection that has been silent for a minute.
    fn judge(credits: &Credits, is_ready: bool) -> (Use, u64) {
        let account = Account::new(Caller::default(), Kind::Client, 30 << 10, Instant::now());
        let rules = Judging { now: account.since + 60 * GRACE, grace: GRACE, credits };
        let (it, holding) = account.holding((), account.bytes(0), is_ready, &rules);
        (it, holding.weight)
    }

    #[test]
    fn a_request_that_ends_a_long_silence_is_not_taken_for_a_stalled_one() {
        let credits = Credits::default();
        assert_eq!([false, true].map(|is_ready| judge(&credits, is_ready).0), [Use::Idle, Use::Active]);
    }

    #[test]
    fn a_newcomer_is_slow_once_it_has_waited_at_the_door_and_not_for_having_connected_early() {
        let (credits, opened) = (Credits::default(), Instant::now());
        let mut account = Account::new(Caller::default(), Kind::Newcomer, 30 << 10, opened);
        account.note_ready(opened + 60 * GRACE);
        let at = |graces| Judging { now: opened + graces * GRACE, grace: GRACE, credits: &credits };
        assert_eq!([60, 61].map(|graces| account.holding((), 0, true, &at(graces)).0), [Use::Active, Use::Slow]);
    }

    /// api-11. A proxy's peak is its clients' doing, and ending its connection would cut all of them.
    #[test]
    fn tables_that_no_request_needs_count_against_a_client_and_not_against_a_proxy() {
        let uses = [Kind::Client, Kind::Proxy].map(|kind| {
            let mut account = Account::new(Caller::default(), kind, 48 << 10, Instant::now());
            (account.requests, account.at_bank, account.table_bytes) = (1, 1, 6 << 20);
            account.holding((), 0, false, &Judging { now: account.since, grace: GRACE, credits: &Credits::default() }).0
        });
        assert_eq!(uses, [Use::Kept, Use::Active]);
    }

    /// evict-1. A proxy that reads many replies at once has their ends charged to its connection for a moment.
    #[test]
    fn a_proxys_streams_go_before_its_connection_whatever_is_unsent() {
        let weights = [Kind::Client, Kind::Proxy].map(|kind| {
            let mut account = Account::new(Caller::default(), kind, 48 << 10, Instant::now());
            (account.requests, account.unsent_bytes) = (14, 500_000);
            let rules = Judging { now: account.since, grace: GRACE, credits: &Credits::default() };
            account.holding((), account.bytes(0), false, &rules).1.weight
        });
        assert!(weights[0] > 0 && weights[1] == 0, "{weights:?}");
    }

    /// evict-1.
    #[test]
    fn a_proxys_streams_go_before_its_connection_though_they_are_of_many_networks() {
        let (credits, since) = (Credits::default(), Instant::now());
        let rules = Judging { now: since + 2 * GRACE, grace: GRACE, credits: &credits };
        let holding = |network, kind, bytes| {
            let mut account = Account::new(Caller { network, connection: 0 }, kind, bytes, since);
            account.requests = 1;
            account.request_bytes = usize::from(kind == Kind::Stream);
            account.holding(kind, bytes, false, &rules)
        };
        let ends_connection = |networks: u64| {
            let streams = (0..14).map(|n| holding(n % networks, Kind::Stream, 100_000));
            let all = streams.chain([holding(0, Kind::Proxy, 900_000)]).collect();
            crate::eviction::choose(all, 2 << 20).contains(&Kind::Proxy)
        };
        assert!(!ends_connection(1));
        assert!(!ends_connection(14), "the proxy's connection is ended");
    }

    /// load-5.
    #[test]
    fn a_long_head_waits_behind_those_without_credit_unless_it_is_a_proxys() {
        let heads = [(Kind::Client, 2000), (Kind::Client, 8192), (Kind::Proxy, 8192), (Kind::WebSocket, 8192)];
        let lines = heads.map(|(kind, head_bytes)| {
            Account { head_bytes, ..Account::new(Caller::default(), kind, 0, Instant::now()) }.line(&Credits::default())
        });
        assert_eq!(lines, [Line::Front, Line::Last, Line::Front, Line::Front]);
    }

    #[test]
    fn of_two_idle_connections_that_with_less_credit_goes_first() {
        let mut credits = Credits::default();
        let weights = [0, 16 << 10, 16 << 10].map(|spent| {
            credits.charge(Caller::default(), spent);
            judge(&credits, false).1
        });
        assert_eq!(weights.map(|weight| weight / weights[0]), [1, 2, 16]);
    }
}
