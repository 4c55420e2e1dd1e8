//! Coins and request bodies for a flood. As in the rest of the generator, outputs are not blinded.

use crate::OwnBank;
use crate::transport::Gateway;
use anyhow::{Result, ensure};
use bytes::Bytes;
use serde::Serialize;
use tallow_cashu::limits::WITNESS_BYTES_MAX;
use tallow_cashu::lock::{self, Condition};
use tallow_cashu::treasury::MeltQuote;
use tallow_cashu::{Backing, BlindedMessage, Denomination, Hex, Point, Proof, SwapRequest, SwapResponse};
use tallow_curve::{Backend, schnorr};
use tallow_wallet::{Client, Keyset, Output, Swap, note, random};

/// Makes money at one bank.
pub struct Issuer {
    /// The gateway that is flooded, over HTTP/1.1.
    pub http1: Gateway,
    /// The same gateway, over HTTP/2.
    pub http2: Gateway,
    /// Reaches the bank by its last gateway, which is not flooded.
    pub client: Client,
    pub keyset: Keyset,
    treasury: schnorr::SecretKey,
}

impl Issuer {
    pub fn new(OwnBank { gateways, authority, treasury, is_dev }: OwnBank) -> Result<Self> {
        ensure!(is_dev, "a flood issues and melts money, so it needs a bank with `dev = true`");
        ensure!(!gateways.is_empty(), "the bank has no gateway");
        let client = Client::direct(&gateways[gateways.len() - 1..], authority.as_deref())?;
        let info: serde_json::Value = client.call("/v1/info", None).into_result()?;
        ensure!(
            info["demo"] == true,
            "bank.toml has `dev = true`, but the bank is not one for trials, so it gets no flood"
        );
        Ok(Self {
            http1: Gateway::new(&gateways[0], authority.as_deref(), None)?,
            http2: Gateway::new(&gateways[0], authority.as_deref(), Some(1))?,
            keyset: client.active_keyset().into_result()?,
            client,
            treasury,
        })
    }

    /// An honest swap of treasury notes for this many blinded coins of 1.
    pub fn honest_swap(&self, coins: usize) -> Swap {
        let output = |_| Output::new(self.keyset.info.id, 1, secret(), random());
        Swap::new(self.notes(coins), (0..coins).map(output).collect())
    }

    /// A coin of 1 for each secret.
    pub fn coins(&self, secrets: Vec<String>) -> Result<Vec<Proof>> {
        let request = SwapRequest { inputs: self.notes(secrets.len()), outputs: self.outputs(&secrets), sale: None };
        let SwapResponse { signatures } = self.client.post("/v1/swap", &request).into_result()?;
        let id = self.keyset.info.id;
        let coin = |(secret, c)| Proof { id, amount: 1, secret, backing: Backing::Coin(c), witness: None };
        Ok(secrets.into_iter().zip(signatures.iter().map(|signature| signature.c)).map(coin).collect())
    }

    /// A good swap of this many coins, which has not been sent.
    pub fn swap(&self, coins: usize) -> Result<SwapRequest> {
        Ok(SwapRequest { inputs: self.coins(secrets(coins))?, outputs: self.outputs(&secrets(coins)), sale: None })
    }

    /// A good swap of this many coins under one SIG_ALL witness, which is as long as a witness may be.
    pub fn sig_all_swap(&self, coins: usize) -> Result<SwapRequest> {
        let condition = Condition { sig_all: true, ..Condition::to_key(Hex(self.treasury.public())) };
        let locked = (0..coins).map(|_| condition.to_secret(&random())).collect::<Result<_, _>>()?;
        let mut swap = SwapRequest { inputs: self.coins(locked)?, outputs: self.outputs(&secrets(coins)), sale: None };
        lock::sign(&mut swap.inputs, &swap.outputs, None, &[&self.treasury], None)?;
        swap.inputs[0].witness = swap.inputs[0].witness.take().map(|witness| format!("{witness:WITNESS_BYTES_MAX$}"));
        Ok(swap)
    }

    /// A swap of one coin that the bank never signed.
    pub fn forgery(&self) -> SwapRequest {
        let outputs = self.outputs(&secrets(1));
        let (id, backing) = (self.keyset.info.id, Backing::Coin(outputs[0].b));
        SwapRequest {
            inputs: vec![Proof { id, amount: 1, secret: secret(), backing, witness: None }],
            outputs,
            sale: None,
        }
    }

    /// Sends a swap, and gives it back once it has committed.
    pub fn commit(&self, swap: SwapRequest) -> Result<SwapRequest> {
        self.client.post::<SwapResponse>("/v1/swap", &swap).into_result()?;
        Ok(swap)
    }

    fn notes(&self, amount: usize) -> Vec<Proof> {
        let note = |part: Denomination| note(&self.treasury, self.keyset.info.id, part.amount(), secret());
        Denomination::split(amount as u64).map(note).collect()
    }

    fn outputs(&self, secrets: &[String]) -> Vec<BlindedMessage> {
        let output = |b| BlindedMessage { id: self.keyset.info.id, amount: 1, b };
        serials(secrets.iter()).into_iter().map(output).collect()
    }
}

/// The body of a melt of one coin of 1.
pub fn melt(coin: Proof) -> Bytes {
    let quote = MeltQuote { amount: 1, nonce: Hex(fastrand::u128(..).to_be_bytes()), destination: "nowhere".into() };
    body(&serde_json::json!({ "quote": quote, "inputs": [coin] }))
}

pub fn body(request: &impl Serialize) -> Bytes {
    serde_json::to_vec(request).expect("requests have only string keys").into()
}

pub fn secret() -> String {
    Hex(random()).to_string()
}

pub fn secrets(count: usize) -> Vec<String> {
    (0..count).map(|_| secret()).collect()
}

pub fn serials<'a>(secrets: impl Iterator<Item = &'a String>) -> Vec<Point> {
    let secrets: Vec<_> = secrets.map(String::as_bytes).collect();
    Backend::fastest().hash_to_curve(&secrets).iter().map(crate::coins::encode).collect()
}
