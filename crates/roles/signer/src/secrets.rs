//! The bank's secrets, and everything derived from them.
//!
//! Stored records and issued coins depend on each derivation here, so none may ever change.

use tallow_cashu::treasury::{MeltQuote, MintQuote};
use tallow_cashu::{Denomination, Digest, Hex, Point, SaleId, SpendId};
use tallow_curve::{SigningKey, schnorr};
use tallow_protocol::{EpochNumber, Fingerprint, Key, Kind, Table};
use zeroize::Zeroizing;

type Secret = Zeroizing<[u8; 32]>;

/// What only signers know.
pub struct Secrets {
    bank: Fingerprint,
    serial_hasher: Secret,
    output_hasher: Secret,
    book_hasher: Secret,
    payment_hasher: Secret,
    sale_hasher: Secret,
    nonces: Secret,
    /// The keys for the passwords of refunds, each with the first bytes of the fingerprint of its seed.
    refund_keys: Vec<([u8; 4], Secret)>,
    refund_nonces: Secret,
    /// The bank's first key for receipts, and then the one that each seed gives, with their public halves.
    receipt_keys: Vec<(Point, schnorr::SecretKey)>,
    seeds: Vec<(Fingerprint, Secret)>,
}

/// Identifies a seed in the log.
pub fn seed_fingerprint(seed: &[u8; 32]) -> Fingerprint {
    Hex(truncate(&derive("tallow v1 seed fingerprint", seed)))
}

impl Secrets {
    /// Takes the secret under which serials and outputs are hashed, the secret behind receipts, and every seed that
    /// an epoch has ever used. Each is 32 random bytes.
    pub fn new(index: [u8; 32], receipt: [u8; 32], seeds: Vec<[u8; 32]>) -> Self {
        let (index, receipt, seeds) = (Zeroizing::new(index), Zeroizing::new(receipt), Zeroizing::new(seeds));
        let first = first_scalar(&derive("tallow v1 receipt key", &receipt), &[], schnorr::SecretKey::new);
        let later =
            seeds.iter().map(|seed| first_scalar(&derive("tallow v5 receipt key", seed), &[], schnorr::SecretKey::new));
        let name = |seed| *seed_fingerprint(seed).0.first_chunk().expect("a fingerprint is long enough");
        Self {
            bank: Hex(truncate(&derive("tallow v1 bank fingerprint", &index))),
            serial_hasher: derive("tallow v1 serial keys", &index),
            output_hasher: derive("tallow v1 output keys", &index),
            book_hasher: derive("tallow v1 book keys", &index),
            payment_hasher: derive("tallow v2 payment keys", &index),
            sale_hasher: derive("tallow v4 sale keys", &index),
            // Nothing stored depends on this one. It covers every seed, so that a thief of older keys cannot guess new quotes.
            nonces: seeds.iter().fold(derive("tallow v1 quote nonces", &index), |key, seed| {
                Zeroizing::new(blake3::keyed_hash(&key, seed).into())
            }),
            refund_keys: seeds.iter().map(|seed| (name(seed), derive("tallow v5 refund passwords", seed))).collect(),
            refund_nonces: derive("tallow v5 refund nonces", &index),
            receipt_keys: [first].into_iter().chain(later).map(|key| (Hex(key.public()), key)).collect(),
            seeds: seeds.iter().map(|seed| (seed_fingerprint(seed), derive("tallow v1 coin keys", seed))).collect(),
        }
    }

    /// The bank's id.
    pub fn bank(&self) -> Fingerprint {
        self.bank
    }

    /// The bank's first key for receipts.
    pub fn receipt_key(&self) -> Point {
        self.receipt_keys[0].0
    }

    /// The key for receipts once every seed before this one is revoked.
    pub fn receipt_key_of(&self, seed: Fingerprint) -> Option<Point> {
        self.seeds.iter().position(|(fingerprint, _)| *fingerprint == seed).map(|index| self.receipt_keys[index + 1].0)
    }

    pub(crate) fn receipt_secret(&self, public: &Point) -> Option<&schnorr::SecretKey> {
        self.receipt_keys.iter().find(|(key, _)| key == public).map(|(_, secret)| secret)
    }

