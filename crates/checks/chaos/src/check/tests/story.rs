//! Writes small records by hand, with real signatures.

use crate::check::fact::Payouts;
use crate::check::{Report, check};
use crate::crypto::{Blinding, Hex, Item, KeysetId, Point, Proof, hash_to_curve, sha256, sign, spend_id, spent_by};
use crate::record::{Call, Event, Header, SECOND, Time, VERSION};
use secp256k1::{Keypair, PublicKey, SecretKey};
use serde_json::{Value, json};

pub const KEYSET: KeysetId = Hex([7; 33]);
pub const EXPIRY: u64 = 2000;
pub const RETRY_WINDOW: u64 = 100;
const FACTOR: Hex<32> = Hex([9; 32]);

pub fn key(name: &str) -> Keypair {
    Keypair::from_secret_bytes(sha256(&[name.as_bytes()]).0).unwrap()
}

pub fn public(name: &str) -> Point {
    Point::of(key(name).public_key())
}

/// A secret and an amount.
#[derive(Clone, Copy)]
pub struct Coin<'a>(pub &'a str, pub u64);

impl Coin<'_> {
    pub fn y(self) -> Point {
        Point::of(hash_to_curve(self.0))
    }

    fn item(self) -> Item {
        Item { keyset: KEYSET, amount: self.1, point: self.y() }
    }

    fn blinded(self) -> Item {
        Item { point: Blinding::new(FACTOR).unwrap().blind(hash_to_curve(self.0)), ..self.item() }
    }

    fn mint_key(self) -> SecretKey {
        key(&self.1.to_string()).secret_key()
    }

    pub fn input(self) -> Value {
        let signature = Point::of(hash_to_curve(self.0).mul_tweak(&self.mint_key().into()).unwrap());
        json!({ "id": KEYSET, "amount": self.1, "secret": self.0, "C": signature })
    }

    pub fn note(self, signer: &str) -> Value {
        let note = sign(&key(signer), self.item().note_message());
        json!({ "id": KEYSET, "amount": self.1, "secret": self.0, "note": note })
    }

    pub fn output(self) -> Value {
        json!({ "id": KEYSET, "amount": self.1, "B_": self.blinded().point })
    }

    /// Any nonce gives a valid proof, so two nonces give two spellings of one signature.
    pub fn signature(self, nonce: &str) -> Value {
        let (secret, nonce, blinded) = (self.mint_key(), key(nonce), self.blinded().point.on_curve().unwrap());
        let times = |scalar: SecretKey| -> PublicKey { blinded.mul_tweak(&scalar.into()).unwrap() };
        let e = Proof::challenge([nonce.public_key(), times(nonce.secret_key()), secret.public_key(), times(secret)]);
        let product = secret.mul_tweak(&SecretKey::from_secret_bytes(e.0).unwrap().into()).unwrap();
        let s = Hex(product.add_tweak(&nonce.secret_key().into()).unwrap().to_secret_bytes());
        json!({ "id": KEYSET, "amount": self.1, "C_": Point::of(times(secret)), "dleq": Proof { e, s } })
    }

    pub fn unspent(self) -> Value {
        json!({ "Y": self.y(), "state": "UNSPENT" })
    }

    /// Its state after a swap of `inputs` for `outputs`.
    pub fn spent(self, inputs: &[Coin], outputs: &[Coin]) -> Value {
        let inputs: Vec<_> = inputs.iter().map(|coin| coin.item()).collect();
        let outputs: Vec<_> = outputs.iter().map(|coin| coin.blinded()).collect();
        let name = spent_by(self.y(), spend_id(&inputs, &outputs));
        let signature = sign(&key("bank"), self.item().receipt_message(name, None));
        let receipt =
            json!({ "id": KEYSET, "amount": self.1, "Y": self.y(), "spent_by": name, "signature": signature });
        json!({ "Y": self.y(), "state": "SPENT", "spent_by": name, "receipt": receipt })
    }
}

pub fn outputs(coins: &[Coin]) -> Vec<Value> {
    coins.iter().map(|coin| coin.output()).collect()
}

pub fn signatures(coins: &[Coin]) -> Vec<Value> {
    coins.iter().map(|coin| coin.signature("nonce")).collect()
}

#[derive(Clone)]
pub struct Story {
    pub events: Vec<Event>,
    pub now: Time,
}

