//! Subscriptions to the state of coins (NUT-17).
//!
//! A gateway does not follow the log, and could not read it if it did: serials are filed under a secret key. So it asks
//! for the status of coins on its subscribers' behalf (`coins`), and has signers tell it when to do so (`tags`).

mod coins;
mod tags;

pub(crate) use coins::Haste;

use crate::fair::{Holding, take_from_largest};
use crate::{Caller, parse};
use coins::{Coins, Subscribed};
use serde_json::{Value, json};
use std::collections::{BTreeMap, VecDeque};
use std::time::Duration;
use tallow_cashu::limits::ARRAY_ITEMS_MAX;
use tallow_cashu::{Point, StatusRequest};
use tallow_curve::Backend;
use tallow_protocol::message::operation::{Outcome, RequestId};
use tallow_protocol::message::watch::{COINS_MAX, Hint};
use tallow_protocol::{Context, Map, NoJob, NodeId};

/// The longest message that a client may send on a socket. It holds a subscription to the most coins allowed.
pub const SOCKET_MESSAGE_BYTES_MAX: usize = 128 << 10;
const SOCKET_SUBSCRIPTIONS_MAX: usize = 100;
const SOCKET_COINS_MAX: usize = ARRAY_ITEMS_MAX;
const SUBSCRIPTION_ID_BYTES_MAX: usize = 128;

/// JSON-RPC's error codes.
const UNREADABLE: i32 = -32700;
const NOT_A_REQUEST: i32 = -32600;
const NO_SUCH_METHOD: i32 = -32601;
const BAD_PARAMETERS: i32 = -32602;
const NO_ROOM: i32 = -32000;

/// Names a WebSocket. The driver chooses it, and does not use it again.
pub type SocketId = u64;
type CoinId = u64;

/// A message for a WebSocket.
pub struct SocketMessage {
    /// Where it goes.
    pub socket: SocketId,
    /// Its JSON.
    pub text: String,
    /// Whether it tells of the spend of a coin that the subscriber had seen unspent.
    pub(crate) is_payment: bool,
}

/// One WebSocket that has sent a message.
#[derive(Default)]
struct Socket {
    caller: Caller,
    subscriptions: BTreeMap<String, Vec<CoinId>>,
    /// How many of its coins are not yet known to be spent.
    watched: usize,
}

/// A JSON-RPC error: its code and its message.
type Mistake = (i32, String);

/// Every subscription, and the queries that serve them.
pub(crate) struct Watch {
    sockets: Map<SocketId, Socket>,
    coins: Coins,
    pub(crate) outbox: VecDeque<SocketMessage>,
    /// Sockets that have lost their subscriptions to make room for a smaller holder's.
    pub(crate) evicted: Vec<SocketId>,
}

impl Watch {
    pub(crate) fn new() -> Self {
        Self { sockets: Map::default(), coins: Coins::new(), outbox: VecDeque::new(), evicted: Vec::new() }
    }

    pub(crate) fn coins(&self) -> usize {
        self.coins.len()
    }

    pub(crate) fn caller(&self, socket: SocketId) -> Option<Caller> {
        self.sockets.get(&socket).map(|socket| socket.caller)
    }

    /// Acts on a client's message, and answers it.
    pub(crate) fn handle_message(&mut self, socket: SocketId, caller: Caller, message: &[u8], now: Duration) {
        self.sockets.entry(socket).or_default().caller = caller;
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
        self.outbox.push_back(SocketMessage { socket, text: answer.to_string(), is_payment: false });
    }

    pub(crate) fn close(&mut self, socket: SocketId) {
        let subscriptions = self.sockets.remove(&socket).into_iter().flat_map(|socket| socket.subscriptions);
        subscriptions.flat_map(|(_, ids)| ids).for_each(|id| _ = self.coins.remove(id));
    }

    pub(crate) fn handle_hint(&mut self, signer: NodeId, hint: Hint) {
        self.coins.handle_hint(signer, hint);
    }

    /// Starts the queries that are due, through `submit`. Returns when it should be called again.
    pub(crate) fn ask(
        &mut self,
        now: Duration,
        submit: impl FnMut(StatusRequest, Haste) -> RequestId,
    ) -> Option<Duration> {
        self.coins.flush(now, submit)
    }

