//! A thief who has every signing key, and forges only what the bank can tell from real coins.

use super::Crowd;
use super::history::{Form, Input, Spend, Standing};
use super::moves::new_secret;
use crate::{Dice, World};
use tallow_cashu::{Backing, Denomination, Hex, KeysetId, Proof, lock};
use tallow_curve::{Backend, Blinded, SigningKey};
use tallow_protocol::Epoch;
use tallow_wallet::serial;

impl Crowd {
    /// The epoch that the log has for a keyset, and its key for this amount.
    fn steal_key(&self, id: &KeysetId, amount: u64, world: &World) -> Option<(Epoch, SigningKey)> {
        let (keyset, secrets) = (self.keysets.get(id), world.setup.secrets(world.seeds));
        let epochs = world.log().view().epochs.iter().filter(|it| Some(it.expires_at) == keyset.info.final_expiry);
        let with_key = |it: &Epoch| Some((*it, secrets.signing_key(it.seed, it.number, Denomination::of(amount)?)?));
        epochs.filter_map(with_key).find(|(_, key)| key.public() == keyset.keys[&amount].0)
    }

    /// Whether the log has revoked a keyset.
    pub(super) fn is_revoked(&self, id: &KeysetId, world: &World) -> bool {
        !world.log().view().later_receipt_keys.is_empty() && self.steal_key(id, 1, world).is_some_and(|it| it.0.revoked)
    }

    pub(super) fn forge(&mut self, world: &mut World, keyset: KeysetId) -> Option<()> {
        let (spend, place, _) = *world.random.choice(&self.purse)?;
        let real = Some(&self.spends[spend].outputs[place]).filter(|it| !lock::is_condition(&it.secret))?;
        let (id, amount) = (real.message.id, real.message.amount);
        // A disaster may undo the revocation, or let the same output be paid for again at another amount.
        let is_lasting = world.setup.disaster.is_none();
        let (amount, secret, r, trick) = match world.random.u8(..3) {
            0 if is_lasting && self.is_revoked(&id, world) => {
                (amount, new_secret(world), None, "its stolen key is revoked")
            }
            1 if is_lasting => (2 * amount, real.secret.clone(), Some(real.r), "its output was paid for at half that"),
            _ => (amount, new_secret(world), Some(world.random.pick(&[real.r, [0; 32]])), "no output became its coin"),
        };
        let (backend, (_, key)) = (Backend::library(), self.steal_key(&id, amount, world)?);
        let c =
            Hex(backend.sign(&[Blinded { key: &key, b: backend.hash_to_curve(&[secret.as_bytes()])[0] }]).ok()?[0].c);
        let backing = r.map_or(Backing::Coin(c), |r| Backing::Recoup { c, r: Hex(r) });
        let inputs = vec![Input { y: serial(&secret), proof: Proof { id, amount, secret, backing, witness: None } }];
        let outputs = self.change(&inputs, keyset, world)?;
        world.coverage.hit(&format!("thief: {trick}"));
        self.submit(world, Spend::new(Form::Swap, inputs, outputs, Standing::Fraud(trick)));
        Some(())
    }
}
