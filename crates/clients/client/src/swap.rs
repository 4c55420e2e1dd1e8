//! Building a swap, and turning its reply into coins.

use crate::Keyset;
use serde::{Deserialize, Serialize};
use tallow_cashu::token::{Coin, CoinDleq};
use tallow_cashu::treasury::{MintQuote, MintRequest};
use tallow_cashu::{Backing, BlindSignature, BlindedMessage, Denomination, Digest, Dleq, Hex, KeysetId, Point, Proof};
use tallow_cashu::{SaleId, SaleNames, SpendId, SwapRequest, bound_note_digest, lock, note_digest, side_digest};
use tallow_curve::{Backend, Proven, Unblinding, schnorr, wallet};

/// The point Y by which the bank knows the coin with this secret.
pub fn serial(secret: &str) -> Point {
    Hex(wallet::hash_to_curve(secret.as_bytes()))
}

/// The same for several secrets, which costs less for each.
pub fn serials<'a>(secrets: impl Iterator<Item = &'a String>) -> Vec<Point> {
    Backend::fastest().serials(&secrets.map(String::as_bytes).collect::<Vec<_>>()).into_iter().map(Hex).collect()
}

/// Whether a coin has a lock whose witness holds for any outputs. One under SIG_ALL was made for another swap.
fn can_carry_witness(coin: &Coin) -> bool {
    matches!(lock::Condition::parse(&coin.secret), Ok(Some(condition)) if !condition.sig_all)
}

/// New money: an input that the treasury's signature backs. It pays no fee.
pub fn note(treasury: &schnorr::SecretKey, id: KeysetId, amount: u64, secret: String) -> Proof {
    let signature = treasury.sign(&note_digest(&id, amount, &serial(&secret)).0);
    Proof { id, amount, secret, backing: Backing::Note(Hex(signature)), witness: None }
}

/// The bank answered, but not with the signatures that were asked for.
#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
pub enum BadReply {
    /// Their number, amounts or keysets differ from the outputs'.
    #[error("the bank's signatures do not match the outputs")]
    Mismatch,
    /// A proof does not verify.
    #[error("the bank's proof does not show that it signed with its published key")]
    Proof,
}

/// A blinded output, with the secrets that turn its signature into a coin.
#[derive(Clone, PartialEq, Eq, Serialize, Deserialize)]
pub struct Output {
    /// What the bank sees.
    pub message: BlindedMessage,
    /// The secret of the coin that it will be.
    pub secret: String,
    /// The blinding factor.
    pub r: Hex<32>,
    /// Where those two came from.
    #[serde(default)]
    pub source: Source,
}

/// Where an output's secrets came from.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub enum Source {
    /// The caller gave them, or version 0.1.0 derived them from a counter that it did not record.
    #[default]
    Unrecorded,
    /// From the seed and this counter (NUT-13).
    Counter(u64),
    /// From nothing that a restore could find again.
    Random,
}

impl std::fmt::Debug for Output {
    fn fmt(&self, f: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        self.message.fmt(f)
    }
}

impl Output {
    /// Blinds `secret` with `r`.
    ///
    /// # Panics
    ///
    /// If `r` is no scalar, which for uniform bytes has probability 2^-128.
    pub fn new(id: KeysetId, amount: u64, secret: String, r: [u8; 32]) -> Self {
        let b = Hex(wallet::blind(secret.as_bytes(), &r).expect("uniform bytes are a scalar"));
        Self { message: BlindedMessage { id, amount, b }, secret, r: Hex(r), source: Source::Unrecorded }
    }

    /// Records where its secrets came from.
    pub fn with_source(self, source: Source) -> Self {
        Self { source, ..self }
    }

    /// The fewest outputs worth `amount`, with secrets drawn from `random`.
    pub fn split(id: KeysetId, amount: u64, mut random: impl FnMut() -> [u8; 32]) -> Vec<Self> {
        Denomination::split(amount)
            .map(|coin| Self::new(id, coin.amount(), Hex(random()).to_string(), random()))
            .collect()
    }

    /// The digest of `outputs` that goes into a spend id.
    pub fn digest(outputs: &[Self]) -> Digest {
        side_digest(outputs.iter().map(|Self { message, .. }| (message.id, message.amount, message.b)))
    }

