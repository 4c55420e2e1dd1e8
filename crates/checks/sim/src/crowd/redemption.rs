//! Holders who bring expired coins to the treasury, which signs whatever they bring.

use super::Crowd;
use super::history::{Form, Input, Output, Question, Spend, Standing};
use super::moves::{new_secret, witness};
use crate::{Dice, World};
use tallow_cashu::treasury::Redemption;
use tallow_cashu::{Backing, Denomination, Hex, KeysetId, lock};
use tallow_curve::schnorr::SecretKey;
use tallow_protocol::EpochState;
use tallow_wallet::serial;

impl Crowd {
    /// Redeems some coins, often in several ways at once. Some are spent already, and some are just about to expire.
    pub(super) fn redeem(&mut self, world: &mut World) -> Option<()> {
        let count = world.random.pick(&[1, 1, 2, 4]);
        let inputs: Vec<_> = (0..count).filter_map(|_| self.old_coin(world)).collect();
        if world.random.percent(25) {
            let outputs = self.change(&inputs, self.keysets.active?, world)?;
            self.pay(world, Form::Swap, inputs.clone(), outputs);
        }
        (0..world.random.pick(&[1, 1, 2, 3])).try_for_each(|_| self.redeem_coins(world, inputs.clone()))
    }

    pub(super) fn redeem_coins(&mut self, world: &mut World, mut inputs: Vec<Input>) -> Option<()> {
        for input in &mut inputs {
            input.proof.backing = Backing::Coin(*input.proof.backing.coin()?);
            input.proof.witness = lock::is_condition(&input.proof.secret).then(|| witness(input, &self.payee));
        }
        let (mut key, stranger) = (world.treasury_key(), SecretKey::new(&world.random.bytes())?);
        let first = inputs.first_mut()?;
        let standing = match world.random.u8(..24) {
            0..6 if first.proof.witness.is_some() => {
                first.proof.witness = Some(witness(first, &stranger));
                Standing::Fraud("a stranger signed its witness")
            }
            0 => {
                first.proof.secret = new_secret(world);
                first.y = serial(&first.proof.secret);
                Standing::Fraud("it redeems a forged coin")
            }
            1 => {
                first.proof.amount *= 2;
                Standing::Fraud("it overstates a coin")
            }
            2 => {
                key = stranger;
                Standing::Fraud("a stranger signed the redemption")
            }
            _ => Standing::Note(Hex(key.public())),
        };
        let keyset = self.choose_keyset(world)?;
        let amounts = Denomination::split(inputs.iter().map(|input| input.proof.amount).sum());
        let outputs = amounts.map(|it| Output::new(keyset, it.amount(), new_secret(world), world.random.bytes()));
        let mut spend = Spend::new(Form::Redemption, inputs, outputs.collect(), standing);
        spend.signature =
            Some(Hex(key.sign(&Redemption::digest(&world.genesis.charter.receipt_key, &spend.id, false).0)));
        self.submit(world, spend);
        Some(())
    }

    /// Whether it asks for a redemption, and the log has the keysets of all its coins as expired.
    pub(super) fn is_due(&self, question: &Question, world: &World) -> bool {
        let Question::Spend { spend, .. } = question else { return false };
        let (spend, epochs) = (&self.spends[*spend], &world.log().view().epochs);
        let has_expired = |input: &Input| {
            let expiry = self.keysets.find(&input.proof.id).and_then(|it| it.info.final_expiry);
            let mut own = epochs.iter().filter(|epoch| Some(epoch.expires_at) == expiry).peekable();
            own.peek().is_some() && own.all(|epoch| epoch.state >= EpochState::Expired)
        };
        spend.form == Form::Redemption && spend.inputs.iter().all(has_expired)
    }

    /// A coin that has expired or does so within a second. It is unused, or an input of an earlier spend.
    fn old_coin(&mut self, world: &mut World) -> Option<Input> {
        let soon = world.log().view().time + 1;
        let is_old =
            |id: &KeysetId| self.keysets.find(id).and_then(|it| it.info.final_expiry).is_some_and(|it| it <= soon);
        let unused = Vec::from_iter((0..self.purse.len()).filter(|index| is_old(&self.purse[*index].2.id)));
        if !unused.is_empty() && world.random.percent(70) {
            return self.unblind(world.random.pick(&unused), world);
        }
        let honest = self.spends.iter().filter(|spend| !matches!(spend.standing, Standing::Fraud(_)));
        let used = honest
            .flat_map(|spend| &spend.inputs)
            .filter(|it| it.proof.backing.coin().is_some() && is_old(&it.proof.id));
        // Locked coins are few, and have the most rules.
        let (locked, plain): (Vec<_>, Vec<_>) = used.partition(|input| lock::is_condition(&input.proof.secret));
        let choices = if !locked.is_empty() && world.random.percent(30) { locked } else { plain };
        world.random.choice(choices).cloned()
    }
}
