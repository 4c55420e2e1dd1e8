//! Phones, each of which opens a connection of its own for one request, from an address of its own.

use super::{Driver, flatten};
use crate::args::Leaving;
use crate::judge::Verdict;
use crate::schedule::{Job, Route};
use crate::tally::Count;
use crate::transport::Link;
use std::collections::VecDeque;
use std::io;
use std::os::fd::OwnedFd;
use std::rc::Rc;
use std::time::Duration;
use tokio::task::spawn_local;
use tokio::time::{Instant, timeout_at};

/// A phone gives an attempt up after between this share of the time-out and the whole of it.
const PATIENCE_SHARE_MIN: f64 = 0.2;

/// The sockets that one thread's phones hold.
pub struct Crowd {
    random: fastrand::Rng,
    /// Attempts in progress.
    calling: usize,
    /// Sockets that phones have left open, oldest first. They are closed when their descriptors are needed.
    left: VecDeque<OwnedFd>,
}

impl Crowd {
    pub fn new(random: fastrand::Rng) -> Self {
        Self { random, calling: 0, left: VecDeque::new() }
    }
}

impl Driver {
    /// Starts an attempt for each phone's job that is due, as far as the limit on open files allows.
    pub(super) fn dial_phones(self: &Rc<Self>, now: Duration) {
        let (mut schedule, mut crowd) = (self.schedule.borrow_mut(), self.phones.borrow_mut());
        let gateways = self.bank.gateways.len();
        // A phone that vanishes holds two descriptors of its socket for as long as it calls.
        let files_each = if self.wiring.phones.leaving == Leaving::Vanish { 2 } else { 1 };
        while crowd.calling < (self.wiring.phone_files / files_each).max(1) {
            let Some(mut job) = schedule.next(Route::Phone, now) else { break };
            crowd.calling += 1;
            let excess = (files_each * crowd.calling + crowd.left.len()).saturating_sub(self.wiring.phone_files);
            (0..excess).for_each(|_| _ = crowd.left.pop_front());
            // A phone knows nothing of what other clients have met.
            let skip = usize::from(!job.is_first_attempt() && gateways > 1);
            let gateway = job.gateway + crowd.random.usize(skip..gateways);
            schedule.sent(&mut job, gateway % gateways, now);
            let share = PATIENCE_SHARE_MIN + (1.0 - PATIENCE_SHARE_MIN) * crowd.random.f64();
            let give_up_at = self.start + now + self.wiring.timeout.mul_f64(share);
            let deadline = self.next_cut().into_iter().fold(give_up_at, Instant::min);
            spawn_local(Rc::clone(self).call(job, deadline));
        }
    }

    async fn call(self: Rc<Self>, mut job: Job, deadline: Instant) {
        let mut socket = None;
        let verdict = match self.attempt(&mut job, deadline, &mut socket).await {
            Ok(verdict) => verdict,
            Err(error) => Verdict::Again(format!("phone: {error}")),
        };
        self.schedule.borrow_mut().answered(job, verdict, self.now());
        let mut crowd = self.phones.borrow_mut();
        crowd.calling -= 1;
        crowd.left.extend(socket);
    }

    /// If the gateway is to see no close, `left` gets a second descriptor of the socket.
    async fn attempt(&self, job: &mut Job, deadline: Instant, left: &mut Option<OwnedFd>) -> io::Result<Verdict> {
        let (gateway, leaving) = (&self.bank.gateways[job.gateway], self.wiring.phones.leaving);
        let source = gateway.stranger(job.wallet_number());
        let connect = async {
            let socket = gateway.dial(source).await?;
            if source.is_some() {
                // With an address of its own it cannot run out of ports, so it closes as a real one does, not by reset.
                rustix::net::sockopt::set_socket_linger(&socket, None)?;
            }
            if leaving == Leaving::Vanish {
                *left = Some(rustix::io::dup(&socket)?);
            }
            Link::new(gateway, socket).await
        };
        let mut link = flatten(timeout_at(deadline, Box::pin(connect)).await)?;
        self.schedule.borrow_mut().tally.add(Count::PhoneConnections, 1);
        let (mut verdicts, _) = self.exchange(std::slice::from_mut(job), &mut link, deadline).await?;
        if leaving == Leaving::Close {
            _ = timeout_at(deadline, link.close()).await;
        }
        Ok(verdicts.remove(0))
    }
}
