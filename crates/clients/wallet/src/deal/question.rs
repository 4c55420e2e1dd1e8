//! A deal's question to the bank, and the checks that an answer must pass before the deal hears it.

use crate::evidence::is_signed;
use crate::{Answer, Call, Keyset, Output, Refused, SpentCoin, Swap, serial};
use serde::{Deserialize, Serialize};
use std::collections::BTreeMap;
use tallow_cashu::token::Coin;
use tallow_cashu::{Code, KeysetId, Point, Refusal, RestoreRequest, RestoreResponse, Spent, StatusRequest};

#[derive(Debug, Serialize, Deserialize)]
pub enum Question {
    Swap(Swap),
    /// About these coins, one keyset at a time. A query that names none may answer for a coin's twin: another coin with
    /// the same secret.
    Status {
        coins: Vec<Coin>,
        receipts: bool,
        /// The answers so far.
        #[serde(skip)]
        heard: BTreeMap<KeysetId, Vec<Option<Spent>>>,
    },
    Restore(Vec<Output>),
}

/// A final answer that has been checked.
pub enum Reply {
    /// A coin for each output.
    Swapped(Vec<Coin>),
    Refused {
        refusal: Refused,
        /// The fault lay with the outputs, so the same coins may yet buy others.
        try_other_outputs: bool,
    },
    Status {
        unspent: Vec<Coin>,
        /// Of the other coins, those for which the bank gave a receipt.
        receipts: Vec<SpentCoin>,
    },
    Restored {
        /// How many outputs the question had.
        asked: usize,
        /// The coins of those that were signed, each with its output's place in the question.
        found: Vec<(usize, Coin)>,
    },
}

impl Reply {
    /// A refusal that the wallet has worked out for itself, since the bank can no longer tell.
    pub fn refused(code: Code, detail: &str) -> Self {
        Self::Refused { refusal: Refusal::new(code, detail).into(), try_other_outputs: false }
    }

    pub fn already_paid() -> Self {
        Self::refused(Code::AlreadySigned, "another token has paid the invoice")
    }

    pub fn long_expired() -> Self {
        Self::refused(Code::KeysetExpired, "the coins expired long ago")
    }
}

impl Question {
    pub fn status(coins: Vec<Coin>, receipts: bool) -> Self {
        Self::Status { coins, receipts, heard: BTreeMap::new() }
    }

    /// The one keyset that its next call is about, unless it is a swap.
    pub fn subject(&self) -> Option<KeysetId> {
        match self {
            Self::Swap(_) => None,
            Self::Status { coins, heard, .. } => coins.iter().map(|coin| coin.id).find(|id| !heard.contains_key(id)),
            Self::Restore(_) => self.output_keyset(),
        }
    }

    /// Returns the answer to the whole question, once that of its last call has come.
    pub fn gather(&mut self, answer: Answer) -> Option<Answer> {
        let subject = self.subject();
        let (Self::Status { coins, heard, .. }, Answer::Status(states), Some(keyset)) = (self, &answer, subject) else {
            return Some(answer);
        };
        heard.insert(keyset, states.iter().rev().cloned().collect());
        coins.iter().all(|coin| heard.contains_key(&coin.id)).then(|| {
            let mut heard = std::mem::take(heard);
            Answer::Status(coins.iter().filter_map(|coin| heard.get_mut(&coin.id)?.pop()).collect())
        })
    }

    /// The bank no longer answers a swap of archived coins, so `archived` asks whether its outputs were signed instead.
    pub fn call(&self, archived: bool) -> Call {
        let restore =
            |outputs: &[Output]| Call::Restore(RestoreRequest { outputs: outputs.iter().map(|o| o.message).collect() });
        match self {
            Self::Swap(swap) if archived => restore(&swap.outputs),
            Self::Swap(swap) => Call::Swap(swap.request()),
            Self::Restore(outputs) => restore(outputs),
            Self::Status { coins, receipts, .. } => {
                let keyset = self.subject();
                let ys = coins.iter().filter(|coin| Some(coin.id) == keyset).map(|coin| serial(&coin.secret)).collect();
                Call::Status(StatusRequest { ys, keyset, receipts: *receipts })
            }
        }
    }

