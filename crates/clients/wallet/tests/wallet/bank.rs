//! The simplest bank that keeps the promises: one table, no faults. The simulator runs wallets against the real one.

use std::collections::{BTreeMap, BTreeSet};
use tallow_cashu::token::Token;
use tallow_cashu::treasury::QuoteState;
use tallow_cashu::treasury::{
    MeltQuote, MeltQuoteResponse, MeltRequest, MintQuote, MintQuoteResponse, MintRequest, QuoteVersion,
};
use tallow_cashu::{Backing, BlindSignature, BlindedMessage, Code, Dleq, Hex, KeysetId, Point, Receipt, Refusal};
use tallow_cashu::{RestoreResponse, SpendId, Spent, SwapRequest, SwapResponse, fee, keyset_id, lock, side_digest};
use tallow_cashu::{Sale, SaleNames, SaleState};
use tallow_curve::{Backend, Blinded, Coin, SigningKey, schnorr};
use tallow_wallet::{Answer, Call, Keyset, KeysetInfo, Outcome, Output, serial};

/// How long a keyset's coins last from when it opens.
pub const LIFE: u64 = 1000;
/// The time of a new bank.
pub const START: u64 = 1;

pub struct Bank {
    pub now: u64,
    /// The latest time at which it has answered.
    furthest: u64,
    /// The bank no longer lists keysets before this one, nor answers swaps of their coins.
    pub archived: usize,
    /// The index of a keyset that is frozen.
    pub frozen: Option<usize>,
    /// The index of a keyset that is no longer active, and still signs.
    pub overlapping: Option<usize>,
    /// The index of a keyset whose seed is given up: it is not listed, and nothing about it is answered.
    pub given_up: Option<usize>,
    /// Whether a locked secret can be spent once in each keyset, as up to 0.3.0.
    pub allows_locked_twins: bool,
    /// Each mint quote that is paid, with the outputs that it was minted for. A cancellation spends it for none.
    pub deposits: BTreeMap<String, Option<Vec<BlindedMessage>>>,
    pub payouts: Vec<MeltQuote>,
    /// Whether melts and mints go unanswered, as under a pause or a limit.
    pub is_paused: bool,
    /// Whether a quote without a key is refused, as it is after a revocation.
    pub refuses_unlocked_quotes: bool,
    killed: BTreeSet<Point>,
    /// How often it has been recovered.
    pub generation: u32,
    /// The fees that it has been paid.
    pub fees: u128,
    /// The fee of the next keyset.
    pub fee_ppk: u64,
    pub receipts: schnorr::SecretKey,
    pub successors: Vec<tallow_cashu::Successor>,
    keysets: Vec<(Keyset, BTreeMap<u64, SigningKey>)>,
    spent: BTreeMap<(KeysetId, Point), Receipt>,
    pub signed: BTreeMap<Point, BlindedMessage>,
    pub sales: BTreeSet<Hex<32>>,
    /// Whether it keeps the id of a spend that asks for that, which banks up to 0.7.0 did not.
    pub keeps_spends: bool,
    spends: BTreeSet<Hex<32>>,
    /// Each mint quote that has been asked about, and so has been in a URL.
    pub quotes_in_urls: Vec<MintQuote>,
}

impl Bank {
    pub fn new(fee_ppk: u64) -> Self {
        let receipts = schnorr::SecretKey::new(&[1; 32]).expect("a scalar");
        let (spent, signed, sales) = Default::default();
        let (keysets, allows_locked_twins) = (Vec::new(), false);
        let mut bank = Self {
            now: START,
            furthest: 0,
            archived: 0,
            frozen: None,
            overlapping: None,
            given_up: None,
            allows_locked_twins,
            deposits: BTreeMap::new(),
            payouts: Vec::new(),
            is_paused: false,
            refuses_unlocked_quotes: false,
            killed: BTreeSet::new(),
            generation: 0,
            fees: 0,
            fee_ppk,
            receipts,
            successors: Vec::new(),
            keysets,
            spent,
            signed,
            sales,
            keeps_spends: true,
            spends: BTreeSet::new(),
            quotes_in_urls: Vec::new(),
        };
        bank.rotate();
        bank
    }

    pub fn key(&self) -> Point {
        Hex(self.receipts.public())
    }