    /// The digest that they would have with these amounts.
    pub fn digest_as(outputs: &[Self], amounts: &[u64]) -> Digest {
        side_digest(outputs.iter().zip(amounts).map(|(Self { message, .. }, &amount)| (message.id, amount, message.b)))
    }

    /// Checks the bank's proof and unblinds its signature.
    pub fn unblind(&self, keyset: &Keyset, signature: &BlindSignature) -> Result<Coin, BadReply> {
        let reply = (std::slice::from_ref(self), keyset, std::slice::from_ref(signature));
        Swap::finish_all(&[reply]).remove(0).map(|mut coins| coins.remove(0))
    }
}

/// One spend. Keep it until its outcome is final: sending it again is always safe, and is how a lost reply is recovered.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Swap {
    /// What is spent.
    pub inputs: Vec<Proof>,
    /// What is asked for, all of one keyset.
    pub outputs: Vec<Output>,
    /// The sale that it collects, or the payment whose token it makes, which the bank lets only one swap do.
    #[serde(flatten)]
    pub sale: Option<SaleNames>,
}

impl Swap {
    /// A swap that names no sale.
    pub fn new(inputs: Vec<Proof>, outputs: Vec<Output>) -> Self {
        Self { inputs, outputs, sale: None }
    }

    /// Issues `amount` of new money in keyset `id`, with one note for each power of two.
    pub fn issue(
        treasury: &schnorr::SecretKey,
        id: KeysetId,
        amount: u64,
        mut random: impl FnMut() -> [u8; 32],
    ) -> Self {
        let note = |coin: Denomination| note(treasury, id, coin.amount(), Hex(random()).to_string());
        Self::new(Denomination::split(amount).map(note).collect(), Output::split(id, amount, random))
    }

    /// Gives an issue a name, and signs its notes again so that they are good in no other swap.
    pub fn bound_to(mut self, name: SaleId, treasury: &schnorr::SecretKey) -> Self {
        self.sale = Some(name.into());
        let signature = Hex(treasury.sign(&bound_note_digest(&self.id(), self.sale.as_ref()).0));
        self.inputs.iter_mut().for_each(|note| note.backing = Backing::Note(signature));
        self
    }

    /// Exchanges `coins` for new ones worth `amount`, which must be their value less the fee.
    pub fn exchange(coins: &[Coin], id: KeysetId, amount: u64, random: impl FnMut() -> [u8; 32]) -> Self {
        Self::new(coins.iter().map(Coin::to_input).collect(), Output::split(id, amount, random))
    }

    /// Exchanges `coins` for `outputs`, signing their locks with `keys`. Fails if no passing of time would open them.
    ///
    /// The witnesses that the coins carry are used only if `keys` are not enough, since a payer could add a signature of
    /// its own that leaves a receipt in doubt.
    pub fn unlocking(coins: &[Coin], outputs: Vec<Output>, keys: &[&schnorr::SecretKey]) -> Result<Self, lock::Error> {
        let mut own = Self::new(coins.iter().map(Coin::to_input).collect(), outputs);
        let messages = own.request().outputs;
        lock::sign(&mut own.inputs, &messages, None, keys, None)?;
        let opens_at = own.opens_at();
        if opens_at != Ok(0) && coins.iter().any(|coin| coin.witness.is_some()) {
            let mut joint = own.clone();
            for (input, coin) in joint.inputs.iter_mut().zip(coins).filter(|(_, coin)| can_carry_witness(coin)) {
                let mut witness = lock::Witness::parse(coin.witness.as_deref()).unwrap_or_default();
                witness.signatures.extend(lock::Witness::parse(input.witness.as_deref())?.signatures);
                input.witness = Some(witness.to_json());
            }
            if joint.opens_at().is_ok_and(|from| from < opens_at.unwrap_or(u64::MAX)) {
                return Ok(joint);
            }
        }
        opens_at.map(|_| own)
    }

    /// The first second of the bank's time at which its witnesses open all its locks.
    pub fn opens_at(&self) -> Result<u64, lock::Error> {
        match lock::check(&lock::Spend { inputs: &self.inputs, outputs: &self.request().outputs, quote: None }, 0) {
            lock::Verdict::Unlocked => Ok(0),
            lock::Verdict::NotYet { from } => Ok(from),
            lock::Verdict::Refused(error) => Err(error),
        }
    }