    /// Tells signers which coins are watched. Returns when it should be called again.
    pub(crate) fn tell(
        &mut self,
        signers: impl Iterator<Item = (NodeId, bool)>,
        cx: &mut Context<NoJob>,
    ) -> Option<Duration> {
        self.coins.tags.flush(signers, cx)
    }

    /// Takes in the outcome of one of its queries.
    pub(crate) fn finish(&mut self, query: RequestId, outcome: &Outcome, now: Duration) {
        let spent = |id| self.sockets.get_mut(&id).expect("a watched coin has a socket").watched -= 1;
        self.coins.finish(query, outcome, now, &mut self.outbox, spent);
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
        let Socket { subscriptions, .. } = &self.sockets[&socket];
        if name.len() > SUBSCRIPTION_ID_BYTES_MAX || subscriptions.contains_key(name) {
            return Err((BAD_PARAMETERS, format!("subId must be new and at most {SUBSCRIPTION_ID_BYTES_MAX} bytes")));
        }
        let coins = subscriptions.values().map(Vec::len).sum::<usize>() + filters.len();
        if subscriptions.len() >= SOCKET_SUBSCRIPTIONS_MAX || coins > SOCKET_COINS_MAX {
            let limits = format!("{SOCKET_SUBSCRIPTIONS_MAX} subscriptions and {SOCKET_COINS_MAX} coins");
            return Err((BAD_PARAMETERS, format!("a socket may have at most {limits}")));
        }
        let evicted = self.find_room(socket, filters.len());
        let evicted = evicted.ok_or((NO_ROOM, "the bank is watching too many coins; use /v1/checkstate".into()))?;
        let ys: Result<Vec<Point>, _> = filters.iter().map(|y| parse::hex(y, "each filter")).collect();
        let ys = ys.map_err(|refusal| (BAD_PARAMETERS, refusal.detail))?;
        // One bad point would have the signer refuse a whole query, with other subscribers' coins in it.
        if Backend::fastest().are_points(&ys.iter().map(|y| y.0).collect::<Vec<_>>()).contains(&false) {
            return Err((BAD_PARAMETERS, "a filter is not a point on the curve".into()));
        }
        evicted.iter().for_each(|other| self.close(*other));
        self.evicted.extend(evicted);
        let Socket { caller, subscriptions, watched } = self.sockets.get_mut(&socket).expect("it was not evicted");
        *watched += ys.len();
        let add = |(y, spelling): (Point, &str)| {
            let (subscription, spelling) = (name.to_owned(), spelling.to_owned());
            self.coins.add(Subscribed { socket, caller: *caller, subscription, y, spelling }, now)
        };
        subscriptions.insert(name.to_owned(), ys.into_iter().zip(filters).map(add).collect());
        Ok(())
    }

    /// The sockets that must go before this one can watch more coins, unless it would be among them.
    fn find_room(&self, socket: SocketId, coins: usize) -> Option<Vec<SocketId>> {
        let excess = (self.coins.len() + coins).saturating_sub(COINS_MAX);
        if excess == 0 {
            return Some(Vec::new());
        }
        let holdings = self.sockets.iter().map(|(&id, other)| {
            // The newcomer loses a tie, so that equals do not evict each other without end.
            let amount = (other.watched + if id == socket { coins + 1 } else { 0 }) as u64;
            Holding { network: other.caller.network, amount, weight: amount, item: id }
        });
        let evicted = take_from_largest(holdings.filter(|holding| holding.amount > 0), excess as u64, 1);
        (!evicted.contains(&socket)).then_some(evicted)
    }

    fn unsubscribe(&mut self, socket: SocketId, name: &str) -> Result<(), Mistake> {
        let socket = self.sockets.get_mut(&socket).expect("a socket is listed at its first message");
        let ids = socket.subscriptions.remove(name).ok_or((BAD_PARAMETERS, "there is no such subId".into()))?;
        socket.watched -= ids.into_iter().filter(|id| self.coins.remove(*id)).count();
        Ok(())
    }
}
