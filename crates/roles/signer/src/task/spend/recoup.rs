//! The part of a spend that traces coins to the outputs that they came from.
//!
//! A signature shows nothing once its key is stolen. But the record of an output shows that it was paid for, and a blinding
//! factor leads to an output from one secret alone. A factor is checked whether or not its keyset is revoked, so that the
//! claim does not depend on the signer's view.

use crate::keyring::KeyName;
use crate::task::Known;
use crate::task::spend::deal::Deal;
use crate::work::{Decoded, Raw};
use std::collections::BTreeSet;
use std::sync::Arc;
use tallow_cashu::{Backing, SpendId};
use tallow_protocol::message::operation::Operation;
use tallow_protocol::message::read::{Answer, Lookup, Scope};
use tallow_protocol::{EpochNumber, EpochTable, Table, Write, voucher};

pub(in crate::task) struct Recoup {
    /// The inputs that have a factor, by index.
    coins: Vec<(usize, KeyName)>,
    /// The output that each claims to have come from, once decoded.
    origins: Vec<Decoded>,
}

/// The epochs of the coins that have no factor. `names` begins with the inputs'.
pub(in crate::task) fn untraced(deal: Deal, names: &[KeyName]) -> impl Iterator<Item = EpochNumber> {
    let coins = deal.inputs().iter().zip(names).filter(|(input, _)| matches!(input.backing, Backing::Coin(_)));
    coins.map(|(_, name)| name.epoch)
}

impl Recoup {
    /// `None` if no input has a factor.
    #[inline]
    pub fn of(deal: Deal, names: &[KeyName]) -> Option<Box<Self>> {
        let indexes = || (0..deal.inputs().len()).filter(move |index| deal.inputs()[*index].backing.factor().is_some());
        indexes().next()?;
        Some(Box::new(Self { coins: indexes().map(|index| (index, names[index])).collect(), origins: Vec::new() }))
    }

    /// What to decode, after all else.
    pub fn to_decode(&self, operation: &Arc<Operation>) -> impl Iterator<Item = Raw> {
        self.coins.iter().map(|(index, _)| Raw::Origin(Arc::clone(operation), *index))
    }

    /// Takes its own from the end of the points, and returns how many others there are.
    pub fn take_decoded(&mut self, points: &[Decoded]) -> usize {
        let others = points.len() - self.coins.len();
        self.origins = points[others..].into();
        others
    }

    /// One for each epoch all of whose coins have a factor.
    pub fn vouchers(&self, deal: Deal, names: &[KeyName], spend: &SpendId, known: &Known) -> Vec<Write> {
        let (traced, untraced) =
            (BTreeSet::from_iter(self.coins.iter().map(|it| it.1.epoch)), untraced(deal, names).collect());
        // A loss may have left the voucher and no coin. The leader needs one in the new claim too, so keys differ by generation.
        let (generation, mut salted) = (known.view.generation, *spend);
        let salt = [generation.number, generation.nonce].map(u32::to_le_bytes);
        salted.0.0.iter_mut().zip(salt.as_flattened()).for_each(|(byte, salt)| *byte ^= salt);
        traced.difference(&untraced).map(|&epoch| voucher(epoch, known.secrets.voucher_key(&salted, epoch))).collect()
    }

    pub fn lookups(&self) -> impl ExactSizeIterator<Item = Lookup> {
        self.origins.iter().zip(&self.coins).map(|(origin, (_, name))| Lookup {
            key: origin.key,
            scope: Scope::EpochTable(EpochTable { epoch: name.epoch, table: Table::Outputs }),
        })
    }

    /// Whether the answers to those show that each coin was paid for, in its keyset and at its amount.
    pub fn is_proven(&self, answers: &[Answer]) -> bool {
        self.coins.iter().zip(&self.origins).zip(answers).all(|(((_, name), origin), answer)| {
            origin.is_genuine && matches!(answer, Answer::Found(output) if output.denomination == name.denomination)
        })
    }
}
