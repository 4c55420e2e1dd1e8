//! Subscriptions to the state of coins (NUT-17).
//!
//! A gateway does not follow the log, and could not read it if it did: serials are filed under a secret key. So it
//! asks on its subscribers' behalf, a thousand coins to a query and within a fixed budget. A coin is asked about
//! often while it is new, which is when a payment happens, and less often as it ages.

use crate::bucket::Bucket;
use crate::parse;
use crate::render::State;
use serde_json::{Value, json};
use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::time::Duration;
use tallow_cashu::limits::ARRAY_ITEMS_MAX;
use tallow_cashu::{Point, StatusRequest};
use tallow_protocol::Map;
use tallow_protocol::message::operation::{Outcome, RequestId};

/// The longest message that a client may send on a socket. It holds a subscription to the most coins allowed.
pub const SOCKET_MESSAGE_BYTES_MAX: usize = 128 << 10;
const SOCKET_SUBSCRIPTIONS_MAX: usize = 100;
const SOCKET_COINS_MAX: usize = ARRAY_ITEMS_MAX;
const SUBSCRIPTION_ID_BYTES_MAX: usize = 128;
const COINS_MAX: usize = 50_000;
const COINS_ASKED_PER_SECOND: usize = 10_000;
const QUERIES_MAX: usize = 4;
/// A coin is asked about again after a tenth of its age, within these bounds.
const INTERVAL_MIN: Duration = Duration::from_millis(100);
const INTERVAL_MAX: Duration = Duration::from_secs(2);

/// JSON-RPC's error codes.
const UNREADABLE: i32 = -32700;
const NOT_A_REQUEST: i32 = -32600;
const NO_SUCH_METHOD: i32 = -32601;
const BAD_PARAMETERS: i32 = -32602;
const NO_ROOM: i32 = -32000;

/// Names a WebSocket. The driver chooses it, and does not use it again.
pub type SocketId = u64;
type CoinId = u64;

/// One coin of one subscription.
struct Coin {
    socket: SocketId,
    subscription: String,
    y: Point,
    spelling: String,
    since: Duration,
    /// When it is next asked about, unless it is in a query now.
    due: Duration,
    is_announced: bool,
}

/// A JSON-RPC error: its code and its message.
type Mistake = (i32, String);

/// Every subscription, and the queries that serve them.
pub(crate) struct Watch {
    sockets: Map<SocketId, BTreeMap<String, Vec<CoinId>>>,
    /// Those not yet known to be spent.
    coins: Map<CoinId, Coin>,
    coins_added: CoinId,
    schedule: BTreeSet<(Duration, CoinId)>,
    queries: Map<RequestId, Vec<CoinId>>,
    budget: Bucket,
    /// For checking that new coins are on the curve, which takes a few microseconds each.
    intake: Bucket,
    pub(crate) outbox: VecDeque<(SocketId, String)>,
}

impl Watch {
    pub(crate) fn new() -> Self {
        Self {
            sockets: Map::default(),
            coins: Map::default(),
            coins_added: 0,
            schedule: BTreeSet::new(),
            queries: Map::default(),
            budget: Bucket::new(COINS_ASKED_PER_SECOND, COINS_ASKED_PER_SECOND / 4),
            intake: Bucket::new(COINS_ASKED_PER_SECOND, COINS_MAX),
            outbox: VecDeque::new(),
        }
    }

    pub(crate) fn coins(&self) -> usize {
        self.coins.len()
    }

    /// Acts on a client's message, and answers it.
    pub(crate) fn handle_message(&mut self, socket: SocketId, message: &[u8], now: Duration) {
        let (id, result) = match parse::json::<Value>(message) {
            Ok(request) => (request["id"].clone(), self.obey(socket, &request, now)),
            Err(refusal) => (Value::Null, Err((UNREADABLE, refusal.detail))),
        };
        let answer = match result {
            Ok(name) => json!({ "jsonrpc": "2.0", "id": id, "result": { "status": "OK", "subId": name } }),
            Err((code, message)) => {
                json!({ "jsonrpc": "2.0", "id": id, "error": { "code": code, "message": message } })
            }
        };
        self.outbox.push_back((socket, answer.to_string()));
    }

    pub(crate) fn close(&mut self, socket: SocketId) {
        self.sockets.remove(&socket).into_iter().flatten().for_each(|(_, coins)| self.forget(&coins));
    }

    /// Starts a query for the coins that are due, through `submit`. Returns when it should be called again.
    pub(crate) fn flush(
        &mut self,
        now: Duration,
        submit: impl FnOnce(StatusRequest) -> Option<RequestId>,
    ) -> Option<Duration> {
        let due = || self.schedule.iter().take_while(|(due, _)| *due <= now).take(ARRAY_ITEMS_MAX);
        // The budget is tried before the coins are counted, which costs more and would be done on every turn.
        if self.queries.len() < QUERIES_MAX && due().next().is_some() && self.budget.take(0, now) {
            let ids: Vec<CoinId> = due().map(|&(_, id)| id).collect();
            self.budget.take(ids.len(), now);
            let ys = ids.iter().map(|id| self.coins[id].y).collect();
            if let Some(query) = submit(StatusRequest { ys, keyset: None, receipts: false }) {
                ids.iter().for_each(|_| _ = self.schedule.pop_first());
                self.queries.insert(query, ids);
            }
        }
        self.schedule.first().map(|&(due, _)| due.max(now + INTERVAL_MIN / 4))
    }

