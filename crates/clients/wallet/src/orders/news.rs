//! The bank's time and keysets, as any shop of a wallet has last heard them. The others take them from here, so that
//! keeping a thousand shops informed costs the bank no more than keeping one.

use super::{Shop, Subject};
use crate::Answer;
use tallow_cashu::Point;

/// The confirmed answer about the time, and that about the keysets.
#[derive(Default)]
pub struct News([Option<Item>; 2]);

struct Item {
    /// The key of the bank that gave it.
    bank: Point,
    answer: Answer,
    /// Counts up from 1.
    edition: u64,
}

impl News {
    /// Notes an answer that the shop has taken. Returns whether it differs from the last.
    pub fn note(&mut self, shop: &mut Shop, subject: Subject, answer: Answer) -> bool {
        let place = usize::from(subject == Subject::Keysets);
        let last = self.0[place].as_ref();
        let (edition, is_new) = (last.map_or(0, |it| it.edition), last.is_some_and(|it| it.answer != answer));
        shop.memory.facts.editions[place] = edition + u64::from(!answer.is_old());
        if answer.is_old() {
            return false;
        }
        self.0[place] = Some(Item { bank: shop.settings().receipt_key, answer, edition: edition + 1 });
        is_new
    }

    /// A shop that is asking for itself wants a later answer than these, and is told nothing.
    pub fn tell(&self, shop: &mut Shop) {
        for (place, item) in self.0.iter().enumerate() {
            if let Some(Item { bank, answer, edition }) = item
                && *edition > shop.memory.facts.editions[place]
                && *bank == shop.settings().receipt_key
                && shop.is_informed()
            {
                shop.memory.facts.editions[place] = *edition;
                _ = if place == 0 { shop.take_time(answer).map(drop) } else { shop.take_listing(answer.clone()) };
            }
        }
    }
}
