//! Payments whose coins are locked (NUT-11), as `tallow wallet` and stock wallets make them.

use secp256k1::{Keypair, schnorr};
use std::sync::LazyLock;
use std::time::SystemTime;
use tallow_cashu::lock::{Witness, bind_nonce, secret_digest};
use tallow_cashu::{Digest, Hex, KeysetId, Point, SaleId};
use tallow_wallet::random;

/// Stock wallets pay so many lasting keys. The busiest gets a tenth of the payments, and the ten busiest a third.
const PAYEES: usize = 1000;
const LOCK_SECONDS: u64 = 3600;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Lock {
    /// A key for each payment, a refund key, a nonce that names its coin, a sale and a mark.
    Invoice,
    /// A lasting key and a random nonce.
    Stock,
}

/// What a locked payment has beyond a plain one.
pub struct Locked {
    /// The secret and the witness of each coin.
    pub coins: Vec<[String; 2]>,
    pub sale: Option<SaleId>,
}

impl Lock {
    /// New secrets for coins of these amounts, and what spends them.
    pub fn draw(self, keyset: &KeysetId, amounts: impl Iterator<Item = u64>, chance: &mut fastrand::Rng) -> Locked {
        static LASTING: LazyLock<Vec<Keypair>> = LazyLock::new(|| (0..PAYEES).map(|_| new_key()).collect());
        let is_invoice = self == Self::Invoice;
        let (payee, tags) = if is_invoice {
            let locktime = SystemTime::UNIX_EPOCH.elapsed().unwrap_or_default().as_secs() + LOCK_SECONDS;
            (new_key(), format!(r#"["locktime","{locktime}"],["refund","{}"]"#, public(&new_key())))
        } else {
            (LASTING[(PAYEES as f64).powf(chance.f64()) as usize - 1], r#"["sigflag","SIG_INPUTS"]"#.into())
        };
        let sign = |digest: Digest| Hex(schnorr::sign_no_aux_rand(&digest.0, &payee).to_byte_array());
        let coin = |(place, amount)| {
            let nonce = Hex(if is_invoice { bind_nonce(random(), keyset, amount) } else { random() });
            let secret = format!(r#"["P2PK",{{"nonce":"{nonce}","data":"{}","tags":[{tags}]}}]"#, public(&payee));
            // The bank keeps a mark without reading it, so a signature of any digest costs it the same.
            let preimage = (is_invoice && place == 0).then(|| Hex(random()));
            let signatures = [secret_digest(&secret)].into_iter().chain(preimage).map(sign).collect();
            [secret, Witness { preimage, signatures }.to_json()]
        };
        Locked { coins: amounts.enumerate().map(coin).collect(), sale: is_invoice.then(|| Hex(random())) }
    }
}

fn new_key() -> Keypair {
    Keypair::from_secret_bytes(random()).expect("all but one in 2^127 random numbers are keys")
}

fn public(key: &Keypair) -> Point {
    Hex(key.public_key().serialize())
}

#[cfg(test)]
mod tests {
    use super::*;
    use tallow_cashu::lock::{Condition, Path, is_bound};

    #[test]
    fn each_witness_opens_its_lock_and_an_invoice_is_spelled_as_the_wallet_spells_it() {
        for lock in [Lock::Invoice, Lock::Stock] {
            let locked = lock.draw(&KeysetId::V2(Hex([1; 33])), [1, 2].into_iter(), &mut fastrand::Rng::with_seed(1));
            for [secret, witness] in locked.coins {
                let condition = Condition::parse(&secret).unwrap().unwrap();
                let evidence = condition.evidence(&secret_digest(&secret), &Witness::parse(Some(&witness)).unwrap());
                assert_eq!((evidence.path(), is_bound(&secret)), (Some(Path::Payee), lock == Lock::Invoice));
                let past_nonce = secret.find("data").unwrap();
                assert!(
                    lock == Lock::Stock || condition.to_secret(&[0; 32]).unwrap()[past_nonce..] == secret[past_nonce..]
                );
            }
        }
    }
}