    /// Takes in the outcome of one of its queries.
    pub(crate) fn finish(&mut self, query: RequestId, outcome: &Outcome, now: Duration) {
        let found = if let Outcome::Status(found) = outcome { found.as_slice() } else { &[] };
        for (index, id) in self.queries.remove(&query).into_iter().flatten().enumerate() {
            let Some(coin) = self.coins.get_mut(&id) else { continue };
            if let Some(spent) = found.get(index).filter(|spent| spent.is_some() || !coin.is_announced) {
                let params =
                    json!({ "subId": coin.subscription, "payload": State::new(&coin.spelling, spent.as_ref()) });
                let notice = json!({ "jsonrpc": "2.0", "method": "subscribe", "params": params });
                self.outbox.push_back((coin.socket, notice.to_string()));
                coin.is_announced = true;
                if spent.is_some() {
                    self.coins.remove(&id);
                    continue;
                }
            }
            // Rounding makes coins fall due together, so that they share a query.
            let due = now + ((now - coin.since) / 10).clamp(INTERVAL_MIN, INTERVAL_MAX);
            coin.due = due - Duration::from_nanos((due.as_nanos() % INTERVAL_MIN.as_nanos()) as u64);
            self.schedule.insert((coin.due, id));
        }
    }

    /// Carries out a request, and returns the name of its subscription.
    fn obey(&mut self, socket: SocketId, request: &Value, now: Duration) -> Result<String, Mistake> {
        let params = &request["params"];
        let name = params["subId"].as_str().ok_or_else(|| (BAD_PARAMETERS, "params needs the string subId".to_owned()));
        match request["method"].as_str().filter(|_| request.get("id").is_some()) {
            Some("subscribe") => self.subscribe(socket, name.clone()?, params, now),
            Some("unsubscribe") => self.unsubscribe(socket, name.clone()?),
            Some(_) => Err((NO_SUCH_METHOD, "the methods are subscribe and unsubscribe".into())),
            None => Err((NOT_A_REQUEST, "a request is an object with id and method".into())),
        }?;
        name.map(str::to_owned)
    }

    fn subscribe(&mut self, socket: SocketId, name: &str, params: &Value, now: Duration) -> Result<(), Mistake> {
        if params["kind"] != "proof_state" {
            return Err((BAD_PARAMETERS, "the only kind is proof_state".into()));
        }
        let filters = params["filters"].as_array().and_then(|items| items.iter().map(Value::as_str).collect());
        let filters: Vec<&str> = filters.ok_or((BAD_PARAMETERS, "filters must be an array of strings".into()))?;
        let subscriptions = self.sockets.entry(socket).or_default();
        if name.len() > SUBSCRIPTION_ID_BYTES_MAX || subscriptions.contains_key(name) {
            return Err((BAD_PARAMETERS, format!("subId must be new and at most {SUBSCRIPTION_ID_BYTES_MAX} bytes")));
        }
        let coins = subscriptions.values().map(Vec::len).sum::<usize>() + filters.len();
        if subscriptions.len() >= SOCKET_SUBSCRIPTIONS_MAX || coins > SOCKET_COINS_MAX {
            let limits = format!("{SOCKET_SUBSCRIPTIONS_MAX} subscriptions and {SOCKET_COINS_MAX} coins");
            return Err((BAD_PARAMETERS, format!("a socket may have at most {limits}")));
        }
        if self.coins.len() + filters.len() > COINS_MAX || !self.intake.take(filters.len(), now) {
            return Err((NO_ROOM, "the bank is watching too many coins; use /v1/checkstate".into()));
        }
        let ys: Result<Vec<Point>, _> = filters.iter().map(|y| parse::hex(y, "each filter")).collect();
        let ys = ys.map_err(|refusal| (BAD_PARAMETERS, refusal.detail))?;
        // One bad point would have the signer refuse a whole query, with other subscribers' coins in it.
        if ys.iter().any(|y| tallow_curve::Point::parse(&y.0).is_none()) {
            return Err((BAD_PARAMETERS, "a filter is not a point on the curve".into()));
        }
        let ids = subscriptions.entry(name.to_owned()).or_default();
        for (y, spelling) in ys.into_iter().zip(filters) {
            self.coins_added += 1;
            let (subscription, spelling) = (name.to_owned(), spelling.to_owned());
            let coin = Coin { socket, subscription, y, spelling, since: now, due: now, is_announced: false };
            self.coins.insert(self.coins_added, coin);
            self.schedule.insert((now, self.coins_added));
            ids.push(self.coins_added);
        }
        Ok(())
    }

    fn unsubscribe(&mut self, socket: SocketId, name: &str) -> Result<(), Mistake> {
        let coins = self.sockets.get_mut(&socket).and_then(|subscriptions| subscriptions.remove(name));
        coins.map(|coins| self.forget(&coins)).ok_or((BAD_PARAMETERS, "there is no such subId".into()))
    }

    fn forget(&mut self, ids: &[CoinId]) {
        for id in ids {
            if let Some(coin) = self.coins.remove(id) {
                self.schedule.remove(&(coin.due, *id));
            }
        }
    }
}
