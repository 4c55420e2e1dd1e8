//! Requests that move money, and the coins in them.

use crate::crypto::{Blinding, Hex, Item, KeysetId, Point, hash_to_curve, mint_message, sign};
use secp256k1::Keypair;
use serde::Deserialize;
use serde_json::{Value, json};
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};

pub const SWAP: &str = "/v1/swap";
pub const DEPOSIT: &str = "/v1/treasury/deposit";
pub const CANCEL: &str = "/v1/treasury/cancel";
pub const MELT: &str = "/v1/melt/treasury";
pub const MINT: &str = "/v1/mint/treasury";

/// Something to spend.
#[derive(Clone)]
pub struct Coin {
    /// With its Y.
    pub item: Item,
    pub secret: String,
    pub backing: Backing,
    pub witness: Option<String>,
}

#[derive(Clone, Copy)]
pub enum Backing {
    Bank(Point),
    Treasury(Hex<64>),
}

impl Coin {
    /// New money, if `signer` is the treasury's key.
    pub fn note(keyset: KeysetId, amount: u64, signer: &Keypair) -> Self {
        let secret = random_text();
        let item = Item { keyset, amount, point: Point::of(hash_to_curve(&secret)) };
        Self { item, secret, backing: Backing::Treasury(sign(signer, item.note_message())), witness: None }
    }

    fn json(&self) -> Value {
        let mut input = json!({ "id": self.item.keyset, "amount": self.item.amount, "secret": self.secret });
        match self.backing {
            Backing::Bank(signature) => input["C"] = json!(signature),
            Backing::Treasury(signature) => input["note"] = json!(signature),
        }
        if let Some(witness) = &self.witness {
            input["witness"] = json!(witness);
        }
        input
    }
}

/// A coin that is yet to be signed.
#[derive(Clone)]
pub struct Blank {
    /// With its Y.
    pub item: Item,
    pub secret: String,
    pub blinded: Point,
}

impl Blank {
    pub fn new(keyset: KeysetId, amount: u64, secret: String, blinding: &Blinding) -> Self {
        let y = hash_to_curve(&secret);
        Self { item: Item { keyset, amount, point: Point::of(y) }, secret, blinded: blinding.blind(y) }
    }

    pub fn json(&self) -> Value {
        json!({ "id": self.item.keyset, "amount": self.item.amount, "B_": self.blinded })
    }
}

/// A swap, a deposit, a cancellation, a mint or a melt. It is kept until the end, to be sent again.
pub struct Deal {
    pub path: &'static str,
    pub inputs: Vec<Coin>,
    pub outputs: Vec<Blank>,
    /// The rest of the body.
    pub fields: Value,
    /// The key to which a mint's quote is locked.
    owner: Option<Keypair>,
    /// Whether it has had its last word.
    pub settled: AtomicBool,
    /// Whether it has had a 200.
    pub cleared: AtomicBool,
}

impl Deal {
    pub fn new(path: &'static str, inputs: Vec<Coin>, outputs: Vec<Blank>, fields: Value) -> Self {
        Self {
            path,
            inputs,
            outputs,
            fields,
            owner: None,
            settled: AtomicBool::new(false),
            cleared: AtomicBool::new(false),
        }
    }

    pub fn swap(inputs: Vec<Coin>, outputs: Vec<Blank>) -> Self {
        Self::new(SWAP, inputs, outputs, json!({}))
    }

    pub fn mint(quote: &str, owner: Keypair, outputs: Vec<Blank>) -> Self {
        Self { owner: Some(owner), ..Self::new(MINT, Vec::new(), outputs, json!({ "quote": quote })) }
    }

    pub fn body(&self) -> String {
        self.json(|_| {}).to_string()
    }

    /// The same deal in another order and spelling.
    pub fn respelled(&self) -> String {
        let respell = |list: &mut [Value]| {
            // The order in which a melt commits decides the amounts of its blanks.
            if self.path != MELT || self.cleared.load(Relaxed) {
                fastrand::shuffle(list);
            }
            for (name, value) in list.iter_mut().filter_map(Value::as_object_mut).flatten() {
                if let ("id" | "B_" | "C", Value::String(hex)) = (name.as_str(), value) {
                    hex.make_ascii_uppercase();
                }
            }
        };
        let mut body = self.json(respell);
        body["unknown_field"] = json!([1]);
        format!("{body:#}")
    }

    /// Once it has cleared, the same deal with the fields changed that its spend id does not cover.
    pub fn disguised(&self) -> String {
        if !self.cleared.load(Relaxed) {
            return self.body();
        }
        let mut body = self.json(fastrand::shuffle);
        let inputs = body.get_mut("inputs").and_then(Value::as_array_mut).into_iter().flatten();
        for input in inputs.filter_map(Value::as_object_mut).filter(|input| input.contains_key("C")) {
            input.retain(|name, _| name != "C" && name != "witness");
            let other = Point::of(hash_to_curve(&random_text()));
            let (name, backing) = match fastrand::u8(..4) {
                0 => ("C", json!(other)),
                1 => ("recoup", json!({ "C": other, "r": Hex([1; 32]) })),
                _ => ("note", json!(Hex([0; 64]))),
            };
            input.insert(name.into(), backing);
        }
        match self.path {
            SWAP => body["sale"] = json!(random_text().repeat(2)),
            MINT => body["signature"] = json!(Hex([0; 64])),
            _ => {}
        }
        body.to_string()
    }

    fn json(&self, arrange: impl Fn(&mut [Value])) -> Value {
        let mut body = self.fields.clone();
        let inputs = self.inputs.iter().map(Coin::json).collect::<Vec<_>>();
        for (name, mut list) in [("inputs", inputs), ("outputs", self.outputs.iter().map(Blank::json).collect())] {
            if !list.is_empty() {
                arrange(&mut list);
                body[name] = list.into();
            }
        }
        // The signature covers the order of the outputs, so each arrangement needs its own.
        if let Some(owner) = &self.owner {
            let read = |it: &Value| Some((it["amount"].as_u64()?, Point::deserialize(&it["B_"]).ok()?));
            let outputs = body["outputs"].as_array().into_iter().flatten().filter_map(read);
            body["signature"] = json!(sign(owner, mint_message(body["quote"].as_str().unwrap_or_default(), outputs)));
        }
        body
    }
}

pub fn random_text() -> String {
    format!("{:032x}", fastrand::u128(..))
}

pub fn worth(coins: &[Coin]) -> u64 {
    coins.iter().map(|coin| coin.item.amount).sum()
}

/// Splits `total` into powers of two: as near to `count` of them as it allows.
pub fn split(total: u64, count: usize) -> Vec<u64> {
    let mut amounts: Vec<_> = (0..64).map(|bit| total & (1 << bit)).filter(|&amount| amount > 0).collect();
    while amounts.len() < count
        && let Some(largest) = amounts.iter_mut().max().filter(|largest| **largest > 1)
    {
        *largest /= 2;
        let half = *largest;
        amounts.push(half);
    }
    amounts
}