    pub fn input_keysets(&self) -> Vec<KeysetId> {
        match self {
            Self::Swap(swap) => swap.inputs.iter().map(|input| input.id).collect(),
            Self::Status { .. } | Self::Restore(_) => Vec::new(),
        }
    }

    pub fn output_keyset(&self) -> Option<KeysetId> {
        match self {
            Self::Swap(Swap { outputs, .. }) | Self::Restore(outputs) => {
                outputs.first().map(|output| output.message.id)
            }
            Self::Status { .. } => None,
        }
    }

    /// `keyset` is that of the outputs, and `bank` signs receipts. An answer that fails a check is no answer.
    pub fn check(&self, answer: Answer, keyset: Option<&Keyset>, bank: &Point) -> Result<Reply, String> {
        match (self, answer, keyset) {
            // Coins that only pay their own fee buy no outputs.
            (Self::Swap(_), Answer::Swap(_), None) => Ok(Reply::Swapped(Vec::new())),
            (Self::Swap(swap), Answer::Swap(reply), Some(keyset)) => {
                swap.finish(keyset, &reply.signatures).map(Reply::Swapped).map_err(|bad| bad.to_string())
            }
            (Self::Swap(_), Answer::Restore(reply), _) if reply.signatures.is_empty() => Ok(Reply::long_expired()),
            (Self::Swap(swap), Answer::Restore(reply), Some(keyset)) => {
                swap.finish(keyset, &reply.signatures).map(Reply::Swapped).map_err(|bad| bad.to_string())
            }
            (Self::Restore(outputs), Answer::Restore(reply), Some(keyset)) => restored(outputs, reply, keyset),
            (Self::Status { coins, .. }, Answer::Status(states), _) if states.len() == coins.len() => {
                status(coins, states, bank)
            }
            _ => Err("the bank answered another question".into()),
        }
    }
}

fn restored(outputs: &[Output], reply: RestoreResponse, keyset: &Keyset) -> Result<Reply, String> {
    let mut places: BTreeMap<_, _> =
        outputs.iter().enumerate().map(|(place, output)| (output.message.b, place)).collect();
    let coins = reply.outputs.iter().zip(&reply.signatures).map(|(message, signature)| {
        let place = places.remove(&message.b).ok_or("the bank restored an output that was not asked for")?;
        let mut output = outputs[place].clone();
        output.message.amount = signature.amount;
        Ok((place, output.unblind(keyset, signature).map_err(|bad| bad.to_string())?))
    });
    coins.collect::<Result<_, String>>().map(|found| Reply::Restored { asked: outputs.len(), found })
}

fn status(coins: &[Coin], states: Vec<Option<Spent>>, bank: &Point) -> Result<Reply, String> {
    let (mut unspent, mut receipts) = (Vec::new(), Vec::new());
    for (coin, state) in coins.iter().zip(states) {
        let named =
            state.iter().flat_map(|spent| spent.keyset.into_iter().chain(spent.receipt.as_ref().map(|it| it.id)));
        if named.into_iter().any(|keyset| keyset != coin.id) {
            return Err("the bank answered about another keyset".into());
        }
        match state.map(|spent| spent.receipt) {
            None => unspent.push(coin.clone()),
            Some(None) => {}
            Some(Some(receipt)) if receipt.y == serial(&coin.secret) && is_signed(&receipt, bank) => {
                receipts.push(SpentCoin { secret: coin.secret.clone(), receipt: *receipt });
            }
            Some(Some(_)) => return Err("a receipt from the bank does not verify".into()),
        }
    }
    Ok(Reply::Status { unspent, receipts })
}
