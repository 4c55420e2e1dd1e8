//! Clients that pay at a given rate, whatever the bank does, and note how long each payment took.

use super::millis;
use crate::report::require;
use crate::{Breach, Call, CallId, ClientEvent, Dice, Violation, World};
use serde::Deserialize;
use std::collections::BTreeMap;
use std::ops::Range;
use std::sync::{Arc, Mutex};
use std::time::Duration;
use tallow_cashu::{BlindedMessage, KeysetId, Point, SpendId, StatusRequest, SwapRequest, SwapResponse, side_digest};
use tallow_gateway::Response;
use tallow_protocol::NodeId;
use tallow_wallet::{KeysetInfo, note, serial};

/// A payment turns a treasury note into this many outputs.
const OUTPUTS: u64 = 4;
/// How long a steady client waits after a 503.
const RETRY_AFTER: Duration = millis(100);

// Timers. Any other token is the id of a call to repeat.
pub(super) const NOTHING: u64 = u64::MAX;
const TICK: u64 = u64::MAX - 1;

/// What is offered.
#[derive(Clone, Copy, Default)]
pub(super) struct Load {
    /// Payments a second that are sent again until they clear.
    pub steady: u64,
    /// Payments a second that are sent once.
    pub burst: u64,
    /// If above one, those go in batches of this many.
    pub batch: usize,
    /// Payments that are sent once, and replaced by another as soon as they end.
    pub in_flight: usize,
    /// Status queries a second.
    pub polls: u64,
    /// A client gives a request up after 2 to 10 s, and this much more.
    pub more_patience: Duration,
    /// If present, a client gives a single payment up after this long instead. Queries then wait as long, if they are repeated.
    pub patience: Option<Duration>,
    /// Whether status queries are sent again until they are answered, as steady payments are.
    pub repeats_polls: bool,
}

impl Load {
    /// So many steady payments and status queries a second.
    pub const fn steady(steady: u64, polls: u64) -> Self {
        let (more_patience, patience, repeats_polls) = (Duration::ZERO, None, false);
        Self { steady, burst: 0, batch: 1, in_flight: 0, polls, more_patience, patience, repeats_polls }
    }
}

pub(super) struct Clients {
    pub load: Load,
    gateways: Vec<NodeId>,
    /// A gateway that has failed, and that its clients do not leave.
    stranded: Option<NodeId>,
    keyset: Option<KeysetId>,
    payments: u64,
    /// By call, and with its gateway. A payment that is waiting to be repeated stays under its old id.
    open: BTreeMap<CallId, (NodeId, Payment)>,
    /// The batch that is being filled, and those that have been sent.
    unsent: Vec<Arc<Swap>>,
    batches: BTreeMap<CallId, Vec<Arc<Swap>>>,
    /// The serial of the last payment that cleared, and the status queries that have asked about such a one.
    spent: Option<Point>,
    polls: BTreeMap<CallId, Point>,
    /// When each payment cleared.
    cleared: Vec<(Duration, SpendId)>,
    /// When each steady payment that has cleared fell due, and how long it took.
    waits: Vec<(Duration, Duration)>,
    /// How many 503s steady payments have had.
    pub refusals: u64,
    /// How many 503s all requests have had.
    pub sheds: u64,
    /// How many single payments and status queries have been sent, with their repeats.
    pub calls: u32,
}

struct Payment {
    swap: Arc<Swap>,
    due_at: Duration,
    is_steady: bool,
    /// Whether its wait counts: it is steady, and has not been at the stranded gateway.
    is_timed: bool,
}

struct Swap {
    call: Call,
    spend: SpendId,
    y: Point,
}

#[derive(Deserialize)]
struct Keysets {
    keysets: Vec<KeysetInfo>,
}

impl Clients {
    pub fn new(world: &mut World) -> Self {
        let (load, stranded, keyset, payments, open, spent, polls, cleared, waits, refusals) = Default::default();
        Self {
            load,
            gateways: world.gateways(),
            stranded,
            keyset,
            payments,
            open,
            unsent: Vec::new(),
            batches: BTreeMap::new(),
            spent,
            polls,
            cleared,
            waits,
            refusals,
            sheds: 0,
            calls: 0,
        }
    }