    /// What to send.
    pub fn request(&self) -> SwapRequest {
        let outputs = self.outputs.iter().map(|output| output.message).collect();
        SwapRequest { inputs: self.inputs.clone(), outputs, sale: self.sale.clone() }
    }

    /// What to send to mint a quote on its outputs. A quote that has a `pubkey` needs that `key` (NUT-20).
    pub fn mint_request(&self, quote: MintQuote, key: Option<&schnorr::SecretKey>) -> MintRequest {
        let request = MintRequest { quote, outputs: self.request().outputs, signature: None };
        let [_, with_amounts] = request.digests();
        MintRequest { signature: key.map(|key| Hex(key.sign(&with_amounts.0))), ..request }
    }

    /// The name under which the bank records it.
    pub fn id(&self) -> SpendId {
        let ys = serials(self.inputs.iter().map(|input| &input.secret));
        let inputs = side_digest(self.inputs.iter().zip(ys).map(|(input, y)| (input.id, input.amount, y)));
        SpendId::new(&inputs, &Output::digest(&self.outputs))
    }

    /// Checks the reply and returns a coin for each output.
    pub fn finish(&self, keyset: &Keyset, signatures: &[BlindSignature]) -> Result<Vec<Coin>, BadReply> {
        Self::finish_all(&[(&self.outputs, keyset, signatures)]).remove(0)
    }

    /// The same for the outputs of many swaps, which costs less for each.
    pub fn finish_all(replies: &[(&[Output], &Keyset, &[BlindSignature])]) -> Vec<Result<Vec<Coin>, BadReply>> {
        match unblind(replies).map(Vec::into_iter) {
            Ok(mut coins) => replies.iter().map(|reply| Ok(coins.by_ref().take(reply.0.len()).collect())).collect(),
            Err(_) => replies.chunks(1).map(unblind).collect(),
        }
    }
}

/// The coins of all the replies, unless any is bad.
fn unblind(replies: &[(&[Output], &Keyset, &[BlindSignature])]) -> Result<Vec<Coin>, BadReply> {
    let (mut pairs, mut encodings, backend) = (Vec::new(), Vec::new(), Backend::fastest());
    let mut keys = Vec::new();
    for &(outputs, keyset, signatures) in replies {
        (outputs.len() == signatures.len()).then_some(()).ok_or(BadReply::Mismatch)?;
        for (output, signature) in outputs.iter().zip(signatures) {
            let BlindedMessage { id, amount, b } = output.message;
            let matches = (signature.id, signature.amount, keyset.info.id) == (id, amount, id);
            let key = keyset.keys.get(&amount).filter(|_| matches).ok_or(BadReply::Mismatch)?;
            keys.push(key.0);
            encodings.extend([b.0, signature.c.0]);
            pairs.push((output, signature.dleq));
        }
    }
    let mut distinct = keys.clone();
    distinct.sort_unstable();
    distinct.dedup();
    encodings.extend(&distinct);
    let points: Vec<_> = backend.parse(&encodings).into_iter().collect::<Option<_>>().ok_or(BadReply::Proof)?;
    let (points, publics) = points.split_at(2 * pairs.len());
    let items = points.as_chunks().0.iter().zip(&pairs).zip(&keys).map(|((&[b, c], (output, dleq)), key)| {
        let public = publics[distinct.partition_point(|other| other < key)];
        (Proven { public, b, c, e: dleq.e.0, s: dleq.s.0 }, Unblinding { c, r: output.r.0, public })
    });
    let (proofs, blinded): (Vec<_>, Vec<_>) = items.unzip();
    if backend.verify_proofs(&proofs).contains(&false) {
        return Err(BadReply::Proof);
    }
    let coins = backend.unblind(&blinded).into_iter().zip(pairs).map(|(c, (output, Dleq { e, s }))| {
        let (BlindedMessage { id, amount, .. }, dleq) = (output.message, Some(CoinDleq { e, s, r: output.r }));
        Some(Coin { id, amount, secret: output.secret.clone(), c: Hex(c?.to_bytes()), dleq, witness: None })
    });
    coins.collect::<Option<_>>().ok_or(BadReply::Proof)
}