    /// The keys for receipts that are older than this one, and the rest.
    ///
    /// An imported seed comes last in `keys.json` whatever its age, so the seeds that the view has take its order.
    pub(crate) fn receipt_keys_around(&self, present: &Point, view: &tallow_protocol::View) -> [Vec<Point>; 2] {
        let mut logged = Vec::new();
        for key in
            view.epochs.chunk_by(|one, next| one.seed == next.seed).filter_map(|run| self.receipt_key_of(run[0].seed))
        {
            logged.retain(|earlier| *earlier != key);
            logged.push(key);
        }
        let mut older = Vec::from_iter(self.receipt_keys.iter().map(|(key, _)| *key));
        older.iter_mut().filter(|key| logged.contains(key)).zip(&logged).for_each(|(place, key)| *place = *key);
        let rest = older.split_off(older.iter().position(|key| key == present).unwrap_or(older.len()));
        [older, rest]
    }

    /// The keys for receipts that no revocation can have replaced. That takes a later seed, which every signer gets first.
    pub(crate) fn unrevoked_receipt_keys(&self) -> Vec<Point> {
        let count = if self.seeds.len() > 1 { 1 } else { self.receipt_keys.len() };
        self.receipt_keys.iter().rev().take(count).map(|(key, _)| *key).collect()
    }

    /// The key under which a recoup vouches for its coins of one epoch.
    pub(crate) fn voucher_key(&self, recoup: &SpendId, epoch: EpochNumber) -> Key {
        let label = [&recoup.0.0[..], b"voucher", &epoch.to_le_bytes()].concat();
        Key(truncate(blake3::keyed_hash(&self.book_hasher, &label).as_bytes()))
    }

    pub(crate) fn seed_fingerprints(&self) -> Vec<Fingerprint> {
        self.seeds.iter().map(|(fingerprint, _)| *fingerprint).collect()
    }

    /// The key under which a serial or an output is recorded. A point on the curve has only one encoding.
    pub(crate) fn record_key(&self, table: Table, point: &tallow_curve::Point) -> Key {
        self.key_of_encoding(table, &Hex(point.to_bytes()))
    }

    /// The same from a point's only encoding. Bytes that encode no point get a key that no record has.
    pub(crate) fn key_of_encoding(&self, table: Table, point: &tallow_cashu::Point) -> Key {
        let hasher = match table {
            Table::Serials => &self.serial_hasher,
            Table::Outputs => &self.output_hasher,
        };
        Key(truncate(blake3::keyed_hash(hasher, &point.0).as_bytes()))
    }

    /// The key of one power of two of a deposit or a payout.
    pub(crate) fn book_key(&self, subject: &Digest, kind: Kind, denomination: Denomination) -> Key {
        let kind = match kind {
            Kind::Coin => 0,
            Kind::Note => 1,
            Kind::Output => 2,
        };
        let label = [&subject.0[..], &[kind, denomination.exponent()]].concat();
        Key(truncate(blake3::keyed_hash(&self.book_hasher, &label).as_bytes()))
    }

    /// The key under which the core system's id for a payment is recorded.
    pub(crate) fn payment_key(&self, payment: &str) -> Key {
        Key(truncate(blake3::keyed_hash(&self.payment_hasher, payment.as_bytes()).as_bytes()))
    }

    /// The key under which a sale is recorded.
    pub(crate) fn sale_key(&self, sale: &SaleId) -> Key {
        Key(truncate(blake3::keyed_hash(&self.sale_hasher, &sale.0).as_bytes()))
    }

    /// The key under which a spend is recorded for ever. No name leads to it, so only that spend can write it.
    pub(crate) fn spend_key(&self, spend: &SpendId) -> Key {
        let label = [&spend.0.0[..], b"spend"].concat();
        Key(truncate(blake3::keyed_hash(&self.sale_hasher, &label).as_bytes()))
    }

    /// The key under which a deposit request, given by its digest, is listed.
    pub(crate) fn request_key(&self, subject: &Digest) -> Key {
        Key(truncate(blake3::keyed_hash(&self.book_hasher, &subject.0).as_bytes()))
    }

