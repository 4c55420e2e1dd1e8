//! The reply to a status query (NUT-07).

use serde::Deserialize;
use tallow_cashu::{Digest, KeysetId, Point, Receipt, Spent};

/// The body of the reply to `POST /v1/checkstate`.
#[derive(Debug, Deserialize)]
pub struct States {
    states: Vec<Entry>,
}

#[derive(Debug, Deserialize)]
struct Entry {
    #[serde(rename = "Y")]
    y: Point,
    state: State,
    keyset: Option<KeysetId>,
    spent_by: Option<Digest>,
    witness: Option<String>,
    receipt: Option<Box<Receipt>>,
}

#[derive(Debug, PartialEq, Eq, Deserialize)]
#[serde(rename_all = "UPPERCASE")]
enum State {
    Unspent,
    /// Only other mints say this.
    Pending,
    Spent,
}

impl States {
    /// What is known of the spend of each of `ys` that is spent. `None` if the reply is about other coins.
    pub fn about(self, ys: &[Point]) -> Option<Vec<Option<Spent>>> {
        let spent = |Entry { state, keyset, spent_by, witness, receipt, .. }| {
            (state == State::Spent).then_some(Spent { keyset, spent_by, witness, receipt })
        };
        self.states.iter().map(|entry| &entry.y).eq(ys).then(|| self.states.into_iter().map(spent).collect())
    }
}