impl Story {
    /// A bank with one keyset, before any spend.
    pub fn new() -> Self {
        let mut story = Self { events: Vec::new(), now: 1000 * SECOND };
        story.list(KEYSET, EXPIRY);
        story
    }

    pub fn list(&mut self, id: KeysetId, expiry: u64) {
        let keys = json!({ "1": public("1"), "2": public("2"), "4": public("4") });
        let keyset = json!({ "id": id, "active": true, "final_expiry": expiry, "keys": keys });
        self.ok("/v1/keysets", json!({}), json!({ "keysets": [keyset] }));
    }

    /// A call that begins after the last has ended.
    pub fn call(&mut self, path: &str, request: Value, status: Option<u16>, response: Value) -> &mut Call {
        let (sent, done, request, response) = (self.now + 1, self.now + 10, request.to_string(), response.to_string());
        self.now = done;
        let call = Call { sent, done, gateway: 0, hasty: false, path: path.into(), request, status, response };
        let Event::Call(call) = self.events.push_mut(Event::Call(call)) else { unreachable!() };
        call
    }

    pub fn ok(&mut self, path: &str, request: Value, response: Value) -> &mut Call {
        self.call(path, request, Some(200), response)
    }

    pub fn swap(&mut self, inputs: &[Value], new: &[Coin]) -> &mut Call {
        let request = json!({ "inputs": inputs, "outputs": outputs(new) });
        self.ok("/v1/swap", request, json!({ "signatures": signatures(new) }))
    }

    pub fn refuse(&mut self, inputs: &[Value], new: &[Coin], code: u32) {
        let call = self.swap(inputs, new);
        (call.status, call.response) = (Some(400), json!({ "code": code, "detail": "" }).to_string());
    }

    pub fn put_off(&mut self, inputs: &[Value], new: &[Coin], detail: &str) {
        let reasons = [("not yet", "locktime"), ("too old to tell", "archived")];
        let reason = reasons.iter().find(|(words, _)| detail.starts_with(words)).map_or("unavailable", |it| it.1);
        let call = self.swap(inputs, new);
        (call.status, call.response) = (Some(503), json!({ "detail": detail, "reason": reason }).to_string());
    }

    pub fn status(&mut self, keyset: Option<KeysetId>, states: &[Value]) -> &mut Call {
        let ys: Vec<_> = states.iter().map(|state| &state["Y"]).collect();
        self.ok("/v1/checkstate", json!({ "Ys": ys, "keyset": keyset, "receipts": true }), json!({ "states": states }))
    }

    pub fn restore(&mut self, asked: &[Coin], found: &[Coin]) -> &mut Call {
        let response = json!({ "outputs": outputs(found), "signatures": signatures(found) });
        self.ok("/v1/restore", json!({ "outputs": outputs(asked) }), response)
    }

    pub fn quote(&mut self, kind: &str, state: &str) {
        let page = json!({ "quote": kind, "request": "somewhere", "amount": 2, "state": state });
        self.ok(&format!("/v1/{kind}/quote/treasury/{kind}"), json!({}), page);
    }

    pub fn feed(&mut self, payouts: &[(u64, u64)], last: u64) {
        let payout = |(number, amount): &_| json!({ "number": number, "amount": amount, "destination": "somewhere", "quote": "melt" });
        let payouts: Vec<_> = payouts.iter().map(payout).collect();
        let mut page = json!({ "payouts": payouts, "last": last, "acknowledged": 0, "fresh_signature": Hex([0; 64]) });
        let message = serde_json::from_str::<Payouts>(&page.to_string()).unwrap().message();
        page["fresh_signature"] = json!(sign(&key("bank"), message));
        self.ok("/v1/treasury/payouts", json!({ "after": 0 }), page);
    }

    pub fn text(&self) -> String {
        let (bank, treasury) = (public("bank"), public("treasury"));
        let header = Header {
            version: VERSION,
            bank,
            treasury,
            blinding: FACTOR,
            retry_window_seconds: RETRY_WINDOW,
            has_deposit_feed: true,
            payouts_before: 0,
        };
        let events = self.events.iter().map(|event| json!(event));
        [json!(header)].into_iter().chain(events).map(|line| format!("{line}\n")).collect()
    }

    pub fn report(&self) -> Report {
        check(self.text().as_bytes()).unwrap()
    }
}