    pub fn rotate(&mut self) {
        let (lap, place) = (self.keysets.len() as u8 / 15, self.keysets.len() as u8 % 15);
        let bytes = |bit: u8| std::array::from_fn(|at| (1 + bit + 16 * place) ^ if at == 31 { lap } else { 0 });
        let key = |bit: u8| SigningKey::new(&bytes(bit)).expect("a scalar");
        let secret: BTreeMap<_, _> = (0..15).map(|bit| (1 << bit, key(bit))).chain([(1 << 63, key(15))]).collect();
        let keys: BTreeMap<_, _> = secret.iter().map(|(amount, key)| (*amount, Hex(key.public()))).collect();
        let final_expiry = Some(self.now + LIFE);
        let id = keyset_id(keys.clone(), "sat", self.fee_ppk, final_expiry);
        let (unit, input_fee_ppk) = ("sat".into(), self.fee_ppk);
        let info = KeysetInfo {
            id,
            unit,
            active: true,
            input_fee_ppk,
            final_expiry,
            frozen: false,
            expired: false,
            revoked: false,
            issuing: false,
            generation: 0,
        };
        self.keysets.iter_mut().for_each(|(keyset, _)| keyset.info.active = false);
        self.keysets.push((Keyset { info, keys }, secret));
    }

    pub fn issue(&mut self, amount: u64) -> Token {
        let keyset = &self.keysets[self.keysets.len() - 1].0;
        self.token(&Output::split(keyset.info.id, amount, tallow_wallet::random))
    }

    /// A token of the newest keyset whose coins have these amounts and secrets, as anybody can buy.
    pub fn issue_with(&self, coins: &[(u64, &str)]) -> Token {
        let id = self.keysets[self.keysets.len() - 1].0.info.id;
        let output = |&(amount, secret): &(u64, &str)| Output::new(id, amount, secret.into(), tallow_wallet::random());
        self.token(&coins.iter().map(output).collect::<Vec<_>>())
    }

    /// Does what the treasury does with expired coins.
    pub fn redeem(&mut self, token: &Token) -> Token {
        let mut token = token.clone();
        token.resolve(&Vec::from_iter(self.keysets.iter().map(|(keyset, _)| keyset.info.id))).expect("its own coins");
        for coin in &token.coins {
            let (id, amount, y, signature) = (coin.id, coin.amount, serial(&coin.secret), Hex([0; 64]));
            let receipt =
                Receipt { id, amount, y, spent_by: Hex([0; 32]), witness: None, signature, successors: Vec::new() };
            assert!(self.spent.insert((id, y), receipt).is_none(), "a coin was redeemed twice");
        }
        self.issue(token.amount() as u64)
    }

    /// Forgets the newest keyset, as a recovery can.
    pub fn undo_rotation(&mut self) {
        self.keysets.pop();
        self.keysets.last_mut().expect("it has rotated").0.info.active = true;
    }

    fn token(&self, outputs: &[Output]) -> Token {
        let keyset = &self.keysets[self.keysets.len() - 1].0;
        let coins =
            outputs.iter().map(|output| output.unblind(keyset, &self.sign(&output.message)).expect("a sound proof"));
        Token { mint: "bank".into(), unit: "sat".into(), memo: None, coins: coins.collect() }
    }

    /// The value that the bank has signed for outputs with this secret and blinding factor, which their holder can restore.
    pub fn signed_for(&self, secret: &str, r: [u8; 32]) -> u64 {
        let b = Output::new(self.keysets[0].0.info.id, 1, secret.into(), r).message.b;
        self.signed.get(&b).map_or(0, |output| output.amount)
    }

