//! What a thread knows of one connection or HTTP/2 stream: whose it is, what it holds and what it is doing.

use crate::eviction::Use;
use crate::lines::Line;
use crate::meter::Meter;
use std::time::{Duration, Instant};
use tallow_gateway::{Caller, Credits, Holding};

/// Within its network, what a client holds counts this many times more if it has no credit.
const UNPAID_WEIGHT: u64 = 16;

pub(crate) struct Account {
    pub(crate) caller: Caller,
    pub(crate) kind: Kind,
    /// When it was opened, or last began or ended a request.
    pub(crate) since: Instant,
    /// Its requests in progress, and how many of them wait for the bank. A connection counts its streams' too.
    pub(crate) requests: u32,
    pub(crate) at_bank: u32,
    /// Whether the body of its latest request has yet to be read to the end.
    pub(crate) has_unread_body: bool,
    /// Whether it has been told to finish its requests and take no more.
    pub(crate) is_closing: bool,
    /// Memory that it keeps for life, besides what the meter estimates.
    pub(crate) kept_bytes: usize,
    /// The memory of its own request or response, or of its queued notices.
    pub(crate) request_bytes: usize,
    /// The ends of responses that the HTTP library still holds.
    pub(crate) unsent_bytes: usize,
    pub(crate) meter: Meter,
}

#[derive(Clone, Copy, PartialEq, Eq)]
pub(crate) enum Kind {
    /// A connection that has not yet been sent our certificate or, without TLS, sent its first bytes.
    Newcomer,
    Client,
    /// A trusted proxy's connection. It speaks for many clients, so it is charged for no step and always stands in front.
    Proxy,
    WebSocket,
    Stream,
}

impl Account {
    pub(crate) fn new(caller: Caller, kind: Kind, kept_bytes: usize, since: Instant) -> Self {
        let (requests, at_bank, has_unread_body, is_closing, request_bytes, unsent_bytes, meter) = Default::default();
        Self {
            caller,
            kind,
            since,
            requests,
            at_bank,
            has_unread_body,
            is_closing,
            kept_bytes,
            request_bytes,
            unsent_bytes,
            meter,
        }
    }

    /// What it is charged. A connection counts as at least `least`, its share of the limit on open files.
    pub(crate) fn bytes(&self, least: usize) -> usize {
        let bytes = self.kept_bytes + self.request_bytes + self.unsent_bytes + self.meter.buffer_bytes();
        if self.kind == Kind::Stream { bytes } else { bytes.max(least) }
    }

    /// Whether every request has been read to its end and answered, and it is free to begin another.
    pub(crate) fn is_between_requests(&self) -> bool {
        !self.is_midway() && !self.has_unread_body && !self.meter.has_unfinished() && !self.is_closing
    }

    fn is_midway(&self) -> bool {
        self.requests > 0 || self.unsent_bytes > 0 || self.meter.is_blocked
    }

    pub(crate) fn line(&self, credits: &Credits) -> Line {
        match self.kind {
            Kind::Proxy => Line::Front,
            _ if !credits.has_credit(self.caller) => Line::Back,
            // A crowd that vanished together is told to close together, and nobody waits for that.
            _ if self.is_closing && !self.is_midway() => Line::Back,
            Kind::Newcomer if !self.meter.has_sent_certificate() => Line::Door,
            _ => Line::Front,
        }
    }

    /// Describes it for eviction. `is_ready` says whether it waits in a line, and so may have a request unread.
    pub(crate) fn holding<T>(&self, item: T, bytes: usize, is_ready: bool, rules: &Judging) -> (Use, Holding<T>) {
        let (age, has_credit) =
            (rules.now.saturating_duration_since(self.since), rules.credits.has_credit(self.caller));
        let is_midway = self.is_midway();
        let it = match (self.at_bank > 0, has_credit) {
            (true, true) => Use::Active,
            (true, false) => Use::Unpaid,
            _ if self.kind == Kind::WebSocket && !is_midway => Use::Subscriber,
            _ if age >= rules.grace && !is_midway && !is_ready => Use::Idle,
            (_, true) if age < rules.grace => Use::Active,
            _ => Use::Slow,
        };
        // A connection may carry many clients' streams, so those go before it does.
        let has_streams = self.requests > 0 && self.request_bytes == 0 && self.kind != Kind::WebSocket;
        let own_bytes = if has_streams { self.unsent_bytes } else { bytes };
        // Honest clients hold much only briefly.
        let weight = own_bytes as u64 * (1 + age.as_millis() as u64) * if has_credit { 1 } else { UNPAID_WEIGHT };
        (it, Holding { network: self.caller.network, amount: bytes as u64, weight, item })
    }
}

/// What all accounts are judged by.
pub(crate) struct Judging<'a> {
    pub(crate) now: Instant,
    pub(crate) grace: Duration,
    pub(crate) credits: &'a Credits,
}
