//! A shop's keys, and how a copy of the server learns that its key was replaced.
//!
//! A snapshot of the whole disk has the very bytes of a server that was only stopped, so the news must come from outside. It
//! has two ways. The server tells the bank of each replaced key, which takes a coin. And each key carries its own number under
//! a tag from the shop's seed, so the first call with a later key shows any copy that its own key is out of date.

use crate::link::hmac;
use crate::lock;
use crate::problem::{Code, Problem, Reply};
use crate::profile::Profile;
use crate::shop::{Seen, ShopHandle};
use hmac::{Hmac, Mac};
use sha2::Sha256;
use std::time::{Duration, UNIX_EPOCH};
use tallow_cashu::{Digest, Hex};
use tallow_wallet::{Ending, Error, Settings, Shop, Standing};

const PREFIX: &str = "tk_";
/// The row with the digests of the replaced keys that the bank has yet to be told of.
const UNTOLD: &str = "merchant untold keys";

/// Makes and recognises one shop's keys. A key is 8 bytes of its number and 24 of a tag.
#[derive(Clone)]
pub struct Keys(Hmac<Sha256>);

impl Keys {
    pub fn new(settings: &Settings) -> Self {
        Self(hmac(&settings.seed.0.0).chain_update("Tallow_ShopKey_v1").chain_update(settings.receipt_key.0))
    }

    /// A key and its number, which is above `last`. The number is the time, so that it is also above those of the keys that
    /// only a lost copy knew.
    pub fn next(&self, last: u64) -> (String, u64) {
        let now = UNIX_EPOCH.elapsed().map_or(0, |time| time.as_micros() as u64);
        let number = now.max(last + 1);
        let tag = self.0.clone().chain_update(number.to_be_bytes()).finalize().into_bytes();
        let bytes: [u8; 32] = [&number.to_be_bytes(), &tag[..24]].concat().try_into().expect("they make 32 bytes");
        (format!("{PREFIX}{}", Hex(bytes)), number)
    }

    /// The number of a key that this shop or a copy of it has made. Keys of releases up to 0.6.0 have none.
    fn number_of(&self, key: &str) -> Option<u64> {
        let bytes: Hex<32> = key.strip_prefix(PREFIX)?.parse().ok()?;
        let (number, tag) = bytes.0.split_first_chunk()?;
        self.0.clone().chain_update(number).verify_truncated_left(tag).ok().map(|()| u64::from_be_bytes(*number))
    }
}

/// Answers a call whose key is not the shop's present one. A later key ends the present one for good. It is not accepted in
/// its place, since it may have been replaced too.
pub async fn refuse(shop: Option<&ShopHandle>, key: &str) -> Problem {
    let later = shop.and_then(|shop| Some((shop, shop.keys.number_of(key)?)));
    let Some((shop, number)) = later.filter(|(shop, number)| *number >= lock(&shop.profile).key_number) else {
        return Code::Unauthorized.because("no shop of this name has this key");
    };
    let end = move |profile: &mut Profile| {
        if profile.key_number < number {
            (profile.key_digest, profile.key_number) = (Hex([0; 32]), number);
        }
    };
    end(&mut lock(&shop.profile));
    let save = move |shop: &mut Shop| {
        let mut profile = Profile::of(shop)?;
        let (old, is_news) = (profile.key_digest, profile.key_number < number);
        end(&mut profile);
        if is_news { profile.save(shop).and_then(|()| replace(shop, old)) } else { Ok(()) }
    };
    shop.write(save).await.err().unwrap_or_else(|| {
        Code::Restored.because(
            "the server runs from a copy that is older than this key, so its operator must run `tallow merchant \
             configure --new-key`",
        )
    })
}

/// Notes that the key with this digest is replaced, and starts to tell the bank.
pub fn replace(shop: &mut Shop, old: Digest) -> Result<(), Error> {
    // No key has the digest of one that was ended.
    if old != Hex([0; 32]) {
        let untold: Vec<Digest> = shop.remark(UNTOLD)?.unwrap_or_default();
        shop.set_remark(UNTOLD, &[untold, vec![old]].concat())?;
    }
    tell_bank(shop)
}

/// Tries again to tell the bank of each replaced key, since an earlier try may have found no coin.
pub fn tell_bank(shop: &mut Shop) -> Result<(), Error> {
    let Some(before) = shop.remark::<Vec<Digest>>(UNTOLD)? else { return Ok(()) };
    let mut untold = Vec::new();
    for digest in &before {
        match shop.standing(shop.replacement(digest))? {
            Some(Standing::Ended(Ending::Cleared { .. })) => continue,
            Some(Standing::Working) => {}
            _ if shop.balance().available > 0 => shop.note_replaced(digest)?,
            _ => {}
        }
        untold.push(*digest);
    }
    match untold.len() {
        0 => shop.remove_remark(UNTOLD),
        count if count < before.len() => shop.set_remark(UNTOLD, &untold),
        _ => Ok(()),
    }
}

/// Whether the bank knows of every replaced key. It waits so long while the bank is being told.
pub async fn does_bank_know(shop: &ShopHandle, wait: Duration) -> Reply<bool> {
    let look = |shop: &mut Shop| {
        let (mut knows, mut is_telling) = (true, false);
        for digest in shop.remark::<Vec<Digest>>(UNTOLD)?.unwrap_or_default() {
            let standing = shop.standing(shop.replacement(&digest))?;
            knows &= matches!(standing, Some(Standing::Ended(Ending::Cleared { .. })));
            is_telling |= matches!(standing, Some(Standing::Working));
        }
        Ok(Seen::new(!is_telling, knows))
    };
    shop.watch(None, wait, look).await
}

#[cfg(test)]
mod tests {
    use super::*;

    proptest::proptest! {
        #[test]
        fn only_a_key_of_this_shop_has_a_number(last in 0..u64::MAX, place in 3..67usize, junk: String) {
            let [own, other] = [1, 2].map(|seed| Keys(hmac(&[seed])));
            let (key, number) = own.next(last);
            assert!(number > last);
            let mut changed = key.clone();
            changed.replace_range(place..=place, if &key[place..=place] == "0" { "1" } else { "0" });
            assert_eq!([&key, &changed, &junk].map(|key| own.number_of(key)), [Some(number), None, None]);
            assert_eq!(other.number_of(&key), None);
        }
    }
}