    pub fn answer(&mut self, call: &Call) -> Outcome<Answer> {
        self.furthest = self.furthest.max(self.now);
        let named = match call {
            Call::Status(request) => request.keyset,
            Call::Restore(request) => request.outputs.first().map(|output| output.id),
            Call::Swap(request) => request.inputs.first().map(|input| input.id),
            _ => None,
        };
        if named.is_some_and(|id| self.keysets.iter().all(|(keyset, _)| keyset.info.id != id)) {
            return Outcome::Refused(Refusal::new(Code::KeysetUnknown, "no").into());
        }
        if named.is_some_and(|id| Some(self.index(id)) == self.given_up) {
            return Outcome::Unknown("no signer has its seed".into());
        }
        Outcome::Cleared(match call {
            Call::Keysets => {
                let listed = |(index, (Keyset { info, .. }, _)): (usize, &(Keyset, _))| KeysetInfo {
                    frozen: self.frozen == Some(index),
                    issuing: self.overlapping == Some(index),
                    generation: self.generation,
                    expired: info.final_expiry < Some(self.now),
                    ..info.clone()
                };
                Answer::Keysets(
                    self.keysets
                        .iter()
                        .enumerate()
                        .skip(self.archived)
                        .filter(|it| Some(it.0) != self.given_up)
                        .map(listed)
                        .collect(),
                )
            }
            Call::Time => Answer::Time(self.now),
            Call::Keys(info) => Answer::Keys(self.keysets[self.index(info.id)].0.clone()),
            Call::Swap(request) => return self.swap(request, None).map(Answer::Swap),
            Call::Swaps(swaps) => Answer::Swaps(swaps.iter().map(|swap| self.swap(swap, None)).collect()),
            Call::Sales(request) => {
                let state = |sale: &Sale| {
                    if self.sales.contains(&sale.name) {
                        SaleState::Used
                    } else if sale.has_expired(self.now) {
                        SaleState::TooOld
                    } else {
                        SaleState::Unused
                    }
                };
                Answer::Sales(request.sales.iter().map(state).collect())
            }
            Call::MintQuote(quote) => {
                self.quotes_in_urls.push(*quote);
                let outputs = self.deposits.get(&quote.request().to_string());
                let state = outputs
                    .map_or(QuoteState::Unpaid, |it| if it.is_some() { QuoteState::Issued } else { QuoteState::Paid });
                let cancelled = outputs == Some(&Some(Vec::new()));
                Answer::MintQuote(MintQuoteResponse { cancelled, ..MintQuoteResponse::new(*quote, "sat", state) })
            }
            Call::Mint(_) | Call::Melt(_) if self.is_paused => return Outcome::Unknown("paused".into()),
            Call::Mint(request) => return self.mint(request),
            Call::MeltQuote(quote) => {
                let state = if self.payouts.contains(quote) { QuoteState::Paid } else { QuoteState::Unpaid };
                let requests = [quote.refund_request(), old_refund(quote).request()];
                let rejected = requests.iter().any(|request| self.deposits.contains_key(&request.to_string()));
                Answer::MeltQuote(MeltQuoteResponse { rejected, ..MeltQuoteResponse::new(quote.clone(), "sat", state) })
            }
            Call::Refund(query) => {
                let refund = self.payouts.contains(&query.quote).then(|| old_refund(&query.quote));
                let state = if refund.is_some() { QuoteState::Paid } else { QuoteState::Unpaid };
                Answer::MeltQuote(MeltQuoteResponse {
                    refund,
                    ..MeltQuoteResponse::new(query.quote.clone(), "sat", state)
                })
            }
            Call::Melt(MeltRequest { quote, inputs, .. }) => {
                let swap = SwapRequest { inputs: inputs.clone(), outputs: Vec::new(), sale: None };
                return self
                    .swap(&swap, Some(quote))
                    .map(|_| Answer::MeltQuote(MeltQuoteResponse::new(quote.clone(), "sat", QuoteState::Paid)));
            }
            Call::Status(request) => {
                let spent = |receipt: &Receipt| Spent {
                    witness: receipt.witness.clone().filter(|_| self.index(receipt.id) >= self.archived),
                    receipt: (request.receipts && self.index(receipt.id) >= self.archived)
                        .then(|| Box::new(receipt.clone())),
                    ..Spent::default()
                };
                let ids = self.keysets.iter().rev().map(|(keyset, _)| keyset.info.id);
                let ids = ids.filter(|id| request.keyset.is_none_or(|named| named == *id));
                let newest = |y: &Point| ids.clone().find_map(|id| self.spent.get(&(id, *y)));
                Answer::Status(request.ys.iter().map(|y| newest(y).map(spent)).collect())
            }
            Call::Restore(_) if named.is_some_and(|id| self.index(id) < self.archived) => {
                return Outcome::Unknown("too old to tell".into());
            }
            Call::Restore(request) => {
                let outputs: Vec<_> = request
                    .outputs
                    .iter()
                    .filter_map(|output| self.signed.get(&output.b).copied().filter(|it| it.id == output.id))
                    .collect();
                Answer::Restore(RestoreResponse {
                    signatures: outputs.iter().map(|output| self.sign(output)).collect(),
                    outputs,
                })
            }
        })
    }

    /// Has the bank refuse a locked secret, as it does once a twin is spent.
    pub fn kill(&mut self, secret: &str) {
        self.killed.insert(serial(secret));
    }