    /// The key under which a melt records its change record beside one input. It is in that input's slot.
    pub(crate) fn change_record_key(&self, melt: &SpendId, input: &Key) -> Key {
        let label = [&melt.0.0[..], b"allotment", &input.0].concat();
        let mut key = Key(truncate(blake3::keyed_hash(&self.book_hasher, &label).as_bytes()));
        key.0[..2].copy_from_slice(&input.slot().to_be_bytes());
        key
    }

    /// The key under which a melt recorded its only change record, until format version 7.
    pub(crate) fn change_key(&self, melt: &SpendId) -> Key {
        Key(truncate(blake3::keyed_hash(&self.book_hasher, &[&melt.0.0[..], b"change"].concat()).as_bytes()))
    }

    /// The key under which a melt records that the payout of the quote with this digest is on file.
    pub(crate) fn index_entry_key(&self, quote: &Digest) -> Key {
        Key(truncate(blake3::keyed_hash(&self.book_hasher, &[&quote.0[..], b"tab"].concat()).as_bytes()))
    }

    /// Turns a value that is unique into one that also cannot be guessed.
    pub(crate) fn nonce(&self, unique: [u64; 2]) -> Hex<16> {
        Hex(truncate(blake3::keyed_hash(&self.nonces, unique.map(u64::to_le_bytes).as_flattened()).as_bytes()))
    }

    /// The password that a refund's quote must have, unless we lack the seed. It covers the quote's key, so that nobody
    /// can take that off.
    pub(crate) fn refund_password(&self, seed: [u8; 4], refund: &MintQuote, coins: [u8; 8]) -> Option<Hex<16>> {
        let (_, key) = self.refund_keys.iter().find(|(name, _)| *name == seed)?;
        let label = [&refund.request().digest().0[..], &coins, refund.pubkey.as_ref().map_or(&[], |it| &it.0)].concat();
        [coins, truncate(blake3::keyed_hash(key, &label).as_bytes())].as_flattened().try_into().ok().map(Hex)
    }

    /// The key under which a melt records the first half of its refund's password.
    pub(crate) fn stub_key(&self, refund: &Digest, coins: [u8; 8]) -> Key {
        Key(truncate(blake3::keyed_hash(&self.book_hasher, &[&refund.0[..], b"stub", &coins].concat()).as_bytes()))
    }

    /// The nonce of the refund of a melt whose quote names no source of a password.
    pub(crate) fn refund_nonce(&self, melted: &MeltQuote) -> Hex<16> {
        Hex(truncate(blake3::keyed_hash(&self.refund_nonces, &melted.digest().0).as_bytes()))
    }

    /// One denomination's key, unless we lack the seed. No key tells anything about another.
    pub fn signing_key(&self, seed: Fingerprint, epoch: EpochNumber, of: Denomination) -> Option<SigningKey> {
        let (_, root) = self.seeds.iter().find(|(fingerprint, _)| *fingerprint == seed)?;
        let label = [&self.bank.0[..], &epoch.to_be_bytes(), &[of.exponent()]].concat();
        Some(first_scalar(root, &label, SigningKey::new))
    }
}

impl std::fmt::Debug for Secrets {
    fn fmt(&self, f: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        f.debug_struct("Secrets").field("bank", &self.bank).finish_non_exhaustive()
    }
}

fn derive(purpose: &str, secret: &[u8; 32]) -> Secret {
    Zeroizing::new(blake3::derive_key(purpose, secret))
}

fn truncate<const N: usize>(hash: &[u8; 32]) -> [u8; N] {
    std::array::from_fn(|index| hash[index])
}

/// Draws from the stream that `root` and `label` determine until `accept` takes a value as a scalar.
fn first_scalar<K>(root: &[u8; 32], label: &[u8], accept: impl Fn(&[u8; 32]) -> Option<K>) -> K {
    let mut hasher = Zeroizing::new(blake3::Hasher::new_keyed(root));
    let mut stream = Zeroizing::new(hasher.update(label).finalize_xof());
    let mut bytes = Secret::default();
    loop {
        stream.fill(&mut *bytes);
        if let Some(key) = accept(&bytes) {
            return key;
        }
    }
}