    pub fn start(&mut self, world: &mut World) {
        world.wake_after(Duration::ZERO, TICK);
    }

    /// Stops using the gateways among these nodes, and sends their calls elsewhere, as a load balancer would.
    pub fn avoid(&mut self, nodes: &[NodeId], world: &mut World) {
        self.gateways.retain(|gateway| !nodes.contains(gateway));
        let moved: Vec<_> = self.open.extract_if(.., |_, (gateway, _)| nodes.contains(gateway)).collect();
        moved.into_iter().for_each(|(_, (_, payment))| self.send(payment, world));
    }

    /// Goes on using a gateway that has failed, and stops timing the payments that go there.
    pub fn strand(&mut self, gateway: NodeId) {
        self.stranded = Some(gateway);
        self.open.values_mut().for_each(|(at, payment)| payment.is_timed &= *at != gateway);
    }

    /// Sends a gateway so many times as much as each of the others.
    pub fn favour(&mut self, gateway: NodeId, times: usize) {
        self.gateways.extend(std::iter::repeat_n(gateway, times - 1));
    }

    /// Uses every gateway again.
    pub fn readmit(&mut self, world: &World) {
        self.gateways = world.gateways();
    }

    pub fn handle(&mut self, event: ClientEvent, world: &mut World) -> Result<(), Violation> {
        match event {
            ClientEvent::Wake(NOTHING) => {}
            ClientEvent::Wake(TICK) => self.tick(world),
            ClientEvent::Wake(id) => {
                self.open.remove(&CallId(id)).into_iter().for_each(|(_, payment)| self.send(payment, world));
                self.polls.remove(&CallId(id)).into_iter().for_each(|y| self.poll(y, world));
            }
            ClientEvent::Reply(id, response) => return self.receive(id, response, world),
        }
        Ok(())
    }

    /// Sends what falls due in this millisecond.
    fn tick(&mut self, world: &mut World) {
        let Some(keyset) = self.keyset else {
            world.call(self.gateways[0], Call::get("/v1/keysets"), millis(2000));
            return world.wake_after(millis(100), TICK);
        };
        world.wake_after(millis(1), TICK);
        let Load { steady, burst, in_flight, polls, .. } = self.load;
        let [steady, burst, polls] = [steady, burst, polls].map(|rate| (rate + world.random.u64(..1000)) / 1000);
        let single = burst + in_flight.saturating_sub(self.open.len()) as u64;
        for is_steady in (0..steady + single).map(|index| index < steady) {
            self.payments += 1;
            let swap = Swap::numbered(self.payments, keyset, world);
            if is_steady || self.load.batch <= 1 {
                self.send(Payment { swap, due_at: world.now(), is_steady, is_timed: is_steady }, world);
            } else {
                self.add_to_batch(swap, world);
            }
        }
        self.spent.into_iter().cycle().take(polls as usize).for_each(|y| self.poll(y, world));
    }

    /// Sends so many steady payments at once.
    pub fn pay(&mut self, count: u64, world: &mut World) {
        let keyset = self.keyset.expect("the trial has started");
        for _ in 0..count {
            self.payments += 1;
            let swap = Swap::numbered(self.payments, keyset, world);
            self.send(Payment { swap, due_at: world.now(), is_steady: true, is_timed: true }, world);
        }
    }

    /// How many payments have yet to clear.
    pub fn waiting(&self) -> usize {
        self.open.len()
    }

    fn poll(&mut self, y: Point, world: &mut World) {
        let query = StatusRequest { ys: vec![y, serial("unspent")], keyset: None, receipts: false };
        let gateway = world.random.pick(&self.gateways);
        let patience = self.load.patience.filter(|_| self.load.repeats_polls).unwrap_or(millis(2000));
        self.calls += 1;
        self.polls.insert(world.call(gateway, Call::post("/v1/checkstate", &query), patience), y);
    }