    /// Does what the core system does when a transfer cites the quote's request.
    pub fn pay_in(&mut self, quote: MintQuote) {
        self.deposits.entry(quote.request().to_string()).or_default();
    }

    /// Forgets the last melt, as a recovery may.
    pub fn lose_melt(&mut self, inputs: &[tallow_cashu::token::Coin]) {
        self.payouts.pop();
        inputs.iter().for_each(|coin| _ = self.spent.remove(&(coin.id, serial(&coin.secret))));
    }

    pub fn reject(&mut self, number: usize) {
        self.deposits.entry(self.payouts[number].refund_request().to_string()).or_default();
    }

    fn mint(&mut self, request @ MintRequest { quote, outputs, signature }: &MintRequest) -> Outcome<Answer> {
        assert!(!matches!(quote.version, QuoteVersion::PasswordRefund { .. }) || quote.has_owners_password());
        let refused = |code| Outcome::Refused(Refusal::new(code, "no").into());
        let is_signed_by =
            |key: Point| signature.is_some_and(|it| schnorr::verify(&key.0, &request.digests()[1].0, &it.0));
        if !quote.pubkey.is_none_or(is_signed_by) {
            return refused(Code::SignatureInvalid);
        }
        let is_inactive = |output: &BlindedMessage| !self.keysets[self.index(output.id)].0.info.active;
        match self.deposits.get(&quote.request().to_string()) {
            Some(None) if quote.pubkey.is_some() && outputs.iter().any(is_inactive) => {
                return refused(Code::KeysetInactive);
            }
            Some(None) if quote.pubkey.is_none() && self.refuses_unlocked_quotes => {
                return refused(Code::PubkeyInvalid);
            }
            None => return Outcome::Unknown("unpaid".into()),
            Some(Some(minted)) if minted != outputs => return refused(Code::QuoteIssued),
            Some(None) if outputs.iter().any(|it| self.signed.contains_key(&it.b)) => {
                return refused(Code::AlreadySigned);
            }
            Some(_) => assert_eq!(outputs.iter().map(|output| output.amount).sum::<u64>(), quote.amount),
        }
        self.deposits.insert(quote.request().to_string(), Some(outputs.clone()));
        self.signed.extend(outputs.iter().map(|output| (output.b, *output)));
        Outcome::Cleared(Answer::Swap(SwapResponse { signatures: outputs.iter().map(|it| self.sign(it)).collect() }))
    }

    fn swap(
        &mut self,
        request @ SwapRequest { inputs, outputs, sale }: &SwapRequest,
        melt: Option<&MeltQuote>,
    ) -> Outcome<SwapResponse> {
        let ys: Vec<_> = inputs.iter().map(|input| serial(&input.secret)).collect();
        let spend = SpendId::new(
            &side_digest(inputs.iter().zip(&ys).map(|(input, y)| (input.id, input.amount, *y))),
            &melt.map_or_else(|| side_digest(outputs.iter().map(|it| (it.id, it.amount, it.b))), MeltQuote::digest),
        );
        let is_lasting = self.keeps_spends && sale.iter().flat_map(SaleNames::iter).any(|sale| sale.is_of_spend());
        let is_archived = inputs.iter().any(|input| self.index(input.id) < self.archived);
        if is_archived && !(is_lasting && self.spends.contains(&spend.0)) {
            return Outcome::Unknown("too old to tell, since the bank has archived the keyset".into());
        }
        if self.spent.get(&(inputs[0].id, ys[0])).is_none_or(|receipt| receipt.spent_by != spend.spent_by(&ys[0])) {
            if let Some(code) = self.objection(request, &ys, melt.map_or(0, |quote| quote.amount)) {
                return Outcome::Refused(Refusal::new(code, "no").into());
            }
            if request.sale.as_ref().is_some_and(|sale| sale.first.has_expired(self.furthest)) {
                return Outcome::Unknown("time has gone back".into());
            }
            if inputs.iter().any(|input| Some(self.index(input.id)) == self.frozen) {
                return Outcome::Unknown("frozen".into());
            }
            match lock::check(&lock::Spend { inputs, outputs, quote: None }, self.now) {
                lock::Verdict::Unlocked => {}
                lock::Verdict::NotYet { .. } => return Outcome::Unknown("not yet".into()),
                lock::Verdict::Refused(error) => return Outcome::Refused(Refusal::from(error).into()),
            }
            for (index, (input, y)) in inputs.iter().zip(ys).enumerate() {
                let witness = lock::witness_to_record(inputs, index).map(String::from);
                let spent_by = spend.spent_by(&y);
                let mut receipt = Receipt {
                    id: input.id,
                    amount: input.amount,
                    y,
                    spent_by,
                    witness,
                    signature: Hex([0; 64]),
                    successors: self.successors.clone(),
                };
                receipt.signature = Hex(self.receipts.sign(&receipt.digest().0));
                self.spent.insert((input.id, y), receipt);
            }
            let names = sale.iter().flat_map(SaleNames::iter).filter(|sale| !(is_lasting && sale.is_of_spend()));
            self.sales.extend(names.map(|sale| sale.name));
            self.spends.extend(is_lasting.then_some(spend.0));
            self.payouts.extend(melt.cloned());
            self.fees += fee(inputs.iter().map(|it| self.keysets[self.index(it.id)].0.info.input_fee_ppk));
            self.signed.extend(outputs.iter().map(|output| (output.b, *output)));
        }
        Outcome::Cleared(SwapResponse { signatures: outputs.iter().map(|output| self.sign(output)).collect() })
    }