    fn send(&mut self, mut payment: Payment, world: &mut World) {
        let (gateway, patience) = (world.random.pick(&self.gateways), millis(world.random.u64(2000..10_000)));
        let patience = self.load.patience.unwrap_or(patience + self.load.more_patience);
        self.calls += 1;
        payment.is_timed &= Some(gateway) != self.stranded;
        self.open.insert(world.call(gateway, payment.swap.call.clone(), patience), (gateway, payment));
    }

    fn add_to_batch(&mut self, swap: Arc<Swap>, world: &mut World) {
        self.unsent.push(swap);
        if self.unsent.len() >= self.load.batch {
            let bodies: Vec<_> = self.unsent.iter().filter_map(|swap| swap.call.body.as_deref()).collect();
            let body = [&br#"{"swaps":["#[..], &bodies.join(&b','), b"]}"].concat();
            let (gateway, patience) = (world.random.pick(&self.gateways), millis(world.random.u64(2000..10_000)));
            let id = world.call(gateway, Call { path: "/v1/swaps".into(), body: Some(body.into()) }, patience);
            self.batches.insert(id, std::mem::take(&mut self.unsent));
        }
    }

    fn receive_batch(&mut self, swaps: &[Arc<Swap>], body: &[u8], world: &World) -> Result<(), Violation> {
        let results = &parse::<serde_json::Value>(body)?["results"];
        for (result, swap) in (0..).map(|place| &results[place]).zip(swaps).filter(|(it, _)| it["status"] != 503) {
            let count = result["body"]["signatures"].as_array().map(Vec::len);
            require!(result["status"] == 200 && count == Some(OUTPUTS as usize), WrongAnswer, "a swap got {result}");
            self.spent = Some(swap.y);
            self.cleared.push((world.now(), swap.spend));
        }
        Ok(())
    }

    fn receive(&mut self, id: CallId, response: Option<Response>, world: &mut World) -> Result<(), Violation> {
        let status = response.as_ref().map_or(503, |response| response.status);
        require!([200, 503].contains(&status), WrongAnswer, "an honest request got {response:?}");
        let is_refusal = response.as_ref().is_some_and(|response| response.status == 503);
        self.sheds += u64::from(is_refusal);
        let body = response.filter(|_| status == 200).map(|response| response.body);
        if let Some(swaps) = self.batches.remove(&id) {
            return body.map_or(Ok(()), |body| self.receive_batch(&swaps, &body, world));
        }
        match (self.open.remove(&id), self.polls.remove(&id), body) {
            (Some((_, payment)), _, Some(body)) => {
                let SwapResponse { signatures } = parse(&body)?;
                require!(signatures.len() as u64 == OUTPUTS, Burned, "a payment got {signatures:?}");
                self.spent = Some(payment.swap.y);
                self.cleared.push((world.now(), payment.swap.spend));
                self.waits.extend(payment.is_timed.then(|| (payment.due_at, world.now() - payment.due_at)));
            }
            (Some(open), _, None) if open.1.is_steady => {
                self.refusals += u64::from(is_refusal);
                world.wake_after(RETRY_AFTER, id.0);
                self.open.insert(id, open);
            }
            (_, Some(y), None) if self.load.repeats_polls => {
                world.wake_after(RETRY_AFTER, id.0);
                self.polls.insert(id, y);
            }
            (_, Some(y), Some(body)) => {
                let states = &parse::<serde_json::Value>(&body)?["states"];
                let is_true = states[0]["state"] == "SPENT" && states[1]["state"] == "UNSPENT";
                require!(is_true, Forgotten, "a query about {y}, which is spent, and about another got {states}");
            }
            (None, None, Some(body)) if self.keyset.is_none() => {
                self.keyset = parse::<Keysets>(&body)?.keysets.iter().find(|info| info.active).map(|info| info.id);
            }
            _ => {}
        }
        Ok(())
    }

    /// The log must hold each payment that had cleared by a time. The observer learns of a commit a little later.
    pub fn check_saved(&self, by: Duration, world: &World) -> Result<(), Violation> {
        let unsaved = self.cleared.iter().find(|(at, spend)| *at <= by && !world.log().spends().contains_key(spend));
        require!(unsaved.is_none(), NotSaved, "a client saw {unsaved:?}, which the log lacks");
        Ok(())
    }

    /// Payments cleared a second.
    pub fn rate(&self, span: &Range<Duration>) -> u64 {
        let count = self.cleared.iter().filter(|(at, _)| span.contains(at)).count();
        count as u64 * 1000 / (span.end - span.start).as_millis() as u64
    }

    /// The same, as the slope of the line that best fits their count. Payments clear in batches, so in a short span the
    /// count alone can be off by a whole batch, and show a rate that the bank could not keep up.
    pub fn sustained_rate(&self, span: &Range<Duration>) -> u64 {
        let seconds = (span.end - span.start).as_secs_f64();
        let within = self.cleared.iter().filter(|(at, _)| span.contains(at));
        // Least squares gives each payment a weight that falls to nothing at either end of the span.
        let weight = |share: f64| 6.0 * share * (1.0 - share);
        (within.map(|(at, _)| weight((*at - span.start).as_secs_f64() / seconds)).sum::<f64>() / seconds) as u64
    }

    /// The longest time in which no payment cleared.
    pub fn longest_pause(&self, span: &Range<Duration>) -> Duration {
        let within = self.cleared.iter().map(|(at, _)| *at).filter(|at| span.contains(at));
        let times: Vec<_> = [span.start].into_iter().chain(within).chain([span.end]).collect();
        times.windows(2).map(|pair| pair[1] - pair[0]).max().unwrap_or_default()
    }

    /// A percentile of the waits of the steady payments that fell due in the span. An open one counts until `now`.
    pub fn wait(&self, percent: usize, span: &Range<Duration>, now: Duration) -> Duration {
        let open = self.open.values().filter(|(_, it)| it.is_timed).map(|(_, it)| (it.due_at, now - it.due_at));
        let all = self.waits.iter().copied().chain(open).filter(|(due_at, _)| span.contains(due_at));
        let mut waits: Vec<_> = all.map(|(_, wait)| wait).collect();
        waits.sort_unstable();
        waits[(waits.len() - 1) * percent / 100]
    }
}

impl Swap {
    /// The swap that every trial sends as its payment of this number. Making them took half of a trial's time.
    fn numbered(number: u64, id: KeysetId, world: &World) -> Arc<Self> {
        static MADE: Mutex<BTreeMap<(KeysetId, u64), Arc<Swap>>> = Mutex::new(BTreeMap::new());
        let made = || MADE.lock().expect("nothing panics under this lock");
        let known = made().get(&(id, number)).cloned();
        known.unwrap_or_else(|| {
            let swap = Arc::new(Self::new(number, id, world));
            made().insert((id, number), swap.clone());
            swap
        })
    }

    fn new(number: u64, id: KeysetId, world: &World) -> Self {
        let mut random = fastrand::Rng::with_seed(number);
        let mut secret = || format!("{number:016x}{:016x}", random.u64(..));
        let input = note(&world.treasury_key(), id, OUTPUTS, secret());
        // Nobody spends these outputs, so any points will do.
        let outputs: Vec<_> = (0..OUTPUTS).map(|_| BlindedMessage { id, amount: 1, b: serial(&secret()) }).collect();
        let y = serial(&input.secret);
        let blinded = side_digest(outputs.iter().map(|output| (id, output.amount, output.b)));
        let spend = SpendId::new(&side_digest([(id, OUTPUTS, y)]), &blinded);
        let call = Call::post("/v1/swap", &SwapRequest { inputs: vec![input], outputs, sale: None });
        Self { call, spend, y }
    }
}

fn parse<'a, T: Deserialize<'a>>(body: &'a [u8]) -> Result<T, Violation> {
    serde_json::from_slice(body).map_err(|error| Breach::WrongAnswer.because(error.to_string()))
}