    fn objection(
        &self,
        SwapRequest { inputs, outputs, sale }: &SwapRequest,
        ys: &[Point],
        melted: u64,
    ) -> Option<Code> {
        let info = |id| &self.keysets[self.index(id)].0.info;
        let signs = |id| info(id).active || self.overlapping == Some(self.index(id));
        let is_forged = |input: &tallow_cashu::Proof| {
            let Backing::Coin(c) = input.backing else { return true };
            let y = Backend::library().hash_to_curve(&[input.secret.as_bytes()])[0];
            !Backend::library().verify(&[Coin { key: &self.keysets[self.index(input.id)].1[&input.amount], y, c: c.0 }])
                [0]
        };
        let owed = outputs.iter().map(|output| output.amount).sum::<u64>()
            + fee(inputs.iter().map(|it| self.keysets[self.index(it.id)].0.info.input_fee_ppk)) as u64
            + melted;
        let is_twin = |(input, y): (&tallow_cashu::Proof, &Point)| {
            lock::is_condition(&input.secret) && self.spent.keys().any(|(_, spent)| spent == y)
        };
        let objections = [
            (inputs.iter().zip(ys).any(|(input, y)| self.spent.contains_key(&(input.id, *y))), Code::AlreadySpent),
            (!self.allows_locked_twins && inputs.iter().zip(ys).any(is_twin), Code::ProofInvalid),
            (ys.iter().any(|y| self.killed.contains(y)), Code::ProofInvalid),
            (outputs.iter().any(|output| self.signed.contains_key(&output.b)), Code::AlreadySigned),
            (sale.iter().flat_map(SaleNames::iter).any(|sale| self.sales.contains(&sale.name)), Code::SaleCollected),
            (sale.as_ref().is_some_and(|sale| sale.first.has_expired(self.now)), Code::SaleExpired),
            (inputs.iter().any(|input| info(input.id).final_expiry < Some(self.now)), Code::KeysetExpired),
            (outputs.iter().any(|output| !signs(output.id)), Code::KeysetInactive),
            (
                inputs.iter().any(|input| {
                    input.witness.as_ref().is_some_and(|text| text.len() > tallow_cashu::limits::WITNESS_BYTES_MAX)
                }),
                Code::Malformed,
            ),
            (inputs.iter().any(is_forged), Code::ProofInvalid),
            (inputs.iter().map(|input| input.amount).sum::<u64>() != owed, Code::Unbalanced),
        ];
        objections.into_iter().find_map(|(holds, code)| holds.then_some(code))
    }

    fn index(&self, id: KeysetId) -> usize {
        self.keysets.iter().position(|(keyset, _)| keyset.info.id == id).expect("a keyset of this bank")
    }

    fn sign(&self, &BlindedMessage { id, amount, b }: &BlindedMessage) -> BlindSignature {
        let (key, b) = (&self.keysets[self.index(id)].1[&amount], tallow_curve::Point::parse(&b.0).expect("a point"));
        let signed = Backend::library().sign(&[Blinded { key, b }]).expect("no fault")[0];
        BlindSignature { id, amount, c: Hex(signed.c), dleq: Dleq { e: Hex(signed.e), s: Hex(signed.s) } }
    }
}

/// The refund of a quote that release 0.5.0 made.
pub fn old_refund(melted: &MeltQuote) -> MintQuote {
    MintQuote { version: QuoteVersion::Refund, amount: melted.amount, nonce: melted.nonce, pubkey: None }
}
